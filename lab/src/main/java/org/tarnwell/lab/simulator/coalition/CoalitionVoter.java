package org.tarnwell.lab.simulator.coalition;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.PeerMessage;

/** Attests updates for the coalition's members as a {@link VotingPolicy} says. */
final class CoalitionVoter {
  private record Position(int ledger, int epoch, long height) {}

  private record Proposal(int proposer, UpdateId id) {}

  private record QueueKey(int ledger, VotingPolicy.Schedule schedule) {}

  private final Coalition coalition;
  private final VotingPolicy policy;
  private final Set<UpdateId> seenUpdates = new HashSet<>();
  private final Set<Position> seenPositions = new HashSet<>();
  private final Map<QueueKey, Deque<Proposal>> queues = new HashMap<>();

  CoalitionVoter(Coalition coalition, VotingPolicy policy) {
    this.coalition = coalition;
    this.policy = policy;
  }

  void onProposal(int proposer, UpdateId id) {
    boolean isFirst = seenPositions.add(new Position(id.ledger(), id.epoch(), id.height()));
    if (!seenUpdates.add(id) || !(isFirst || policy.signsForks())) {
      return;
    }
    Proposal proposal = new Proposal(proposer, id);
    for (VotingPolicy.Schedule schedule : policy.schedules()) {
      if (schedule.periodMicros() == 0) {
        sendAttestations(schedule, proposal);
      } else {
        queues
            .computeIfAbsent(new QueueKey(id.ledger(), schedule), _ -> startQueue(schedule))
            .add(proposal);
      }
    }
  }

  private Deque<Proposal> startQueue(VotingPolicy.Schedule schedule) {
    Deque<Proposal> queue = new ArrayDeque<>();
    coalition.repeatTask(
        schedule.periodMicros(),
        () -> {
          while (queue.size() > 1 && isObsolete(queue.getFirst().id())) {
            queue.removeFirst();
          }
          if (!queue.isEmpty()) {
            sendAttestations(schedule, queue.removeFirst());
          }
          return true;
        });
    return queue;
  }

  private boolean isObsolete(UpdateId id) {
    QuorumProof.Certificate certificate = coalition.findNewestCertificate(id.ledger());
    return id.epoch() < coalition.getEpoch(id.ledger()).epoch()
        || (certificate != null && id.height() <= certificate.header().height());
  }

  private void sendAttestations(VotingPolicy.Schedule schedule, Proposal proposal) {
    UpdateId id = proposal.id();
    EpochRecord epoch = coalition.getWorld().getChain().findEpoch(id.ledger(), id.epoch());
    if (epoch == null) {
      return;
    }
    for (int member : coalition.listAccomplices(epoch)) {
      PeerMessage message =
          new PeerMessage.Attest(
              id.ledger(), coalition.getForger().signAttestation(member, schedule.kind(), id));
      for (int recipient : epoch.listParticipants()) {
        boolean isRecipient =
            switch (schedule.recipients()) {
              case PROPOSER -> recipient == proposal.proposer();
              case OTHER_MEMBERS -> recipient != proposal.proposer();
              case EVERYONE -> true;
            };
        if (!schedule.audience().containsNode(recipient)) {
          continue;
        }
        if (schedule.kind() == Attestation.Kind.PREVOTE) {
          coalition.sendMessage(member, recipient, new PeerMessage.Echo(id.ledger(), id));
        }
        if (isRecipient && schedule.kind() == Attestation.Kind.VOTE) {
          coalition.sendMessage(
              member, recipient, new PeerMessage.Locked(id.ledger(), id.epoch(), id.height()));
        }
        if (isRecipient) {
          coalition.sendMessage(member, recipient, message);
        }
      }
    }
  }
}
