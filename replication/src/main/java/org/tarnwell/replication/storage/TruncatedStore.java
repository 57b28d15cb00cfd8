package org.tarnwell.replication.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.SnapshotManifest;

/**
 * A view of a replaced store in which one ledger's log ends at maxHeight. The hidden updates may be
 * committed, so the log's end counts as unknown, and a recovery waits as it does for a damaged one.
 */
public final class TruncatedStore extends ForwardingStore {
  private final int ledger;
  private final long maxHeight;

  public TruncatedStore(Store store, int ledger, long maxHeight) {
    super(store);
    this.ledger = ledger;
    this.maxHeight = maxHeight;
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    byte[] value = super.getValue(key);
    if (value == null) {
      return null;
    }
    if (isKeyOf(Table.LOG_STATE, key)) {
      LedgerLog.State state = Encoding.decodeValue(LedgerLog.State.class, value);
      return Encoding.encodeValue(LedgerLog.State.class, truncateState(state));
    }
    Header header = findCertifiedHeader(key, value);
    return header != null && header.height() > maxHeight ? null : value;
  }

  private @Nullable Header findCertifiedHeader(byte[] key, byte[] value) {
    if (isKeyOf(Table.SNAPSHOT_MANIFEST, key)) {
      SnapshotManifest manifest =
          Encoding.decodeValue(SnapshotStore.Committed.class, value).manifest();
      return manifest.proof() == null ? manifest.header() : manifest.proof().certificate().header();
    }
    return isKeyOf(Table.HANDOVER, key)
        ? Encoding.decodeValue(Certificate.class, value).header()
        : null;
  }

  private LedgerLog.State truncateState(LedgerLog.State state) {
    long certifiedHeight = Math.min(state.certifiedHeight(), maxHeight);
    while (certifiedHeight > 0
        && super.getValue(Table.CERTIFICATE.createKey(ledger, certifiedHeight)) == null) {
      certifiedHeight--;
    }
    return new LedgerLog.State(
        maxHeight,
        certifiedHeight,
        state.backfillHeight(),
        state.backfillHash(),
        state.backfillFloor(),
        Math.min(state.indexedHeight(), maxHeight));
  }

  @Override
  public boolean mayHaveLostWrite(byte[] key) {
    return isKeyOf(Table.LOG_STATE, key) || super.mayHaveLostWrite(key);
  }

  private boolean isKeyOf(Table table, byte[] key) {
    return Arrays.equals(key, table.createKey(ledger));
  }
}
