package org.tarnwell.replication.storage;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;

/** Finds a ledger's results by wallet, request id or channel message. */
public final class HistoryIndex {
  /** The position of a result in the log. */
  public record Location(long height, int index) {}

  /** A history entry and its position. */
  public record HistoryRow(Location location, Result.WalletEntry entry) {}

  /** Identifies a request. */
  public record RequestKey(PublicKey wallet, UUID id) {
    /** Returns the request whose outcome is result, or null if it is no outcome. */
    public static @Nullable RequestKey findForResult(Result result) {
      return switch (result) {
        case Result.Rejection rejection -> create(rejection.request());
        case Result.WalletEntry entry ->
            switch (entry.type()) {
              case OPEN, DEBIT, WITHDRAWAL, LIQUIDITY_RELEASE ->
                  new RequestKey(entry.wallet(), entry.id());
              case CREDIT, REFUND, DEPOSIT, FEE -> null;
            };
        default -> null;
      };
    }

    public static RequestKey create(Request request) {
      return new RequestKey(request.wallet().key(), request.id());
    }
  }

  /** Identifies an inbound channel message. */
  public record CreditKey(int source, long sequence) {
    /** Returns the message that result credits or refuses, or null. */
    public static @Nullable CreditKey findForResult(Result result) {
      if (result instanceof Result.Refusal refusal) {
        return new CreditKey(refusal.source(), refusal.channelSequence());
      }
      if (result instanceof Result.WalletEntry entry
          && entry.type() == EntryType.CREDIT
          && entry.channelSequence() > 0
          && entry.counterparty() != null) {
        return new CreditKey(entry.counterparty().ledger(), entry.channelSequence());
      }
      return null;
    }
  }

  private final Rows rows;
  private final int ledger;

  HistoryIndex(Rows rows, int ledger) {
    this.rows = rows;
    this.ledger = ledger;
  }

  void add(long height, List<Result> results) {
    for (int index = 0; index < results.size(); index++) {
      Result result = results.get(index);
      Location location = new Location(height, index);
      if (result instanceof Result.WalletEntry entry) {
        byte[] key = createHistoryKey(entry.wallet(), entry.sequence());
        rows.put(HistoryRow.class, key, new HistoryRow(location, entry));
      }
      byte[] key = findOutcomeKey(result);
      if (key != null) {
        rows.put(Location.class, key, location);
      }
    }
  }

  void remove(List<Result> results) {
    for (Result result : results) {
      if (result instanceof Result.WalletEntry entry) {
        rows.delete(createHistoryKey(entry.wallet(), entry.sequence()));
      }
      byte[] key = findOutcomeKey(result);
      if (key != null) {
        rows.delete(key);
      }
    }
  }

  public @Nullable Location findRequest(RequestKey request) {
    return rows.find(Location.class, createRequestKey(request));
  }

  public @Nullable Location findCredit(CreditKey credit) {
    return rows.find(Location.class, createCreditKey(credit));
  }

  /** Returns the stored entries with afterSequence < sequence <= throughSequence. */
  public List<HistoryRow> listHistory(PublicKey wallet, long afterSequence, long throughSequence) {
    return rows.scan(
        HistoryRow.class,
        createHistoryKey(wallet, afterSequence + 1),
        createHistoryKey(wallet, throughSequence + 1),
        (int) (throughSequence - afterSequence));
  }

  private byte @Nullable [] findOutcomeKey(Result result) {
    RequestKey request = RequestKey.findForResult(result);
    if (request != null) {
      return createRequestKey(request);
    }
    CreditKey credit = CreditKey.findForResult(result);
    return credit == null ? null : createCreditKey(credit);
  }

  private byte[] createHistoryKey(PublicKey wallet, long sequence) {
    return Table.HISTORY_INDEX
        .beginKey(ledger, 40)
        .put(wallet.getArray())
        .putLong(sequence)
        .array();
  }

  private byte[] createRequestKey(RequestKey request) {
    return Table.REQUEST_INDEX
        .beginKey(ledger, 48)
        .put(request.wallet().getArray())
        .putLong(request.id().getMostSignificantBits())
        .putLong(request.id().getLeastSignificantBits())
        .array();
  }

  private byte[] createCreditKey(CreditKey credit) {
    return Table.CHANNEL_INDEX
        .beginKey(ledger, 12)
        .putInt(credit.source())
        .putLong(credit.sequence())
        .array();
  }
}
