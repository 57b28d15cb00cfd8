package org.tarnwell.lab.byzantine;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.log.StateLoader;
import org.tarnwell.replication.log.TimeSlices;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Replaces the operator's proposals with those of a {@link Fork}: for some members to equivocate,
 * and for all of them to propose an invalid update.
 */
final class ForkAttack implements Attack {
  private static final List<Behavior> BEHAVIORS =
      List.of(Behavior.EQUIVOCATE, Behavior.FORGE_TRANSFER, Behavior.INFLATE_BALANCE);

  private final AttackContext context;
  private final Map<Integer, Fork> forks = new HashMap<>();
  private final Set<Integer> copyingLedgers = new HashSet<>();

  ForkAttack(AttackContext context) {
    this.context = context;
  }

  /** A request of the operator's own makes the node propose without waiting for traffic. */
  @Override
  public void advanceAttack() {
    if (BEHAVIORS.stream().anyMatch(context::isEnabled)) {
      for (EpochRecord epoch : context.listHostedEpochs()) {
        if (epoch.operator() == context.getOperatorId()) {
          if (findFork(epoch.ledger()) == null) {
            beginCopy(epoch.ledger());
          }
          Fork fork = findFork(epoch.ledger());
          if (fork != null) {
            requestLead(epoch);
            context.node.onCall(
                new LedgerCall(epoch.ledger(), false, new Call.Submit(fork.signWithdrawal())),
                _ -> {});
          }
        }
      }
    }
  }

  /** After a pause, the honest node delays this request by up to two thirds of silenceBlocks. */
  private void requestLead(EpochRecord epoch) {
    int participantCount = epoch.listParticipants().size();
    for (NodeStatus.ReplicaStatus replica : context.node.getStatus().replicas()) {
      if (replica.ledger() == epoch.ledger() && replica.view() % participantCount > 0) {
        // The operator leads the views that are multiples of participantCount.
        int view = Math.ceilDiv(replica.view(), participantCount) * participantCount;
        context.sendToMembers(
            epoch, new PeerMessage.RequestView(epoch.ledger(), epoch.epoch(), view));
      }
    }
  }

  @Override
  public @Nullable PeerMessage filterOutbound(int peer, PeerMessage message) {
    Fork fork = findFork(message.ledger());
    if (fork == null || fork.getEpoch().findSeat(peer) == null) {
      return message;
    }
    if (message instanceof PeerMessage.Propose propose
        && fork.isOutdated(propose.update().header())) {
      forks.remove(message.ledger());
      context.host.scheduleTask(0, this::advanceAttack);
      return message;
    }
    boolean seesOriginal = fork.showsOriginalTo(peer);
    boolean seesCertificates = seesOriginal && !context.collusion.hidesEvidence();
    return switch (message) {
      case PeerMessage.Propose propose when fork.isPastBranch(propose.update().header()) -> {
        Update forked = fork.getCounterpart(propose.update());
        if (forked != null && fork.showsForkTo(peer)) {
          context.sendMessage(peer, new PeerMessage.Propose(message.ledger(), forked, null));
        }
        yield !seesOriginal
            ? null
            : seesCertificates
                ? message
                : new PeerMessage.Propose(message.ledger(), propose.update(), null);
      }
      case PeerMessage.Certified certified when fork.isPastBranch(certified.proof().header()) ->
          seesCertificates ? message : null;
      case PeerMessage.Updates updates when !seesCertificates ->
          new PeerMessage.Updates(
              message.ledger(),
              updates.updates().stream()
                  .filter(update -> !fork.isPastBranch(update.header()))
                  .toList(),
              null);
      default -> message;
    };
  }

  @Override
  public @Nullable PeerMessage filterInbound(int peer, PeerMessage message) {
    Fork fork = findFork(message.ledger());
    if (fork == null) {
      return message;
    }
    return switch (message) {
      case PeerMessage.Attest attest when fork.collectAttestation(attest.attestation()) -> null;
      case PeerMessage.Conflict _, PeerMessage.Invalid _ -> null;
      case PeerMessage.Status status -> AttackContext.removeOwnAttestation(status);
      default -> message;
    };
  }

  @Override
  public @Nullable Transaction filterTransaction(Transaction transaction) {
    return transaction instanceof Transaction.AddCertificate added
            && context.collusion.hidesEvidence()
            && findFork(added.certificate().header().ledger()) != null
        ? null
        : transaction;
  }

  private @Nullable Behavior findBehavior(int ledger) {
    return BEHAVIORS.stream()
        .filter(candidate -> context.appliesAsOperator(candidate, ledger))
        .findFirst()
        .orElse(null);
  }

  private @Nullable Fork findFork(int ledger) {
    Fork fork = forks.get(ledger);
    EpochRecord epoch =
        fork == null || findBehavior(ledger) == null ? null : context.findCurrentEpoch(ledger);
    return fork != null && epoch != null && fork.getEpoch().epoch() == epoch.epoch() ? fork : null;
  }

  /** A large state is copied in slices, or the pause would cost the operator the lead. */
  private void beginCopy(int ledger) {
    if (copyingLedgers.add(ledger)) {
      continueCopy(ledger, null);
    }
  }

  /** Returns whether the copy has ended in a fork. */
  private boolean continueCopy(int ledger, @Nullable StateLoader started) {
    Behavior behavior = findBehavior(ledger);
    EpochRecord epoch = context.findCurrentEpoch(ledger);
    if (behavior == null || epoch == null) {
      copyingLedgers.remove(ledger);
      return false;
    }
    StateLoader copy = started == null ? context.node.beginCopy(ledger) : started;
    try {
      if (copy != null
          && context.node.canCopyLedger(ledger)
          && TimeSlices.runSlice(context.host, () -> copy.runStep(1))) {
        copyingLedgers.remove(ledger);
        Ledger state = copy.getLedger();
        context.host.logEvent(
            "fork_started", ledger, "behavior=" + behavior + " parent=" + state.getHeadId());
        forks.put(ledger, new Fork(context, behavior, epoch, state));
        return true;
      }
    } catch (RuntimeException exception) {
      // A rollback has changed the original. The next block begins another copy.
      context.host.logEvent("fork_copy_failed", ledger, exception.toString());
      copyingLedgers.remove(ledger);
      return false;
    }
    context.host.scheduleTask(
        TimeSlices.PAUSE_MICROS,
        () -> {
          if (continueCopy(ledger, copy)) {
            advanceAttack();
          }
        });
    return false;
  }
}
