package org.tarnwell.lab.simulator.fault;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.byzantine.Collusion;
import org.tarnwell.lab.byzantine.FalseHead;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Applies faults, and undoes each after its duration. Call it from a task of the event loop, never
 * from within a node's event.
 */
public final class FaultInjector {
  /** A disk's content at timeMicros, and the height of each ledger's log on it. */
  public record DiskImage(
      int node, long timeMicros, SimulatedDisk disk, Map<Integer, Long> headHeights) {}

  /**
   * Bounds the rate of a crash loop, in which each start sends its handshakes. The systemd units
   * wait ten times as long.
   */
  private static final long CRASH_RESTART_MICROS = 100_000;

  private final World world;
  private final FaultModel model;
  private final Set<Runnable> activeUndos = new LinkedHashSet<>();
  private final int[] downCounts;
  private int chainDownCount;
  private long lastFaultMicros = Long.MIN_VALUE / 2;
  private int linkFaultCount;
  private long lastLinkFaultMicros = Long.MIN_VALUE / 2;
  private boolean stopped;
  private boolean evidenceHidden;
  private @Nullable FalseHead falseHead;

  public FaultInjector(World world, FaultModel model) {
    this.world = world;
    this.model = model;
    downCounts = new int[world.getNodes().size()];
    for (SimulatedNode node : world.getNodes()) {
      node.setExitListener(
          () ->
              restartAfterExit(
                  node.getId(), world.getRandom().nextDouble(0.5, 4), CRASH_RESTART_MICROS));
      node.setCorruptionListener(() -> quarantineDisk(node));
    }
  }

  /** Returns whether no transient fault was in force during the last block interval. */
  public boolean isNetworkHealthy() {
    return activeUndos.isEmpty()
        && world.getLoop().getTimeMicros() - lastFaultMicros >= EventLoop.BLOCK_MICROS;
  }

  /** Returns whether no link lost or delayed messages during the last block interval. */
  public boolean areLinksHealthy() {
    return linkFaultCount == 0
        && world.getLoop().getTimeMicros() - lastLinkFaultMicros >= EventLoop.BLOCK_MICROS;
  }

  /** Undoes every transient fault and refuses new ones. Byzantine nodes stay Byzantine. */
  public void stopFaults() {
    stopped = true;
    healAll();
  }

  public void healAll() {
    List.copyOf(activeUndos).forEach(this::undoFault);
  }

  public void crashNode(int node, double blocks) {
    injectFault("crash node=" + node, blocks, sign -> addDowntime(node, sign));
  }

  /** As {@link #crashNode}, but the machine stays up, so the peers see their connections close. */
  public void killNode(int node, double blocks) {
    if (!stopped) {
      world.getNode(node).killNode();
      crashNode(node, blocks);
    }
  }

  /** Stops node as its administrator would, and starts it again after blocks. */
  public void stopNode(int node, double blocks) {
    if (!stopped) {
      world.logEvent("fault", "stop node=" + node);
      model.markImpaired(node);
      world
          .getNode(node)
          .prepareStop(
              () -> {
                // A process that has prepared to stop never leads again, so it must end.
                world.getNode(node).killNode();
                restartAfterExit(node, blocks, 0);
              });
    }
  }

  /** Ends node for good. Returns false if the fault model forbids that. */
  public boolean terminateNode(int node) {
    if (stopped || !model.canTerminate(node)) {
      return false;
    }
    world.logEvent("fault", "terminate node=" + node);
    model.recordTermination(node);
    addDowntime(node, 1);
    return true;
  }

  public void pauseNode(int node, double blocks) {
    model.markImpaired(node);
    injectFault("pause node=" + node, blocks, world.getNode(node)::addPause);
  }

  public void slowDisk(int node, long delayMicros, double blocks) {
    model.markImpaired(node);
    injectFault(
        "slow_disk node=" + node + " delayMicros=" + delayMicros,
        blocks,
        sign -> world.getNode(node).addSyncDelayMicros(sign * delayMicros));
  }

