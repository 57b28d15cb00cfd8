package org.tarnwell.cli.wallet;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.TextTable;
import org.tarnwell.client.BatchReview;
import org.tarnwell.client.BatchReview.Status;
import org.tarnwell.protocol.wallet.Reason;

/**
 * The output of {@code wallet pay-batch --dry-run}. amount and fees are those of all rows.
 *
 * @param requiredAmount the amounts and fees of the unpaid and failed rows
 */
record BatchPreview(
    UUID id,
    int rows,
    String amount,
    String fees,
    String requiredAmount,
    long balance,
    List<BatchPreview.Line> lines) {
  /**
   * One row of the file.
   *
   * @param similarPayment the id of a debit of another batch that resembles the row
   * @param repeatsLine the first line with the same payment, if that is an earlier one
   */
  record Line(
      int line,
      Status status,
      @Nullable Reason reason,
      @Nullable Boolean recipientOpen,
      @Nullable UUID similarPayment,
      @Nullable Integer repeatsLine) {
    String describeNote() {
      return Boolean.FALSE.equals(recipientOpen)
          ? "the recipient is not open"
          : similarPayment == null ? "" : "resembles a payment under another id";
    }
  }

  static boolean isSendable(Status status) {
    return status == Status.UNPAID || status == Status.FAILED;
  }

  static BatchPreview createPreview(UUID id, BatchFile batch, long fee, BatchReview review) {
    List<Line> lines = new ArrayList<>();
    BigInteger amount = BigInteger.ZERO;
    for (BatchReview.Row row : review.rows()) {
      BatchFile.Row fileRow = batch.rows().get(lines.size());
      amount = amount.add(BigInteger.valueOf(fileRow.payment().amount()));
      Integer firstEqualIndex = row.firstEqualRowIndex();
      lines.add(
          new Line(
              (int) fileRow.line(),
              row.status(),
              row.reason(),
              row.isRecipientOpen(),
              row.similarPayment() == null ? null : row.similarPayment().debit().id(),
              firstEqualIndex != null ? (int) batch.rows().get(firstEqualIndex).line() : null));
    }
    return new BatchPreview(
        id,
        lines.size(),
        amount.toString(),
        BigInteger.valueOf(fee).multiply(BigInteger.valueOf(lines.size())).toString(),
        review.requiredAmount().toString(),
        review.balance(),
        lines);
  }

  /** Consecutive rows with one status, reason and note share a line of the table. */
  String describePreview() {
    TextTable table = new TextTable("LINES", "STATUS", "REASON", "NOTE");
    for (int start = 0, end = 0; start < lines.size(); start = end) {
      Line first = lines.get(start);
      while (end < lines.size()
          && lines.get(end).status == first.status
          && lines.get(end).reason == first.reason
          && lines.get(end).describeNote().equals(first.describeNote())) {
        end++;
      }
      table.addRow(
          first.line + (end - start > 1 ? "-" + lines.get(end - 1).line : ""),
          first.status,
          first.reason,
          first.describeNote());
    }
    return """
        The batch has %d rows with a total of %s, plus %s in fees.
        %s
        A run would now send %d rows, for %s with fees. The balance is %d."""
        .formatted(
            rows,
            amount,
            fees,
            table,
            lines.stream().filter(line -> isSendable(line.status)).count(),
            requiredAmount,
            balance);
  }
}
