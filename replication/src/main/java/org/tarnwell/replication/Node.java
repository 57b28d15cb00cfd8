package org.tarnwell.replication;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.Checkpoint;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.chain.BlockConflicts;
import org.tarnwell.replication.chain.ChainView;
import org.tarnwell.replication.chain.CheckpointFetcher;
import org.tarnwell.replication.chain.TransactionSubmitter;
import org.tarnwell.replication.context.CatchUpPacer;
import org.tarnwell.replication.context.LeaderDirectory;
import org.tarnwell.replication.context.MacKeys;
import org.tarnwell.replication.context.NetworkClock;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.context.Timeouts;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.host.NodeQueries;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.log.Archive;
import org.tarnwell.replication.log.GenesisImport;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.log.ReplacedBlocks;
import org.tarnwell.replication.log.StateLoader;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.replica.FormerReplicas;
import org.tarnwell.replication.replica.LedgerPurger;
import org.tarnwell.replication.replica.PeerRequests;
import org.tarnwell.replication.replica.Replica;
import org.tarnwell.replication.replica.ReplicaPauses;
import org.tarnwell.replication.replica.SilenceCountSender;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.replication.sync.FetchPacer;
import org.tarnwell.replication.takeover.RedemptionRelay;
import org.tarnwell.replication.witness.Witness;

/** One operator's state machine: follows the chain, and routes events to its replicas. */
public final class Node implements NodeEvents {
  private static final int STORAGE_VERSION = 3;

  private static final long STOP_POLL_MICROS = 20_000;

  /** A busier node passes its turn to operate another ledger. */
  private static final int MAX_SUCCESSOR_LOAD_PERCENT = 85;

  /** The lostStateHeight of a node that has not yet seen the chain's tip since it lost its disk. */
  private static final long UNKNOWN_HEIGHT = -1;

  /**
   * The node's own durable record.
   *
   * @param lostStateHeight epochs registered at or below this chain height predate the disk
   */
  public record State(int version, PublicKey key, Hash networkId, long lostStateHeight) {}

  private final NodeSettings settings;
  private final Timeouts timeouts;
  private final Store store;
  private final Rows rows;
  private final NodeHost host;
  private final ChainView chain;
  private final BlockConflicts conflicts;
  private final CheckpointFetcher checkpoints;
  private final TransactionSubmitter submitter;
  private final LeaderDirectory leaders;
  private final NetworkClock clock;
  private final FetchPacer blockPacer;
  private final Map<Integer, Replica> replicas = new TreeMap<>();
  private @Nullable NodeContext context;
  private @Nullable PeerRequests requests;
  private @Nullable FormerReplicas formerReplicas;
  private @Nullable ReplicaPauses pauses;
  private @Nullable LedgerPurger purger;
  private @Nullable RedemptionRelay redemptionRelay;
  private @Nullable SilenceCountSender silenceCounts;
  private long lostStateHeight;
  private long startedAtMicros;
  private boolean isStarted;
  private long pollDueAtMicros;

  /** Peers whose heartbeats showed a higher chain height, and that height. */
  private final Map<Integer, Long> peersAhead = new TreeMap<>();

  private boolean wasBehindAtLastTick;

  /** The first block of the last request for blocks, and the number of peers that it went to. */
  private long fetchedHeight;

  private int fetchPeerCount;

  public Node(NodeSettings settings, Store store, NodeHost host) {
    this.settings = settings;
    this.timeouts = Timeouts.createTimeouts(settings);
    this.store = store;
    this.rows = new Rows(store);
    this.host = host;
    this.chain = new ChainView(store, settings);
    chain.setChangeListener(this::joinReplicas);
    this.conflicts = new BlockConflicts(chain);
    this.checkpoints =
        new CheckpointFetcher(
            chain, host, timeouts.getTickMicros(), this::onCheckpoint, this::onExtracts);
    this.submitter = new TransactionSubmitter(settings, host, chain);
    submitter.setCapacityCheck(
        _ ->
            host.getLoadPercent() < MAX_SUCCESSOR_LOAD_PERCENT
                && store.getDiskLevel() == DiskLevel.NORMAL
                && replicas.values().stream().noneMatch(Replica::isResigning));
    submitter.setSeatCheck(() -> !store.getDiskLevel().pausesSeats());
    this.leaders = new LeaderDirectory(chain, timeouts);
    this.clock = new NetworkClock(host, store, settings.network().blockIntervalMs());
    this.blockPacer = new FetchPacer(host::getTimeMicros, timeouts.getTickMicros());
  }