  /** Leaves node only the free space of level. Overlapping faults end with the first. */
  public void fillDisk(int node, DiskLevel level, double blocks) {
    model.markImpaired(node);
    SimulatedDisk disk = world.getNode(node).getDisk();
    injectFault(
        "fill_disk node=" + node + " level=" + level,
        blocks,
        sign -> disk.setDiskLevel(sign > 0 ? level : DiskLevel.NORMAL));
  }

  /**
   * Damages node's stored row with key. The node may give up its store for that, so the fault model
   * must allow the loss of its disk.
   */
  public void damageRow(int node, Bytes key) {
    if (!stopped && model.canFail(node)) {
      world.logEvent("fault", "damage node=" + node + " key=" + key);
      model.markImpaired(node);
      world.getNode(node).getDisk().getDamagedKeys().add(key);
    }
  }

  /** Restarts node with an empty store beside its damaged one, as the server does. */
  private void quarantineDisk(SimulatedNode node) {
    SimulatedDisk replacement = new SimulatedDisk();
    replacement.addQuarantinedStore(node.getDisk());
    model.markImpaired(node.getId());
    model.recordDiskLoss(node.getId(), CRASH_RESTART_MICROS);
    node.replaceDisk(replacement, false);
    world.getLoop().scheduleTask(CRASH_RESTART_MICROS, () -> addDowntime(node.getId(), 0));
  }

  /**
   * Loses everything that senders send to recipients. Both may include the chain and the wallets.
   */
  public void blockLinks(
      Collection<Integer> senders, Collection<Integer> recipients, double blocks) {
    injectLinkFault(
        "block " + senders + "->" + recipients,
        blocks,
        sign -> forEachLink(senders, recipients, link -> link.addBlock(sign)));
  }

  public void partitionNetwork(
      Collection<Integer> firstSide, Collection<Integer> secondSide, double blocks) {
    blockLinks(firstSide, secondSide, blocks);
    blockLinks(secondSide, firstSide, blocks);
  }

  /** Loses what node sends to the other nodes, or else what they send to it. */
  public void partitionOneWay(int node, boolean isOutbound, double blocks) {
    List<Integer> peers =
        IntStream.range(0, world.getNodes().size()).filter(peer -> peer != node).boxed().toList();
    blockLinks(isOutbound ? List.of(node) : peers, isOutbound ? peers : List.of(node), blocks);
  }

  /** Cuts nodes off from all other nodes, the chain and the wallets. */
  public void isolateNodes(Collection<Integer> nodes, double blocks) {
    partitionNetwork(nodes, listEndpointsExcept(nodes), blocks);
  }

  public void delayLinks(
      Collection<Integer> senders,
      Collection<Integer> recipients,
      long delayMicros,
      double blocks) {
    injectLinkFault(
        "delay " + senders + "->" + recipients + " delayMicros=" + delayMicros,
        blocks,
        sign -> forEachLink(senders, recipients, link -> link.addDelayMicros(sign * delayMicros)));
  }

  public void losePackets(
      Collection<Integer> senders, Collection<Integer> recipients, int percent, double blocks) {
    injectLinkFault(
        "loss " + senders + "->" + recipients + " percent=" + percent,
        blocks,
        sign -> forEachLink(senders, recipients, link -> link.addLossPercent(sign * percent)));
  }

  public void dropMessages(
      String description, SimulatedNetwork.MessageFilter filter, double blocks) {
    world.getNodes().forEach(node -> model.markImpaired(node.getId()));
    List<SimulatedNetwork.MessageFilter> filters = world.getNetwork().getDropFilters();
    injectLinkFault(
        "drop " + description,
        blocks,
        sign -> {
          if (sign > 0) {
            filters.add(filter);
          } else {
            filters.remove(filter);
          }
        });
  }

  /** Loses what Byzantine nodes relay to recipient about the updates of ledger. */
  public void withholdData(int ledger, int recipient, double blocks) {
    dropMessages(
        "data of ledger=" + ledger + " to node=" + recipient,
        (sender, target, message) ->
            target == recipient
                && message.ledger() == ledger
                && model.isByzantine(sender)
                && (message instanceof PeerMessage.Updates
                    || message instanceof PeerMessage.Certified),
        blocks);
  }

