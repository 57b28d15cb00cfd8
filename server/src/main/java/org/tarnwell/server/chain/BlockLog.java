package org.tarnwell.server.chain;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.NodeHealth;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.ChainRecords;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.FeeChange;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.NetworkParameters;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.SignatureScheme;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.replication.chain.CheckpointIndex;
import org.tarnwell.server.journal.BlockJournal;
import org.tarnwell.server.storage.RocksStore;
import org.tarnwell.settlement.Chain;
import org.tarnwell.settlement.Genesis;

/**
 * The chain's state machine and its store, which holds every block and a periodic snapshot. The
 * store may be older than the journal.
 */
public final class BlockLog {
  private static final int SNAPSHOT_INTERVAL_BLOCKS = 100;
  private static final int MAX_PAGE_BLOCKS = 256;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final byte[] GENESIS_KEY = {'g'};
  private static final byte[] SNAPSHOT_KEY = {'s'};
  private static final byte[] OVERVIEW_KEY = {'o'};

  /** What a configuration, a test or a benchmark can replace. */
  record Options(UptimeClock uptime, SignatureScheme scheme, CheckpointIndex.Schedule schedule) {}

  private final RocksStore store;
  private final BlockJournal journal;
  private final Chain chain;
  private final BlockClock clock = new BlockClock();
  private final UptimeClock uptime;
  private final Genesis genesis;
  private final PublicKey chainKey;
  private final Verifier verifier;
  private final OverviewIndex overviewIndex = new OverviewIndex();
  private final CheckpointIndex checkpoints;

  /** At most the interval of checkpoints, which a node requests once it is a page behind. */
  private final int maxPageBlocks;

  private final ParameterEdits parameterEdits;
  private final TipMarker tipMarker;
  private boolean isCurrent;
  private boolean isRestored;

  /**
   * Whether an earlier release, which left no tip marker, wrote the store, and no restore is
   * evident.
   */
  private boolean isUpgradeInPlace;

  /** Restores the chain from store, or creates it at height 0. */
  BlockLog(RocksStore store, BlockJournal journal, Genesis genesis, Signer signer, Options options)
      throws IOException {
    this.uptime = options.uptime();
    this.maxPageBlocks = Math.min(MAX_PAGE_BLOCKS, options.schedule().intervalBlocks());
    this.checkpoints = new CheckpointIndex(store, signer, options.schedule());
    this.store = store;
    this.genesis = genesis;
    this.journal = journal;
    this.chainKey = signer.getPublicKey();
    this.verifier = new Verifier(options.scheme(), genesis.networkId());
    this.parameterEdits = new ParameterEdits(store, genesis.getEffectiveParameters());
    Hash identity =
        Hashing.combineHashes(
            genesis.networkId(), Hashing.hashBytes(signer.getPublicKey().getArray()));
    byte[] snapshot = store.getValue(SNAPSHOT_KEY);
    if (snapshot == null) {
      chain = Chain.createChain(genesis, new StoredArchive(store), signer, verifier);
      store.putValue(GENESIS_KEY, identity.getArray());
      tipMarker = new TipMarker(identity, store.getDirectory());
      markOutdated();
      return;
    }
    if (!Arrays.equals(identity.getArray(), store.getValue(GENESIS_KEY))) {
      throw new IOException(
          "the data directory belongs to another network or chain key than network_id="
              + genesis.networkId()
              + " key="
              + signer.getPublicKey());
    }
    chain = Chain.restoreChain(snapshot, new StoredArchive(store), signer, verifier);
    chain.setFeeNoticeBlocks(FeeChange.computeNoticeBlocks(genesis.blockIntervalMs()));
    overviewIndex.restoreSnapshot(store.getValue(OVERVIEW_KEY));
    byte[] block;
    while ((block = store.getValue(createBlockKey(getHeight() + 1))) != null) {
      SignedBlock signed = Encoding.decodeValue(SignedBlock.class, block);
      chain.replayBlock(signed);
      overviewIndex.addBlock(signed.block(), chain.getReader());
    }
    boolean isFromEarlierRelease = !parameterEdits.hasVersions();
    parameterEdits.importVersions(this::streamParameterVersions);
    Block tip = readBlock(getHeight());
    clock.recordTimestamp(tip.timestampMs());
    // A crash can leave a block that is readable but not durable.
    store.syncBlocking();
    tipMarker = new TipMarker(identity, store.getDirectory());
    Hash published = tipMarker.readHash();
    // The marker names the parent after a crash between storing a block and publishing it.
    isCurrent =
        !published.equals(Hash.ZERO)
            && (published.equals(Hashing.hashRecord(tip)) || published.equals(tip.parent()));
    if (!isCurrent) {
      markOutdated();
    }
    isUpgradeInPlace = isFromEarlierRelease;
  }

