package org.tarnwell.lab.simulator.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.chain.VoidHead;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.replication.chain.CheckpointIndex;
import org.tarnwell.settlement.BaseSearch;
import org.tarnwell.settlement.Chain;
import org.tarnwell.settlement.HolderSearch;
import org.tarnwell.settlement.LossSearch;
import org.tarnwell.settlement.VoidPayouts;

/** The chain process. Its blocks and snapshots are durable; its mempool is not. */
public final class SimulatedChain implements ChainReader {
  /** Short enough for an increase to apply within a run. It outlasts the simulated holds. */
  private static final int FEE_NOTICE_BLOCKS = 4;

  private static final int SNAPSHOT_INTERVAL_BLOCKS = 5;
  private static final int MAX_BLOCKS_PER_PAGE = 64;

  private final World world;
  private final Signer signer;
  private final List<SignedBlock> blocks = new ArrayList<>();
  private final SimulatedDisk checkpointDisk = new SimulatedDisk();
  private CheckpointIndex.Schedule schedule = CheckpointIndex.Schedule.DEFAULT;
  private final List<Predicate<Transaction>> dropFilters = new ArrayList<>();
  private CheckpointIndex checkpoints;
  private Chain chain;
  private byte[] snapshot = new byte[0];
  private int snapshotHeight;
  private int startCount;
  private boolean running;

  SimulatedChain(World world) {
    this.world = world;
    signer = world.getGenesis().keys().createChainSigner(FakeSignatureScheme.SCHEME);
    chain = Chain.createChain(world.getGenesis().genesis(), signer, world.getVerifier());
    chain.setFeeNoticeBlocks(FEE_NOTICE_BLOCKS);
    checkpoints = new CheckpointIndex(checkpointDisk, signer, schedule);
  }

  /** A node requests checkpoints once it is a page behind, so no page exceeds their interval. */
  public void setCheckpointSchedule(CheckpointIndex.Schedule newSchedule) {
    schedule = newSchedule;
    reopenCheckpoints();
  }

  private void reopenCheckpoints() {
    checkpoints = new CheckpointIndex(checkpointDisk, signer, schedule);
    for (SignedBlock block : blocks.subList((int) checkpoints.getHeight(), blocks.size())) {
      checkpoints.addBlock(block, this);
    }
  }

  /** Returns the modifiable filters of the nodes' transactions that the chain loses. */
  public List<Predicate<Transaction>> getDropFilters() {
    return dropFilters;
  }

  public CheckpointIndex getCheckpoints() {
    return checkpoints;
  }

  /** Returns the state machine, whose records stay readable while the process is down. */
  public Chain getState() {
    return chain;
  }

  public ChainReader getReader() {
    return this;
  }

  @Override
  public @Nullable LedgerRecord findLedger(int ledger) {
    return chain.getReader().findLedger(ledger);
  }

  @Override
  public @Nullable EpochRecord findEpoch(int ledger, int epoch) {
    return chain.getReader().findEpoch(ledger, epoch);
  }

  @Override
  public @Nullable OperatorRecord findOperator(int operator) {
    return chain.getReader().findOperator(operator);
  }

  @Override
  public @Nullable Hash findBlockHash(long height) {
    return height < 1 || height > blocks.size()
        ? null
        : Hashing.hashRecord(blocks.get((int) height - 1).block());
  }

  @Override
  public List<VaultEvent> listVaultEvents(int ledger, long afterHeight, long throughHeight) {
    int toIndex = Math.clamp(throughHeight, 0, blocks.size());
    return blocks.subList(Math.clamp(afterHeight, 0, toIndex), toIndex).stream()
        .flatMap(signed -> signed.block().vaultEvents().stream())
        .filter(event -> event.ledger() == ledger)
        .toList();
  }

  @Override
  public long getHeight() {
    return blocks.size();
  }

  public boolean isRunning() {
    return running;
  }

  public LedgerRecord getLedger(int ledger) {
    return Objects.requireNonNull(getReader().findLedger(ledger));
  }