  public void crashChain(double blocks) {
    injectFault(
        "crash_chain",
        blocks,
        sign -> {
          chainDownCount += sign;
          if (chainDownCount == 0) {
            world.getChain().startChain();
          } else {
            world.getChain().crashChain();
          }
        });
  }

  public DiskImage captureDisk(int node) {
    Map<Integer, Long> headHeights = new HashMap<>();
    NodeStatus status = world.getNode(node).findStatus();
    if (status != null) {
      status.replicas().forEach(replica -> headHeights.put(replica.ledger(), replica.headHeight()));
    }
    return new DiskImage(
        node,
        world.getLoop().getTimeMicros(),
        world.getNode(node).getDisk().createCopy(),
        headHeights);
  }

  /** Restarts node on an empty disk. Returns false if the fault model forbids that. */
  public boolean wipeDisk(int node, double blocks) {
    return model.canFail(node) && replaceDisk(node, new SimulatedDisk(), false, blocks);
  }

  /** Wipes more than a minority, which is safe only while no other fault is in force. */
  public void wipeDisks(Collection<Integer> nodes, double blocks) {
    nodes.forEach(node -> replaceDisk(node, new SimulatedDisk(), false, blocks));
  }

  /** Restores the backups of any number of nodes, whatever the fault model allows. */
  public void restoreDisks(Collection<DiskImage> images, double blocks) {
    images.forEach(image -> replaceDisk(image.node(), image.disk().createCopy(), true, blocks));
  }

  /** Restarts a node on image, as an announced restore or as an unannounced rollback. */
  public boolean restoreDisk(DiskImage image, boolean announced, double blocks) {
    if (!model.canFail(image.node())
        || !replaceDisk(image.node(), image.disk().createCopy(), announced, blocks)) {
      return false;
    }
    if (!announced) {
      model.recordRollback(image);
    }
    return true;
  }

  public void resignLedger(int ledger) {
    int operator = world.getChain().getCurrentEpoch(ledger).operator();
    world.logEvent("fault", "resign node=" + operator + " ledger=" + ledger);
    world.getNode(operator).postInput(node -> node.resignLedger(ledger));
  }

  /** Makes node Byzantine, as a member only on the ledgers that isTarget accepts. */
  public void corruptNode(int node, Collection<Behavior> behaviors, IntPredicate isTarget) {
    world.logEvent("fault", "corrupt node=" + node + " behaviors=" + behaviors);
    model.markByzantine(node, isTarget);
    world
        .getNode(node)
        .setCollusion(
            new Collusion() {
              @Override
              public boolean isCorruptSeat(EpochRecord epoch) {
                return isTarget.test(epoch.ledger());
              }

              @Override
              public boolean isCorruptWitness(int ledger, int epoch) {
                return isTarget.test(ledger) && toleratesByzantineWitnesses(ledger, epoch);
              }

              @Override
              public boolean isAccomplice(EpochRecord epoch, int member) {
                return model.isCorruptSeat(member, epoch);
              }

              @Override
              public boolean hidesEvidence() {
                return evidenceHidden;
              }

              @Override
              public FalseHead chooseFalseHead(EpochRecord epoch) {
                return falseHead == null ? Collusion.super.chooseFalseHead(epoch) : falseHead;
              }
            });
    behaviors.forEach(behavior -> world.getNode(node).setBehavior(behavior, true));
  }

  /**
   * Returns whether the current epoch of ledger stays safe and readable if all its Byzantine
   * witnesses misbehave. Their seats on other ledgers count as honest, so nothing else bounds their
   * number.
   */
  private boolean toleratesByzantineWitnesses(int ledger, int epoch) {
    WitnessSet set =
        world.getChain().findLedger(ledger) == null
            ? null
            : world.getChain().getState().findWitnessSet(ledger);
    return set != null
        && set.epoch() == epoch
        && set.witnesses().stream().filter(model::isByzantine).count()
            <= Math.min(set.maxFaultyCount(), set.witnesses().size() - set.readThreshold());
  }

