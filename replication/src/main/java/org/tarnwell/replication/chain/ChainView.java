package org.tarnwell.replication.chain;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.BlockExtract;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.Checkpoint;
import org.tarnwell.protocol.chain.DeclaredBase;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.ExtractPage;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.LostMembers;
import org.tarnwell.protocol.chain.NetworkParameters;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Recovery;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.SignedCheckpoint;
import org.tarnwell.protocol.chain.SignedExtractPage;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

/** A node's durable copy of the chain's records, built from verified blocks and checkpoints. */
public final class ChainView implements ChainReader {
  /** How many blocks are kept, for peers that cannot reach the chain and for its recovery. */
  private static final int RELAY_BLOCKS = 8640;

  private static final int MAX_CACHED_EPOCHS = 8192;

  private static final int PARAMETERS_ROW = 8;
  static final int PAYOUT_ROWS = 9;
  static final int UNTRACKED_HEIGHT_ROW = 10;
  static final int RESIGNATION_ROWS = 11;
  private static final int BLOCK_HASH_ROWS = 20;
  private static final int WITNESS_SET_ROWS = 12;
  private static final int LOST_MEMBER_ROWS = 13;
  private static final int DECLARED_BASE_ROWS = 23;
  private static final int STAKE_HEIGHT_ROWS = 39;

  /** A chain height. */
  public record Height(long value) {}

  /** The newest block. */
  public record Tip(long height, Hash hash, long poolBalance) {}

  /** The hash and the {@link Block#version} of one block, which outlast the block. */
  public record BlockHash(Hash value, int version) {}

  /** One ledger's events in one block. */
  public record VaultEvents(List<VaultEvent> events) {}

  private final Rows rows;
  private final Rows intactRows;
  private final NodeSettings settings;
  private final NavigableMap<Integer, OperatorRecord> operators = new TreeMap<>();
  private final NavigableMap<Integer, LedgerRecord> ledgers = new TreeMap<>();
  private final Map<Long, EpochRecord> epochs = new HashMap<>();
  private final SkippedBlocks skippedBlocks;
  private final CapacityView capacity;
  private BiConsumer<Integer, HeightRanges.Range> extractListener = (_, _) -> {};
  private Runnable changeListener = () -> {};
  private Tip tip;
  private final long untrackedHeight;
  private NetworkParameters parameters;
  private boolean hasAppliedBlock;
  private long tipTimestampMs;
  private long firstTipHeight = Long.MAX_VALUE;

  public ChainView(Store store, NodeSettings settings) {
    this.rows = new Rows(store);
    this.intactRows = new Rows(store.getTolerantView());
    this.settings = settings;
    this.skippedBlocks = new SkippedBlocks(rows);
    this.capacity = new CapacityView(rows);
    Tip stored = rows.findRow(Tip.class, createTipKey());
    this.tip = stored == null ? new Tip(0, Hash.ZERO, 0) : stored;
    this.parameters =
        Objects.requireNonNullElse(
            rows.findRow(NetworkParameters.class, Table.BLOCK.createKey(PARAMETERS_ROW)),
            NetworkParameters.createDefaults(0));
    Height untracked = rows.findRow(Height.class, Table.BLOCK.createKey(UNTRACKED_HEIGHT_ROW));
    this.untrackedHeight = untracked == null ? tip.height() : untracked.value();
    scanTable(OperatorRecord.class, Table.OPERATOR).forEach(row -> operators.put(row.id(), row));
    scanTable(LedgerRecord.class, Table.LEDGER).forEach(row -> ledgers.put(row.id(), row));
  }

  /** Returns the newest block that store has applied, or null if it is absent or may be lost. */
  public static @Nullable Tip findIntactTip(Store store) {
    byte[] key = createTipKey();
    return store.mayHaveLostWrite(key) ? null : new Rows(store).findRow(Tip.class, key);
  }

  /** As {@link #findVerifiedBlock}, at the tip of store. */
  public @Nullable SignedBlock findNewestVerifiedBlock(Store store) {
    Tip tip = new Rows(store).findRow(Tip.class, createTipKey());
    return tip == null ? null : findVerifiedBlock(store, tip.height());
  }

  /** Returns the block at height in another store, if it has the chain's signature. */
  public @Nullable SignedBlock findVerifiedBlock(Store store, long height) {
    SignedBlock signed = new Rows(store).findRow(SignedBlock.class, createBlockKey(height));
    return signed != null && isSignedByChain(Hashing.hashRecord(signed.block()), signed.signature())
        ? signed
        : null;
  }

