package org.tarnwell.server.chain;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.NodeHealth;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.ChainRecords;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.NetworkParameters;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.server.storage.RocksStore;
import org.tarnwell.settlement.Chain;
import org.tarnwell.settlement.Genesis;

/** The chain's state machine and its storage: every block, and a periodic snapshot. */
public final class BlockLog {
  private static final int SNAPSHOT_INTERVAL_BLOCKS = 100;
  private static final int MAX_PAGE_BLOCKS = 256;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final byte[] GENESIS_KEY = {'g'};
  private static final byte[] SNAPSHOT_KEY = {'s'};
  private static final byte[] OVERVIEW_KEY = {'o'};

  private final RocksStore store;
  private final Chain chain;
  private final BlockClock clock = new BlockClock();
  private final UptimeClock uptime;
  private final Genesis genesis;
  private final PublicKey chainKey;
  private final Verifier verifier;
  private final OverviewIndex overviewIndex = new OverviewIndex();
  private final ParameterEdits parameterEdits;
  private final TipMarker tipMarker;
  private final Signer signer;
  private boolean isCurrent;

  /** The highest generation of a {@link FencingToken} that a node has shown. */
  private long observedGeneration;

  /**
   * Whether an earlier release, which left no tip marker, wrote the store, and no restore is
   * evident.
   */
  private boolean isUpgradeInPlace;

  /** Restores the chain from store, or creates it at height 0. */
  public BlockLog(RocksStore store, Genesis genesis, Signer signer) throws IOException {
    this(store, genesis, signer, new UptimeClock(UptimeClock.UPTIME_FILE));
  }