  /** Sets whether Byzantine nodes keep certificates and double votes from honest members. */
  public void setEvidenceHidden(boolean hidden) {
    evidenceHidden = hidden;
  }

  public void setFalseHead(FalseHead head) {
    falseHead = head;
  }

  /** Makes node exit whenever it wins a lottery. That is a crash, so the node stays honest. */
  public void crashOnWin(int node, boolean afterClaim, double blocks) {
    Behavior behavior = afterClaim ? Behavior.CRASH_AFTER_CLAIM : Behavior.CRASH_BEFORE_CLAIM;
    injectFault(
        behavior + " node=" + node,
        blocks,
        sign -> world.getNode(node).setBehavior(behavior, sign > 0));
  }

  public List<Integer> listEndpointsExcept(Collection<Integer> excluded) {
    return IntStream.rangeClosed(0, world.getNetwork().getWalletEndpoint())
        .boxed()
        .filter(endpoint -> !excluded.contains(endpoint))
        .toList();
  }

  private void injectLinkFault(String description, double blocks, IntConsumer change) {
    injectFault(
        description,
        blocks,
        sign -> {
          linkFaultCount += sign;
          lastLinkFaultMicros = world.getLoop().getTimeMicros();
          change.accept(sign);
        });
  }

  /** Calls change with 1 now and with -1 when the fault ends. */
  private void injectFault(String description, double blocks, IntConsumer change) {
    if (stopped) {
      return;
    }
    world.logEvent("fault", "%s blocks=%.2f".formatted(description, blocks));
    Runnable undo =
        () -> {
          world.logEvent("heal", description);
          change.accept(-1);
        };
    activeUndos.add(undo);
    change.accept(1);
    world.getLoop().scheduleAfterBlocks(blocks, () -> undoFault(undo));
  }

  private void undoFault(Runnable undo) {
    if (activeUndos.remove(undo)) {
      lastFaultMicros = world.getLoop().getTimeMicros();
      undo.run();
    }
  }

  private boolean replaceDisk(int node, SimulatedDisk disk, boolean announced, double blocks) {
    if (stopped) {
      return false;
    }
    world.logEvent("fault", "replace_disk node=" + node + " announced=" + announced);
    crashNode(node, blocks);
    installDisk(node, disk, announced, blocks);
    return true;
  }

  /**
   * Replaces the disk of a crashed node that starts after blocks, whatever the fault model allows.
   */
  public void installDisk(int node, SimulatedDisk disk, boolean announced, double blocks) {
    model.recordDiskLoss(node, EventLoop.convertBlocksToMicros(blocks));
    world.getNode(node).replaceDisk(disk, announced);
  }

  /**
   * Counts as a transient fault for {@link #isNetworkHealthy}, while ledgers await an
   * administrator.
   */
  public void suspendDeadlines(double blocks) {
    injectFault("await_administrator", blocks, _ -> {});
  }

  private void addDowntime(int node, int count) {
    model.markImpaired(node);
    downCounts[node] += count;
    if (downCounts[node] == 0) {
      world.getNode(node).startNode();
    } else {
      world.getNode(node).crashNode();
    }
  }

  /** Restarts node after blocks, or after minDelayMicros once the faults have stopped. */
  private void restartAfterExit(int node, double blocks, long minDelayMicros) {
    world.logEvent("exit", "node=" + node);
    crashNode(node, blocks);
    if (downCounts[node] == 0) {
      world.getLoop().scheduleTask(minDelayMicros, () -> addDowntime(node, 0));
    }
  }

  private void forEachLink(
      Collection<Integer> senders,
      Collection<Integer> recipients,
      Consumer<SimulatedNetwork.Link> action) {
    senders.forEach(model::markImpaired);
    recipients.forEach(model::markImpaired);
    senders.forEach(
        sender ->
            recipients.forEach(
                recipient -> action.accept(world.getNetwork().getLink(sender, recipient))));
  }
}