  private static byte[] createTipKey() {
    return Table.BLOCK.createKey(1);
  }

  static byte[] createBlockKey(long height) {
    return Table.BLOCK.createKey(0, height);
  }

  /** Applies the block if it is the tip's child and the chain signed it. Returns whether it did. */
  public boolean applyBlock(SignedBlock signed) {
    Block block = signed.block();
    if (block.height() != tip.height() + 1 || hasOtherParent(block)) {
      return false;
    }
    Hash hash = Hashing.hashRecord(block);
    if (!isSignedByChain(hash, signed.signature())) {
      return false;
    }
    prepareChange();
    storeBlock(signed, hash);
    return true;
  }

  /**
   * Advances the tip to the checkpoint's last block, if the chain signed the checkpoint and it
   * covers the tip's child. Returns whether it did. It cannot detect a tip on another branch.
   */
  boolean applyCheckpoint(SignedCheckpoint signed) {
    Checkpoint checkpoint = signed.checkpoint();
    long nextHeight = tip.height() + 1;
    if (checkpoint.fromHeight() > nextHeight
        || checkpoint.getHeight() < nextHeight
        || !isSignedByChain(Hashing.hashRecord(checkpoint), signed.signature())) {
      return false;
    }
    prepareChange();
    storeRecords(
        checkpoint.operators(), checkpoint.ledgers(), checkpoint.epochs(), checkpoint.parameters());
    storeFreezeRecords(
        checkpoint.witnessSets(), checkpoint.lostMembers(), checkpoint.declaredBases());
    capacity.applyRecords(checkpoint.capacity());
    recordStakes(checkpoint.operators(), checkpoint.getHeight());
    recordResignations(checkpoint.resignedOperators(), checkpoint.getHeight());
    skippedBlocks.addSkipped(nextHeight, checkpoint.getHeight());
    storeBlock(checkpoint.lastBlock(), Hashing.hashRecord(checkpoint.lastBlock().block()));
    return true;
  }

  /** listener runs before a block or a checkpoint changes the view. */
  public void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  private void prepareChange() {
    changeListener.run();
    if (!hasAppliedBlock) {
      hasAppliedBlock = true;
      recordEarlierResignations();
    }
    if (tip.height() == untrackedHeight) {
      rows.putRow(
          Height.class, Table.BLOCK.createKey(UNTRACKED_HEIGHT_ROW), new Height(untrackedHeight));
    }
  }

  /** A {@link Checkpoint} or a {@link BlockExtract} must carry all that this stores. */
  private void storeBlock(SignedBlock signed, Hash hash) {
    Block block = signed.block();
    storeRecords(block.operators(), block.ledgers(), block.epochs(), block.parameters());
    storeFreezeRecords(
        block.witnessSets(), block.lostMembers(), BlockChanges.listDeclaredBases(block));
    capacity.applyRecords(block.capacity());
    recordStakes(block.operators(), block.height());
    recordResignations(BlockChanges.listResignedOperators(block.ledgers(), this), block.height());
    BlockChanges.groupTransfers(block)
        .forEach(
            (ledger, transfers) ->
                storeTransfers(
                    ledger, block.height(), transfers.vaultEvents(), transfers.paidEntries()));
    rows.putRow(SignedBlock.class, createBlockKey(block.height()), signed);
    storeBlockHash(block.height(), new BlockHash(hash, block.version()));
    for (long height = Math.max(1, tip.height() + 1 - RELAY_BLOCKS);
        height <= Math.min(tip.height(), block.height() - RELAY_BLOCKS);
        height++) {
      rows.deleteRow(createBlockKey(height));
    }
    tip = new Tip(block.height(), hash, block.poolBalance());
    tipTimestampMs = block.timestampMs();
    rows.putRow(Tip.class, createTipKey(), tip);
  }

  private void storeRecords(
      List<OperatorRecord> newOperators,
      List<LedgerRecord> newLedgers,
      List<EpochRecord> newEpochs,
      @Nullable NetworkParameters newParameters) {
    for (OperatorRecord operator : newOperators) {
      operators.put(operator.id(), operator);
      rows.putRow(OperatorRecord.class, Table.OPERATOR.createKey(operator.id()), operator);
    }
    for (LedgerRecord ledger : newLedgers) {
      ledgers.put(ledger.id(), ledger);
      rows.putRow(LedgerRecord.class, Table.LEDGER.createKey(ledger.id()), ledger);
    }
    for (EpochRecord epoch : newEpochs) {
      cacheEpoch(epoch);
      rows.putRow(EpochRecord.class, Table.EPOCH.createKey(epoch.ledger(), epoch.epoch()), epoch);
    }
    if (newParameters != null) {
      parameters = newParameters;
      rows.putRow(NetworkParameters.class, Table.BLOCK.createKey(PARAMETERS_ROW), parameters);
    }
  }

