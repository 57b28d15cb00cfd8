package org.tarnwell.replication.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestTerms;
import org.tarnwell.replication.host.Store;

/** Finds a ledger's results by wallet, request id or channel message. */
public final class HistoryIndex {

  /** A restart indexes at most this many results again. An update counts as UPDATE_WORK results. */
  private static final int MAX_OPEN_WORK = 100_000;

  private static final int UPDATE_WORK = 32;
  private static final int WALLET_PREFIX_BYTES = 16;
  private static final int COUNTERPARTY_BYTES = Integer.BYTES + PublicKey.LENGTH;

  private static final Address FIRST_ADDRESS =
      new Address(0, PublicKey.wrapArray(new byte[PublicKey.LENGTH]));

  /** A lookup without a counterparty compares this many senders of one id. */
  private static final int MAX_SCANNED_SENDERS = 64;

  /** A history entry and its position. */
  public record HistoryRow(Location location, Result.WalletEntry entry) {}

  /** Identifies a request. */
  public record RequestKey(PublicKey wallet, UUID id) {
    /** Returns the request whose outcome is result, or null if it is no outcome. */
    public static @Nullable RequestKey findForResult(Result result) {
      return switch (result) {
        case Result.Rejection rejection -> createKey(rejection.request());
        case Result.WalletEntry entry when entry.type().isRequestOutcome() ->
            new RequestKey(entry.wallet(), entry.id());
        case Result.RequestPayment payment ->
            new RequestKey(payment.wallet(), RequestTerms.computeLookupId(payment.requestId()));
        default -> null;
      };
    }

