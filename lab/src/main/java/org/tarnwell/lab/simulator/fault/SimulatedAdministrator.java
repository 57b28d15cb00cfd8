package org.tarnwell.lab.simulator.fault;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tarnwell.lab.simulator.runtime.SimulatedChain;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.api.HeldUpdate;
import org.tarnwell.protocol.api.SelectionStatus;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Takeover;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.settlement.BaseSearch;
import org.tarnwell.settlement.Chain;
import org.tarnwell.settlement.LossSearch;

/**
 * Declares members lost when the protocol must wait for them without end, as the runbook says. It
 * leaves every other freeze alone, so that the deadlines still catch a wait without a cause.
 */
public final class SimulatedAdministrator implements SimulationObserver {
  private static final int REACTION_BLOCKS = 8;

  private record Seat(int ledger, int epoch, int member) {}

  private record DiskLoss(int node, long untilMicros) {}

  /** A member that selects the base of ledger asks server for an inbound head. */
  private record HeadRequest(int ledger, int requester, int server, int serverLedger) {}

  private final World world;
  private final FaultModel model;
  private final BooleanSupplier networkHealthy;
  private final Set<Seat> seatsWithLostState = new HashSet<>();
  private final Set<Seat> witnessesWithLostState = new HashSet<>();
  private final Set<EpochRecord> abandonedEpochs = new HashSet<>();
  private final Map<HeadRequest, Long> lastRequestHeights = new HashMap<>();
  private final Map<DiskLoss, Long> firstNoticeHeights = new HashMap<>();

  public SimulatedAdministrator(World world, FaultModel model, BooleanSupplier networkHealthy) {
    this.world = world;
    this.model = model;
    this.networkHealthy = networkHealthy;
  }

  @Override
  public void onSend(int sender, int recipient, PeerMessage message) {
    // A node that claims a loss without a fault of its disk has a bug, which no declaration may
    // hide.
    if (message instanceof PeerMessage.Status status
        && status.hasLostState()
        && (model.hasLostDisk(sender) || model.hasRollback(sender))) {
      seatsWithLostState.add(new Seat(status.ledger(), status.epoch(), sender));
    }
    if (message instanceof PeerMessage.FetchInboundHead request) {
      lastRequestHeights.put(
          new HeadRequest(request.peerLedger(), sender, recipient, request.ledger()),
          world.getChain().getHeight());
    }
    // A coalition's forged signature looks like a rollback to the node whose key it bears.
    if (message instanceof PeerMessage.WitnessLost notice
        && (model.hasRollback(sender)
            || model.isByzantine(sender)
            || mayPrecedeDiskLoss(sender, notice))) {
      witnessesWithLostState.add(new Seat(notice.ledger(), notice.epoch(), sender));
    }
  }

  /** A disk loss explains no notice about an epoch that is newer than the first notice after it. */
  private boolean mayPrecedeDiskLoss(int witness, PeerMessage.WitnessLost notice) {
    if (!model.hasLostDisk(witness)) {
      return false;
    }
    long firstNoticeHeight =
        firstNoticeHeights.computeIfAbsent(
            new DiskLoss(witness, model.getDiskLostUntilMicros(witness)),
            _ -> world.getChain().getHeight());
    return world.getChain().getEpoch(notice.ledger(), notice.epoch()).registeredAt()
        <= firstNoticeHeight;
  }

  @Override
  public void onBlock(Block block) {
    for (int ledger = 0; ledger < world.getChainLedgerCount(); ledger++) {
      Takeover takeover = world.getChain().getLedger(ledger).takeover();
      if (takeover != null
          && block.height() > takeover.frozenAt()
          && (block.height() - takeover.frozenAt()) % REACTION_BLOCKS == 0
          && model.hasIntactMajority(ledger)
          && networkHealthy.getAsBoolean()) {
        EpochRecord epoch = world.getChain().getCurrentEpoch(ledger);
        world.getLoop().scheduleTask(0, () -> endWait(epoch));
      }
    }
  }

  private boolean isFaulty(int member, EpochRecord epoch) {
    return model.isCorruptSeat(member, epoch)
        || model.isTerminated(member)
        || seatsWithLostState.contains(new Seat(epoch.ledger(), epoch.epoch(), member));
  }

  private boolean hasReadableWitnesses(EpochRecord epoch) {
    WitnessSet set =
        Objects.requireNonNull(world.getChain().getState().findWitnessSet(epoch.ledger()));
    return set.witnesses().stream()
            .filter(
                witness ->
                    !model.isCorruptSeat(witness, epoch)
                        && !model.isTerminated(witness)
                        && !witnessesWithLostState.contains(
                            new Seat(epoch.ledger(), epoch.epoch(), witness)))
            .count()
        >= set.readThreshold();
  }