  private void storeTransfers(
      int ledger, long height, List<VaultEvent> events, List<Hash> paidEntries) {
    if (!events.isEmpty()) {
      rows.putRow(
          VaultEvents.class, Table.VAULT_EVENTS.createKey(ledger, height), new VaultEvents(events));
    }
    for (Hash entryHash : paidEntries) {
      rows.putRow(Height.class, createPayoutKey(ledger, entryHash), new Height(height));
    }
  }

  private void storeBlockHash(long height, BlockHash hash) {
    rows.putRow(BlockHash.class, Table.BLOCK.createKey(BLOCK_HASH_ROWS, height), hash);
  }

  /**
   * Stores a page up to the tip. Returns false unless the chain signed it, and it agrees with every
   * known block hash. After a fork, the chain serves the extracts of another branch.
   */
  boolean applyExtracts(SignedExtractPage signed) {
    ExtractPage page = signed.page();
    long count = Math.min(page.extracts().size(), tip.height() - page.fromHeight() + 1);
    if (count < 1 || !isSignedByChain(Hashing.hashRecord(page), signed.signature())) {
      return false;
    }
    for (int index = 0; index < count; index++) {
      Hash knownHash = findBlockHash(page.fromHeight() + index);
      if (knownHash != null && !knownHash.equals(page.extracts().get(index).blockHash())) {
        return false;
      }
    }
    for (int index = 0; index < count; index++) {
      BlockExtract extract = page.extracts().get(index);
      long height = page.fromHeight() + index;
      storeTransfers(page.ledger(), height, extract.vaultEvents(), extract.paidEntries());
      storeBlockHash(height, new BlockHash(extract.blockHash(), extract.version()));
    }
    skippedBlocks.addFetched(page.ledger(), page.fromHeight(), page.fromHeight() + count - 1);
    return true;
  }

  /**
   * Returns whether the view holds ledger's vault events and payouts, and the block hashes, within
   * the inclusive bounds. Otherwise a read of them throws, and the node fetches them and then calls
   * the replica's onExtractsFetched.
   */
  public boolean requestExtracts(int ledger, long fromHeight, long throughHeight) {
    long missingHeight = findMissingExtract(ledger, fromHeight, throughHeight);
    if (missingHeight != SkippedBlocks.NONE) {
      extractListener.accept(ledger, new HeightRanges.Range(missingHeight, throughHeight));
    }
    return missingHeight == SkippedBlocks.NONE;
  }

  /**
   * listener gets the ledger and the range of each unsatisfied request, from its lowest missing
   * height.
   */
  void setExtractListener(BiConsumer<Integer, HeightRanges.Range> listener) {
    extractListener = listener;
  }

  long findMissingExtract(int ledger, long fromHeight, long throughHeight) {
    LedgerRecord record = ledgers.get(ledger);
    return record == null
        ? SkippedBlocks.NONE
        : skippedBlocks.findFirstMissing(
            ledger, Math.max(fromHeight, record.createdAt()), throughHeight);
  }

  private void requireExtracts(int ledger, long fromHeight, long throughHeight) {
    long missingHeight = findMissingExtract(ledger, fromHeight, throughHeight);
    if (missingHeight != SkippedBlocks.NONE) {
      throw new IllegalStateException(
          "ledger=%d lacks the extract of height=%d, which a checkpoint has replaced"
              .formatted(ledger, missingHeight));
    }
  }

  /** Returns the timestamp of the newest block that this process has applied, or 0. */
  public long getTipTimestampMs() {
    return tipTimestampMs;
  }

  /** Returns whether the chain signed the block for the next height, on another parent. */
  boolean isConflicting(SignedBlock signed) {
    return signed.block().height() == tip.height() + 1
        && hasOtherParent(signed.block())
        && isSignedByChain(Hashing.hashRecord(signed.block()), signed.signature());
  }

  private boolean hasOtherParent(Block block) {
    return tip.height() > 0 && !block.parent().equals(tip.hash());
  }