  @Override
  public void startNode(Iterable<Update> genesis) {
    State stored = rows.findRow(State.class, Table.NODE_STATE.createKey(0));
    if (stored == null) {
      boolean hasGenesis = GenesisImport.importUpdates(store, chain, genesis);
      setLostStateHeight(!hasGenesis || settings.restored() ? UNKNOWN_HEIGHT : 0);
    } else if (!stored.equals(createState(stored.lostStateHeight()))) {
      throw new IllegalStateException(
          "the data directory holds "
              + stored
              + ", expected "
              + createState(stored.lostStateHeight()));
    } else {
      setLostStateHeight(settings.restored() ? UNKNOWN_HEIGHT : stored.lostStateHeight());
    }
    startedAtMicros = host.getTimeMicros();
    chain.listOperators().forEach(host::updatePeer);
    reconcileReplicas(List.of());
    isStarted = true;

    host.scheduleTask(Math.floorMod(settings.incarnation(), getTickMicros()), this::onTick);
    schedulePoll();
  }

  private State createState(long height) {
    return new State(
        STORAGE_VERSION, settings.signer().getPublicKey(), settings.network().networkId(), height);
  }

  private void setLostStateHeight(long height) {
    lostStateHeight = height;
    rows.putRow(State.class, Table.NODE_STATE.createKey(0), createState(height));
  }

  private long getTickMicros() {
    return timeouts.getTickMicros();
  }

  @Override
  public long getChainHeight() {
    return chain.getHeight();
  }

  public ChainReader getChainReader() {
    return chain;
  }

  /**
   * Returns an independent copy of a ledger's state at this node's head, if it holds one and is not
   * hashing it.
   */
  public @Nullable Ledger copyLedger(int ledger) {
    StateLoader copy = beginCopy(ledger);
    return copy == null ? null : copy.finishLoad();
  }

  /** Returns whether a copy of ledger may begin, or run a step. */
  public boolean canCopyLedger(int ledger) {
    Replica replica = findRunningReplica(ledger);
    return replica != null && replica.findLedger() != null;
  }

  /**
   * As {@link #copyLedger}, in steps. See {@link
   * org.tarnwell.replication.log.LedgerHead#beginCopy}.
   */
  public @Nullable StateLoader beginCopy(int ledger) {
    return canCopyLedger(ledger) ? Objects.requireNonNull(replicas.get(ledger)).beginCopy() : null;
  }

  @Override
  public void onBlocks(BlockPage page) {
    long heightBefore = chain.getHeight();
    List<EpochRecord> changed = applyBlocks(page.blocks(), conflicts::inspectChainBlock);
    boolean isAtTip = chain.getHeight() >= page.tipHeight() && chain.getHeight() > 0;

    if (isAtTip) {
      chain.confirmTip();
      clock.onTipRead(chain.getHeight() > heightBefore ? page.blocks().getLast().block() : null);
    }
    if (isAtTip && lostStateHeight == UNKNOWN_HEIGHT) {
      setLostStateHeight(chain.getHeight());
    }
    if (context == null ? isAtTip : chain.getHeight() > heightBefore) {
      reconcileReplicas(changed);
    }
    if (!isAtTip && chain.getHeight() > heightBefore) {
      checkpoints.fetchCheckpoint();
    }
  }

  private void onCheckpoint(Checkpoint checkpoint) {
    checkpoint.operators().forEach(host::updatePeer);
    if (context != null) {
      reconcileReplicas(checkpoint.epochs());
    }
  }

