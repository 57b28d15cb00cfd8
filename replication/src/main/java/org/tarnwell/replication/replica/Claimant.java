package org.tarnwell.replication.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Configuration;
import org.tarnwell.protocol.chain.EndorsedConfiguration;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Submits a configuration once a majority has endorsed it: one that names this node as operator, or
 * a rotation that keeps the operator, which every participant submits.
 */
final class Claimant {
  /** A member's endorsements change as acceptances arrive, so a few of them are kept. */
  private static final int KEPT_ENDORSEMENTS = 3;

  private record Endorsement(Configuration configuration, Signature signature) {}

  private final EpochSession session;
  private final Replica replica;
  private final NodeContext context;
  private final Map<Integer, Deque<Endorsement>> endorsements = new TreeMap<>();
  private @Nullable Configuration submitted;
  private long submittedAtHeight;

  Claimant(EpochSession session) {
    this.session = session;
    this.replica = session.replica;
    this.context = session.context;
  }

  void onEndorsement(int member, Configuration configuration, Signature signature) {
    boolean keepsOperator =
        configuration.base() == null && configuration.operator() == session.operator;
    if (configuration.ledger() != replica.id
        || configuration.members().size() > replica.getRecord().quorumSize()
        || (configuration.operator() != context.self() && !keepsOperator)) {
      return;
    }
    Endorsement endorsement = new Endorsement(configuration, signature);
    Deque<Endorsement> held = endorsements.computeIfAbsent(member, _ -> new ArrayDeque<>());
    if (held.remove(endorsement) || context.verifySignature(member, configuration, signature)) {
      held.addFirst(endorsement);
      if (held.size() > KEPT_ENDORSEMENTS) {
        held.removeLast();
      }
      submitConfiguration(configuration);
    }
  }

  void onTick() {
    submitEndorsed();
  }

  /** Submits a member's newest endorsed configuration if it has a majority. */
  void submitEndorsed() {
    for (Deque<Endorsement> held : endorsements.values()) {
      if (!held.isEmpty()) {
        submitConfiguration(held.getFirst().configuration());
      }
    }
  }

  private void submitConfiguration(Configuration configuration) {
    boolean isSubmitted =
        submitted != null
            && submittedAtHeight == context.chain().getHeight()
            && Objects.equals(submitted.base(), configuration.base());
    if (isSubmitted
        || session.isClosed()
        || configuration.epoch() != replica.getRecord().nextEpoch()) {
      return;
    }
    List<NodeSignature> signatures = new ArrayList<>();
    endorsements.forEach(
        (member, held) ->
            held.stream()
                .filter(endorsement -> endorsement.configuration().equals(configuration))
                .findFirst()
                .ifPresent(found -> signatures.add(new NodeSignature(member, found.signature()))));
    if (signatures.size() < session.thresholds.majority() || !isDue(configuration)) {
      return;
    }
    submitted = configuration;
    submittedAtHeight = context.chain().getHeight();
    EndorsedConfiguration endorsed =
        new EndorsedConfiguration(
            configuration,
            List.copyOf(signatures.subList(0, session.thresholds.majority())),
            configuration.operator() == context.self() ? context.signRecord(configuration) : null);
    boolean isRotation = configuration.base() == null;
    context
        .host()
        .logEvent(isRotation ? "rotation" : "claim", replica.id, "epoch=" + configuration.epoch());
    if (isRotation) {
      context.host().submitTransaction(new Transaction.Rotation(endorsed));
    } else if (session.getRecord().state() == EpochRecord.State.FROZEN) {
      context.host().submitTransaction(new Transaction.Claim(List.of(), endorsed));
    } else {
      context
          .host()
          .submitTransaction(new Transaction.Claim(session.freezer.listReports(), endorsed));
      context.broadcastMessage(
          session.participants, new PeerMessage.Claimed(replica.id, session.epoch));
      session.freezer.onClaimed(context.self());
    }
  }

  private boolean isDue(Configuration configuration) {
    UpdateId base = configuration.base();
    if (base == null) {
      return !session.isFrozen() && replica.getRecord().pendingEpoch() == 0;
    }
    TakeoverOutcome outcome = session.freezer.findOutcome();
    int rank = outcome == null ? -1 : outcome.ranking().indexOf(context.self());
    if (outcome == null
        || rank < 0
        || !session.freezer.isTurnOpen(outcome, rank)
        || !outcome.base().equals(base)) {
      return false;
    }
    if (replica.head.containsUpdate(base) || replica.predictedBase.isHeld(base)) {
      return true;
    }
    if (session.getRecord().state() == EpochRecord.State.ACTIVE) {
      replica.predictedBase.fetchBase(base, session.members);
    }
    return false;
  }
}