  private boolean isSignedByChain(Hash hash, Signature signature) {
    return settings
        .verifier()
        .verifySignature(new SignatureCheck(settings.network().chainKey(), hash, signature));
  }

  /**
   * Release 0.3.0 recorded no resignations. Only an operator that has seats and no stake reads the
   * kept blocks for its own. {@link ResignationSearch} covers the earlier ones.
   */
  private void recordEarlierResignations() {
    recordResignations(BlockChanges.listResignedOperators(ledgers.values(), this), tip.height());
    for (OperatorRecord operator : operators.values()) {
      if (operator.key().equals(settings.signer().getPublicKey())
          && operator.seatCount() > 0
          && operator.stakedLedgerCount() == 0) {
        long minHeight = Math.max(0, tip.height() - RELAY_BLOCKS);
        for (long height = tip.height();
            height > minHeight && !hasResigned(operator.id());
            height--) {
          SignedBlock kept = intactRows.findRow(SignedBlock.class, createBlockKey(height));
          if (kept != null) {
            recordResignations(
                BlockChanges.listResignedOperators(kept.block().ledgers(), this), height);
          }
        }
      }
    }
  }

  boolean hasKeptBlock(long height) {
    return rows.hasRow(createBlockKey(height));
  }

  /**
   * Records only the resignations of a checkpoint, if the chain signed it. Returns whether it did.
   */
  boolean applyResignations(SignedCheckpoint signed) {
    Checkpoint checkpoint = signed.checkpoint();
    boolean isSigned = isSignedByChain(Hashing.hashRecord(checkpoint), signed.signature());
    if (isSigned) {
      recordResignations(checkpoint.resignedOperators(), checkpoint.getHeight());
    }
    return isSigned;
  }

  /** A stake supersedes every resignation up to height, also one that is read later. */
  private void recordStakes(List<OperatorRecord> changedOperators, long height) {
    for (OperatorRecord operator : changedOperators) {
      if (operator.stakedLedgerCount() > 0) {
        rows.putRow(
            Height.class,
            Table.BLOCK.createKey(STAKE_HEIGHT_ROWS, operator.id()),
            new Height(height));
        rows.deleteRow(Table.BLOCK.createKey(RESIGNATION_ROWS, operator.id()));
      }
    }
  }

  private void recordResignations(List<Integer> resignedOperators, long height) {
    for (int operator : resignedOperators) {
      Height staked =
          rows.findRow(Height.class, Table.BLOCK.createKey(STAKE_HEIGHT_ROWS, operator));
      if (Objects.requireNonNull(findOperator(operator)).stakedLedgerCount() == 0
          && (staked == null || staked.value() < height)) {
        rows.putRow(
            Height.class, Table.BLOCK.createKey(RESIGNATION_ROWS, operator), new Height(height));
      }
    }
  }

  /** Returns whether operator has resigned its last staked ledger, and has had no stake since. */
  boolean hasResigned(int operator) {
    return rows.hasRow(Table.BLOCK.createKey(RESIGNATION_ROWS, operator));
  }

  private void storeFreezeRecords(
      List<WitnessSet> witnessSets, List<LostMembers> lostMembers, List<DeclaredBase> bases) {
    for (DeclaredBase base : bases) {
      rows.putRow(DeclaredBase.class, createBaseKey(base.ledger(), base.height()), base);
    }
    for (WitnessSet witnessSet : witnessSets) {
      rows.putRow(
          WitnessSet.class,
          createEpochRowKey(WITNESS_SET_ROWS, witnessSet.ledger(), witnessSet.epoch()),
          witnessSet);
    }
    for (LostMembers lost : lostMembers) {
      rows.putRow(
          LostMembers.class,
          createEpochRowKey(LOST_MEMBER_ROWS, lost.ledger(), lost.epoch()),
          lost);
    }
  }

  /** Returns the recovery of the ledger's current epoch, if it has one. */
  public @Nullable Recovery findRecovery(int ledger) {
    LedgerRecord record = findLedger(ledger);
    return record == null || record.takeover() == null
        ? null
        : findRecovery(ledger, record.currentEpoch());
  }

  private @Nullable Recovery findRecovery(int ledger, int epoch) {
    LostMembers lost =
        rows.findRow(LostMembers.class, createEpochRowKey(LOST_MEMBER_ROWS, ledger, epoch));
    return lost == null ? null : lost.recovery();
  }

  /** Returns the {@link Recovery#otherHolders} of epoch, also after its end. */
  public List<Integer> listOtherHolders(int ledger, int epoch) {
    Recovery recovery = findRecovery(ledger, epoch);
    return recovery == null ? List.of() : recovery.otherHolders();
  }