  /** Returns the height of the newest block in store, or 0, without executing any. */
  public static long readStoredHeight(RocksStore store) {
    long height = 0;
    for (long step = 1L << 40; step > 0; step /= 2) {
      if (store.getValue(createBlockKey(height + step)) != null) {
        height += step;
      }
    }
    return height;
  }

  /** Returns the published parameters, oldest first. It reads only the blocks that no index has. */
  private Stream<NetworkParameters> streamParameterVersions() {
    return Stream.concat(
        checkpoints.listParameterVersions().stream(),
        LongStream.rangeClosed(checkpoints.getHeight() + 1, getHeight())
            .mapToObj(height -> readBlock(height).parameters())
            .filter(Objects::nonNull));
  }

  CheckpointIndex getCheckpoints() {
    return checkpoints;
  }

  /**
   * Indexes the next stored block that the checkpoints lack, as after a start or an upgrade.
   * Returns false if there is none.
   */
  boolean indexNextBlock() {
    boolean isBehind = checkpoints.getHeight() < getHeight();
    if (isBehind) {
      checkpoints.addBlock(readSignedBlock(checkpoints.getHeight() + 1), chain.getReader());
    }
    return isBehind;
  }

  /** Returns Hash.ZERO for height 0. */
  Hash getBlockHash(long height) {
    return height == 0 ? Hash.ZERO : Hashing.hashRecord(readBlock(height));
  }

  Block readBlock(long height) {
    return readSignedBlock(height).block();
  }

  private SignedBlock readSignedBlock(long height) {
    byte[] block = Objects.requireNonNull(store.getValue(createBlockKey(height)));
    return Encoding.decodeValue(SignedBlock.class, block);
  }

  /** Returns whether the log ends with the last block that this host published since its boot. */
  boolean isCurrent() {
    return isCurrent;
  }

  boolean hasPublishedSinceBoot() {
    return tipMarker.readHeight() > 0;
  }

  /**
   * Returns the height that this host has published since its boot, or 0. The blocks of a copy of
   * the network in another directory count only for a restored store, which may be that copy's.
   */
  long getPublishedHeight() {
    return isRestored || tipMarker.isWrittenForStore() ? tipMarker.readHeight() : 0;
  }

  Path getTipMarkerFile() {
    return tipMarker.getFile();
  }

  /** Returns whether this host has published a block above the log's newest since its boot. */
  boolean lacksPublishedBlock() {
    return tipMarker.readHeight() > getHeight();
  }

  /** Records, also for the next start, that the store is not the one that this host last used. */
  private void markOutdated() {
    isCurrent = false;
    isUpgradeInPlace = false;
    tipMarker.writeHash(Hash.ZERO);
  }

  /**
   * Records that the store comes from a backup, and that the genesis file may be of another age.
   */
  void markRestored() {
    isRestored = true;
    markOutdated();
    parameterEdits.recordRestore(this::streamParameterVersions);
  }

  boolean isSignedByChain(SignedBlock signed) {
    return verifier.verifySignature(chainKey, signed.block(), signed.signature());
  }

  /** Appends a block that this chain signed earlier. Returns false unless it is the next one. */
  boolean recoverBlock(SignedBlock signed) {
    NetworkParameters recovered = signed.block().parameters();
    NetworkParameters replaced =
        recovered == null || getHeight() == 0 ? recovered : chain.getSummary().parameters();
    try {
      chain.replayBlock(signed);
    } catch (IllegalArgumentException _) {
      return false;
    }
    markOutdated();
    if (recovered != null) {
      parameterEdits.recordRecoveredChange(Objects.requireNonNull(replaced), recovered);
    }
    storeBlock(signed);
    return true;
  }

  /** Returns the operators that hold a stake or a seat, and thus follow the chain. */
  List<OperatorRecord> listParticipants() {
    return IntStream.range(0, chain.getSummary().operatorCount())
        .mapToObj(id -> Objects.requireNonNull(chain.getReader().findOperator(id)))
        .filter(operator -> operator.stakedLedgerCount() > 0 || operator.seatCount() > 0)
        .toList();
  }

  /**
   * Ends the recovery. Adopts the wall clock, from which later timestamps deviate only by slewing,
   * and the edits of the genesis file.
   */
  void startSigning() {
    clock.createTimestamp(System.currentTimeMillis(), uptime.readMillis());
    NetworkParameters published = Objects.requireNonNull(chain.getSummary().parameters());
    // A store that was copied by hand looks like an upgrade, and must reinstate no auditor.
    boolean isFileCurrent =
        isCurrent || (isUpgradeInPlace && !parameterEdits.addsAuditor(published));
    chain.configureParameters(parameterEdits.applyEdits(published, !isFileCurrent));
    if (getHeight() == 0) {
      appendBlock();
    } else {
      store.syncBlocking();
      tipMarker.writeHeight(getHeight());
      // With the marker, a restart before the next block would take a restored file for an edit.
      if (isCurrent || parameterEdits.isProcessed()) {
        tipMarker.writeHash(Hashing.hashRecord(readBlock(getHeight())));
      }
    }
  }

