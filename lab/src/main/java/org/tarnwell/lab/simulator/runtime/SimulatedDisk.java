package org.tarnwell.lab.simulator.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.host.Store;

/** An in-memory store that can lose its unsynced writes. */
public final class SimulatedDisk implements Store {
  /** What undoes one write. A crash undoes all writes of an event or none. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and the arrays are never modified.
  private record Undo(long event, byte[] key, byte @Nullable [] previousValue) {}

  private final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final ArrayDeque<Undo> unsyncedWrites = new ArrayDeque<>();
  private long currentEvent;

  @Override
  public byte @Nullable [] get(byte[] key) {
    return rows.get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    unsyncedWrites.add(new Undo(currentEvent, key, rows.put(key, value)));
  }

  @Override
  public void delete(byte[] key) {
    unsyncedWrites.add(new Undo(currentEvent, key, rows.remove(key)));
  }

  @Override
  public List<Row> scan(byte[] fromKey, byte[] toKey, int limit) {
    List<Row> result = new ArrayList<>();
    for (Map.Entry<byte[], byte[]> row : rows.tailMap(fromKey, true).entrySet()) {
      if (result.size() >= limit || Arrays.compareUnsigned(row.getKey(), toKey) >= 0) {
        break;
      }
      result.add(new Row(Bytes.wrap(row.getKey()), Bytes.wrap(row.getValue())));
    }
    return result;
  }

  /** Returns a disk with the current content, all of it durable. */
  public SimulatedDisk createCopy() {
    SimulatedDisk copy = new SimulatedDisk();
    copy.rows.putAll(rows);
    return copy;
  }

  void beginEvent() {
    currentEvent++;
  }

  long getCurrentEvent() {
    return currentEvent;
  }

  void syncThrough(long event) {
    while (!unsyncedWrites.isEmpty() && unsyncedWrites.getFirst().event() <= event) {
      unsyncedWrites.removeFirst();
    }
  }

  /** Keeps the unsynced writes of a random number of events, most often of none. */
  void crash(SplittableRandom random) {
    if (unsyncedWrites.isEmpty()) {
      return;
    }
    long firstLostEvent = unsyncedWrites.getFirst().event();
    if (random.nextInt(3) == 0) {
      firstLostEvent = random.nextLong(firstLostEvent, unsyncedWrites.getLast().event() + 2);
    }
    while (!unsyncedWrites.isEmpty() && unsyncedWrites.getLast().event() >= firstLostEvent) {
      Undo undo = unsyncedWrites.removeLast();
      if (undo.previousValue() == null) {
        rows.remove(undo.key());
      } else {
        rows.put(undo.key(), undo.previousValue());
      }
    }
    unsyncedWrites.clear();
  }
}
