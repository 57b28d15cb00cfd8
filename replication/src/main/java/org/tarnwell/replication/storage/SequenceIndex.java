package org.tarnwell.replication.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.host.Store;

/**
 * Maps an owner (a wallet or a channel) and a sequence number to a {@link Location}. Consecutive
 * numbers collect in memory and are stored as one row (journal/history-index.md). After a restart
 * the caller adds everything from {@link #getOldestOpenHeight} again, so stored runs may overlap.
 */
final class SequenceIndex<K> {
  private static final int MAX_RUN_LENGTH = 128;
  private static final int MAX_OPEN_RUNS = 8192;

  /** The locations of consecutive sequence numbers. */
  private static final class Run {
    final long firstSequence;
    final long createdAtWork;
    long[] locations = new long[2];
    int length;

    Run(long firstSequence, long createdAtWork) {
      this.firstSequence = firstSequence;
      this.createdAtWork = createdAtWork;
    }

    long getLastSequence() {
      return firstSequence + length - 1;
    }
  }

  private final Store store;
  private final Function<K, byte[]> keyPrefixFunction;

  /** Oldest first. */
  private final LinkedHashMap<K, Run> openRuns = new LinkedHashMap<>();

  /** The run last stored or read, which the next lookup of a busy owner mostly falls in. */
  private final LruCache<K, Run> recentRuns = new LruCache<>(64);

  SequenceIndex(Store store, Function<K, byte[]> keyPrefixFunction) {
    this.store = store;
    this.keyPrefixFunction = keyPrefixFunction;
  }

  /** work is the caller's non-decreasing measure of age, as in {@link #storeRunsBefore}. */
  void addLocation(K owner, long sequence, Location location, long work) {
    Run run = openRuns.get(owner);
    if (run != null && (run.length == MAX_RUN_LENGTH || sequence != run.getLastSequence() + 1)) {
      storeRun(owner, run);
      recentRuns.putValue(owner, run);
      openRuns.remove(owner);
      run = null;
    }
    if (run == null) {
      run = new Run(sequence, work);
      openRuns.put(owner, run);
    } else if (run.length == run.locations.length) {
      run.locations = Arrays.copyOf(run.locations, 4 * run.length);
    }
    run.locations[run.length++] = location.packBits();
  }

  /** Stores the runs created before work, and the oldest of those in excess of the memory limit. */
  void storeRunsBefore(long work) {
    for (Iterator<Map.Entry<K, Run>> iterator = openRuns.entrySet().iterator();
        iterator.hasNext(); ) {
      Map.Entry<K, Run> oldest = iterator.next();
      if (oldest.getValue().createdAtWork >= work && openRuns.size() <= MAX_OPEN_RUNS) {
        return;
      }
      storeRun(oldest.getKey(), oldest.getValue());
      iterator.remove();
    }
  }

  /** Returns the lowest height with a location that is not stored, or Long.MAX_VALUE. */
  long getOldestOpenHeight() {
    return openRuns.isEmpty()
        ? Long.MAX_VALUE
        : Location.unpackBits(openRuns.firstEntry().getValue().locations[0]).height();
  }

  /** Returns the locations of count numbers from firstSequence, or null if any is absent. */
  @Nullable List<Location> findLocations(K owner, long firstSequence, int count) {
    long[] found = new long[count];
    Run open = openRuns.get(owner);
    int missingCount = count - (open == null ? 0 : copyLocations(open, firstSequence, found));
    Run recent = recentRuns.findValue(owner);
    missingCount -= recent == null ? 0 : copyLocations(recent, firstSequence, found);
    if (missingCount > 0) {
      byte[] fromKey = createKey(owner, firstSequence, 0);
      byte[] toKey = createKey(owner, firstSequence + count - 1 + MAX_RUN_LENGTH, 0);
      while (missingCount > 0) {
        List<Store.Row> rows = store.scanRange(fromKey, toKey, missingCount);
        if (rows.isEmpty()) {
          return null;
        }
        for (Store.Row row : rows) {
          Run run = decodeRun(row);
          recentRuns.putValue(owner, run);
          missingCount -= copyLocations(run, firstSequence, found);
        }
        Bytes lastKey = rows.getLast().key();
        fromKey = Arrays.copyOf(lastKey.getArray(), lastKey.getLength() + 1);
      }
    }
    List<Location> locations = new ArrayList<>(count);
    for (long bits : found) {
      locations.add(Location.unpackBits(bits));
    }
    return locations;
  }

  /** Removes the owner's numbers from sequence on. No run may be open. */
  void removeFrom(K owner, long sequence) {
    recentRuns.clearEntries();
    byte[] toKey = createKey(owner, Long.MAX_VALUE, 0);
    for (Store.Row row : store.scanRange(createKey(owner, sequence, 0), toKey, Integer.MAX_VALUE)) {
      store.deleteKey(row.key().getArray());
      Run run = decodeRun(row);
      if (run.firstSequence < sequence) {
        run.length = (int) (sequence - run.firstSequence);
        storeRun(owner, run);
      }
    }
  }

  /** Returns how many empty elements of target it filled. */
  private static int copyLocations(Run run, long firstSequence, long[] target) {
    int filledCount = 0;
    long lastSequence = Math.min(run.getLastSequence(), firstSequence + target.length - 1);
    for (long sequence = Math.max(firstSequence, run.firstSequence);
        sequence <= lastSequence;
        sequence++) {
      int index = (int) (sequence - firstSequence);
      if (target[index] == 0) {
        target[index] = run.locations[(int) (sequence - run.firstSequence)];
        filledCount++;
      }
    }
    return filledCount;
  }

  private void storeRun(K owner, Run run) {
    ByteBuffer value = ByteBuffer.allocate(run.length * Long.BYTES);
    value.asLongBuffer().put(run.locations, 0, run.length);
    store.putValue(createKey(owner, run.getLastSequence(), run.length), value.array());
  }

  private static Run decodeRun(Store.Row row) {
    int length = row.value().getLength() / Long.BYTES;
    long lastSequence =
        ByteBuffer.wrap(row.key().getArray()).getLong(row.key().getLength() - Long.BYTES - 1);
    Run run = new Run(lastSequence - length + 1, 0);
    run.locations = new long[length];
    run.length = length;
    ByteBuffer.wrap(row.value().getArray()).asLongBuffer().get(run.locations);
    return run;
  }

  /** The length is part of the key, so that a shorter overlapping run never replaces a longer. */
  private byte[] createKey(K owner, long lastSequence, int length) {
    byte[] prefix = keyPrefixFunction.apply(owner);
    return ByteBuffer.allocate(prefix.length + Long.BYTES + 1)
        .put(prefix)
        .putLong(lastSequence)
        .put((byte) length)
        .array();
  }
}
