package org.tarnwell.lab.simulator.runtime;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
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

  /** Aborts a read of a damaged row of an update. */
  static final class DamagedRowException extends RuntimeException {
    private final byte[] key;

    DamagedRowException(byte[] key) {
      super("key=" + Bytes.wrapArray(key) + " is damaged");
      this.key = key;
    }
  }

  private final SortedRows rows = new SortedRows();
  private final ArrayDeque<Undo> unsyncedWrites = new ArrayDeque<>();

  /** By key, what undoes the unlogged writes that are neither flushed nor overwritten. */
  private final Map<Bytes, Undo> unloggedWrites = new HashMap<>();

  private final List<Store> quarantinedStores = new ArrayList<>();
  private final RowPool pool;
  private final Set<Bytes> damagedKeys = new HashSet<>();
  private final Set<Bytes> lostKeys = new HashSet<>();
  private final Map<Integer, Long> damageCounts = new HashMap<>();
  private final Store tolerantView = new TolerantView();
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
    if (!damagedKeys.isEmpty() && isDamagedUpdateRow(Bytes.wrapArray(key))) {
      countDamage(key);
      throw new DamagedRowException(key);
    }
    return rows.findValue(key);
  }

  private boolean isDamagedUpdateRow(Bytes key) {
    return damagedKeys.contains(key) && Table.isArchiveKey(key.getArray());
  }

  private void countDamage(byte[] key) {
    damageCounts.merge(ByteBuffer.wrap(key).getInt(1), 1L, Long::sum);
  }

  @Override
  public long getDamageCount(int ledger) {
    return damageCounts.getOrDefault(ledger, 0L);
  }

  @Override
  public Store getTolerantView() {
    return tolerantView;
  }

  private final class TolerantView implements Store {
    @Override
    public byte @Nullable [] getValue(byte[] key) {
      return SimulatedDisk.this.<byte @Nullable []>readUnlessDamaged(
          () -> SimulatedDisk.this.getValue(key), _ -> null);
    }

    @Override
    public List<Row> scanRange(byte[] fromKey, byte[] toKey, int limit) {
      return takeIntactRows(rows.listRows(fromKey, toKey, limit));
    }

    @Override
    public void putValue(byte[] key, byte[] value) {
      throw new UnsupportedOperationException("the view is read-only");
    }

    @Override
    public void deleteKey(byte[] key) {
      throw new UnsupportedOperationException("the view is read-only");
    }

    @Override
    public Set<Integer> listDisposableLedgers() {
      return listRows(Table.LOG_STATE.createKey(0), Table.LOG_STATE.createKey(Integer.MAX_VALUE))
          .stream()
          .map(row -> ByteBuffer.wrap(row.key().getArray()).getInt(1))
          .filter(
              ledger ->
                  !rows.listRows(Table.BODY.createKey(ledger), Table.BODY.createKey(ledger + 1), 1)
                      .isEmpty())
          .collect(Collectors.toCollection(TreeSet::new));
    }

    @Override
    public void purgeLedger(int ledger) {
      for (Table table : Table.LEDGER_TABLES) {
        if (Table.isArchiveKey(table.createKey(ledger))) {
          listRows(table.createKey(ledger), table.createKey(ledger + 1))
              .forEach(row -> rows.replaceValue(row.key().getArray(), null));
        }
      }
    }

    @Override
    public boolean mayHaveLostWrite(byte[] key) {
      return SimulatedDisk.this.mayHaveLostWrite(key);
    }

    @Override
    public long getDamageCount(int ledger) {
      return SimulatedDisk.this.getDamageCount(ledger);
    }
  }

  /** Returns the rows with fromKey <= key < toKey, damaged or not, without counting as a read. */
  public List<Row> listRows(byte[] fromKey, byte[] toKey) {
    return rows.listRows(fromKey, toKey, Integer.MAX_VALUE);
  }

  /** Returns the rows before the first damaged one. */
  private List<Row> takeIntactRows(List<Row> found) {
    for (int index = 0; index < found.size() && !damagedKeys.isEmpty(); index++) {
      if (isDamagedUpdateRow(found.get(index).key())) {
        countDamage(found.get(index).key().getArray());
        return found.subList(0, index);
      }
    }
    return found;
  }

  /**
   * Returns the keys that are damaged until they are written. As in the server's store, a read of
   * such a row of an update stops the node, unless the reader tolerates damage.
   */
  public Set<Bytes> getDamagedKeys() {
    return damagedKeys;
  }

  /** Removes a row durably, so that no read reports damage. */
  public void loseRow(byte[] key) {
    lostKeys.add(Bytes.wrapArray(key));
    rows.replaceValue(key, null);
  }

  /** Any other missing row is a bug, which must fail the simulation. */
  @Override
  public RuntimeException createMissingRowException(byte[] key) {
    return lostKeys.contains(Bytes.wrapArray(key))
        ? new DamagedRowException(key)
        : Store.super.createMissingRowException(key);
  }

  @Override
  public boolean mayHaveLostWrite(byte[] key) {
    return damagedKeys.contains(Bytes.wrapArray(key));
  }

  @Override
  public <T extends @Nullable Object> T readUnlessDamaged(
      Supplier<T> reader, Function<byte[], T> onDamage) {
    try {
      return reader.get();
    } catch (DamagedRowException damage) {
      return onDamage.apply(damage.key);
    }
  }

  @Override
  public void putValue(byte[] key, byte[] value) {
    recordOverwrite(key);
    writtenBytes += key.length + value.length;
    Row row = pool.internRow(key, value);
    byte[] previousValue = rows.replaceValue(row.key().getArray(), row.value().getArray());
    unsyncedWrites.add(new Undo(currentEvent, key, previousValue));
  }

  @Override
  public void putUnloggedValue(byte[] key, byte[] value) {
    putValue(key, value);
    unloggedWrites.put(Bytes.wrapArray(key), unsyncedWrites.getLast());
  }

  @Override
  public BooleanSupplier flushUnloggedValues() {
    unloggedWrites.clear();
    return () -> true;
  }

  private void recordOverwrite(byte[] key) {
    if (!damagedKeys.isEmpty() || !unloggedWrites.isEmpty()) {
      damagedKeys.remove(Bytes.wrapArray(key));
      unloggedWrites.remove(Bytes.wrapArray(key));
    }
  }

  @Override
  public void deleteKey(byte[] key) {
    recordOverwrite(key);
    unsyncedWrites.add(new Undo(currentEvent, key, rows.replaceValue(key, null)));
  }

  @Override
  public List<Row> scanRange(byte[] fromKey, byte[] toKey, int limit) {
    List<Row> found = rows.listRows(fromKey, toKey, limit);
    // The real store also reports the start of the scan, and not the damaged key.
    if (takeIntactRows(found).size() < found.size()) {
      throw new DamagedRowException(fromKey);
    }
    return found;
  }

  @Override
  public List<Store> listQuarantinedStores() {
    return quarantinedStores.stream().map(Store::getTolerantView).toList();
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

  /** Discards the writes of an event that has failed. */
  void abortEvent() {
    while (!unsyncedWrites.isEmpty() && unsyncedWrites.getLast().event() == currentEvent) {
      Undo undo = unsyncedWrites.removeLast();
      rows.replaceValue(undo.key(), undo.previousValue());
    }
  }

  /**
   * Keeps the unsynced writes of a random number of events, most often of none, and no unlogged
   * one.
   */
  void simulatePowerLoss(SplittableRandom random) {
    unloggedWrites.values().forEach(undo -> rows.replaceValue(undo.key(), undo.previousValue()));
    unloggedWrites.clear();
    if (unsyncedWrites.isEmpty()) {
      return;
    }
    long firstLostEvent = unsyncedWrites.getFirst().event();
    if (random.nextInt(3) == 0) {
      firstLostEvent = random.nextLong(firstLostEvent, unsyncedWrites.getLast().event() + 2);
    }
    discardUnsyncedWrites(firstLostEvent);
  }

  /** Loses the unsynced writes from firstLostEvent on. The node must crash at once. */
  public void discardUnsyncedWrites(long firstLostEvent) {
    while (!unsyncedWrites.isEmpty() && unsyncedWrites.getLast().event() >= firstLostEvent) {
      Undo undo = unsyncedWrites.removeLast();
      rows.replaceValue(undo.key(), undo.previousValue());
    }
    unsyncedWrites.clear();
  }

  /** Returns the replaced stores, and a tolerant view of the live one. */
  public List<Store> listStores() {
    List<Store> stores = new ArrayList<>(listQuarantinedStores());
    stores.add(getTolerantView());
    return stores;
  }
}
