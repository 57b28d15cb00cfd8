package org.tarnwell.replication.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.FeedState;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.RowSalts;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestTerms;

/**
 * Finds a ledger's results by wallet, request id or channel message. Keys hold hashes, and a
 * rollback leaves its entries in the index, so each candidate is compared with the stored result.
 */
public final class HistoryIndex {
  /** The high parts of the keys that hold no id. */
  private static final long HISTORY_KEYS = -1;

  private static final long CREDIT_KEYS = -2;

  /** Separates the hashes of one wallet in its different roles. */
  private enum Role {
    HISTORY,
    REQUEST,
    CREDIT,
    REFUND,
    FEED,
    SUCCESSION
  }

  private interface EntrySink {
    void addEntry(IndexKey key, int qualifier, Location location);
  }

  /** A history entry and its position. */
  public record HistoryRow(Location location, Result.WalletEntry entry) {}

  /** Identifies a request. */
  public record RequestKey(PublicKey wallet, UUID id) {
    /** Returns the request whose outcome is result, or null if it is no outcome. */
    public static @Nullable RequestKey findForResult(Result result) {
      return switch (result) {
        case Result.Rejection rejection -> createKey(rejection.request());
        case Result.RowOutcomes outcomes -> createKey(outcomes.request());
        case Result.GrantOutcome outcome -> createKey(outcome.request());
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

    /** Returns the key of each id that request can consume. */
    public static List<RequestKey> listKeys(Request request) {
      return request.listIds().stream()
          .map(id -> new RequestKey(request.wallet().key(), id))
          .toList();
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

  private final ResultStore resultStore;
  private final LongConsumer requireResults;
  private final LocationIndex locations;
  private final long seed;
  private final HistoryCache cache = new HistoryCache();

  /** requireResults throws if the store has lost results of the update at a height. */
  HistoryIndex(RunStore runs, ResultStore resultStore, LongConsumer requireResults) {
    this.requireResults = requireResults;
    this.resultStore = resultStore;
    locations = new LocationIndex(runs);
    seed = runs.getSeed();
  }

  public LocationIndex getLocations() {
    return locations;
  }

  /** Must follow the removal of any result. */
  void clearCache() {
    cache.clearRows();
  }

  /** Indexes an update in memory: see {@link LocationIndex#getMinUnstoredHeight}. */
  void addResults(long height, List<Result> results) {
    locations.finishUpdate(height, createEntries(height, 0, results, locations::addEntry));
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index) instanceof Result.WalletEntry entry) {
        cache.addEntry(new Location(height, index), entry);
      }
    }
  }

  /** Adds to entries those of an update's results from firstIndex on. Thread-safe. */
  void collectEntries(long height, int firstIndex, List<Result> results, IndexEntries entries) {
    createEntries(
        height,
        firstIndex,
        results,
        (key, qualifier, location) -> entries.addEntry(key, qualifier, location.packBits()));
  }

  /** Returns the number of entries that it passed to sink. */
  private int createEntries(long height, int firstIndex, List<Result> results, EntrySink sink) {
    int entryCount = 0;
    for (int index = 0; index < results.size(); index++) {
      Result result = results.get(index);
      Location location = new Location(height, firstIndex + index);
      RequestKey request = RequestKey.findForResult(result);
      if (request != null) {
        sink.addEntry(createIdKey(request.id(), request.wallet(), Role.REQUEST), 0, location);
        entryCount++;
      }
      CreditKey credit = CreditKey.findForResult(result);
      if (credit != null) {
        sink.addEntry(createCreditKey(credit), 0, location);
        entryCount++;
      }
      if (result instanceof Result.KeySuccession succession) {
        sink.addEntry(createSequenceKey(succession.signingKey(), 0, Role.SUCCESSION), 0, location);
        entryCount++;
      }
      if (result instanceof Result.FeedSegment segment) {
        FeedState feed = segment.state();
        for (int offset = 0; offset < segment.resultIndexes().size(); offset++) {
          sink.addEntry(
              createSequenceKey(feed.key(), feed.sequence() - offset, Role.FEED), 0, location);
          entryCount++;
        }
      }
      if (result instanceof Result.WalletEntry entry) {
        sink.addEntry(createHistoryKey(entry.wallet(), entry.sequence()), 0, location);
        entryCount++;
        Address counterparty = entry.counterparty();
        if ((entry.type() == EntryType.CREDIT || entry.type() == EntryType.REFUND)
            && counterparty != null) {
          sink.addEntry(
              createIncomingKey(entry.id(), entry.wallet(), entry.type()),
              hashAddress(counterparty),
              location);
          entryCount++;
        }
      }
    }
    return entryCount;
  }

