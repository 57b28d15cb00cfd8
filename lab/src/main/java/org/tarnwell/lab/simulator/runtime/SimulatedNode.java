package org.tarnwell.lab.simulator.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.byzantine.ByzantineNode;
import org.tarnwell.lab.byzantine.Collusion;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.Workers;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.HeldUpdate;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.Signed;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.call.DenialCheck;
import org.tarnwell.replication.call.ReadAuthorizer;
import org.tarnwell.replication.host.CheckpointSource;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.host.NodeQueries;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.PeerMessage;

/** One operator's machine: a disk, and the process that currently runs on it. */
public final class SimulatedNode {
  private static final long BACKGROUND_TASK_MICROS = 2000;
  private static final long MAX_OFFLOAD_MICROS = 10_000;
  private static final long MAX_SKEW_MILLIS = 2000;

  /** Successive messages of one peer within this time count as one packet. */
  private static final long SHARED_PACKET_MICROS = 2000;

  private static final Answer CONNECTION_CLOSED =
      Answer.Problem.createProblem(ProblemCode.UNAVAILABLE, "the connection is closed");

  /** The server waits this long for a node to transfer its leads. */
  private static final long STOP_TIMEOUT_MICROS = 2_000_000;

  private final World world;
  private final int id;
  private final Signer signer;
  private final Set<Behavior> behaviors = EnumSet.noneOf(Behavior.class);
  private final Verifier verifier;
  private final Set<Consumer<Answer>> openCalls = new LinkedHashSet<>();
  private SimulatedDisk disk;
  private CpuCosts cpuCosts = CpuCosts.ZERO;
  private MachineCosts machineCosts = MachineCosts.ZERO;
  private int coreCount = 1;
  private int cpuWaitPercent;
  private int minOffloadedItemCount = Integer.MAX_VALUE;
  private long offloadCount;
  private long syncCount;
  private long signatureCheckCount;
  private @Nullable Signature rejectedSignature;
  private @Nullable NodeProcess process;
  private Collusion collusion = Collusion.UNRESTRICTED;
  private @Nullable Interceptor interceptor;
  private Runnable exitListener = () -> {};
  private Runnable corruptionListener = () -> {};
  private int startCount;
  private long startMicros;
  private int pauseCount;
  private long pauseChangedAtMicros;
  private long pausedMicros;
  private long extraSyncMicros;
  private long failoverTimeoutMicros;
  private boolean isHeapLow;
  private boolean isHeapExhausted;
  private long diskBytesPerBlock = Long.MAX_VALUE;
  private long clockOffsetMicros;
  private long wallOffsetMillis;
  private boolean genesisPresent = true;
  private boolean restoreMarkerPresent;
  private boolean refusesConnections;

  SimulatedNode(World world, int id, Signer signer) {
    this.world = world;
    this.id = id;
    this.signer = signer;
    verifier =
        new Verifier(new FakeSignatureScheme(this::chargeSignatureCheck), signer.getNetworkId());
    disk = new SimulatedDisk(world.getRowPool());
    failoverTimeoutMicros = world.getTopology().failoverTimeoutMicros();
  }

  public int getId() {
    return id;
  }

