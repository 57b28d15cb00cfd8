package org.tarnwell.replication.storage;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.replication.host.Store;

/**
 * One ledger's immutable sorted runs of index entries. A run is a descriptor and a sequence of
 * pages. Each page has a Bloom filter, stored under the page's last key, so the store's own order
 * finds it and memory holds only bounded caches.
 */
final class RunStore {
  static final int PAGE_ENTRIES = 512;

  /** 16 bits per entry, for 0.4% false positives. */
  private static final int ENTRIES_PER_FILTER_WORD = 4;

  private static final int FILTER_PROBES = 6;
  private static final int CACHED_FILTERS = 4096;
  private static final int CACHED_PAGES = 16;
  private static final int DELETED_PAGES_PER_STEP = 16;

  /**
   * The stored state of a run.
   *
   * @param lastKey null while the run is being written or deleted
   */
  public record Descriptor(long id, long seed, long entryCount, @Nullable IndexKey lastKey) {}

  /** The filter of the page whose keys follow previousKey, the last key of the preceding page. */
  public record Filter(int pageIndex, @Nullable IndexKey previousKey, Bytes words) {}

  /** A complete run, and its cached filters by their pages' last keys. */
  static final class Run {
    final Descriptor descriptor;
    private final TreeMap<IndexKey, Filter> filters = new TreeMap<>();

    private Run(Descriptor descriptor) {
      this.descriptor = descriptor;
    }

    int getPageCount() {
      return Math.toIntExact(Math.ceilDiv(descriptor.entryCount(), PAGE_ENTRIES));
    }
  }

  /** Writes a run. A restart before {@link #finishRun} deletes it. */
  final class Writer {
    private final long id = nextId++;
    private final IndexEntries page = new IndexEntries(PAGE_ENTRIES);
    private long entryCount;
    private int pageIndex;
    private @Nullable IndexKey lastKey;

    /** Entries must arrive in the order of their keys. */
    void copyEntry(IndexEntries source, int index) {
      page.copyEntry(source, index);
      if (page.getCount() == PAGE_ENTRIES) {
        storePage();
      }
    }

    private void storePage() {
      if (pageIndex == 0) {
        putDescriptor(new Descriptor(id, seed, 0, null));
      }
      long[] words = new long[Math.ceilDiv(page.getCount(), ENTRIES_PER_FILTER_WORD)];
      for (int index = 0; index < page.getCount(); index++) {
        long hash = page.computeKeyHash(index);
        words[getWordIndex(hash, words.length)] |= createMask(hash);
      }
      ByteBuffer bytes = ByteBuffer.allocate(words.length * Long.BYTES);
      bytes.asLongBuffer().put(words);
      Filter filter = new Filter(pageIndex, lastKey, Bytes.wrapArray(bytes.array()));
      lastKey = page.getKey(page.getCount() - 1);
      rows.putRow(Filter.class, createFilterKey(id, lastKey, pageIndex), filter);
      store.putValue(createPageKey(id, pageIndex++), page.encodeEntries());
      entryCount += page.getCount();
      page.clearEntries();
    }

    /** Makes the run visible in place of replaced. */
    void finishRun(List<Run> replaced) {
      if (page.getCount() > 0) {
        storePage();
      }
      if (entryCount > 0) {
        Descriptor descriptor = new Descriptor(id, seed, entryCount, lastKey);
        putDescriptor(descriptor);
        runs.add(new Run(descriptor));
      }
      for (Run run : replaced) {
        runs.remove(run);
        putDescriptor(new Descriptor(run.descriptor.id(), seed, 0, null));
        obsoleteIds.add(run.descriptor.id());
      }
    }
  }

  private record PageId(long runId, int pageIndex) {}

  private final Store store;
  private final Rows rows;
  private final int ledger;
  private final long seed;
  private final List<Run> runs = new ArrayList<>();
  private final ArrayDeque<Long> obsoleteIds = new ArrayDeque<>();
  private final LruCache<PageId, IndexEntries> pages = new LruCache<>(CACHED_PAGES);
  private long nextId;

  /** The last deleted filter row of the first obsolete run. A scan would revisit deleted rows. */
  private byte @Nullable [] deletedThroughKey;

  /** newSeed applies only if no run is stored. */
  RunStore(Store store, int ledger, long newSeed) {
    this.store = store;
    this.rows = new Rows(store);
    this.ledger = ledger;
    List<Descriptor> descriptors =
        rows.scanRows(
            Descriptor.class,
            Table.INDEX_RUN.createKey(ledger),
            Table.INDEX_RUN.createKey(ledger + 1),
            Integer.MAX_VALUE);
    seed = descriptors.isEmpty() ? newSeed : descriptors.getFirst().seed();
    for (Descriptor descriptor : descriptors) {
      nextId = descriptor.id() + 1;
      if (descriptor.lastKey() == null) {
        obsoleteIds.add(descriptor.id());
      } else {
        runs.add(new Run(descriptor));
      }
    }
  }

  long getSeed() {
    return seed;
  }

  List<Run> listRuns() {
    return runs;
  }

  Writer createWriter() {
    return new Writer();
  }