  /** Returns the earliest outcome: a dishonest leader can apply an id that the state forgot. */
  public @Nullable Location findRequest(RequestKey request) {
    return findEarliest(
        createIdKey(request.id(), request.wallet(), Role.REQUEST),
        _ -> true,
        result -> request.equals(RequestKey.findForResult(result)));
  }

  /** Returns the RowOutcomes of the request that debited the row. It follows all rows' results. */
  public @Nullable Location findRowOutcomes(RequestKey row) {
    Location debit = findRequest(row);
    if (debit == null
        || !(resultStore.findResult(debit) instanceof Result.WalletEntry entry)
        || !RowSalts.mayBeRow(entry)) {
      return null;
    }
    for (int offset = 1; offset <= 2 * Limits.MAX_TRANSFER_ROWS; offset++) {
      Location location = new Location(debit.height(), debit.index() + offset);
      Result result = resultStore.findResult(location);
      if (result == null) {
        requireResults.accept(location.height());
        return null;
      }
      if (result instanceof Result.RowOutcomes outcomes) {
        return RequestKey.listKeys(outcomes.request()).contains(row) ? location : null;
      }
    }
    return null;
  }

  /** Returns the earliest entry that matches call. */
  public @Nullable Location findIncoming(Call.GetIncoming call) {
    Address counterparty = call.counterparty();
    int expectedQualifier = counterparty == null ? 0 : hashAddress(counterparty);
    return findEarliest(
        createIncomingKey(call.id(), call.wallet(), call.type()),
        qualifier -> counterparty == null || qualifier == expectedQualifier,
        result ->
            result instanceof Result.WalletEntry entry
                && entry.type() == call.type()
                && entry.id().equals(call.id())
                && entry.wallet().equals(call.wallet())
                && (counterparty == null || counterparty.equals(entry.counterparty())));
  }

  /** Returns the FeedSegment that holds the entry at sequence in the feed of viewKey. */
  public @Nullable Location findFeedSegment(PublicKey viewKey, long sequence) {
    return findUnique(
        createSequenceKey(viewKey, sequence, Role.FEED),
        result ->
            result instanceof Result.FeedSegment segment
                && segment.state().key().equals(viewKey)
                && segment.state().sequence() >= sequence
                && segment.state().sequence() - segment.resultIndexes().size() < sequence);
  }

  /** Returns the earliest KeySuccession to signingKey. */
  public @Nullable Location findKeySuccession(PublicKey signingKey) {
    return findEarliest(
        createSequenceKey(signingKey, 0, Role.SUCCESSION),
        _ -> true,
        result ->
            result instanceof Result.KeySuccession succession
                && succession.signingKey().equals(signingKey));
  }

  public @Nullable Location findCredit(CreditKey credit) {
    return findUnique(
        createCreditKey(credit), result -> credit.equals(CreditKey.findForResult(result)));
  }

  /**
   * Returns the entries with afterSequence < sequence <= throughSequence; none if any is absent.
   */
  public List<HistoryRow> listHistory(PublicKey wallet, long afterSequence, long throughSequence) {
    recordRead(wallet, throughSequence - afterSequence);
    List<HistoryRow> rows = new ArrayList<>();
    for (long sequence = afterSequence + 1; sequence <= throughSequence; sequence++) {
      HistoryRow cached = cache.findRow(wallet, sequence);
      HistoryRow row = cached == null ? loadRow(wallet, sequence) : cached;
      if (row == null) {
        return List.of();
      }
      rows.add(row);
    }
    return rows;
  }

  /** Finds the entries of {@link #listHistory} without reading a result from the store. */
  public HistoryLoad locateHistory(PublicKey wallet, long afterSequence, long throughSequence) {
    recordRead(wallet, throughSequence - afterSequence);
    List<HistoryLoad.Item> items = new ArrayList<>();
    for (long sequence = afterSequence + 1; sequence <= throughSequence; sequence++) {
      HistoryRow cached = cache.findRow(wallet, sequence);
      items.add(cached == null ? locateRow(wallet, sequence) : new HistoryLoad.Known(cached));
    }
    return new HistoryLoad(resultStore.getLedger(), wallet, afterSequence, items);
  }