  /** Returns null until a block of format 4 has shown the epoch registered or active. */
  public @Nullable WitnessSet findWitnessSet(int ledger, int epoch) {
    return rows.findRow(WitnessSet.class, createEpochRowKey(WITNESS_SET_ROWS, ledger, epoch));
  }

  /** Returns the members that were declared lost while epoch was frozen, also after its end. */
  public List<Integer> listLostMembers(int ledger, int epoch) {
    LostMembers lost =
        rows.findRow(LostMembers.class, createEpochRowKey(LOST_MEMBER_ROWS, ledger, epoch));
    return lost == null ? List.of() : lost.members();
  }

  /** Returns whether a block at or above height resumed ledger from a declared base. */
  public boolean hasDeclaredBaseSince(int ledger, long height) {
    return !rows.scanRows(
            DeclaredBase.class, createBaseKey(ledger, height), createBaseKey(ledger + 1, 0), 1)
        .isEmpty();
  }

  /** Returns whether the block at height resumed ledger from a declared base. */
  public boolean hasDeclaredBase(int ledger, long height) {
    return rows.hasRow(createBaseKey(ledger, height));
  }

  private static byte[] createBaseKey(int ledger, long height) {
    return Table.BLOCK
        .beginKey(DECLARED_BASE_ROWS, Integer.BYTES + Long.BYTES)
        .putInt(ledger)
        .putLong(height)
        .array();
  }

  private static byte[] createEpochRowKey(int rowKind, int ledger, int epoch) {
    return Table.BLOCK.createKey(rowKind, createEpochKey(ledger, epoch));
  }

  /**
   * Returns whether a block above {@link #getUntrackedHeight} paid the WITHDRAWAL entry, which its
   * ledger booked at entryHeight.
   */
  boolean isPaid(int ledger, Hash entryHash, long entryHeight) {
    requireExtracts(ledger, entryHeight + 1, tip.height());
    return rows.findRow(Height.class, createPayoutKey(ledger, entryHash)) != null;
  }

  /** Returns the last block that format 1 applied, without recording its payouts, or 0. */
  long getUntrackedHeight() {
    return untrackedHeight;
  }

  private static byte[] createPayoutKey(int ledger, Hash entryHash) {
    return Table.BLOCK
        .beginKey(PAYOUT_ROWS, Integer.BYTES + Hash.LENGTH)
        .putInt(ledger)
        .put(entryHash.getArray())
        .array();
  }

  /** Records that the chain itself has just shown the newest applied block as its tip. */
  public void confirmTip() {
    firstTipHeight = Math.min(firstTipHeight, tip.height());
  }

  /** Returns whether this view holds every block from before this process started. */
  public boolean isTipConfirmed() {
    return firstTipHeight != Long.MAX_VALUE;
  }

  /** Returns whether epoch is known to have been registered after this process started. */
  public boolean isRegisteredSinceStart(EpochRecord epoch) {
    return epoch.registeredAt() > firstTipHeight;
  }

  /** Returns a few consecutive kept blocks from fromHeight on. */
  public List<SignedBlock> listBlocks(long fromHeight) {
    if (fromHeight < 1 || fromHeight > tip.height()) {
      return List.of();
    }
    List<SignedBlock> blocks = new ArrayList<>();
    for (SignedBlock kept :
        rows.scanRows(
            SignedBlock.class, createBlockKey(fromHeight), createBlockKey(fromHeight + 8), 8)) {
      if (kept.block().height() == fromHeight + blocks.size()) {
        blocks.add(kept);
      }
    }
    return blocks;
  }

  /** Omits the blocks that would exceed maxBytes in total, but never the first. */
  public List<SignedBlock> listBlocks(long fromHeight, int maxBytes) {
    List<SignedBlock> blocks = new ArrayList<>();
    long byteCount = 0;
    for (SignedBlock block : listBlocks(fromHeight)) {
      byteCount += Encoding.encodeValue(SignedBlock.class, block).length;
      if (byteCount > maxBytes && !blocks.isEmpty()) {
        break;
      }
      blocks.add(block);
    }
    return blocks;
  }

  @Override
  public @Nullable Hash findBlockHash(long height) {
    if (height == tip.height()) {
      return tip.hash();
    }
    BlockHash row = findHashRow(height);
    return row == null ? null : row.value();
  }

