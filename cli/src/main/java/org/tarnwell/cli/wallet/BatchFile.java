package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.List;
import java.util.UUID;
import org.tarnwell.cli.common.Arguments;
import org.tarnwell.cli.common.CsvTable;
import org.tarnwell.client.Payment;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;

/** The rows of the CSV file of {@code wallet pay-batch}. */
record BatchFile(List<BatchFile.Row> rows) {
  private static final CsvTable.Column RECIPIENT =
      new CsvTable.Column("address", "to", "recipient");
  private static final CsvTable.Column MEMO = new CsvTable.Column("memo", "reference");
  private static final CsvTable.Column PAYMENT_ID = new CsvTable.Column("payment_id");

  static final CsvTable.Layout LAYOUT =
      new CsvTable.Layout(RECIPIENT, new CsvTable.Column("amount"), List.of(MEMO, PAYMENT_ID));

  record Row(long line, Payment payment) {}

  static BatchFile parseBatch(CsvTable table) throws IOException {
    return new BatchFile(table.parseRows(BatchFile::parseRow));
  }

  private static Row parseRow(CsvTable.Row row) {
    String id = row.getText(PAYMENT_ID);
    // Saving a file may change how its accents are composed, which must not make it another batch.
    String memo = Normalizer.normalize(row.getText(MEMO), Normalizer.Form.NFC);
    Payment payment =
        new Payment(
            Address.parseAddress(row.getText(RECIPIENT)),
            row.getAmount(1),
            memo,
            id.isEmpty() ? null : Arguments.parseId(id));
    // Applies the ledger's limits now, so that the error is reported with the others.
    var _ = new Action.Transfer(payment.recipient(), payment.amount(), 0, payment.memo());
    return new Row(row.getLine(), payment);
  }

  List<Payment> listPayments() {
    return rows.stream().map(Row::payment).toList();
  }

  /** Returns an id that depends only on the payments, not on their order or the file's form. */
  UUID deriveBatchId() {
    List<String> payments =
        rows.stream()
            .map(Row::payment)
            .map(
                payment ->
                    Json.writeString(
                        List.of(
                            payment.recipient().toString(),
                            Long.toString(payment.amount()),
                            payment.memo())))
            .sorted()
            .toList();
    return UUID.nameUUIDFromBytes(String.join("\n", payments).getBytes(StandardCharsets.UTF_8));
  }
}