    public static RequestKey createKey(Request request) {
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

  private final Store store;
  private final int ledger;
  private final ResultStore resultStore;
  private final SequenceIndex<PublicKey> histories;
  private final SequenceIndex<Integer> credits;
  private long work;

  HistoryIndex(Store store, int ledger, ResultStore resultStore) {
    this.store = store;
    this.ledger = ledger;
    this.resultStore = resultStore;
    histories =
        new SequenceIndex<>(
            store,
            wallet ->
                Table.HISTORY_INDEX
                    .beginKey(ledger, PublicKey.LENGTH)
                    .put(wallet.getArray())
                    .array());
    credits = new SequenceIndex<>(store, source -> Table.CHANNEL_INDEX.createKey(ledger, source));
  }

  /**
   * Indexes the outcomes of requests and the incoming payments by id, which are stored at once. A
   * reused id keeps its earliest result, so that the rollback of a later one cannot make it absent.
   */
  void addRequests(long height, List<Result> results) {
    for (int index = 0; index < results.size(); index++) {
      byte[] key = findIdKey(results.get(index));
      if (key != null && !isIndexedBefore(key, new Location(height, index))) {
        store.putValue(
            key,
            ByteBuffer.allocate(Long.BYTES)
                .putLong(new Location(height, index).packBits())
                .array());
      }
    }
  }

  /**
   * Indexes the histories and credits, which are stored later: see {@link #getOldestOpenHeight}.
   */
  void addSequences(long height, List<Result> results) {
    for (int index = 0; index < results.size(); index++) {
      Result result = results.get(index);
      Location location = new Location(height, index);
      if (result instanceof Result.WalletEntry entry) {
        histories.addLocation(entry.wallet(), entry.sequence(), location, work);
      }
      CreditKey credit = CreditKey.findForResult(result);
      if (credit != null) {
        credits.addLocation(credit.source(), credit.sequence(), location, work);
      }
    }
    work += UPDATE_WORK + results.size();
    histories.storeRunsBefore(work - MAX_OPEN_WORK);
    credits.storeRunsBefore(work - MAX_OPEN_WORK);
  }

  /** Returns the height from which a restart must repeat addSequences, or Long.MAX_VALUE. */
  long getOldestOpenHeight() {
    return Math.min(histories.getOldestOpenHeight(), credits.getOldestOpenHeight());
  }

  void storeOpenRuns() {
    histories.storeRunsBefore(Long.MAX_VALUE);
    credits.storeRunsBefore(Long.MAX_VALUE);
  }

  private boolean isIndexedBefore(byte[] key, Location location) {
    byte[] value = store.getValue(key);
    return value != null && decodeLocation(value).packBits() < location.packBits();
  }

  /** Removes the results of the newest update, which is at height. No run may be open. */
  void removeResults(long height, List<Result> results) {
    Set<PublicKey> wallets = new HashSet<>();
    Set<Integer> sources = new HashSet<>();
    for (Result result : results) {
      if (result instanceof Result.WalletEntry entry && wallets.add(entry.wallet())) {
        histories.removeFrom(entry.wallet(), entry.sequence());
      }
      CreditKey credit = CreditKey.findForResult(result);
      if (credit != null && sources.add(credit.source())) {
        credits.removeFrom(credit.source(), credit.sequence());
      }
      byte[] key = findIdKey(result);
      if (key != null && !isIndexedBefore(key, new Location(height, 0))) {
        store.deleteKey(key);
      }
    }
  }

  public @Nullable Location findRequest(RequestKey request) {
    byte[] value = store.getValue(createRequestKey(request));
    return value == null ? null : decodeLocation(value);
  }

  /** Returns the earliest entry that matches call. */
  public @Nullable Location findIncoming(Call.GetIncoming call) {
    Address counterparty = call.counterparty();
    if (counterparty != null) {
      byte[] value =
          store.getValue(createIncomingKey(call.wallet(), call.id(), call.type(), counterparty));
      return value == null ? null : decodeLocation(value);
    }
    byte[] fromKey = createIncomingKey(call.wallet(), call.id(), call.type(), FIRST_ADDRESS);
    byte[] toKey = fromKey.clone();
    // No ledger id is negative, so this follows every counterparty.
    toKey[toKey.length - COUNTERPARTY_BYTES] = -1;
    return store.scanRange(fromKey, toKey, MAX_SCANNED_SENDERS).stream()
        .map(row -> decodeLocation(row.value().getArray()))
        .min(Comparator.comparingLong(Location::packBits))
        .orElse(null);
  }

  private static Location decodeLocation(byte[] value) {
    return Location.unpackBits(ByteBuffer.wrap(value).getLong());
  }

  public @Nullable Location findCredit(CreditKey credit) {
    List<Location> locations = credits.findLocations(credit.source(), credit.sequence(), 1);
    return locations == null ? null : locations.getFirst();
  }

  /**
   * Returns the entries with afterSequence < sequence <= throughSequence; none if any is absent.
   */
  public List<HistoryRow> listHistory(PublicKey wallet, long afterSequence, long throughSequence) {
    List<Location> locations =
        histories.findLocations(wallet, afterSequence + 1, (int) (throughSequence - afterSequence));
    List<HistoryRow> rows = new ArrayList<>();
    for (Location location : Objects.requireNonNullElse(locations, List.<Location>of())) {
      if (!(resultStore.findResult(location) instanceof Result.WalletEntry entry)) {
        throw new IllegalStateException(
            "ledger=" + ledger + " has no entry of wallet=" + wallet + " at " + location);
      }
      rows.add(new HistoryRow(location, entry));
    }
    return rows;
  }

  /** The id comes first, so that time-ordered ids touch only the newest part of the index. */
  private byte[] createRequestKey(RequestKey request) {
    return Table.REQUEST_INDEX
        .beginKey(ledger, 2 * Long.BYTES + WALLET_PREFIX_BYTES)
        .putLong(request.id().getMostSignificantBits())
        .putLong(request.id().getLeastSignificantBits())
        .put(request.wallet().getArray(), 0, WALLET_PREFIX_BYTES)
        .array();
  }

  /** Returns the key under which result is found by its id, or null. */
  private byte @Nullable [] findIdKey(Result result) {
    RequestKey request = RequestKey.findForResult(result);
    if (request != null) {
      return createRequestKey(request);
    }
    return result instanceof Result.WalletEntry entry
            && (entry.type() == EntryType.CREDIT || entry.type() == EntryType.REFUND)
            && entry.counterparty() != null
        ? createIncomingKey(entry.wallet(), entry.id(), entry.type(), entry.counterparty())
        : null;
  }

  private byte[] createIncomingKey(
      PublicKey wallet, UUID id, EntryType type, Address counterparty) {
    return Table.INCOMING_INDEX
        .beginKey(ledger, 2 * Long.BYTES + PublicKey.LENGTH + 1 + COUNTERPARTY_BYTES)
        .putLong(id.getMostSignificantBits())
        .putLong(id.getLeastSignificantBits())
        .put(wallet.getArray())
        .put((byte) (type == EntryType.CREDIT ? 0 : 1))
        .putInt(counterparty.ledger())
        .put(counterparty.key().getArray())
        .array();
  }
}