  public EpochRecord getEpoch(int ledger, int epoch) {
    return Objects.requireNonNull(getReader().findEpoch(ledger, epoch));
  }

  public EpochRecord getCurrentEpoch(int ledger) {
    return getEpoch(ledger, getLedger(ledger).currentEpoch());
  }

  /** Returns the ledger's current epoch, then its pending ones. */
  public List<EpochRecord> listOpenEpochs(int ledger) {
    LedgerRecord record = getLedger(ledger);
    return IntStream.rangeClosed(
            record.currentEpoch(), Math.max(record.currentEpoch(), record.pendingEpoch()))
        .mapToObj(epoch -> getEpoch(ledger, epoch))
        .filter(epoch -> epoch.state() != EpochRecord.State.CANCELLED)
        .toList();
  }

  /** Returns the participants of the ledger's open epochs, the current operator first. */
  public List<Integer> listParticipants(int ledger) {
    return listOpenEpochs(ledger).stream()
        .flatMap(epoch -> epoch.listParticipants().stream())
        .distinct()
        .toList();
  }

  public OperatorRecord getOperator(int operator) {
    return Objects.requireNonNull(findOperator(operator));
  }

  public void startChain() {
    if (running) {
      return;
    }
    running = true;
    if (blocks.isEmpty()) {
      createBlock();
    } else {
      chain = Chain.restoreChain(snapshot, signer, world.getVerifier());
      chain.setFeeNoticeBlocks(FEE_NOTICE_BLOCKS);
      blocks.subList(snapshotHeight, blocks.size()).forEach(chain::replayBlock);
      reopenCheckpoints();
      world.getNodes().forEach(SimulatedNode::fetchBlocks);
    }
    scheduleBlock(++startCount);
  }

  public void crashChain() {
    running = false;
  }

  /** Sends transaction from an endpoint of the network. It is lost if the chain is down. */
  public void submitTransaction(int sender, Transaction transaction) {
    SimulatedNetwork network = world.getNetwork();
    network.transmitPacket(
        sender,
        network.getChainEndpoint(),
        () -> {
          if (dropFilters.stream().anyMatch(filter -> filter.test(transaction))) {
            return;
          }
          Answer.Problem problem = running ? chain.submitTransaction(transaction) : null;
          if (problem != null) {
            String detail = transaction.getClass().getSimpleName() + ": " + problem.detail();
            world
                .getObservers()
                .forEach(observer -> observer.onLog(sender, "chain_refused", -1, detail));
          }
        });
  }

  /**
   * Queues the administrator's declaration for the next block; throws if it needs force or is
   * refused. It gives up the silent nodes that its preview lists.
   */
  public LossSearch.Outcome declareLost(
      boolean isWithheld, boolean isForced, Integer... operators) {
    Transaction.DeclareLost draft =
        chain.createDeclaration(List.of(operators), isWithheld, isForced);
    return declareLost(draft, previewDeclaration(draft, List.of()).unnamedNodes(), List.of());
  }

  /** Returns what `chain declare-lost` prints about draft with --without, and queues nothing. */
  public LossSearch.Outcome previewDeclaration(
      Transaction.DeclareLost draft, List<Integer> excludedNodes) {
    return searchHolders(draft).completeDeclaration(this::isAnswering, excludedNodes, List.of());
  }

  private LossSearch searchHolders(Transaction.DeclareLost draft) {
    LossSearch search = chain.beginLossSearch(draft.declaration());
    runSearch(search);
    return search;
  }

  /** Completes draft as `chain declare-lost` does with --without and --keep, and queues it. */
  public LossSearch.Outcome declareLost(
      Transaction.DeclareLost draft, List<Integer> excludedNodes, List<Hash> keptUpdates) {
    LossSearch.Outcome outcome =
        searchHolders(draft).completeDeclaration(this::isAnswering, excludedNodes, keptUpdates);
    if (!draft.declaration().forced() && !outcome.lossRisks().isEmpty()) {
      throw new IllegalArgumentException(
          "the declaration can lose completed payments: " + String.join("; ", outcome.lossRisks()));
    }
    if (!outcome.unnamedNodes().isEmpty()) {
      throw new IllegalArgumentException("operators=" + outcome.unnamedNodes() + " do not answer");
    }
    submitAsAdministrator(outcome.transaction());
    return outcome;
  }