  private void endWait(EpochRecord epoch) {
    Thresholds thresholds = epoch.getThresholds();
    List<Integer> faulty =
        epoch.listMembers().stream().filter(member -> isFaulty(member, epoch)).toList();
    int intactCount = thresholds.memberCount() - faulty.size();
    boolean hasMajority = intactCount >= thresholds.majority();
    if (intactCount >= thresholds.agreementThreshold()
        || (hasMajority && hasReadableWitnesses(epoch))) {
      return;
    }
    // Beside a liar, the declaration of a majority can void a commit.
    boolean isSafe =
        hasMajority || faulty.stream().noneMatch(member -> model.isCorruptSeat(member, epoch));
    // Every vote threshold includes one of that many members, so they hold every commit.
    boolean isForced =
        !hasMajority && intactCount > thresholds.memberCount() - thresholds.voteThreshold();
    SimulatedChain chain = world.getChain();
    BaseSearch status = chain.getState().beginBaseSearch(epoch.ledger(), List.of());
    chain.runSearch(status);
    // Only a dishonest node may be given up, so that the deadlines catch an honest one's silence.
    // The exception is the runbook's last step, for a peer ledger that cannot be recovered.
    List<Integer> withholders =
        IntStream.range(0, world.getNodes().size())
            .filter(
                node -> model.isByzantine(node) || isAwaitedOnlyForLostHeads(node, epoch.ledger()))
            .boxed()
            .toList();
    boolean needsForce =
        status.hasFork() || !Collections.disjoint(status.listAwaitedNodes(), withholders);
    boolean isDeclared =
        isSafe
            && ((!needsForce
                    && tryDeclaration(
                        "operators=" + faulty,
                        () -> chain.declareLost(false, false, faulty.toArray(Integer[]::new))))
                || tryDeclaration(
                    "ledger=%d operators=%s".formatted(epoch.ledger(), faulty),
                    () ->
                        declareForLedger(
                            epoch,
                            faulty,
                            isForced || needsForce || risksOnlyForks(epoch, faulty),
                            needsForce ? withholders : List.of())));
    if (!isDeclared && !hasMajority) {
      model.recordUnsafeDeclaration(epoch.ledger());
      abandonedEpochs.add(epoch);
    }
  }

  /**
   * Returns whether some members of the next quorum of ledger await node, and all of them only for
   * inbound heads that it has lost. A selection requests those after all offers, locks and updates.
   */
  private boolean isAwaitedOnlyForLostHeads(int node, int ledger) {
    // A node's requests to itself bypass onSend.
    List<Integer> requesters =
        world.getChain().listOpenEpochs(ledger).getLast().listMembers().stream()
            .filter(member -> member != node && isAwaitingNode(member, node, ledger))
            .toList();
    return !requesters.isEmpty()
        && requesters.stream().allMatch(member -> requestsOnlyLostHeads(member, node, ledger));
  }

  private boolean isAwaitingNode(int member, int node, int ledger) {
    HeldUpdate held = world.getNode(member).findHeldUpdate(ledger);
    SelectionStatus status = held == null ? null : held.selection();
    return status != null && status.awaitedNodes().contains(node);
  }

  /**
   * Returns whether server has lost its state of each ledger whose head requester has asked it for
   * in the last block, and this administrator leaves one of those frozen.
   */
  private boolean requestsOnlyLostHeads(int requester, int server, int ledger) {
    SimulatedChain chain = world.getChain();
    List<EpochRecord> epochs =
        IntStream.range(0, world.getChainLedgerCount())
            .filter(
                peer ->
                    lastRequestHeights.getOrDefault(
                            new HeadRequest(ledger, requester, server, peer), 0L)
                        >= chain.getHeight() - 1)
            .mapToObj(chain::getCurrentEpoch)
            .toList();
    return epochs.stream().anyMatch(abandonedEpochs::contains)
        && epochs.stream()
            .allMatch(
                epoch ->
                    seatsWithLostState.contains(new Seat(epoch.ledger(), epoch.epoch(), server)));
  }

  /** Gives up withholders, and the silent nodes that the preview lists. */
  private void declareForLedger(
      EpochRecord epoch, List<Integer> faulty, boolean isForced, List<Integer> withholders) {
    SimulatedChain chain = world.getChain();
    Transaction.DeclareLost draft =
        chain.getState().createLedgerDeclaration(epoch.ledger(), faulty, isForced);
    List<Integer> silentNodes = chain.previewDeclaration(draft, withholders).unnamedNodes();
    chain.declareLost(
        draft, Stream.concat(withholders.stream(), silentNodes.stream()).toList(), List.of());
  }

  /** A dishonest node can offer a second branch, which makes the command ask for --force. */
  private boolean risksOnlyForks(EpochRecord epoch, List<Integer> faulty) {
    Chain state = world.getChain().getState();
    LossSearch search =
        state.beginLossSearch(
            state.createLedgerDeclaration(epoch.ledger(), faulty, false).declaration());
    world.getChain().runSearch(search);
    List<String> risks = search.completeDeclaration(_ -> true, List.of(), List.of()).lossRisks();
    return !risks.isEmpty()
        && risks.stream().allMatch(risk -> risk.contains("conflicting updates"));
  }

  /** Returns false if the chain demands force, because some quorum would keep too few members. */
  private boolean tryDeclaration(String description, Runnable declare) {
    try {
      declare.run();
    } catch (IllegalArgumentException refusal) {
      String reason = String.valueOf(refusal.getMessage());
      if (!reason.contains("can lose completed payments")) {
        throw refusal;
      }
      world.logEvent("declaration_refused", reason);
      return false;
    }
    world.logEvent("declaration", description);
    return true;
  }
}
