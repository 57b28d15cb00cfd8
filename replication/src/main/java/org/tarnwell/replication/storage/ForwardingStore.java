package org.tarnwell.replication.storage;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.replication.host.Store;

/** Forwards every call to another store. */
public abstract class ForwardingStore implements Store {
  private final Store delegate;

  protected ForwardingStore(Store delegate) {
    this.delegate = delegate;
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    return delegate.getValue(key);
  }

  @Override
  public void putValue(byte[] key, byte[] value) {
    delegate.putValue(key, value);
  }

  @Override
  public void deleteKey(byte[] key) {
    delegate.deleteKey(key);
  }

  @Override
  public List<Row> scanRange(byte[] fromKey, byte[] toKey, int limit) {
    return delegate.scanRange(fromKey, toKey, limit);
  }

  @Override
  public Store getTolerantView() {
    return delegate.getTolerantView();
  }

  @Override
  public <T extends @Nullable Object> T readUnlessDamaged(
      Supplier<T> reader, Function<byte[], T> onDamage) {
    return delegate.readUnlessDamaged(reader, onDamage);
  }

  @Override
  public List<Store> listQuarantinedStores() {
    return delegate.listQuarantinedStores();
  }

  @Override
  public boolean mayHaveLostWrite(byte[] key) {
    return delegate.mayHaveLostWrite(key);
  }

  @Override
  public DiskLevel getDiskLevel() {
    return delegate.getDiskLevel();
  }

  @Override
  public void purgeLedger(int ledger) {
    delegate.purgeLedger(ledger);
  }
}