  /** Returns how far the wall clock is ahead of the newest block. */
  long getClockStepMillis() {
    return clock.getStartStepMillis(System.currentTimeMillis());
  }

  long getBlockIntervalMs() {
    return genesis.blockIntervalMs();
  }

  Hash getNetworkId() {
    return genesis.networkId();
  }

  Chain getChain() {
    return chain;
  }

  public long getHeight() {
    return chain.getReader().getHeight();
  }

  /**
   * Blocks until the journal has accepted the block. Until then its signature and the state after
   * it exist only in this process's memory, so the process must exit if this throws.
   */
  SignedBlock appendBlock() {
    boolean isFirst = getHeight() == 0;
    SignedBlock signed =
        chain.createBlock(clock.createTimestamp(System.currentTimeMillis(), uptime.readMillis()));
    journal.appendBlock(isFirst ? Hash.ZERO : signed.block().parent(), signed.block());
    storeBlock(signed);
    parameterEdits.markProcessed();
    store.syncBlocking();
    tipMarker.writeHash(Hashing.hashRecord(signed.block()));
    tipMarker.writeHeight(getHeight());
    return signed;
  }

  void storeBlock(SignedBlock signed) {
    long height = signed.block().height();
    store.putValue(createBlockKey(height), Encoding.encodeValue(SignedBlock.class, signed));
    overviewIndex.addBlock(signed.block(), chain.getReader());
    if (checkpoints.getHeight() == height - 1) {
      checkpoints.addBlock(signed, chain.getReader());
    }
    clock.recordTimestamp(signed.block().timestampMs());
    if (height % SNAPSHOT_INTERVAL_BLOCKS == 1) {
      // The writes of one event are atomic, so the archive always matches the snapshot.
      chain.archiveRecords();
      store.putValue(SNAPSHOT_KEY, chain.createSnapshot());
      store.putValue(
          OVERVIEW_KEY, Encoding.encodeValue(Overview.History.class, overviewIndex.getHistory()));
    }
  }

  BlockPage readPage(long fromHeight) {
    List<SignedBlock> blocks = new ArrayList<>();
    long bytes = 0;
    for (long height = fromHeight;
        height <= getHeight() && blocks.size() < maxPageBlocks && bytes < MAX_PAGE_BYTES;
        height++) {
      byte[] block = store.getValue(createBlockKey(height));
      if (block == null) {
        throw new IllegalStateException(
            "block height=" + height + " is missing below tip=" + getHeight());
      }
      bytes += block.length;
      blocks.add(Encoding.decodeValue(SignedBlock.class, block));
    }
    return new BlockPage(getHeight(), blocks);
  }

  Overview createOverview(NodeMonitor monitor) {
    ChainFact.Summary summary = chain.getSummary();
    ChainRecords reader = chain.getReader();
    List<Overview.Operator> operators = new ArrayList<>();
    for (int id = 0; id < summary.operatorCount(); id++) {
      OperatorRecord operator = Objects.requireNonNull(reader.findOperator(id));
      operators.add(new Overview.Operator(id, operator.apiUrl(), operator.convicted()));
    }
    List<Overview.Ledger> ledgers = new ArrayList<>();
    for (int id = 0; id < summary.ledgerCount(); id++) {
      LedgerRecord ledger = Objects.requireNonNull(reader.findLedger(id));
      EpochRecord epoch = Objects.requireNonNull(reader.findEpoch(id, ledger.currentEpoch()));
      NodeHealth.LedgerHealth reported =
          monitor.getLedgerHealth(epoch, reader.findEpoch(id, ledger.pendingEpoch()));
      ledgers.add(
          new Overview.Ledger(
              id,
              epoch.epoch(),
              epoch.state(),
              ledger.pendingEpoch() != 0,
              epoch.operator(),
              epoch.listMembers(),
              ledger.getFees().getFeeAt(summary.chainHeight()),
              ledger.stake(),
              ledger.vault().balance(),
              reported.health(),
              reported.leader(),
              reported.votingMemberCount(),
              reported.headroom(),
              ledger.getFees().findPendingChange(summary.chainHeight())));
    }
    return new Overview(
        genesis.networkId(),
        chainKey,
        genesis.blockIntervalMs(),
        summary,
        operators,
        ledgers,
        overviewIndex.getHistory());
  }

  private static byte[] createBlockKey(long height) {
    return ByteBuffer.allocate(1 + Long.BYTES).put((byte) 'b').putLong(height).array();
  }
}
