package org.tarnwell.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.ExecutedUpdate;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.HistoryIndex.CreditKey;
import org.tarnwell.replication.storage.HistoryIndex.HistoryRow;
import org.tarnwell.replication.storage.HistoryIndex.RequestKey;

/** Compares the log and its indexes with a list of updates. */
final class LedgerLogTest {
  private static final int WALLET_COUNT = 12_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final MemoryStore store = new MemoryStore();
  private final List<ExecutedUpdate> updates = new ArrayList<>();
  private final Map<PublicKey, List<HistoryRow>> histories = new HashMap<>();

  /** By channel sequence minus 1; null for a message that is no credit. */
  private final List<Location> credits = new ArrayList<>();

  private LedgerLog log = new LedgerLog(store, 0);

  @Test
  void findsEveryResultAfterRestartsAndRollbacks() {
    for (int step = 0; step < 150; step++) {
      appendUpdate(createUpdate());
      if (step % 47 == 46) {
        rollBack(updates.size() - random.nextInt(4));
      }
      for (int slice = random.nextInt(4); slice > 0; slice--) {
        log.runMaintenance();
      }
      if (random.nextInt(15) == 0) {
        log = new LedgerLog(store, 0, random.nextLong());
      }
      checkSamples();
    }
    checkEverything();
  }

  @Test
  void migrationRebuildsTheIndexAcrossRestartsAndDeletesTheOldRows() {
    for (int step = 0; step < 30; step++) {
      appendUpdate(createUpdate(2500));
    }
    for (Table table : List.of(Table.INDEX_RUN, Table.INDEX_FILTER, Table.INDEX_PAGE)) {
      listRows(table).forEach(row -> store.deleteKey(row.key().getArray()));
    }
    store.putValue(Table.REQUEST_INDEX.createKey(0, 7), new byte[8]);
    assertThat(new LedgerLog(store, 0).getIndex().listHistory(createKey(0), 0, 1)).isEmpty();

    // A restart repeats the work that was in memory, so each attempt runs longer.
    int attemptCount = 1;
    while (!tryMigration(attemptCount)) {
      attemptCount++;
    }
    assertThat(attemptCount).isGreaterThan(2);
    assertThat(listRows(Table.REQUEST_INDEX)).isEmpty();
    log = new LedgerLog(store, 0);
    checkEverything();
    rollBack(15);
  }

  /** Returns false if the migration was interrupted, which happens at sync number syncLimit. */
  private boolean tryMigration(int syncLimit) {
    AtomicInteger syncCount = new AtomicInteger();
    Runnable syncAction =
        () -> {
          if (syncCount.incrementAndGet() == syncLimit) {
            throw new CancellationException();
          }
        };
    try {
      new IndexMigration(store, syncAction).migrateStore(random.nextLong());
      return true;
    } catch (CancellationException _) {
      return false;
    }
  }

  private List<Store.Row> listRows(Table table) {
    return store.scanRange(table.createKey(0), table.createKey(1), Integer.MAX_VALUE);
  }

  @Test
  void appendsAndFindsRecentResultsWithoutReadingTheStore() {
    for (int step = 0; step < 100; step++) {
      ExecutedUpdate update = createUpdate(200);
      while (log.needsMaintenance()) {
        log.runMaintenance();
      }
      long readCount = step < 10 ? -1 : store.getReadCount();
      MerkleTree tree = ResultStore.createTree(update.results());
      log.appendUpdate(update, tree);
      Header header = update.update().header();
      HeaderProof proof =
          new HeaderProof(List.of(), new QuorumProof.Certificate(header, List.of()));
      log.getResults().cacheResults(header.height(), update.results(), tree, proof);
      Location credit = log.getIndex().findCredit(new CreditKey(1, credits.size()));
      assertThat(log.getResults().findCachedProof(credit).result())
          .isEqualTo(update.results().get(credit.index()));
      assertThat(readCount).isIn(-1L, store.getReadCount());
    }
  }