  /** Returns the {@link Block#version} at height, or 0 if that is not known. */
  public int getBlockVersion(long height) {
    BlockHash row = findHashRow(height);
    return row == null ? 0 : row.version();
  }

  private @Nullable BlockHash findHashRow(long height) {
    BlockHash row =
        intactRows.findRow(BlockHash.class, Table.BLOCK.createKey(BLOCK_HASH_ROWS, height));
    if (row != null) {
      return row;
    }
    // Releases before format 4 stored no hashes.
    SignedBlock kept = intactRows.findRow(SignedBlock.class, createBlockKey(height));
    return kept == null
        ? null
        : new BlockHash(Hashing.hashRecord(kept.block()), kept.block().version());
  }

  /**
   * An update that names no block conflicts with one of format 4, so no leader can keep older
   * rules.
   */
  @Override
  public boolean conflictsWith(Update update) {
    long height = update.header().chainHeight();
    requireExtracts(update.header().ledger(), height, height);
    if (update.body().blockHash() != null) {
      return ChainReader.super.conflictsWith(update);
    }
    BlockHash row = findHashRow(height);
    return row != null && row.version() >= 4;
  }

  @Override
  public long getHeight() {
    return tip.height();
  }

  /** Returns whether this is the view of the node with nodeKey in networkId. */
  public boolean hasIdentity(Hash networkId, PublicKey nodeKey) {
    return networkId.equals(settings.network().networkId())
        && nodeKey.equals(settings.signer().getPublicKey());
  }

  /** Returns the newest published parameters. */
  public NetworkParameters getParameters() {
    return parameters;
  }

  public CapacityView getCapacity() {
    return capacity;
  }

  public Collection<OperatorRecord> listOperators() {
    return operators.values();
  }

  public Collection<LedgerRecord> listLedgers() {
    return ledgers.values();
  }

  @Override
  public @Nullable LedgerRecord findLedger(int ledger) {
    return ledgers.get(ledger);
  }

  @Override
  public @Nullable OperatorRecord findOperator(int operator) {
    return operators.get(operator);
  }

  @Override
  public @Nullable EpochRecord findEpoch(int ledger, int epoch) {
    EpochRecord record = epochs.get(createEpochKey(ledger, epoch));
    if (record == null) {
      record = rows.findRow(EpochRecord.class, Table.EPOCH.createKey(ledger, epoch));
      if (record != null) {
        cacheEpoch(record);
      }
    }
    return record;
  }

  public @Nullable EpochRecord findCurrentEpoch(int ledger) {
    LedgerRecord record = ledgers.get(ledger);
    return record == null ? null : findEpoch(ledger, record.currentEpoch());
  }

  /** Returns the ledger's current epoch, then the REGISTERED ones, oldest first. */
  public List<EpochRecord> listOpenEpochs(int ledger) {
    LedgerRecord record = ledgers.get(ledger);
    if (record == null) {
      return List.of();
    }
    List<EpochRecord> open = new ArrayList<>(2);
    for (int number = record.currentEpoch();
        number <= Math.max(record.currentEpoch(), record.pendingEpoch());
        number++) {
      EpochRecord epoch = Objects.requireNonNull(findEpoch(ledger, number));
      if (epoch.state() != EpochRecord.State.CANCELLED) {
        open.add(epoch);
      }
    }
    return open;
  }

  @Override
  public List<VaultEvent> listVaultEvents(int ledger, long afterHeight, long throughHeight) {
    if (throughHeight <= afterHeight) {
      return List.of();
    }
    requireExtracts(ledger, afterHeight + 1, throughHeight);
    return rows
        .scanRows(
            VaultEvents.class,
            Table.VAULT_EVENTS.createKey(ledger, afterHeight + 1),
            Table.VAULT_EVENTS.createKey(ledger, throughHeight + 1),
            Integer.MAX_VALUE)
        .stream()
        .flatMap(row -> row.events().stream())
        .toList();
  }

  private <T> List<T> scanTable(Class<T> type, Table table) {
    return rows.scanRows(
        type, table.createKey(0), table.createKey(Integer.MAX_VALUE), Integer.MAX_VALUE);
  }

  private void cacheEpoch(EpochRecord epoch) {
    if (epochs.size() >= MAX_CACHED_EPOCHS) {
      epochs.clear();
    }
    epochs.put(createEpochKey(epoch.ledger(), epoch.epoch()), epoch);
  }

  private static long createEpochKey(int ledger, int epoch) {
    return ((long) ledger << 32) | Integer.toUnsignedLong(epoch);
  }
}
