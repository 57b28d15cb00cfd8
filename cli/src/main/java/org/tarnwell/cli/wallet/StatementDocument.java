package org.tarnwell.cli.wallet;

import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.EntryOrigin;
import org.tarnwell.client.StatementRow;
import org.tarnwell.client.WalletStatement;
import org.tarnwell.protocol.wallet.Address;

/**
 * A statement, as the command line and the gateway show it in JSON.
 *
 * @param ledgerTime the time of the read, at which a period without an end closes
 * @param hasMore whether the period has rows after these
 */
public record StatementDocument(
    Address address,
    @Nullable String from,
    @Nullable String to,
    String ledgerTime,
    long openingBalance,
    long closingBalance,
    List<StatementLine> rows,
    boolean hasMore) {
  /** An entry, and the fields of its {@link EntryOrigin}. */
  public record StatementLine(
      HistoryRow entry,
      @Nullable UUID request,
      @Nullable UUID batch,
      @Nullable String batchName,
      @Nullable UUID refundedPayment) {
    static StatementLine createLine(StatementRow row) {
      EntryOrigin origin = row.origin();
      return new StatementLine(
          HistoryRow.createRow(row.entry()),
          origin.request(),
          origin.batch(),
          origin.batchName(),
          origin.refundedPayment());
    }
  }

  public static StatementDocument createDocument(
      Address address,
      @Nullable Instant from,
      @Nullable Instant to,
      WalletStatement statement,
      List<StatementRow> rows) {
    return new StatementDocument(
        address,
        from == null ? null : HistoryRow.formatTime(from),
        to == null ? null : HistoryRow.formatTime(to),
        HistoryRow.formatTime(statement.ledgerTime()),
        statement.openingBalance(),
        statement.closingBalance(),
        rows.stream().map(StatementLine::createLine).toList(),
        !rows.isEmpty() && rows.getLast().entry().sequence() < statement.closingSequence());
  }
}