  private boolean isAnswering(int node) {
    return node < world.getNodes().size()
        && world.getNode(node).isRunning()
        && world.getNode(node).canReachChain();
  }

  /** Asks the nodes as the chain's process does. */
  public void runSearch(HolderSearch search) {
    while (!search.listQueries().isEmpty()) {
      for (HolderSearch.Query query : search.listQueries()) {
        search.addAnswer(
            query,
            isAnswering(query.node())
                ? world.getNode(query.node()).findHeldUpdate(query.ledger())
                : null);
      }
    }
  }

  /** Queues the declaration of search's base; throws if it has an obstacle or is refused. */
  public void declareBase(BaseSearch search) {
    requireNoObstacle(search);
    VoidPayouts payouts = search.createVoidPayouts();
    while (payouts.getNextHeight() <= getHeight()) {
      payouts.addBlock(blocks.get((int) payouts.getNextHeight() - 1).block());
    }
    requireNoObstacle(search);
    submitAsAdministrator(
        chain.createBaseDeclaration(
            search.getAwaitedBase(), payouts, null, search.listSelections()));
  }

  private static void requireNoObstacle(BaseSearch search) {
    List<String> obstacles = search.listObstacles();
    if (!obstacles.isEmpty()) {
      throw new IllegalArgumentException(String.join("; ", obstacles));
    }
  }

  public void approveRepair(int ledger, VoidHead voidHead) {
    submitAsAdministrator(chain.createRepairApproval(ledger, voidHead));
  }

  private void submitAsAdministrator(Transaction transaction) {
    Answer.Problem problem = chain.submitTransaction(transaction);
    if (problem != null) {
      throw new IllegalArgumentException(problem.detail());
    }
  }

  /** As {@link #submitTransaction}, and shows transaction to the observers. */
  public void submitFromNode(int sender, Transaction transaction) {
    world.getObservers().forEach(observer -> observer.onSubmit(sender, transaction));
    submitTransaction(sender, transaction);
  }

  BlockPage createPage(long fromHeight) {
    int fromIndex = (int) Math.min(fromHeight - 1, blocks.size());
    int toIndex =
        Math.min(
            blocks.size(), fromIndex + Math.min(MAX_BLOCKS_PER_PAGE, schedule.intervalBlocks()));
    return new BlockPage(getHeight(), List.copyOf(blocks.subList(fromIndex, toIndex)));
  }

  /** Creates the next block only after blocks intervals, and keeps the mempool. */
  public void delayNextBlock(double blocks) {
    int expectedStartCount = ++startCount;
    world.getLoop().scheduleAfterBlocks(blocks - 1, () -> scheduleBlock(expectedStartCount));
  }

  private void scheduleBlock(int expectedStartCount) {
    world
        .getLoop()
        .scheduleTask(
            EventLoop.BLOCK_MICROS,
            () -> {
              if (running && startCount == expectedStartCount) {
                createBlock();
                scheduleBlock(expectedStartCount);
              }
            });
  }

  private void createBlock() {
    SignedBlock block = chain.createBlock(world.getEpochMillis());
    blocks.add(block);
    checkpoints.addBlock(block, this);
    checkpointDisk.syncThrough(checkpointDisk.getCurrentEvent());
    // The interval grows with the height, so that long runs spend linear time on snapshots.
    if (snapshotHeight == 0
        || blocks.size() - snapshotHeight
            >= Math.max(SNAPSHOT_INTERVAL_BLOCKS, snapshotHeight / 4)) {
      snapshot = chain.createSnapshot();
      snapshotHeight = blocks.size();
    }
    world.getObservers().forEach(observer -> observer.onBlock(block.block()));
    world.getNodes().forEach(SimulatedNode::fetchBlocks);
  }
}
