package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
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
      new CsvTable.Layout(
          RECIPIENT, CsvTable.Column.createAmount("amount"), List.of(MEMO, PAYMENT_ID));

  record Row(long line, Payment payment) {}

  static BatchFile parseBatch(CsvTable table) throws IOException {
    if (!table.getColumnName(PAYMENT_ID).isEmpty()) {
      throw table.createHeaderError(
          "payment_id is not supported: --id identifies the whole batch. Remove the rows whose payment_id is in wallet history --csv, because they are paid, and then the column.");
    }
    return new BatchFile(table.parseRows(BatchFile::parseRow));
  }

  private static Row parseRow(CsvTable.Row row) {
    // Saving a file may change how its accents are composed, which must not make it another row.
    String memo = Normalizer.normalize(row.getText(MEMO), Normalizer.Form.NFC);
    Payment payment =
        new Payment(row.parseCell(RECIPIENT, Address::parseAddress), row.getAmount(1), memo);
    // Applies the ledger's limits now, so that the error is reported with the others.
    var _ = new Action.Transfer(payment.recipient(), payment.amount(), 0, payment.memo());
    return new Row(row.getLine(), payment);
  }

  List<Payment> listPayments() {
    return rows.stream().map(Row::payment).toList();
  }

  /**
   * Returns the id that release 0.2 gave these rows if its user chose none. It kept a memo's line
   * breaks as the file had them, so there may be two.
   */
  List<UUID> listImplicitIds() {
    return Stream.of("\n", "\r\n").map(this::deriveImplicitId).distinct().toList();
  }

  private UUID deriveImplicitId(String lineBreak) {
    List<String> payments =
        rows.stream()
            .map(Row::payment)
            .map(
                payment ->
                    Json.writeString(
                        List.of(
                            payment.recipient().toString(),
                            Long.toString(payment.amount()),
                            payment.memo().replace("\n", lineBreak))))
            .sorted()
            .toList();
    return UUID.nameUUIDFromBytes(String.join("\n", payments).getBytes(StandardCharsets.UTF_8));
  }
}