  @Test
  void repeatsTheNewestPageWithoutReadingTheStoreUntilARollback() {
    PublicKey wallet = createKey(0);
    for (int step = 0; step < 40; step++) {
      appendUpdate(createUpdate(300));
      if (step % 10 == 9) {
        rollBack(updates.size() - 1);
        appendUpdate(createUpdate(300));
      }
      List<HistoryRow> rows = histories.get(wallet);
      int after = Math.max(0, rows.size() - 20);
      long readCount = store.getReadCount();
      assertThat(log.getIndex().listHistory(wallet, after, rows.size()))
          .isEqualTo(rows.subList(after, rows.size()));
      assertThat(store.getReadCount() > readCount).isEqualTo(step == 0 || step % 10 == 9);
    }
  }

  @Test
  void loadFindsTheRowsOfTheCurrentBranchOrNone() {
    PublicKey wallet = createKey(0);
    for (int step = 0; step < 12; step++) {
      appendUpdate(createUpdate(300));
      rollBack(updates.size() - 1);
      appendUpdate(createUpdate(300));
      List<HistoryRow> rows = histories.get(wallet);
      int after = Math.max(0, rows.size() - 20);

      HistoryLoad load = log.getIndex().locateHistory(wallet, after, rows.size());
      assertThat(load.findKnownRows()).isNull();
      assertThat(load.readRows(new MemoryStore())).isNull();
      assertThat(load.readRows(store)).isEqualTo(rows.subList(after, rows.size()));

      log.getIndex().cacheRows(load.readRows(store));
      assertThat(log.getIndex().locateHistory(wallet, after, rows.size()).findKnownRows())
          .isEqualTo(rows.subList(after, rows.size()));
    }
    assertThat(log.getResults().getRemovalCount()).isGreaterThanOrEqualTo(12);
  }

  @Test
  void loadReadsTheIndexPagesItself() {
    for (int step = 0; step < 30; step++) {
      appendUpdate(createUpdate(2500));
    }
    while (log.needsMaintenance()) {
      log.runMaintenance();
    }
    PublicKey wallet = createKey(0);
    List<HistoryRow> rows = histories.get(wallet).subList(0, 20);
    List<Store.Row> pages = listRows(Table.INDEX_PAGE);
    log = new LedgerLog(store, 0);
    pages.forEach(page -> store.deleteKey(page.key().getArray()));

    HistoryLoad load = log.getIndex().locateHistory(wallet, 0, rows.size());

    assertThat(load.readRows(store)).isNull();
    pages.forEach(page -> store.putValue(page.key().getArray(), page.value().getArray()));
    assertThat(load.readRows(store)).isEqualTo(rows);
  }

  @Test
  void historyCacheEvictsTheWalletThatWasReadLeastRecently() {
    HistoryCache cache = new HistoryCache();
    Result.WalletEntry entry = (Result.WalletEntry) createUpdate(1).results().getFirst();
    HistoryRow row = new HistoryRow(new Location(1, 0), entry);
    cache.recordRead(entry.wallet());
    cache.addEntry(row.location(), entry);
    for (int count = 1; count < 2 * HistoryCache.MAX_ROWS; count++) {
      cache.recordRead(createKey(WALLET_COUNT + count));
      if (count <= HistoryCache.MAX_ROWS && count % 1000 == 0) {
        cache.recordRead(entry.wallet());
        assertThat(cache.findRow(entry.wallet(), 1)).isEqualTo(row);
      }
    }
    assertThat(cache.findRow(entry.wallet(), 1)).isNull();
  }

  /** A dishonest leader can apply a second signature of an id once the state has forgotten it. */
  @Test
  void keepsTheEarliestResultOfAReusedIdAcrossARollback() {
    ExecutedUpdate first = createUpdate(32);
    appendUpdate(first);
    appendUpdate(repeatIds(first));
    checkIdsResolveTo(first);

    log.truncateLog(1);
    checkIdsResolveTo(first);
  }

  @Test
  void backfillFindsTheEarliestResultOfAReusedId() {
    ExecutedUpdate first = createUpdate(32);
    log.skipTo(first.update().header());
    appendUpdate(repeatIds(first));
    backfillUpdate(first);
    checkIdsResolveTo(first);
  }

