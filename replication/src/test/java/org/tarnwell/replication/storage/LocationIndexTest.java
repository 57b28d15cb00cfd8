package org.tarnwell.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.replication.host.Store;

/** Compares the index with a multimap, and counts its store reads. */
final class LocationIndexTest {
  private final MemoryStore store = new MemoryStore();
  private RunStore runs = new RunStore(store, 0, 1);
  private LocationIndex index = new LocationIndex(runs);

  /** Few distinct keys make the entries of one key span pages. */
  @ParameterizedTest
  @ValueSource(ints = {3, 200, 1_000_000})
  void findsEveryEntryAfterRestartsDuringMerges(int keyCount) {
    SplittableRandom random = new SplittableRandom(keyCount);
    List<List<IndexKey>> updates = new ArrayList<>();
    Map<IndexKey, Set<Long>> expected = new HashMap<>();
    for (int height = 1; height <= 900; height++) {
      List<IndexKey> keys = new ArrayList<>();
      for (int count = random.nextInt(500); count > 0; count--) {
        IndexKey key = createKey(random.nextInt(keyCount));
        expected
            .computeIfAbsent(key, _ -> new HashSet<>())
            .add(new Location(height, keys.size()).packBits());
        keys.add(key);
      }
      updates.add(keys);
      addUpdate(height, keys);
      if (random.nextBoolean()) {
        index.runMaintenance();
      }
      if (random.nextInt(40) == 0) {
        int replayHeight = (int) index.getMinUnstoredHeight();
        runs = new RunStore(store, 0, 1);
        index = new LocationIndex(runs);
        for (; replayHeight <= height; replayHeight++) {
          addUpdate(replayHeight, updates.get(replayHeight - 1));
        }
      }
    }
    expected.forEach((key, locations) -> assertThat(findLocations(key)).isEqualTo(locations));
    assertThat(findLocations(createKey(keyCount))).isEmpty();

    finishMaintenance();
    int pageCount = runs.listRuns().stream().mapToInt(RunStore.Run::getPageCount).sum();
    assertThat(listRows(Table.INDEX_RUN)).hasSameSizeAs(runs.listRuns()).isNotEmpty();
    int directoryCount =
        runs.listRuns().stream()
            .mapToInt(run -> Math.ceilDiv(run.getPageCount(), RunStore.DIRECTORY_PAGES))
            .sum();
    assertThat(directoryCount).isGreaterThan(runs.listRuns().size());
    assertThat(listRows(Table.INDEX_FILTER)).hasSize(pageCount + directoryCount);
    assertThat(listRows(Table.INDEX_PAGE)).hasSize(pageCount);
  }

  @Test
  void boundsRunsAndMemoryWithoutScheduledMaintenance() {
    SplittableRandom random = new SplittableRandom(1);
    for (int height = 1; height <= 800; height++) {
      addUpdate(height, random.ints(1000).mapToObj(LocationIndexTest::createKey).toList());
      assertThat(height - index.getMinUnstoredHeight()).isLessThan(150);
      assertThat(runs.listRuns().size()).isLessThan(40);
    }
  }

  /** The first merge that leaves the thread does not return until the end. */
  @Test
  void boundsMemoryAndFindsEveryEntryWhileAFlushIsStuckOnAnotherThread() {
    RunMerge stuck = null;
    for (int height = 1; height <= 600; height++) {
      addUpdate(height, createKeys(1000 * height, 1000));
      stuck = stuck == null ? index.takeMerge() : stuck;
    }
    assertThat(runs.listRuns().stream().mapToLong(run -> run.descriptor.entryCount()).sum())
        .isGreaterThan(450_000);
    assertThat(index.getMinUnstoredHeight()).isOne();

    index.storeMemtables();
    assertThat(index.getMinUnstoredHeight()).isEqualTo(Long.MAX_VALUE);
    index.returnMerge(Objects.requireNonNull(stuck).computeRows(store));
    for (int number = 1000; number < 601_000; number += 97) {
      assertThat(findLocations(createKey(number)))
          .containsExactly(new Location(number / 1000, number % 1000).packBits());
    }
  }

  private static List<IndexKey> createKeys(int firstNumber, int count) {
    return IntStream.range(firstNumber, firstNumber + count)
        .mapToObj(LocationIndexTest::createKey)
        .toList();
  }

  /** The misses between two keys make a run skip that range. */
  @Test
  void findsTheKeysAroundARangeOfManyMisses() {
    List<IndexKey> keys =
        LongStream.range(0, 3 * RunStore.PAGE_ENTRIES)
            .mapToObj(number -> new IndexKey(0, 1000 * number, 7))
            .toList();
    addUpdate(1, keys);
    index.storeMemtables();
    for (int position = 1; position < keys.size(); position++) {
      for (long low = 1000L * position - 600; low < 1000L * position; low++) {
        assertThat(findLocations(new IndexKey(0, low, 7))).isEmpty();
      }
      for (int neighbor : List.of(position - 1, position)) {
        assertThat(findLocations(keys.get(neighbor)))
            .containsExactly(new Location(1, neighbor).packBits());
      }
    }
  }

  /** Every tenth stored id is random, so that each run spans the ids that are looked up. */
  @Test
  void rarelyReadsTheStoreForAnAbsentKey() {
    SplittableRandom random = new SplittableRandom(1);
    long nextId = 0;
    for (int height = 1; height <= 500; height++) {
      List<IndexKey> keys = new ArrayList<>();
      while (keys.size() < 1000) {
        keys.add(new IndexKey(keys.size() % 10 == 0 ? random.nextLong() : nextId++, 0, 7));
      }
      addUpdate(height, keys);
      finishMaintenance();
    }
    long readCount = store.getReadCount();
    for (int count = 0; count < 10_000; count++) {
      assertThat(findLocations(new IndexKey(nextId++, 0, 7))).isEmpty();
    }
    assertThat(store.getReadCount() - readCount).isBetween(1L, 3L * runs.listRuns().size());

    readCount = store.getReadCount();
    for (int count = 0; count < 10_000; count++) {
      assertThat(findLocations(new IndexKey(random.nextLong(), 0, 7))).isEmpty();
    }
    assertThat(store.getReadCount() - readCount).isLessThan(500);
  }

  private void addUpdate(long height, List<IndexKey> keys) {
    for (int position = 0; position < keys.size(); position++) {
      index.addEntry(keys.get(position), -position, new Location(height, position));
    }
    index.finishUpdate(height, keys.size());
  }

  private void finishMaintenance() {
    while (index.needsMaintenance()) {
      index.runMaintenance();
    }
  }

  private Set<Long> findLocations(IndexKey key) {
    Set<Long> found = new HashSet<>();
    IndexEntries.Visitor visitor =
        (qualifier, bits) -> {
          if (qualifier == -Location.unpackBits(bits).index()) {
            found.add(bits);
          }
        };
    index.visitRecentEntries(key, visitor);
    index.visitStoredEntries(key, visitor);
    return found;
  }

  private List<Store.Row> listRows(Table table) {
    return store.scanRange(table.createKey(0), table.createKey(1), Integer.MAX_VALUE);
  }

  /** Keys share their leading components, and have both signs in each. */
  private static IndexKey createKey(int number) {
    return new IndexKey(
        IndexKey.mixBits(number / 16),
        IndexKey.mixBits(number / 4),
        (int) IndexKey.mixBits(number));
  }
}
