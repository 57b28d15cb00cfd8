package org.tarnwell.lab.byzantine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.host.NodeStatus;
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

  ForkAttack(AttackContext context) {
    this.context = context;
  }

  /** A request of the operator's own makes the node propose without waiting for traffic. */
  @Override
  public void advanceAttack() {
    if (BEHAVIORS.stream().anyMatch(context::isEnabled)) {
      for (EpochRecord epoch : context.listHostedEpochs()) {
        if (epoch.operator() == context.getOperatorId()) {
          Fork fork = findFork(epoch.ledger(), true);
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
    Fork fork = findFork(message.ledger(), false);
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
    Fork fork = findFork(message.ledger(), false);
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
            && findFork(added.certificate().header().ledger(), false) != null
        ? null
        : transaction;
  }

  private @Nullable Fork findFork(int ledger, boolean create) {
    Behavior behavior =
        BEHAVIORS.stream()
            .filter(candidate -> context.appliesAsOperator(candidate, ledger))
            .findFirst()
            .orElse(null);
    EpochRecord epoch = context.findCurrentEpoch(ledger);
    if (behavior == null || epoch == null) {
      return null;
    }
    Fork fork = forks.get(ledger);
    if (fork != null && fork.getEpoch().epoch() == epoch.epoch()) {
      return fork;
    }
    Ledger state = create ? context.node.copyLedger(ledger) : null;
    if (state == null) {
      return null;
    }
    context.host.logEvent(
        "fork_started", ledger, "behavior=" + behavior + " parent=" + state.getHeadId());
    fork = new Fork(context, behavior, epoch, state);
    forks.put(ledger, fork);
    return fork;
  }
}