  BlockLog(RocksStore store, Genesis genesis, Signer signer, UptimeClock uptime)
      throws IOException {
    this.uptime = uptime;
    this.store = store;
    this.genesis = genesis;
    this.signer = signer;
    this.chainKey = signer.getPublicKey();
    this.verifier = new Verifier(Ed25519.SCHEME, genesis.networkId());
    this.parameterEdits = new ParameterEdits(store, genesis.getEffectiveParameters());
    Hash identity =
        Hashing.combineHashes(
            genesis.networkId(), Hashing.hashBytes(signer.getPublicKey().getArray()));
    byte[] snapshot = store.getValue(SNAPSHOT_KEY);
    if (snapshot == null) {
      chain = Chain.createChain(genesis, signer, verifier);
      store.putValue(GENESIS_KEY, identity.getArray());
      tipMarker = new TipMarker(identity);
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
    chain = Chain.restoreChain(snapshot, signer, verifier);
    overviewIndex.restoreSnapshot(store.getValue(OVERVIEW_KEY));
    byte[] block;
    while ((block = store.getValue(createBlockKey(getHeight() + 1))) != null) {
      SignedBlock signed = Encoding.decodeValue(SignedBlock.class, block);
      chain.replayBlock(signed);
      overviewIndex.addBlock(signed.block(), chain.getReader());
    }
    boolean isFromEarlierRelease = !parameterEdits.hasVersions();
    parameterEdits.importVersions(streamBlocks());
    Block tip = readBlock(getHeight());
    clock.recordTimestamp(tip.timestampMs());
    // A crash can leave a block that is readable but not durable.
    store.syncBlocking();
    tipMarker = new TipMarker(identity);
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

  private Stream<Block> streamBlocks() {
    return LongStream.rangeClosed(1, getHeight()).mapToObj(this::readBlock);
  }

  private Block readBlock(long height) {
    byte[] block = Objects.requireNonNull(store.getValue(createBlockKey(height)));
    return Encoding.decodeValue(SignedBlock.class, block).block();
  }

  /** Returns whether the log ends with the last block that this host published since its boot. */
  boolean isCurrent() {
    return isCurrent;
  }

  /** Records, also for the next start, that the log may lack published blocks. */
  void markOutdated() {
    isCurrent = false;
    isUpgradeInPlace = false;
    tipMarker.writeHash(Hash.ZERO);
  }

  /**
   * Records that the store comes from a backup, and that the genesis file may be of another age.
   */
  void markRestored() {
    markOutdated();
    parameterEdits.recordRestore(streamBlocks());
  }

  /** Marks the log as outdated if token shows a recovery after this host's last one. */
  void observeFencingToken(@Nullable FencingToken token) {
    if (token != null
        && token.generation().value() > Math.max(observedGeneration, tipMarker.readGeneration())
        && token.isSignedBy(chainKey, verifier)) {
      observedGeneration = token.generation().value();
      markOutdated();
    }
  }

  /** The wall clock orders the token after those that no answering node holds any more. */
  FencingToken issueFencingToken() {
    long previous = Math.max(observedGeneration, tipMarker.readGeneration());
    FencingToken.Generation generation =
        new FencingToken.Generation(Math.max(previous + 1, System.currentTimeMillis()));
    tipMarker.writeGeneration(generation.value());
    return new FencingToken(generation, signer.signRecord(generation));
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

  /** Returns Hash.ZERO at height 0. */
  Hash getTipHash() {
    return getHeight() == 0 ? Hash.ZERO : Hashing.hashRecord(readBlock(getHeight()));
  }

  /**
   * Appends up to a page of blocks from the stores that were moved aside. Returns whether it did.
   */
  boolean recoverQuarantinedPage() {
    long startHeight = getHeight();
    List<Store> stores = new ArrayList<>(store.listQuarantinedStores());
    // Of two branches, the one that the chain extended last was kept.
    stores.sort(Comparator.comparingLong(BlockLog::readLastTimestampMs).reversed());
    for (Store quarantined : stores) {
      while (getHeight() < startHeight + MAX_PAGE_BLOCKS) {
        SignedBlock signed = findIntactBlock(quarantined, getHeight() + 1);
        if (signed == null || !recoverBlock(signed)) {
          break;
        }
      }
    }
    return getHeight() > startHeight;
  }

  /** Returns 0 at height 0. */
  long getTipTimestampMs() {
    return getHeight() == 0 ? 0 : readBlock(getHeight()).timestampMs();
  }

  /**
   * Returns whether a store that was moved aside may hold a block signed after the log's newest.
   */
  boolean mayHaveLaterQuarantinedBlock() {
    return store.listQuarantinedStores().stream()
        .anyMatch(
            source ->
                readLastTimestampMs(source) > getTipTimestampMs()
                    || source.mayHaveLostWrite(createBlockKey(getHeight() + 1)));
  }

  /** Returns 0 without a block. This binary search can end early in a damaged store. */
  private static long readLastTimestampMs(Store source) {
    long height = 0;
    long timestampMs = 0;
    for (long step = 1L << 40; step > 0; step /= 2) {
      SignedBlock signed = findIntactBlock(source, height + step);
      if (signed != null) {
        height += step;
        timestampMs = signed.block().timestampMs();
      }
    }
    return timestampMs;
  }

  private static @Nullable SignedBlock findIntactBlock(Store source, long height) {
    try {
      return new Rows(source).findRow(SignedBlock.class, createBlockKey(height));
    } catch (MalformedException _) {
      return null;
    }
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
   * Blocks until the block is durable, so that no response can reveal state that a crash would
   * undo.
   */
  SignedBlock appendBlock() {
    SignedBlock signed =
        chain.createBlock(clock.createTimestamp(System.currentTimeMillis(), uptime.readMillis()));
    storeBlock(signed);
    parameterEdits.markProcessed();
    store.syncBlocking();
    tipMarker.writeHash(Hashing.hashRecord(signed.block()));
    return signed;
  }

  private void storeBlock(SignedBlock signed) {
    long height = signed.block().height();
    store.putValue(createBlockKey(height), Encoding.encodeValue(SignedBlock.class, signed));
    overviewIndex.addBlock(signed.block(), chain.getReader());
    clock.recordTimestamp(signed.block().timestampMs());
    if (height % SNAPSHOT_INTERVAL_BLOCKS == 1) {
      store.putValue(SNAPSHOT_KEY, chain.createSnapshot());
      store.putValue(
          OVERVIEW_KEY, Encoding.encodeValue(Overview.History.class, overviewIndex.getHistory()));
    }
  }

  BlockPage readPage(long fromHeight) {
    List<SignedBlock> blocks = new ArrayList<>();
    long bytes = 0;
    for (long height = fromHeight;
        height <= getHeight() && blocks.size() < MAX_PAGE_BLOCKS && bytes < MAX_PAGE_BYTES;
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
              ledger.fee(),
              ledger.stake(),
              ledger.vault().balance(),
              reported.health(),
              reported.leader(),
              reported.votingMemberCount(),
              reported.headroom()));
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