  private void onExtracts(int ledger) {
    Replica replica = findRunningReplica(ledger);
    if (replica != null) {
      replica.runEvent(replica::onExtractsFetched);
    }
  }

  /** Returns the epochs that the blocks changed. */
  private List<EpochRecord> applyBlocks(List<SignedBlock> blocks, Consumer<SignedBlock> onRefused) {
    List<EpochRecord> changed = new ArrayList<>();
    for (SignedBlock signed : blocks) {
      if (chain.applyBlock(signed)) {
        signed.block().operators().forEach(host::updatePeer);

        changed.addAll(signed.block().epochs());
      } else if (signed.block().height() > chain.getHeight()) {
        onRefused.accept(signed);
        // Otherwise one message could cost a signature check for each forged block in it.
        break;
      }
    }
    return changed;
  }

  private @Nullable Replica findRunningReplica(int ledger) {
    Replica replica = replicas.get(ledger);
    return replica == null || replica.isLoading() ? null : replica;
  }

  private List<Replica> listRunningReplicas() {
    return replicas.values().stream().filter(replica -> !replica.isLoading()).toList();
  }

  /** A replica must finish its events under the chain that they began with. */
  private void joinReplicas() {
    replicas.values().forEach(Replica::joinHashing);
  }

  /** Creates, updates and closes replicas to match the chain's records. */
  private void reconcileReplicas(List<EpochRecord> changed) {
    joinReplicas();
    NodeContext current = findContext();
    if (current == null) {
      return;
    }
    FormerReplicas former = Objects.requireNonNull(formerReplicas);
    for (EpochRecord epoch : changed) {
      Replica replica = findRunningReplica(epoch.ledger());
      if (replica != null) {
        Objects.requireNonNull(silenceCounts).onEpochChanged(epoch, replica);
      }
    }
    BitSet participants = new BitSet();
    for (LedgerRecord ledger : chain.listLedgers()) {
      boolean isParticipant = false;
      for (EpochRecord epoch : chain.listOpenEpochs(ledger.id())) {
        participants.set(epoch.operator());
        epoch.members().forEach(seat -> participants.set(seat.operator()));
        isParticipant |= LedgerEpochs.isParticipant(epoch, current.self());
      }
      if (Objects.requireNonNull(purger).isPurging(ledger.id())) {
        continue;
      }
      if (isParticipant) {
        former.removeLedger(ledger.id());
        if (!Objects.requireNonNull(pauses).updatePause(ledger.id())) {
          Replica replica =
              replicas.computeIfAbsent(ledger.id(), id -> new Replica(current, id, !isStarted));
          if (!replica.isLoading()) {
            replica.onChainAdvanced();
          }
        } else if (replicas.containsKey(ledger.id())) {
          replicas.remove(ledger.id()).pauseReplica();
        }
      } else if (replicas.containsKey(ledger.id())) {
        replicas.remove(ledger.id()).closeReplica();
        Objects.requireNonNull(pauses).removeLedger(ledger.id());
        former.addLedger(ledger.id());
      } else if (Objects.requireNonNull(pauses).removeLedger(ledger.id())) {
        former.addLedger(ledger.id());
      }
    }
    host.updateParticipants(participants);
    leaders.onChainAdvanced();
    for (Replica replica : listRunningReplicas()) {
      changed.forEach(replica::onEpochChanged);
    }
    submitter.submitOutstanding(current.self());
  }

  private @Nullable NodeContext findContext() {
    if (context == null && lostStateHeight != UNKNOWN_HEIGHT) {
      for (OperatorRecord operator : chain.listOperators()) {
        if (operator.key().equals(settings.signer().getPublicKey())) {
          context =
              new NodeContext(
                  settings,
                  store,
                  host,
                  chain,
                  submitter,
                  new MacKeys(settings.signer()),
                  leaders,
                  new CatchUpPacer(),
                  clock,
                  operator.id(),
                  startedAtMicros,
                  chain.getHeight(),
                  this::onPeerMessage,
                  lostStateHeight);
          redemptionRelay = new RedemptionRelay(context);
          silenceCounts = new SilenceCountSender(context);
          requests = new PeerRequests(context);
          formerReplicas = new FormerReplicas(context);
          pauses = new ReplicaPauses(context);
          purger = new LedgerPurger(context);
          for (LedgerRecord ledger : chain.listLedgers()) {
            formerReplicas.addLedger(ledger.id());
          }
        }
      }
    }
    return context;
  }

