package org.tarnwell.cli.wallet;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.client.BatchIds;
import org.tarnwell.client.BatchReview;
import org.tarnwell.client.BatchReview.Row;
import org.tarnwell.protocol.update.Result;

/** Turns a batch's review into notices and refusals that name the lines of its file. */
record BatchFindings(Path file, BatchFile batch, BatchReview review) {
  private static final int MAX_LISTED_ROWS = 20;

  Optional<String> describeEqualRows() {
    return describeRows(
            row -> row.similarPayment() != null && !row.similarPayment().needsConfirmation(),
            BatchFindings::describeSimilarPayment)
        .map("These rows equal payments under other ids, and count as new ones:\n"::concat);
  }

  Optional<String> describeRepeatedRows() {
    return describeRows(
            row -> BatchPreview.isSendable(row.status()) && row.firstEqualRowIndex() != null,
            row ->
                "repeats line "
                    + batch.rows().get(Objects.requireNonNull(row.firstEqualRowIndex())).line())
        .map("These rows repeat earlier ones, and count as further payments:\n"::concat);
  }

  Optional<String> describeUncheckedRows() {
    return describeRows(
        row -> BatchPreview.isSendable(row.status()) && row.isRecipientOpen() == null,
        _ -> "the recipient's ledger did not answer, so its wallet is unchecked");
  }

  /**
   * Throws if a sendable row may have been paid under another id. The message also lists unknown
   * rows, because --allow-similar covers them in a later run.
   */
  void refuseSimilarRows() {
    List<BatchReview.SimilarPayment> similarPayments =
        review.rows().stream()
            .filter(row -> BatchPreview.isSendable(row.status()))
            .map(Row::similarPayment)
            .filter(Objects::nonNull)
            .toList();
    for (UUID implicitId : batch.listImplicitIds()) {
      if (similarPayments.stream()
          .anyMatch(similar -> BatchIds.canBeRowId(implicitId, similar.debit().id()))) {
        throw new CommandException(
            "nothing was sent: an earlier release paid or began a batch of exactly these rows. To check or finish it, give --id %s. To pay the rows again on purpose, add --allow-similar."
                .formatted(implicitId));
      }
    }
    Optional<String> rows =
        describeRows(
            row -> row.similarPayment() != null && row.similarPayment().needsConfirmation(),
            BatchFindings::describeSimilarPayment);
    if (similarPayments.stream().anyMatch(BatchReview.SimilarPayment::needsConfirmation)) {
      throw new CommandException(
          "nothing was sent: these rows may have been paid under other ids:\n%s\nRemove the paid rows, or give the id of the batch that paid them. If they are new payments, add --allow-similar."
              .formatted(rows.orElseThrow()));
    }
  }

  /** Throws if a review during the run shows a row that another payment may have paid. */
  void refuseRowsPaidMeanwhile() {
    Optional<String> rows =
        describeRows(row -> row.similarPayment() != null, BatchFindings::describeSimilarPayment);
    if (rows.isPresent()) {
      throw new CommandException(
          "the unpaid rows were not sent: during this run, these rows may have been paid under other ids:\n%s\nRemove the paid rows. If they are new payments, add --allow-similar."
              .formatted(rows.get()));
    }
  }

  /** Throws if a run would refuse the batch, or a row of it would fail. */
  void requirePayableRows() {
    if (!review.hasSufficientBalance()) {
      throw new CommandException(
          "the unpaid rows need %d with their fees, which exceeds the balance of %d"
              .formatted(review.requiredAmount(), review.balance()));
    }
    Optional<String> rows =
        describeRows(
            row -> Boolean.FALSE.equals(row.isRecipientOpen()),
            _ -> "the recipient's wallet is not open; check the address with its owner");
    if (rows.isPresent()) {
      throw new CommandException("these rows would fail:\n" + rows.get());
    }
  }

  private static String describeSimilarPayment(Row row) {
    Result.WalletEntry debit = Objects.requireNonNull(row.similarPayment()).debit();
    return "amount=%d was sent to %s%s, with id=%s"
        .formatted(
            debit.amount(),
            debit.counterparty(),
            debit.timeMillis() == 0 ? "" : " at " + Instant.ofEpochMilli(debit.timeMillis()),
            debit.id());
  }

  /** Returns one line for each of the first rows that meet condition; empty if none does. */
  private Optional<String> describeRows(
      Predicate<Row> condition, Function<Row, String> describeRow) {
    int[] indexes =
        IntStream.range(0, review.rows().size())
            .filter(index -> condition.test(review.rows().get(index)))
            .toArray();
    if (indexes.length == 0) {
      return Optional.empty();
    }
    return Optional.of(
        IntStream.of(indexes)
                .limit(MAX_LISTED_ROWS)
                .mapToObj(
                    index ->
                        "%s:%d: %s"
                            .formatted(
                                file,
                                batch.rows().get(index).line(),
                                describeRow.apply(review.rows().get(index))))
                .collect(Collectors.joining("\n"))
            + (indexes.length > MAX_LISTED_ROWS
                ? "\nand %d more, which --dry-run lists".formatted(indexes.length - MAX_LISTED_ROWS)
                : ""));
  }
}
