package org.tarnwell.cli.operator;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.Arguments;
import org.tarnwell.cli.common.CsvTable;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Address;

/** Reads the CSV file of {@code operator import}. */
final class CustomerFile {
  private static final String RAW_KEY_NAME = "public_key";
  private static final CsvTable.Column WALLET = new CsvTable.Column("address", RAW_KEY_NAME);

  static final CsvTable.Layout LAYOUT =
      new CsvTable.Layout(WALLET, CsvTable.Column.createAmount("balance"), List.of());

  /** One valid row. ledger is null if the row has a raw key. */
  record Customer(long line, @Nullable Integer ledger, PublicKey key, long balance) {}

  private CustomerFile() {}

  static List<Customer> parseCustomers(CsvTable table) throws IOException {
    boolean hasRawKeys = table.getColumnName(WALLET).equals(RAW_KEY_NAME);
    Map<PublicKey, Long> firstLines = new HashMap<>();
    return table.parseRows(
        row -> {
          Address address = hasRawKeys ? null : row.parseCell(WALLET, Address::parseAddress);
          PublicKey key =
              address == null ? Arguments.parseRawKey(row.getText(WALLET)) : address.key();
          Long firstLine = firstLines.putIfAbsent(key, row.getLine());
          if (firstLine != null) {
            throw new IllegalArgumentException(
                "the wallet repeats line " + firstLine + ". Merge the two rows.");
          }
          return new Customer(
              row.getLine(), address == null ? null : address.ledger(), key, row.getAmount(0));
        });
  }
}