  /**
   * With an update period, returns the delay to the multiple of a tick nearest to one tick later.
   */
  private long getTickDelayMicros(long now) {
    long tickMicros = getTickMicros();
    return settings.updatePeriodMicros() > 0
        ? tickMicros * 3 / 2 - Math.floorMod(now + tickMicros / 2, tickMicros)
        : tickMicros;
  }

  private void schedulePoll() {
    pollDueAtMicros = host.getTimeMicros() + timeouts.getPollMicros();
    host.scheduleTask(timeouts.getPollMicros(), this::onPoll);
  }

  private void onPoll() {
    long queueDelayMicros =
        Math.max(host.getTimeMicros() - pollDueAtMicros, host.getCallDelayMicros());
    schedulePoll();
    if (pauses != null && pauses.isChangeDue(replicas.keySet())) {
      reconcileReplicas(List.of());
    }
    listRunningReplicas()
        .forEach(replica -> replica.runEvent(() -> replica.onPoll(queueDelayMicros)));
  }

  @Override
  public void prepareStop(Runnable done) {
    boolean isDone = true;
    for (Replica replica : listRunningReplicas()) {
      isDone &= replica.prepareStop();
    }
    if (isDone) {
      // The redirects of the calls that waited here are events of their own.
      host.scheduleTask(STOP_POLL_MICROS, done);
    } else {
      host.scheduleTask(STOP_POLL_MICROS, () -> prepareStop(done));
    }
  }

  /** Any peer can claim a height, so each repeat of a request goes to twice as many. */
  private void fetchBlocks(long tickIndex) {
    List<Integer> peers = List.copyOf(peersAhead.keySet());
    long fromHeight = chain.getHeight() + 1;
    fetchPeerCount = fromHeight == fetchedHeight ? Math.min(2 * fetchPeerCount, peers.size()) : 1;
    fetchedHeight = fromHeight;
    for (int offset = 0; offset < fetchPeerCount; offset++) {
      int peer = peers.get(Math.floorMod(tickIndex + offset, peers.size()));
      peersAhead.remove(peer);
      if (blockPacer.isDeferred(peer)) {
        continue;
      }
      blockPacer.recordRequest(peer, fromHeight);
      host.sendMessage(peer, new PeerMessage.FetchBlocks(-1, fromHeight));
    }
  }

  private void onTick() {
    long now = host.getTimeMicros();

    host.scheduleTask(getTickDelayMicros(now), this::onTick);
    peersAhead.values().removeIf(height -> height <= chain.getHeight());
    if (wasBehindAtLastTick && !peersAhead.isEmpty()) {
      fetchBlocks(now / getTickMicros());
    }
    wasBehindAtLastTick = !peersAhead.isEmpty();
    if (requests != null && context != null && formerReplicas != null) {
      requests.onTick();
      formerReplicas.onTick();
      Objects.requireNonNull(purger).onTick();
      Objects.requireNonNull(redemptionRelay).onTick();
      Objects.requireNonNull(silenceCounts).onTick();
      leaders.onTick(context);
    }
    for (Replica replica : listRunningReplicas()) {
      replica.runEvent(replica::onTick);
    }
  }

  @Override
  public void onPeerMessage(int peer, PeerMessage message) {
    Replica replica = findRunningReplica(message.ledger());
    // Blocks join the replicas, which no deferred event may do.
    if (replica == null || message instanceof PeerMessage.Blocks) {
      handleMessage(peer, message, null);
    } else {
      replica.runEvent(() -> handleMessage(peer, message, replica));
    }
  }

