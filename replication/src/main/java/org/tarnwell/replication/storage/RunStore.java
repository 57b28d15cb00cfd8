package org.tarnwell.replication.storage;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.replication.host.Store;

/**
 * One ledger's immutable sorted runs of index entries. A run is a descriptor and a sequence of
 * pages, each with a Bloom filter. The pages' last keys form directory blocks, each stored under
 * its own last key, so the store's order finds it and memory holds only bounded caches.
 */
final class RunStore {
  static final int PAGE_ENTRIES = 512;
  static final int DIRECTORY_PAGES = 64;

  /** 16 bits per entry, for 0.4% false positives. */
  private static final int ENTRIES_PER_FILTER_WORD = 4;

  private static final int FILTER_PROBES = 6;
  private static final int CACHED_FILTERS = 4096;
  private static final int CACHED_DIRECTORIES = 2048;
  private static final int CACHED_PAGES = 16;
  private static final int DELETED_PAGES_PER_STEP = 16;

  /** After this many more misses of one page than of others, a read of the page pays off. */
  private static final int MISSES_PER_EMPTY_RANGE = 256;

  /** The kinds of row in {@link Table#INDEX_FILTER}. The keys of both end with a page index. */
  private static final byte FILTER_ROW = 0;

  private static final byte DIRECTORY_ROW = 1;

  /**
   * The stored state of a run.
   *
   * @param lastKey null while the run is being written or deleted
   */
  public record Descriptor(long id, long seed, long entryCount, @Nullable IndexKey lastKey) {}

  /** The encoded last keys of consecutive pages, and that of the page before them. */
  public record DirectoryRow(int firstPageIndex, @Nullable IndexKey previousKey, Bytes lastKeys) {}

  private record Directory(
      int firstPageIndex, @Nullable IndexKey previousKey, IndexEntries lastKeys) {}

  /** A run has no key strictly between these. */
  private record EmptyRange(IndexKey after, IndexKey before) {
    boolean containsKey(IndexKey key) {
      return key.compareTo(after) > 0 && key.compareTo(before) < 0;
    }
  }

  /** A complete run, and its cached directory blocks by last key and filters by page index. */
  static final class Run {
    final Descriptor descriptor;
    private final TreeMap<IndexKey, Directory> directories = new TreeMap<>();
    private final LinkedHashMap<Integer, ByteBuffer> filters = new LinkedHashMap<>();

    /** New time-ordered ids all fall between two adjacent keys of an older run. */
    private @Nullable EmptyRange emptyRange;

    private int missedPageIndex;
    private int missCount;

    private Run(Descriptor descriptor) {
      this.descriptor = descriptor;
    }

    int getPageCount() {
      return Math.toIntExact(Math.ceilDiv(descriptor.entryCount(), PAGE_ENTRIES));
    }
  }