  public Signer getSigner() {
    return signer;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public long getSyncCount() {
    return syncCount;
  }

  /** Makes a valid signature fail this node's checks, as one that format 4 accepted by a tag. */
  public void rejectSignature(Signature signature) {
    rejectedSignature = signature;
  }

  public long getSignatureCheckCount() {
    return signatureCheckCount;
  }

  /** Sets the count that the node reports. Its speed follows only from its costs. */
  public void setCoreCount(int count) {
    coreCount = count;
  }

  /** Sets the result of {@link NodeHost#getCpuWaitPercent}, which by itself delays nothing. */
  public void setCpuWaitPercent(int percent) {
    cpuWaitPercent = percent;
  }

  /** Makes the node hash its updates of at least count items as if on another thread. */
  public void setMinOffloadedItemCount(int count) {
    minOffloadedItemCount = count;
  }

  public long getOffloadCount() {
    return offloadCount;
  }

  /** Sets {@link NodeSettings#failoverTimeoutMicros} for the next start. */
  public void setFailoverTimeout(long timeoutMicros) {
    failoverTimeoutMicros = timeoutMicros;
  }

  /** Sets the result of {@link NodeHost#isHeapLow}. */
  public void setHeapLow(boolean isLow) {
    isHeapLow = isLow;
  }

  /** Sets the result of {@link NodeHost#isHeapExhausted}. */
  public void setHeapExhausted(boolean isExhausted) {
    isHeapExhausted = isExhausted;
  }

  public CpuCosts getCpuCosts() {
    return cpuCosts;
  }

  public void setCpuCosts(CpuCosts costs) {
    cpuCosts = costs;
  }

  public void setMachineCosts(MachineCosts costs) {
    machineCosts = costs;
  }

  public int getLoadPercent() {
    return process == null ? 0 : process.getLoadPercent();
  }

  /** Returns the processor time of the running event so far, which delays its effects. */
  long getElapsedMicros() {
    return process == null ? 0 : process.thread.getElapsedMicros();
  }

  private void chargeSignatureCheck() {
    signatureCheckCount++;
    if (process != null) {
      process.thread.chargeTime(cpuCosts.signatureMicros());
    }
  }

  public boolean isRunning() {
    return process != null;
  }

  /** Returns the node's status, or null while no process runs. */
  public @Nullable NodeStatus findStatus() {
    return process == null ? null : process.node.getStatus();
  }

  /** Throws while no process runs. */
  public NodeQueries getQueries() {
    return Objects.requireNonNull(process).node.getQueries();
  }

  /** Answers as the node's API does. Returns null while no process runs. */
  public @Nullable HeldUpdate findHeldUpdate(int ledger) {
    return process == null ? null : process.node.getQueries().findHeldUpdate(ledger);
  }

  public long getStartMicros() {
    return startMicros;
  }

  int getStartCount() {
    return startCount;
  }

  public void startNode() {
    startNode(genesisPresent ? world.getGenesis().listNodeUpdates(id) : List.of());
  }

  /** genesis may leave out ledgers that are already on the disk, but not all of them. */
  public void startNode(List<Update> genesis) {
    if (process != null) {
      return;
    }
    startCount++;
    startMicros = world.getLoop().getTimeMicros();
    refusesConnections = false;
    openCalls.clear();
    NodeProcess started = new NodeProcess();
    process = started;
    started.runTask(
        () -> {
          started.node.setCollusion(collusion);
          started.node.startNode(genesis);
          behaviors.forEach(behavior -> started.node.setBehavior(behavior, true));
          started.syncStore(
              () -> {
                genesisPresent = false;
                restoreMarkerPresent = false;
              });
        });
    fetchBlocks();
  }

  /** Ends the process as a power loss does. */
  public void crashNode() {
    if (process == null) {
      return;
    }
    process = null;
    disk.simulatePowerLoss(world.getRandom());
    for (int peer = 0; peer < world.getNodes().size(); peer++) {
      if (peer != id) {
        world.getNetwork().scheduleReset(peer, id);
      }
    }
  }

  /** Ends the process as SIGKILL does: the kernel keeps its writes and closes its connections. */
  public void killNode() {
    if (process != null) {
      disk.syncThrough(disk.getCurrentEvent());
      crashNode();
      world.getNodes().forEach(peer -> world.getNetwork().closeConnection(id, peer.id));
      refusesConnections = true;
      List.copyOf(openCalls).forEach(reply -> reply.accept(CONNECTION_CLOSED));
    }
  }

  /** Lets the process transfer its leads, as SIGTERM does, and then runs done once. */
  public void prepareStop(Runnable done) {
    boolean[] isDone = {false};
    Runnable once =
        () -> {
          if (!isDone[0]) {
            isDone[0] = true;
            done.run();
          }
        };
    world.getLoop().scheduleTask(STOP_TIMEOUT_MICROS, once);
    postInput(node -> node.prepareStop(() -> world.getLoop().scheduleTask(0, once)));
  }

  /**
   * Returns whether the process runs, and exchanges packets with the chain without loss or delay.
   */
  public boolean canReachChain() {
    SimulatedNetwork network = world.getNetwork();
    return process != null
        && pauseCount == 0
        && network
            .getLink(id, network.getChainEndpoint())
            .isHealthy(world.getLoop().getTimeMicros())
        && network
            .getLink(network.getChainEndpoint(), id)
            .isHealthy(world.getLoop().getTimeMicros());
  }

  /** Returns whether a sync would take over a block, so that the node cannot vote in time. */
  public boolean isDiskStalled() {
    return process != null
        && Math.max(extraSyncMicros, process.lastSyncMicros - world.getLoop().getTimeMicros())
            > EventLoop.BLOCK_MICROS;
  }

  /** Returns for how much longer the last event blocks the process. */
  public long getBusyMicros() {
    return process == null ? 0 : process.thread.getBusyMicros();
  }

  /** Replaces the disk of a crashed node. restored marks it as {@code operator restore} does. */
  public void replaceDisk(SimulatedDisk replacement, boolean restored) {
    disk = replacement;
    genesisPresent = false;
    restoreMarkerPresent |= restored;
  }

  /** Pauses nest: the node runs while their sum is zero. */
  public void addPause(int count) {
    long nowMicros = world.getLoop().getTimeMicros();
    pausedMicros += pauseCount == 0 ? 0 : nowMicros - pauseChangedAtMicros;
    pauseChangedAtMicros = nowMicros;
    pauseCount += count;
    if (process != null) {
      process.thread.runQueuedEvents();
    }
  }

  public void addSyncDelayMicros(long delayMicros) {
    extraSyncMicros += delayMicros;
  }

  /** Makes syncs queue behind each other, each for as long as its bytes take. */
  public void setDiskBytesPerBlock(long byteCount) {
    diskBytesPerBlock = byteCount;
  }

  public void advanceMonotonicClock(Duration jump) {
    clockOffsetMicros += jump.toMillis() * 1000;
  }

  public void advanceWallClock(Duration jump) {
    wallOffsetMillis += jump.toMillis();
  }

  /** Switches a behavior for this process and later ones. */
  public void setBehavior(Behavior behavior, boolean enabled) {
    if (enabled) {
      behaviors.add(behavior);
    } else {
      behaviors.remove(behavior);
    }
    postInput(node -> node.setBehavior(behavior, enabled));
  }

  public void setCollusion(Collusion newCollusion) {
    collusion = newCollusion;
    postInput(node -> node.setCollusion(newCollusion));
  }

  public void setInterceptor(Interceptor newInterceptor) {
    interceptor = newInterceptor;
  }

  /** Returns a copy of the state at the node's head of ledger, or null if it has none. */
  public @Nullable Ledger copyLedger(int ledger) {
    return process == null ? null : process.node.copyLedger(ledger);
  }

  void receiveMessage(int sender, PeerMessage message) {
    postInput(
        node -> {
          Objects.requireNonNull(process).chargeReceipt(sender);
          world.getObservers().forEach(observer -> observer.onReceive(sender, id, message));
          PeerMessage filtered =
              interceptor == null ? message : interceptor.filterInbound(sender, id, message);
          if (filtered != null) {
            node.onPeerMessage(sender, filtered);
          }
        });
  }

  /** Calls reply once, unless the machine fails. The caller sees the end of a killed process. */
  public void receiveCall(LedgerCall call, Consumer<Answer> reply) {
    receiveCall(NodeEvents.LOCAL_CLIENT, call, reply);
  }

  /**
   * Receives a call from the address that client stands for. Only one with a credential is
   * authorized.
   */
  public void receiveCall(Object client, LedgerCall call, Consumer<Answer> reply) {
    if (refusesConnections) {
      reply.accept(CONNECTION_CLOSED);
    }
    postInput(
        node -> {
          if (interceptor != null) {
            interceptor.onCall(id, call);
          }
          openCalls.add(reply);
          Consumer<Answer> finishCall =
              answer -> {
                openCalls.remove(reply);
                reply.accept(answer);
              };
          if (call.credential() == null) {
            node.onCall(client, call, finishCall);
          } else {
            Objects.requireNonNull(process).authorizeCall(client, call, finishCall);
          }
        });
  }

  /** Sets what runs after a behavior has ended the process. */
  public void setExitListener(Runnable listener) {
    exitListener = listener;
  }

  /** Sets what runs after a read of a damaged row has ended the process. */
  public void setCorruptionListener(Runnable listener) {
    corruptionListener = listener;
  }

  /** Runs input as one event of the current process, if there is one. */
  public void postInput(Consumer<ByzantineNode> input) {
    NodeProcess current = process;
    if (current != null) {
      current.runTask(() -> input.accept(current.node));
    }
  }

  /** Models the host's long poll, and repeats it while the link to the chain loses it. */
  void fetchBlocks() {
    NodeProcess current = process;
    if (current == null || current.fetchingBlocks || !world.getChain().isRunning()) {
      return;
    }
    current.fetchingBlocks = true;
    BlockPage page = world.getChain().createPage(current.node.getChainHeight() + 1);
    Runnable arrival =
        () -> {
          long previousHeight = current.node.getChainHeight();
          current.fetchingBlocks = false;
          current.node.onBlocks(page);
          if (current.node.getChainHeight() < world.getChain().getHeight()) {
            boolean advanced = current.node.getChainHeight() > previousHeight;
            current.scheduleTask(advanced ? 0 : EventLoop.BLOCK_MICROS / 20, this::fetchBlocks);
          }
        };
    SimulatedNetwork network = world.getNetwork();
    if (!network.transmitPacket(network.getChainEndpoint(), id, () -> current.runTask(arrival))) {
      current.scheduleTask(
          EventLoop.BLOCK_MICROS / 10,
          () -> {
            current.fetchingBlocks = false;
            fetchBlocks();
          });
    }
  }

  /** One run of the node's program. Its pending callbacks die with it. */
  private final class NodeProcess implements NodeHost {

    private final SimulatedThread thread =
        new SimulatedThread(world.getLoop(), () -> process == this && pauseCount == 0);
    private final long skewMillis = world.getRandom().nextLong(-MAX_SKEW_MILLIS, MAX_SKEW_MILLIS);
    private final long clockOriginMicros = world.getRandom().nextLong(1L << 40);
    private final Workers workers = new ShuffledWorkers(clockOriginMicros);
    private final ByzantineNode node;
    private final ReadAuthorizer authorizer;
    private final BitSet eventRecipients = new BitSet();
    private int lastSender = -1;
    private long lastReceiptMicros;
    private long lastRunMicros;
    private long stolenMicros;
    private long lastSyncMicros;
    private long verifierBusyUntilMicros;
    private long backgroundBusyUntilMicros;
    private long syncedBytes = disk.getWrittenBytes();
    private boolean fetchingBlocks;
    private boolean exitRequested;

    NodeProcess() {
      NodeSettings settings =
          new NodeSettings(
              world.getGenesis().network(),
              signer,
              verifier,
              world.getRandom().nextLong(),
              restoreMarkerPresent,
              world.getTopology().tuning(),
              world.getTopology().getUpdatePeriodMicros(),
              failoverTimeoutMicros);
      node = new ByzantineNode(settings, disk, this, () -> exitRequested = true);
      authorizer =
          new ReadAuthorizer(node, new DenialCheck(signer, new UUID(-1, settings.incarnation())));
    }

    void authorizeCall(Object client, LedgerCall call, Consumer<Answer> reply) {
      authorizer.handleCall(
          client,
          call,
          (reader, callback) ->
              verifySignatures(
                  List.of(reader.createCheck(call.ledger())),
                  passed -> callback.accept(passed.get(0))),
          reply);
    }

    void runTask(Runnable task) {
      if (process == this) {
        thread.submitEvent(() -> runEvent(task));
      }
    }

    private void runEvent(Runnable task) {
      disk.beginEvent();
      eventRecipients.clear();
      drawSteal();
      long eventStolenMicros = thread.getElapsedMicros();
      stolenMicros += eventStolenMicros;
      thread.chargeTime(cpuCosts.eventMicros());
      try {
        task.run();
      } catch (SimulatedDisk.DamagedRowException damage) {
        disk.abortEvent();
        logEvent("store_corrupt", -1, String.valueOf(damage.getMessage()));
        killNode();
        world.getLoop().scheduleTask(0, corruptionListener);
        return;
      }
      lastRunMicros = thread.getElapsedMicros() - eventStolenMicros;
      if (exitRequested) {
        crashNode();
        exitListener.run();
      }
    }

    /** A host withholds time only from a machine that has work. */
    private void drawSteal() {
      long burstMicros = machineCosts.stealBurstMicros();
      double expectedMicros = lastRunMicros * machineCosts.stealRatio();
      while (expectedMicros > 0) {
        if (world.getRandom().nextDouble() * burstMicros < expectedMicros) {
          thread.chargeMachineTime(Math.round(world.getRandom().nextExponential() * burstMicros));
        }
        expectedMicros -= burstMicros;
      }
    }

    void chargeReceipt(int sender) {
      if (sender != lastSender || getLoopMicros() - lastReceiptMicros > SHARED_PACKET_MICROS) {
        thread.chargeMachineTime(machineCosts.packetMicros());
      }
      lastSender = sender;
      lastReceiptMicros = getLoopMicros();
    }

    /** Returns the event loop's time at the running event's current instruction. */
    private long getLoopMicros() {
      return world.getLoop().getTimeMicros() + thread.getElapsedMicros();
    }

    @Override
    public void recordExecution(int entryCount) {
      thread.chargeTime(entryCount * cpuCosts.entryMicros());
    }

    @Override
    public boolean isHeapLow() {
      return isHeapLow;
    }

    @Override
    public boolean isHeapExhausted() {
      return isHeapExhausted;
    }

    @Override
    public int getLoadPercent() {
      return thread.getLoadPercent();
    }

    @Override
    public int getCpuWaitPercent() {
      return cpuWaitPercent;
    }

    @Override
    public Workers getWorkers() {
      return workers;
    }

    @Override
    public long getStalledMicros() {
      return pausedMicros + stolenMicros;
    }

    @Override
    public int getCoreCount() {
      return coreCount;
    }

    /** Calls share the thread's queue with the node's timers. */
    @Override
    public long getCallDelayMicros() {
      return 0;
    }

    @Override
    public long getTimeMicros() {
      return clockOriginMicros + clockOffsetMicros + getLoopMicros();
    }

    @Override
    public long getEpochMillis() {
      return world.getEpochMillis()
          + thread.getElapsedMicros() / 1000
          + skewMillis
          + wallOffsetMillis;
    }

    @Override
    public void scheduleTask(long delayMicros, Runnable task) {
      world
          .getLoop()
          .scheduleTask(thread.getElapsedMicros() + Math.max(0, delayMicros), () -> runTask(task));
    }

    @Override
    public void sendMessage(int peer, PeerMessage message) {
      if (exitRequested) {
        return;
      }
      if (peer >= 0 && !eventRecipients.get(peer)) {
        eventRecipients.set(peer);
        thread.chargeMachineTime(machineCosts.packetMicros());
      }
      if (interceptor == null) {
        world.getNetwork().sendMessage(id, peer, message);
      } else {
        interceptor.sendOutbound(id, peer, message);
      }
    }

    @Override
    public void submitTransaction(Transaction transaction) {
      if (exitRequested) {
        return;
      }
      if (interceptor == null) {
        SizeLimits.checkTransaction(id, transaction);
        world.getChain().submitFromNode(id, transaction);
      } else {
        interceptor.submitTransaction(id, transaction);
      }
    }

    @Override
    public CheckpointSource getCheckpointSource() {
      return new SimulatedCheckpointSource(world, id, this::runTask);
    }

    @Override
    public void fetchAccount(PublicKey key, Consumer<ChainFact.Account> callback) {
      SimulatedNetwork network = world.getNetwork();
      network.transmitPacket(
          id,
          network.getChainEndpoint(),
          () -> {
            if (world.getChain().isRunning()) {
              ChainFact.Account account = world.getChain().getState().getAccount(key);
              network.transmitPacket(
                  network.getChainEndpoint(), id, () -> runTask(() -> callback.accept(account)));
            }
          });
    }

    @Override
    public void syncStore(Runnable callback) {
      syncCount++;
      // Requests share a sync that has not ended.
      thread.chargeMachineTime(lastSyncMicros > getLoopMicros() ? 0 : machineCosts.syncMicros());
      long event = disk.getCurrentEvent();
      long nowMicros = getLoopMicros();
      long latencyMicros = world.drawLatencyMicros(world.getTopology().syncLatencyMicros());
      lastSyncMicros = Math.max(lastSyncMicros, nowMicros + latencyMicros + extraSyncMicros);
      lastSyncMicros +=
          (disk.getWrittenBytes() - syncedBytes) * EventLoop.BLOCK_MICROS / diskBytesPerBlock;
      syncedBytes = disk.getWrittenBytes();
      scheduleTask(
          lastSyncMicros - nowMicros,
          () -> {
            disk.syncThrough(event);
            callback.run();
          });
    }

    @Override
    public void verifySignatures(List<? extends Signed> checks, Consumer<BitSet> callback) {
      BitSet passed = new BitSet(checks.size());
      for (int index = 0; index < checks.size(); index++) {
        Signed signed = checks.get(index);
        passed.set(
            index,
            signed.verifySignatures(world.getVerifier())
                && !signed.signature().equals(rejectedSignature));
      }
      signatureCheckCount += checks.size();
      // Batches queue on a second core.
      verifierBusyUntilMicros =
          Math.max(verifierBusyUntilMicros, getLoopMicros())
              + checks.size() * cpuCosts.signatureMicros();
      scheduleTask(
          verifierBusyUntilMicros
              - getLoopMicros()
              + world.drawLatencyMicros(world.getTopology().verifyLatencyMicros()),
          () -> callback.accept(passed));
    }

    @Override
    public <T> void runInBackground(Function<Store, T> task, Consumer<T> callback) {
      T result = task.apply(disk.getTolerantView());
      backgroundBusyUntilMicros =
          Math.max(backgroundBusyUntilMicros, getLoopMicros()) + BACKGROUND_TASK_MICROS;
      scheduleTask(backgroundBusyUntilMicros - getLoopMicros(), () -> callback.accept(result));
    }

    @Override
    public boolean shouldOffload(int itemCount) {
      return itemCount >= minOffloadedItemCount;
    }

    /** Runs task at its start or at its end, since other events may see either state. */
    @Override
    public OffloadedTask offloadTask(Runnable task, Consumer<OffloadedTask> callback) {
      offloadCount++;
      Queue<Runnable> unstarted = new ArrayDeque<>(List.of(task));
      OffloadedTask offloaded =
          () -> Optional.ofNullable(unstarted.poll()).ifPresent(Runnable::run);
      if (world.getRandom().nextBoolean()) {
        offloaded.awaitCompletion();
      }
      scheduleTask(
          world.getRandom().nextLong(MAX_OFFLOAD_MICROS), () -> callback.accept(offloaded));
      return offloaded;
    }

    @Override
    public void updatePeer(OperatorRecord operator) {
      // Simulated links are addressed by operator id, so there is no address to record.
    }

    @Override
    public void updateParticipants(BitSet participants) {
      // The server's throttling of other peers is not simulated.
    }

    @Override
    public void logEvent(String event, int ledger, String detail) {
      world.getObservers().forEach(observer -> observer.onLog(id, event, ledger, detail));
    }
  }
}