  private void handleMessage(int peer, PeerMessage message, @Nullable Replica replica) {
    if (context == null || requests == null || requests.handleRequest(peer, message, replica)) {
      return;
    }
    switch (message) {
      case PeerMessage.Announce announce when leaders.applyAnnouncement(context, peer, announce) ->
          replicas
              .values()
              .forEach(each -> each.runEvent(() -> each.onLeaderAnnounced(announce.ledger())));
      case PeerMessage.DeclinePrevotes decline -> leaders.onDecline(peer, decline.ledger());
      case PeerMessage.RelayRedemption relay ->
          Objects.requireNonNull(redemptionRelay).onRedemption(peer, relay.redemption());
      case PeerMessage.HistoryHeld held -> Objects.requireNonNull(purger).onStatement(peer, held);
      case PeerMessage.StallNotice notice ->
          leaders.getStallWatcher().onNotice(context, peer, notice);
      case PeerMessage.Certified(_, Certificate certificate) ->
          leaders.getStallWatcher().onCertificate(context, certificate);
      default -> {}
    }
    if (message instanceof PeerMessage.Blocks blocks) {
      if (!blocks.blocks().isEmpty()) {
        blockPacer.recordPage(peer, blocks.blocks().getFirst().block().height());
      }
      long heightBefore = chain.getHeight();
      List<EpochRecord> changed = applyBlocks(blocks.blocks(), conflicts::inspectRelayedBlock);
      if (chain.getHeight() > heightBefore) {
        reconcileReplicas(changed);
      }
      return;
    }
    if (message instanceof PeerMessage.Status status) {
      Objects.requireNonNull(formerReplicas).onStatus(peer, status);
      Objects.requireNonNull(pauses).onStatus(peer, status);
      if (status.chainHeight() > chain.getHeight()) {
        peersAhead.put(peer, status.chainHeight());
      } else if (replica == null || !replica.hasSession(status.epoch())) {
        // The peer is in an epoch that has ended, so it gets no heartbeat that would tell it.
        requests.sendBlocks(peer, status.chainHeight() + 1);
      }
    }
    if (replica != null) {
      replica.onMessage(peer, message);
    }
  }

  @Override
  public void onPeerReset(int peer) {
    leaders.onPeerReset(peer);
    replicas.values().forEach(replica -> replica.runEvent(() -> replica.onPeerReset(peer)));
  }

  @Override
  public void onCall(Object client, LedgerCall call, Consumer<Answer> reply) {
    Replica replica = findRunningReplica(call.ledger());
    if (context == null) {
      reply.accept(
          Answer.Problem.createProblem(ProblemCode.UNAVAILABLE, "this node is reading the chain"));
    } else if (call.call() instanceof Call.GetUpdates get) {
      if (replica != null) {
        replica.checkUpdate(get.fromHeight());
      }
      reply.accept(new Archive(context).getUpdates(call.ledger(), get.fromHeight()));
    } else if (replica == null) {
      reply.accept(context.createRedirect(call.ledger()));
    } else {
      replica.onCall(client, call, reply);
    }
  }

  @Override
  public boolean resignLedger(int ledger) {
    Replica replica = findRunningReplica(ledger);
    return replica != null && replica.resignLedger();
  }

  @Override
  public NodeQueries getQueries() {
    return new NodeInspector(
        chain,
        new ReplacedBlocks(chain, store),
        conflicts,
        this::findRunningReplica,
        () -> context);
  }

  @Override
  public NodeStatus getStatus() {
    List<NodeStatus.ReplicaStatus> current = new ArrayList<>();
    List<NodeStatus.ReplicaStatus> former =
        new ArrayList<>(formerReplicas == null ? List.of() : formerReplicas.listStatuses());
    if (pauses != null) {
      former.addAll(pauses.listStatuses());
    }
    for (Replica replica : replicas.values()) {
      NodeStatus.ReplicaStatus status = replica.getStatus();
      (status.role() == NodeStatus.Role.FORMER ? former : current).add(status);
    }
    return new NodeStatus(
        context == null ? -1 : context.self(),
        chain.getHeight(),
        current,
        former,
        lostStateHeight == UNKNOWN_HEIGHT,
        context == null ? List.of() : Witness.listRemainingLedgers(context));
  }
}
