package org.tarnwell.lab.simulator.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.Table;

/** An in-memory store that can lose its unsynced writes. */
public final class SimulatedDisk implements Store {
  /** What undoes one write. A crash undoes all writes of an event or none. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and the arrays are never modified.
  private record Undo(long event, byte[] key, byte @Nullable [] previousValue) {}

  private final SortedRows rows = new SortedRows();
  private final ArrayDeque<Undo> unsyncedWrites = new ArrayDeque<>();
  private final List<Store> quarantinedStores = new ArrayList<>();
  private final RowPool pool;
  private final Set<Bytes> damagedKeys = new HashSet<>();
  private byte @Nullable [] readDamagedKey;
  private long currentEvent;
  private long writtenBytes;
  private DiskLevel diskLevel = DiskLevel.NORMAL;

  public SimulatedDisk() {
    this(new RowPool(0));
  }

  SimulatedDisk(RowPool pool) {
    this.pool = pool;
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    if (!damagedKeys.isEmpty() && damagedKeys.contains(Bytes.wrapArray(key))) {
      readDamagedKey = key;
    }
    return rows.findValue(key);
  }

  /** Returns the keys whose lookups in {@link #readUnlessDamaged} fail until they are written. */
  public Set<Bytes> getDamagedKeys() {
    return damagedKeys;
  }

  @Override
  public boolean mayHaveLostWrite(byte[] key) {
    return damagedKeys.contains(Bytes.wrapArray(key));
  }

  @Override
  public <T extends @Nullable Object> T readUnlessDamaged(
      Supplier<T> reader, Function<byte[], T> onDamage) {
    readDamagedKey = null;
    T result = reader.get();
    return readDamagedKey == null ? result : onDamage.apply(readDamagedKey);
  }

  @Override
  public void putValue(byte[] key, byte[] value) {
    if (!damagedKeys.isEmpty()) {
      damagedKeys.remove(Bytes.wrapArray(key));
    }
    writtenBytes += key.length + value.length;
    Row row = pool.internRow(key, value);
    byte[] previousValue = rows.replaceValue(row.key().getArray(), row.value().getArray());
    unsyncedWrites.add(new Undo(currentEvent, key, previousValue));
  }

  @Override
  public void deleteKey(byte[] key) {
    unsyncedWrites.add(new Undo(currentEvent, key, rows.replaceValue(key, null)));
  }

  @Override
  public List<Row> scanRange(byte[] fromKey, byte[] toKey, int limit) {
    List<Row> found = rows.listRows(fromKey, toKey, limit);
    // The real store also reports the start of the scan, and not the damaged key.
    if (!damagedKeys.isEmpty() && found.stream().map(Row::key).anyMatch(damagedKeys::contains)) {
      readDamagedKey = fromKey;
    }
    return found;
  }

  @Override
  public List<Store> listQuarantinedStores() {
    return List.copyOf(quarantinedStores);
  }

  /** Keeps replaced, and the stores that it replaced, as a restore in the old directory does. */
  public void addQuarantinedStore(SimulatedDisk replaced) {
    quarantinedStores.addAll(replaced.quarantinedStores);
    quarantinedStores.add(replaced);
  }

  /** Moves the replaced stores to target, as an administrator may while the node runs. */
  public void moveQuarantinedStores(SimulatedDisk target) {
    target.quarantinedStores.addAll(quarantinedStores);
    quarantinedStores.clear();
  }

  @Override
  public DiskLevel getDiskLevel() {
    return diskLevel;
  }

  @Override
  public void purgeLedger(int ledger) {
    for (Table table : Table.LEDGER_TABLES) {
      rows.listRows(table.createKey(ledger), table.createKey(ledger + 1), Integer.MAX_VALUE)
          .forEach(row -> deleteKey(row.key().getArray()));
    }
  }

  public void setDiskLevel(DiskLevel level) {
    diskLevel = level;
  }

  /** Returns a disk with the current content, all of it durable. */
  public SimulatedDisk createCopy() {
    SimulatedDisk copy = new SimulatedDisk();
    copy.addRows(this);
    return copy;
  }

  /** Adds the rows of source as durable ones. */
  public void addRows(SimulatedDisk source) {
    rows.addRows(source.rows);
  }

  public long getWrittenBytes() {
    return writtenBytes;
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
  void simulatePowerLoss(SplittableRandom random) {
    if (unsyncedWrites.isEmpty()) {
      return;
    }
    long firstLostEvent = unsyncedWrites.getFirst().event();
    if (random.nextInt(3) == 0) {
      firstLostEvent = random.nextLong(firstLostEvent, unsyncedWrites.getLast().event() + 2);
    }
    while (!unsyncedWrites.isEmpty() && unsyncedWrites.getLast().event() >= firstLostEvent) {
      Undo undo = unsyncedWrites.removeLast();
      rows.replaceValue(undo.key(), undo.previousValue());
    }
    unsyncedWrites.clear();
  }
}