  /**
   * Writes a run. A restart before {@link #finishRun} deletes it. Only that method and {@link
   * #storeRows} touch the store, so another thread may call the others.
   */
  final class Writer {
    private final long id = nextId++;
    private final IndexEntries page = new IndexEntries(PAGE_ENTRIES);
    private final IndexEntries lastKeys = new IndexEntries(1);
    private final List<Store.Row> unstoredRows = new ArrayList<>();
    private @Nullable IndexKey previousKey;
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
        addRow(
            Table.INDEX_RUN.createKey(ledger, id),
            Encoding.encodeValue(Descriptor.class, new Descriptor(id, seed, 0, null)));
      }
      long[] words = new long[Math.ceilDiv(page.getCount(), ENTRIES_PER_FILTER_WORD)];
      for (int index = 0; index < page.getCount(); index++) {
        long hash = page.computeKeyHash(index);
        words[getWordIndex(hash, words.length)] |= createMask(hash);
      }
      ByteBuffer bytes = ByteBuffer.allocate(words.length * Long.BYTES);
      bytes.asLongBuffer().put(words);
      addRow(createFilterKey(id, pageIndex), bytes.array());
      addRow(createPageKey(id, pageIndex++), page.encodeEntries());
      entryCount += page.getCount();
      lastKey = page.getKey(page.getCount() - 1);
      lastKeys.addEntry(lastKey, 0, 0);
      page.clearEntries();
      if (lastKeys.getCount() == DIRECTORY_PAGES) {
        storeDirectory();
      }
    }

    private void storeDirectory() {
      int firstPageIndex = pageIndex - lastKeys.getCount();
      DirectoryRow row =
          new DirectoryRow(firstPageIndex, previousKey, Bytes.wrapArray(lastKeys.encodeEntries()));
      addRow(
          createDirectoryKey(id, Objects.requireNonNull(lastKey), firstPageIndex),
          Encoding.encodeValue(DirectoryRow.class, row));
      previousKey = lastKey;
      lastKeys.clearEntries();
    }

    private void addRow(byte[] key, byte[] value) {
      unstoredRows.add(new Store.Row(Bytes.wrapArray(key), Bytes.wrapArray(value)));
    }

    void storeRows() {
      unstoredRows.forEach(row -> store.putValue(row.key().getArray(), row.value().getArray()));
      unstoredRows.clear();
    }

    /** Makes the run visible in place of replaced. */
    void finishRun(List<Run> replaced) {
      if (page.getCount() > 0) {
        storePage();
      }
      if (lastKeys.getCount() > 0) {
        storeDirectory();
      }
      storeRows();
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
    visitCandidatePages(key, keyHash, (run, pageIndex) -> visitPages(run, pageIndex, key, visitor));
  }

  /** Returns the store's key of the first page of each run that may hold key. */
  List<Bytes> listPageKeys(IndexKey key, long keyHash) {
    List<Bytes> pageKeys = new ArrayList<>(1);
    visitCandidatePages(
        key,
        keyHash,
        (run, pageIndex) ->
            pageKeys.add(Bytes.wrapArray(createPageKey(run.descriptor.id(), pageIndex))));
    return pageKeys;
  }

  private void visitCandidatePages(IndexKey key, long keyHash, ObjIntConsumer<Run> visitor) {
    long mask = createMask(keyHash);
    for (Run run : runs) {
      if ((run.emptyRange != null && run.emptyRange.containsKey(key))
          || key.compareTo(Objects.requireNonNull(run.descriptor.lastKey())) > 0) {
        continue;
      }
      Directory directory = loadDirectory(run, key);
      int pageIndex = directory.firstPageIndex() + directory.lastKeys().findLowerBound(key);
      ByteBuffer filter = loadFilter(run, pageIndex);
      int wordIndex = getWordIndex(keyHash, filter.capacity() / Long.BYTES);
      if ((filter.getLong(wordIndex * Long.BYTES) & mask) == mask) {
        visitor.accept(run, pageIndex);
      } else {
        countMiss(run, pageIndex, key);
      }
    }
  }

  /** key is absent, and precedes the last key of the page. */
  private void countMiss(Run run, int pageIndex, IndexKey key) {
    if (run.missCount == 0) {
      run.missedPageIndex = pageIndex;
    }
    run.missCount += pageIndex == run.missedPageIndex ? 1 : -1;
    if (run.missCount == MISSES_PER_EMPTY_RANGE) {
      run.missCount = 0;
      IndexEntries page = loadPage(run, pageIndex);
      int index = page.findLowerBound(key);
      run.emptyRange =
          new EmptyRange(index == 0 ? key : page.getKey(index - 1), page.getKey(index));
    }
  }

  private IndexEntries loadPage(Run run, int pageIndex) {
    return Objects.requireNonNull(
        pages.loadValue(
            new PageId(run.descriptor.id(), pageIndex), () -> readPage(store, run, pageIndex)));
  }

  /** The entries of one key can span several pages. */
  private void visitPages(Run run, int firstPageIndex, IndexKey key, IndexEntries.Visitor visitor) {
    for (int pageIndex = firstPageIndex; pageIndex < run.getPageCount(); pageIndex++) {
      if (!loadPage(run, pageIndex).visitKey(key, visitor)) {
        return;
      }
    }
  }

  /** Returns the first block whose last key is at least key. */
  private Directory loadDirectory(Run run, IndexKey key) {
    Map.Entry<IndexKey, Directory> cached = run.directories.ceilingEntry(key);
    if (cached != null) {
      IndexKey previousKey = cached.getValue().previousKey();
      if (previousKey == null || previousKey.compareTo(key) < 0) {
        return cached.getValue();
      }
    }
    long id = run.descriptor.id();
    DirectoryRow row =
        rows.scanRows(
                DirectoryRow.class,
                createDirectoryKey(id, key, 0),
                Table.INDEX_FILTER.createKey(ledger, id + 1),
                1)
            .getFirst();
    IndexEntries lastKeys = IndexEntries.decodeEntries(row.lastKeys().getArray());
    Directory directory = new Directory(row.firstPageIndex(), row.previousKey(), lastKeys);
    evictEntry(other -> other.directories, CACHED_DIRECTORIES);
    run.directories.put(lastKeys.getKey(lastKeys.getCount() - 1), directory);
    return directory;
  }

  private ByteBuffer loadFilter(Run run, int pageIndex) {
    ByteBuffer filter = run.filters.get(pageIndex);
    if (filter == null) {
      filter = ByteBuffer.wrap(getValue(store, createFilterKey(run.descriptor.id(), pageIndex)));
      evictEntry(other -> other.filters, CACHED_FILTERS);
      run.filters.put(pageIndex, filter);
    }
    return filter;
  }

  /** A random id probes every run, so a full cache keeps all entries of the smaller runs. */
  private void evictEntry(Function<Run, SequencedMap<?, ?>> cacheFunction, int capacity) {
    SequencedMap<?, ?> largest = cacheFunction.apply(runs.getFirst());
    int entryCount = 0;
    for (Run run : runs) {
      SequencedMap<?, ?> cache = cacheFunction.apply(run);
      entryCount += cache.size();
      largest = cache.size() > largest.size() ? cache : largest;
    }
    if (entryCount >= capacity) {
      largest.pollFirstEntry();
    }
  }

  Store getStore() {
    return store;
  }

  /** Thread-safe if source is. */
  IndexEntries readPage(Store source, Run run, int pageIndex) {
    return IndexEntries.decodeEntries(
        getValue(source, createPageKey(run.descriptor.id(), pageIndex)));
  }

  private static byte[] getValue(Store source, byte[] key) {
    byte[] value = source.getValue(key);
    if (value == null) {
      throw source.createMissingRowException(key);
    }
    return value;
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

  private byte[] createFilterKey(long runId, int pageIndex) {
    return Table.INDEX_FILTER
        .beginKey(ledger, Long.BYTES + 1 + Integer.BYTES)
        .putLong(runId)
        .put(FILTER_ROW)
        .putInt(pageIndex)
        .array();
  }

  private byte[] createDirectoryKey(long runId, IndexKey lastKey, int pageIndex) {
    return Table.INDEX_FILTER
        .beginKey(ledger, 3 * Long.BYTES + 1 + 2 * Integer.BYTES)
        .putLong(runId)
        .put(DIRECTORY_ROW)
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
