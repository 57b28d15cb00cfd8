package org.tarnwell.replication.chain;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.BlockExtract;
import org.tarnwell.protocol.chain.ChainRecords;
import org.tarnwell.protocol.chain.Checkpoint;
import org.tarnwell.protocol.chain.ExtractPage;
import org.tarnwell.protocol.chain.NetworkParameters;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.SignedCheckpoint;
import org.tarnwell.protocol.chain.SignedExtractPage;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.replication.chain.BlockChanges.Transfers;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.Rows;

/**
 * The chain's side of checkpoints (docs/chain.md): derives them and the extracts from final blocks,
 * into the chain's store. The stored checkpoints cover consecutive ranges of heights. Only the
 * newest is ever replaced, so the work per block does not grow with the chain.
 */
public final class CheckpointIndex {
  /** The first byte of every key, which no other row of the chain's store has. */
  private static final byte KEY_PREFIX = 'x';

  private static final int MAX_PAGE_EXTRACTS = 4096;

  /** Vault events and payouts, of which a page then holds about 1 MiB. */
  private static final int MAX_PAGE_TRANSFERS = 8192;

  private static final int MAX_SCANNED_ROWS = 256;

  /** The order is part of the stored format. */
  private enum RowKind {
    NEWEST_HEIGHT,
    CHECKPOINT,
    BLOCK_HASH,
    TRANSFERS,
    PARAMETERS
  }

  /**
   * When the chain signs a checkpoint.
   *
   * @param intervalBlocks at each multiple of this height
   * @param maxEpochCount and once it holds this many epochs; the next one then starts after it
   */
  public record Schedule(int intervalBlocks, int maxEpochCount) {
    /** An hour of 10 s blocks, and about 1 MiB. */
    public static final Schedule DEFAULT = new Schedule(360, 2048);
  }

  /** One ledger's transfers in the block at height. */
  public record TransfersRow(long height, Transfers transfers) {}

  private final Rows rows;
  private final Signer signer;
  private final Schedule schedule;
  private CheckpointBuilder builder = new CheckpointBuilder(1);
  private long checkpointHeight;
  private long height;

  /** Resumes at the newest stored checkpoint, so the caller adds the later blocks again. */
  public CheckpointIndex(Store store, Signer signer, Schedule schedule) {
    this.rows = new Rows(store);
    this.signer = signer;
    this.schedule = schedule;
    ChainView.Height newest =
        rows.findRow(ChainView.Height.class, createKey(RowKind.NEWEST_HEIGHT, 0, 0));
    if (newest != null) {
      height = newest.value();
      checkpointHeight = height;
      Checkpoint checkpoint = readCheckpoint(height).checkpoint();
      builder =
          checkpoint.epochs().size() >= schedule.maxEpochCount()
              ? new CheckpointBuilder(height + 1)
              : new CheckpointBuilder(checkpoint);
    }
  }

  /** Returns the height of the last added block. */
  public long getHeight() {
    return height;
  }

  /** Adds the final block after {@link #getHeight}. chain holds that block's records, or newer. */
  public void addBlock(SignedBlock signed, ChainRecords chain) {
    Block block = signed.block();
    if (block.height() != height + 1) {
      throw new IllegalArgumentException(
          "block has height=%d; expected %d".formatted(block.height(), height + 1));
    }
    height++;
    rows.putRow(
        ChainView.BlockHash.class,
        createKey(RowKind.BLOCK_HASH, 0, height),
        new ChainView.BlockHash(Hashing.hashRecord(block), block.version()));
    BlockChanges.groupTransfers(block)
        .forEach(
            (ledger, transfers) ->
                rows.putRow(
                    TransfersRow.class,
                    createKey(RowKind.TRANSFERS, ledger, height),
                    new TransfersRow(height, transfers)));
    if (block.parameters() != null) {
      rows.putRow(
          NetworkParameters.class, createKey(RowKind.PARAMETERS, 0, height), block.parameters());
    }
    builder.addBlock(block, chain);
    boolean isFull = builder.getEpochCount() >= schedule.maxEpochCount();
    if (isFull || height % schedule.intervalBlocks() == 0) {
      storeCheckpoint(builder.createCheckpoint(signed));
    }
    if (isFull) {
      builder = new CheckpointBuilder(height + 1);
    }
  }

