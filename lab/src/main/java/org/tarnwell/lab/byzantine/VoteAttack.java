package org.tarnwell.lab.byzantine;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.PeerMessage;

/**
 * A member that signs everything or nothing. A double voter co-signs each proposal for its leader
 * and returns each member's own vote to it, so that every fork appears to have its support.
 */
final class VoteAttack implements Attack {
  private static final int MAX_REMEMBERED_POSITIONS = 4096;
  private static final long FORK_WAIT_MICROS = 30_000;

  private record Position(int ledger, int epoch, long height) {}

  private record AnsweredVote(int peer, UpdateId id) {}

  private final AttackContext context;
  private final Set<Position> forkedPositions = new HashSet<>();
  private final LinkedHashSet<AnsweredVote> answeredVotes = new LinkedHashSet<>();
  private final LinkedHashMap<Position, Hash> firstHashes = new LinkedHashMap<>();

  VoteAttack(AttackContext context) {
    this.context = context;
  }

  @Override
  public @Nullable PeerMessage filterInbound(int peer, PeerMessage message) {
    if (!context.isEnabled(Behavior.DOUBLE_VOTE)) {
      return message;
    }
    if (message instanceof PeerMessage.Status status
        && context.findCorruptSeat(Behavior.DOUBLE_VOTE, status.ledger(), status.epoch()) != null) {
      return AttackContext.removeOwnAttestation(status);
    }
    UpdateId id =
        switch (message) {
          case PeerMessage.Propose propose -> propose.update().header().computeId();
          case PeerMessage.Attest attest -> attest.attestation().attestation().update();
          default -> null;
        };
    EpochRecord epoch =
        id == null ? null : context.findCorruptSeat(Behavior.DOUBLE_VOTE, id.ledger(), id.epoch());
    if (id == null || epoch == null) {
      return message;
    }
    PeerMessage vote = createAttest(Attestation.Kind.VOTE, id);
    if (message instanceof PeerMessage.Propose) {
      context.sendToMembers(epoch, new PeerMessage.Echo(id.ledger(), id));
      context.sendToMembers(epoch, new PeerMessage.Locked(id.ledger(), id.epoch(), id.height()));
      context.sendMessage(peer, vote);
      context.sendMessage(peer, createAttest(Attestation.Kind.PREVOTE, id));
      context.sendMessage(peer, createAttest(Attestation.Kind.COSIGN, id));
      // The operator sends both forks at once. With only one, every member may see the vote.
      context.host.scheduleTask(
          FORK_WAIT_MICROS,
          () -> {
            if (!forkedPositions.contains(new Position(id.ledger(), id.epoch(), id.height()))) {
              context.sendToMembers(epoch, vote);
            }
          });
      if (!context.collusion.hidesEvidence()) {
        context.host.scheduleTask(
            context.getBlockMicros() / 20, () -> context.sendToMembers(epoch, vote));
      }
    } else if (markAnswered(peer, id)) {
      context.sendMessage(peer, vote);
    }
    return isFirstAtPosition(id) ? message : null; // The honest node would expose the conflict.
  }

  @Override
  public @Nullable PeerMessage filterOutbound(int peer, PeerMessage message) {
    UpdateId id =
        switch (message) {
          case PeerMessage.Attest attest -> attest.attestation().attestation().update();
          case PeerMessage.Conflict conflict -> conflict.evidence().first().attestation().update();
          case PeerMessage.Invalid invalid -> invalid.update().header().computeId();
          case PeerMessage.Certified certified
              when context.collusion.hidesEvidence()
                  || certified.proof() instanceof QuorumProof.Lock ->
              certified.proof().header().computeId();
          default -> null;
        };
    boolean withheld = id != null && isCorrupt(Behavior.WITHHOLD_VOTES, id);
    return withheld || (id != null && isCorrupt(Behavior.DOUBLE_VOTE, id)) ? null : message;
  }

  @Override
  public @Nullable Transaction filterTransaction(Transaction transaction) {
    UpdateId id =
        switch (transaction) {
          case Transaction.Equivocation evidence -> evidence.first().attestation().update();
          case Transaction.InvalidUpdate invalid -> invalid.verdict().invalidUpdate();
          default -> null;
        };
    return id != null && isCorrupt(Behavior.DOUBLE_VOTE, id) ? null : transaction;
  }

  private boolean isCorrupt(Behavior behavior, UpdateId id) {
    return context.findCorruptSeat(behavior, id.ledger(), id.epoch()) != null;
  }

  /** Each peer gets one vote per update, so that two double voters do not echo forever. */
  private boolean markAnswered(int peer, UpdateId id) {
    if (answeredVotes.size() > MAX_REMEMBERED_POSITIONS) {
      answeredVotes.removeFirst();
    }
    return answeredVotes.add(new AnsweredVote(peer, id));
  }

  private boolean isFirstAtPosition(UpdateId id) {
    Position position = new Position(id.ledger(), id.epoch(), id.height());
    Hash first = firstHashes.putIfAbsent(position, id.hash());
    if (first != null && !first.equals(id.hash())) {
      forkedPositions.add(position);
    }
    if (firstHashes.size() > MAX_REMEMBERED_POSITIONS) {
      firstHashes.pollFirstEntry();
    }
    return first == null || first.equals(id.hash());
  }

  private PeerMessage createAttest(Attestation.Kind kind, UpdateId id) {
    Attestation attestation = new Attestation(kind, id);
    return new PeerMessage.Attest(
        id.ledger(),
        new SignedAttestation(
            attestation, context.getOperatorId(), context.signRecord(attestation)));
  }
}