  /** If the recent candidates are all stale, the load fails, and {@link #listHistory} succeeds. */
  private HistoryLoad.Item locateRow(PublicKey wallet, long sequence) {
    IndexKey key = createHistoryKey(wallet, sequence);
    List<Location> candidates = new ArrayList<>(1);
    locations.visitRecentEntries(key, (_, bits) -> candidates.add(Location.unpackBits(bits)));
    if (candidates.isEmpty()) {
      return new HistoryLoad.Indexed(key, locations.listPageKeys(key));
    }
    for (Location location : candidates) {
      if (resultStore.isCached(location.height())) {
        HistoryRow row =
            HistoryLoad.matchRow(location, resultStore.findResult(location), wallet, sequence);
        if (row != null) {
          return new HistoryLoad.Known(row);
        }
      }
    }
    return new HistoryLoad.Located(candidates);
  }

  /**
   * Takes the rows of a {@link HistoryLoad}. No result may have been removed since its creation.
   */
  public void cacheRows(List<HistoryRow> rows) {
    rows.forEach(row -> cache.addEntry(row.location(), row.entry()));
  }

  private void recordRead(PublicKey wallet, long entryCount) {
    // Longer pages belong to a scan, which does not return to the wallet.
    if (entryCount <= HistoryCache.WALLET_ROWS) {
      cache.recordRead(wallet);
    }
  }

  private @Nullable HistoryRow loadRow(PublicKey wallet, long sequence) {
    Location location =
        findUnique(
            createHistoryKey(wallet, sequence),
            result ->
                result instanceof Result.WalletEntry entry
                    && entry.sequence() == sequence
                    && entry.wallet().equals(wallet));
    if (location == null
        || !(resultStore.findResult(location) instanceof Result.WalletEntry entry)) {
      return null;
    }
    cache.addEntry(location, entry);
    return new HistoryRow(location, entry);
  }

  private @Nullable Location findEarliest(
      IndexKey key, IntPredicate qualifierFilter, Predicate<Result> resultFilter) {
    List<Long> candidates = new ArrayList<>(0);
    IndexEntries.Visitor collector =
        (qualifier, locationBits) -> {
          if (qualifierFilter.test(qualifier)) {
            candidates.add(locationBits);
          }
        };
    locations.visitRecentEntries(key, collector);
    locations.visitStoredEntries(key, collector);
    return findFirstMatch(candidates, resultFilter);
  }

  /** At most one result matches, so a recent one needs no run. */
  private @Nullable Location findUnique(IndexKey key, Predicate<Result> resultFilter) {
    List<Long> candidates = new ArrayList<>(1);
    IndexEntries.Visitor collector = (_, locationBits) -> candidates.add(locationBits);
    locations.visitRecentEntries(key, collector);
    Location recent = findFirstMatch(candidates, resultFilter);
    if (recent != null) {
      return recent;
    }
    candidates.clear();
    locations.visitStoredEntries(key, collector);
    return findFirstMatch(candidates, resultFilter);
  }

  private @Nullable Location findFirstMatch(List<Long> candidates, Predicate<Result> resultFilter) {
    candidates.sort(null);
    for (long bits : candidates) {
      Location location = Location.unpackBits(bits);
      Result result = resultStore.findResult(location);
      if (result == null) {
        requireResults.accept(location.height());
      } else if (resultFilter.test(result)) {
        return location;
      }
    }
    return null;
  }

  private IndexKey createIdKey(UUID id, PublicKey wallet, Role role) {
    return new IndexKey(
        id.getMostSignificantBits(),
        id.getLeastSignificantBits(),
        (int) hashKey(wallet, role.ordinal()));
  }

  private IndexKey createIncomingKey(UUID id, PublicKey wallet, EntryType type) {
    return createIdKey(id, wallet, type == EntryType.CREDIT ? Role.CREDIT : Role.REFUND);
  }

  private IndexKey createHistoryKey(PublicKey wallet, long sequence) {
    return createSequenceKey(wallet, sequence, Role.HISTORY);
  }

  /** The entries of a wallet or a feed are adjacent in a run. */
  private IndexKey createSequenceKey(PublicKey owner, long sequence, Role role) {
    long hash = hashKey(owner, role.ordinal());
    return new IndexKey(HISTORY_KEYS, (hash & (-1L << 32)) + sequence, (int) hash);
  }

  private IndexKey createCreditKey(CreditKey credit) {
    return new IndexKey(
        CREDIT_KEYS, ((long) credit.source() << 40) + credit.sequence(), (int) seed);
  }

  private int hashAddress(Address address) {
    return (int) hashKey(address.key(), address.ledger());
  }

  private long hashKey(PublicKey key, int variant) {
    long hash = IndexKey.mixBits(seed + variant);
    for (int word = 0; word < PublicKey.LENGTH / Long.BYTES; word++) {
      hash = IndexKey.mixBits(hash ^ key.getWord(word));
    }
    return hash;
  }
}