  private void storeCheckpoint(Checkpoint checkpoint) {
    if (checkpointHeight >= checkpoint.fromHeight()) {
      rows.deleteRow(createKey(RowKind.CHECKPOINT, 0, checkpointHeight));
    }
    checkpointHeight = height;
    rows.putRow(
        SignedCheckpoint.class,
        createKey(RowKind.CHECKPOINT, 0, height),
        new SignedCheckpoint(checkpoint, signer.signRecord(checkpoint)));
    rows.putRow(
        ChainView.Height.class,
        createKey(RowKind.NEWEST_HEIGHT, 0, 0),
        new ChainView.Height(height));
  }

  /**
   * Returns the checkpoint that covers fromHeight, or null if the checkpoints would save a follower
   * at that height less than half an interval of blocks.
   */
  public @Nullable SignedCheckpoint findCheckpoint(long fromHeight) {
    return checkpointHeight - fromHeight < schedule.intervalBlocks() / 2
        ? null
        : readCheckpoint(fromHeight);
  }

  private SignedCheckpoint readCheckpoint(long coveredHeight) {
    return scanRows(SignedCheckpoint.class, RowKind.CHECKPOINT, 0, coveredHeight, height, 1)
        .getFirst();
  }

  /** Returns at least one extract, or null if fromHeight is above {@link #getHeight}. */
  public @Nullable SignedExtractPage findExtracts(int ledger, long fromHeight) {
    if (fromHeight > height) {
      return null;
    }
    long throughHeight = Math.min(height, fromHeight + MAX_PAGE_EXTRACTS - 1);
    NavigableMap<Long, Transfers> transfers = new TreeMap<>();
    int transferCount = 0;
    for (TransfersRow row :
        scanRows(
            TransfersRow.class,
            RowKind.TRANSFERS,
            ledger,
            fromHeight,
            throughHeight,
            MAX_SCANNED_ROWS)) {
      transfers.put(row.height(), row.transfers());
      transferCount += row.transfers().vaultEvents().size() + row.transfers().paidEntries().size();
      if (transferCount >= MAX_PAGE_TRANSFERS || transfers.size() == MAX_SCANNED_ROWS) {
        throughHeight = row.height();
        break;
      }
    }
    List<BlockExtract> extracts = new ArrayList<>();
    for (ChainView.BlockHash block :
        scanRows(
            ChainView.BlockHash.class,
            RowKind.BLOCK_HASH,
            0,
            fromHeight,
            throughHeight,
            MAX_PAGE_EXTRACTS)) {
      Transfers found =
          Objects.requireNonNullElse(
              transfers.get(fromHeight + extracts.size()), new Transfers(List.of(), List.of()));
      extracts.add(
          new BlockExtract(
              block.value(), block.version(), found.vaultEvents(), found.paidEntries()));
    }
    if (extracts.size() != throughHeight - fromHeight + 1) {
      throw new IllegalStateException(
          "the index lacks a block between fromHeight=%d and throughHeight=%d"
              .formatted(fromHeight, throughHeight));
    }
    ExtractPage page = new ExtractPage(ledger, fromHeight, extracts);
    return new SignedExtractPage(page, signer.signRecord(page));
  }

  /** Returns the parameters that the added blocks published, oldest first. */
  public List<NetworkParameters> listParameterVersions() {
    return scanRows(NetworkParameters.class, RowKind.PARAMETERS, 0, 1, height, Integer.MAX_VALUE);
  }

  private <T> List<T> scanRows(
      Class<T> type, RowKind kind, int ledger, long fromHeight, long throughHeight, int limit) {
    return rows.scanRows(
        type,
        createKey(kind, ledger, fromHeight),
        createKey(kind, ledger, throughHeight + 1),
        limit);
  }

  private static byte[] createKey(RowKind kind, int ledger, long height) {
    return ByteBuffer.allocate(2 + Integer.BYTES + Long.BYTES)
        .put(KEY_PREFIX)
        .put((byte) kind.ordinal())
        .putInt(ledger)
        .putLong(height)
        .array();
  }
}