  /** Returns the next update, whose entries are those of original with later sequences. */
  private ExecutedUpdate repeatIds(ExecutedUpdate original) {
    List<Result> results = new ArrayList<>();
    Map<PublicKey, Long> sequences = new HashMap<>();
    for (Result result : original.results()) {
      Result.WalletEntry entry = (Result.WalletEntry) result;
      results.add(
          new Result.WalletEntry(
              entry.wallet(),
              histories.get(entry.wallet()).size() + sequences.merge(entry.wallet(), 1L, Long::sum),
              Hash.ZERO,
              0,
              entry.type(),
              1,
              0,
              0,
              entry.id(),
              entry.counterparty(),
              0,
              ""));
    }
    return new ExecutedUpdate(createUpdate(0).update(), results);
  }

  private void checkIdsResolveTo(ExecutedUpdate expected) {
    for (int index = 0; index < expected.results().size(); index++) {
      Result.WalletEntry entry = (Result.WalletEntry) expected.results().get(index);
      Location location = new Location(expected.update().header().height(), index);
      assertThat(
              entry.type() == EntryType.DEBIT
                  ? log.getIndex().findRequest(new RequestKey(entry.wallet(), entry.id()))
                  : findIncoming(entry))
          .isEqualTo(location);
    }
  }

  private Location findIncoming(Result.WalletEntry entry) {
    return log.getIndex()
        .findIncoming(new Call.GetIncoming(entry.wallet(), entry.id(), EntryType.CREDIT, null));
  }

  @Test
  void findsEveryResultAfterTwoSnapshotsAndABackfill() {
    for (int step = 1; step <= 40; step++) {
      ExecutedUpdate update = createUpdate();
      if (step == 15 || step == 30) {
        log.skipTo(update.update().header());
      } else if (step < 10 || (step > 15 && step < 25) || step > 30) {
        appendUpdate(update);
        log.addCertificate(new QuorumProof.Certificate(update.update().header(), List.of()));
      }
    }
    PublicKey busiest = createKey(0);
    assertThat(log.getIndex().listHistory(busiest, 0, histories.get(busiest).size())).isEmpty();
    while (log.getState().backfillHeight() > 0) {
      ExecutedUpdate update = updates.get((int) log.getState().backfillHeight() - 1);
      backfillUpdate(update);
    }
    log = new LedgerLog(store, 0);
    checkEverything();
  }

  @Test
  void restartReadsABoundedSuffix() {
    for (int step = 0; step < 200; step++) {
      appendUpdate(createUpdate(1000));
    }
    assertThat(log.getState().indexedHeight()).isBetween(100L, 199L);
  }

  private void appendUpdate(ExecutedUpdate update) {
    log.appendUpdate(update, ResultStore.createTree(update.results()));
  }

  private void backfillUpdate(ExecutedUpdate executed) {
    Header header = executed.update().header();
    log.putUpdate(executed, ResultStore.createTree(executed.results()), null);
    IndexEntries entries = new IndexEntries(1);
    log.getIndex().collectEntries(header.height(), 0, executed.results(), entries);
    GapWriter writer = new GapWriter(store, log);
    writer.storePart(new UpdatePart(header, 0, 0, List.of(), entries));
    writer.startRun(writer::commitProgress);
    assertThat(log.getState().backfillHeight()).isEqualTo(header.height());
    while (log.needsMaintenance()) {
      log.runMaintenance();
    }
  }

  private void rollBack(int height) {
    log.truncateLog(height);
    histories.values().forEach(rows -> rows.removeIf(row -> row.location().height() > height));
    while (!credits.isEmpty()
        && (credits.getLast() == null || credits.getLast().height() > height)) {
      credits.removeLast();
      assertThat(log.getIndex().findCredit(new CreditKey(1, credits.size() + 1))).isNull();
    }
    while (updates.size() > height) {
      for (Result result : updates.removeLast().results()) {
        RequestKey request = RequestKey.findForResult(result);
        assertThat(request == null ? null : log.getIndex().findRequest(request)).isNull();
        assertThat(findIncoming((Result.WalletEntry) result)).isNull();
      }
    }
  }