  void visitEntries(IndexKey key, long keyHash, IndexEntries.Visitor visitor) {
    long mask = createMask(keyHash);
    for (Run run : runs) {
      if (key.compareTo(Objects.requireNonNull(run.descriptor.lastKey())) > 0) {
        continue;
      }
      Filter filter = loadFilter(run, key);
      int wordIndex = getWordIndex(keyHash, filter.words().getLength() / Long.BYTES);
      long word = ByteBuffer.wrap(filter.words().getArray()).getLong(wordIndex * Long.BYTES);
      if ((word & mask) == mask) {
        visitPages(run, filter.pageIndex(), key, visitor);
      }
    }
  }

  /** The entries of one key can span several pages. */
  private void visitPages(Run run, int firstPageIndex, IndexKey key, IndexEntries.Visitor visitor) {
    for (int pageIndex = firstPageIndex; pageIndex < run.getPageCount(); pageIndex++) {
      PageId id = new PageId(run.descriptor.id(), pageIndex);
      IndexEntries page =
          Objects.requireNonNull(pages.loadValue(id, () -> readPage(run, id.pageIndex())));
      for (int index = page.findLowerBound(key); index < page.getCount(); index++) {
        if (page.compareKey(key, index) != 0) {
          return;
        }
        page.visitEntry(index, visitor);
      }
    }
  }

  /** Returns the filter of the first page whose last key is at least key. */
  private Filter loadFilter(Run run, IndexKey key) {
    Map.Entry<IndexKey, Filter> cached = run.filters.ceilingEntry(key);
    if (cached != null) {
      IndexKey previousKey = cached.getValue().previousKey();
      if (previousKey == null || previousKey.compareTo(key) < 0) {
        return cached.getValue();
      }
    }
    long id = run.descriptor.id();
    Store.Row row =
        store
            .scanRange(createFilterKey(id, key, 0), Table.INDEX_FILTER.createKey(ledger, id + 1), 1)
            .getFirst();
    ByteBuffer columns =
        ByteBuffer.wrap(row.key().getArray()).position(Table.PREFIX_BYTES + Long.BYTES);
    IndexKey lastKey = new IndexKey(columns.getLong(), columns.getLong(), columns.getInt());
    Filter filter = Encoding.decodeValue(Filter.class, row.value().getArray());
    evictFilter();
    run.filters.put(lastKey, filter);
    return filter;
  }

  /** A random id probes every run, so a full cache keeps all filters of the smaller runs. */
  private void evictFilter() {
    if (runs.stream().mapToInt(run -> run.filters.size()).sum() >= CACHED_FILTERS) {
      Collections.max(runs, Comparator.comparingInt(run -> run.filters.size()))
          .filters
          .pollFirstEntry();
    }
  }

  IndexEntries readPage(Run run, int pageIndex) {
    byte[] bytes = store.getValue(createPageKey(run.descriptor.id(), pageIndex));
    if (bytes == null) {
      throw new IllegalStateException(
          "ledger=%d lacks pageIndex=%d of index run=%s"
              .formatted(ledger, pageIndex, run.descriptor));
    }
    return IndexEntries.decodeEntries(bytes);
  }

  boolean hasObsoleteRuns() {
    return !obsoleteIds.isEmpty();
  }

  /** Deletes a bounded part of a run that was replaced, or whose writing a restart interrupted. */
  void deleteObsoletePages() {
    long id = obsoleteIds.getFirst();
    List<Store.Row> filters =
        store.scanRange(
            Objects.requireNonNullElse(deletedThroughKey, Table.INDEX_FILTER.createKey(ledger, id)),
            Table.INDEX_FILTER.createKey(ledger, id + 1),
            DELETED_PAGES_PER_STEP);
    for (Store.Row row : filters) {
      byte[] key = row.key().getArray();
      store.deleteKey(key);
      store.deleteKey(createPageKey(id, ByteBuffer.wrap(key).getInt(key.length - Integer.BYTES)));
      deletedThroughKey = key;
    }
    if (filters.size() < DELETED_PAGES_PER_STEP) {
      store.deleteKey(Table.INDEX_RUN.createKey(ledger, id));
      obsoleteIds.removeFirst();
      deletedThroughKey = null;
    }
  }

  private void putDescriptor(Descriptor descriptor) {
    rows.putRow(Descriptor.class, Table.INDEX_RUN.createKey(ledger, descriptor.id()), descriptor);
  }

  private static int getWordIndex(long keyHash, int wordCount) {
    return (int) (((keyHash >>> 40) * wordCount) >>> 24);
  }

  /** All bits of a key lie in one word of the filter. A shift uses the low 6 bits of its count. */
  private static long createMask(long keyHash) {
    long mask = 0;
    for (int probe = 0; probe < FILTER_PROBES; probe++) {
      mask |= 1L << (keyHash >>> (6 * probe));
    }
    return mask;
  }

  private byte[] createFilterKey(long runId, IndexKey lastKey, int pageIndex) {
    return Table.INDEX_FILTER
        .beginKey(ledger, 3 * Long.BYTES + 2 * Integer.BYTES)
        .putLong(runId)
        .putLong(lastKey.high())
        .putLong(lastKey.low())
        .putInt(lastKey.owner())
        .putInt(pageIndex)
        .array();
  }

  private byte[] createPageKey(long runId, int pageIndex) {
    return Table.INDEX_PAGE
        .beginKey(ledger, Long.BYTES + Integer.BYTES)
        .putLong(runId)
        .putInt(pageIndex)
        .array();
  }
}