  private void checkSamples() {
    histories.forEach(
        (wallet, rows) -> {
          if (!rows.isEmpty() && random.nextInt(500) < rows.size()) {
            int after = random.nextInt(rows.size());
            int through = Math.min(rows.size(), after + random.nextInt(1, 200));
            assertThat(log.getIndex().listHistory(wallet, after, through))
                .isEqualTo(rows.subList(after, through));
          }
        });
    ExecutedUpdate update = updates.get(random.nextInt(updates.size()));
    Header header = update.update().header();
    assertThat(log.loadResults(log.findUpdate(header.height()))).isEqualTo(update);
    MerkleTree tree = ResultStore.createTree(update.results());
    HeaderProof proof = new HeaderProof(List.of(), new QuorumProof.Certificate(header, List.of()));
    for (int index = 0; index < update.results().size(); index++) {
      assertThat(log.getResults().findProof(new Location(header.height(), index), proof))
          .isEqualTo(new ResultProof(update.results().get(index), tree.getPath(index), proof));
    }
  }

  private void checkEverything() {
    HistoryIndex index = log.getIndex();
    histories.forEach(
        (wallet, rows) -> {
          assertThat(index.listHistory(wallet, 0, rows.size())).isEqualTo(rows);
          for (HistoryRow row : rows) {
            assertThat(index.findRequest(new RequestKey(wallet, row.entry().id())))
                .isEqualTo(row.entry().type() == EntryType.DEBIT ? row.location() : null);
            assertThat(findIncoming(row.entry()))
                .isEqualTo(row.entry().type() == EntryType.CREDIT ? row.location() : null);
          }
        });
    for (int position = 0; position < credits.size(); position++) {
      assertThat(index.findCredit(new CreditKey(1, position + 1))).isEqualTo(credits.get(position));
    }
  }

  private ExecutedUpdate createUpdate() {
    int[] counts = {0, 1, 31, 32, 33, 64, random.nextInt(200), random.nextInt(3000)};
    return createUpdate(counts[random.nextInt(counts.length)]);
  }

  private ExecutedUpdate createUpdate(int resultCount) {
    long height = updates.size() + 1;
    List<Result> results = new ArrayList<>();
    for (int index = 0; index < resultCount; index++) {
      PublicKey wallet = createKey(random.nextInt(random.nextInt(3) == 0 ? 3 : WALLET_COUNT));
      List<HistoryRow> history = histories.computeIfAbsent(wallet, _ -> new ArrayList<>());
      Location location = new Location(height, index);
      boolean isCredit = random.nextBoolean();
      if (isCredit) {
        if (random.nextInt(200) == 0) {
          credits.add(null);
        }
        credits.add(location);
      }
      Result.WalletEntry entry =
          new Result.WalletEntry(
              wallet,
              history.size() + 1,
              Hash.ZERO,
              0,
              isCredit ? EntryType.CREDIT : EntryType.DEBIT,
              1,
              0,
              0,
              new UUID(random.nextLong(), 0),
              new Address(1, wallet),
              credits.size(),
              "");
      history.add(new HistoryRow(location, entry));
      results.add(entry);
    }
    Header header =
        new Header(
            0,
            1,
            height,
            Hash.ZERO,
            0,
            Hash.ZERO,
            Hash.ZERO,
            Hash.ZERO,
            Hash.ZERO,
            new Totals(0, 0, 0, 0, 0, 0, 0),
            0);
    Update update =
        new Update(
            header,
            Signature.wrapArray(new byte[Signature.LENGTH]),
            new UpdateBody(List.of(), List.of()));
    updates.add(new ExecutedUpdate(update, results));
    return updates.getLast();
  }

  private static PublicKey createKey(int index) {
    return PublicKey.wrapArray(ByteBuffer.allocate(PublicKey.LENGTH).putInt(index).array());
  }
}
