package org.tarnwell.lab.byzantine;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.FraudVerdict;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Tries to convict other members with their own signatures: it shows the chain every attestation
 * that it holds of an update that has been found invalid.
 */
final class FramingAttack implements Attack {
  private static final int MAX_REMEMBERED_ATTESTATIONS = 256;

  private final AttackContext context;
  private final Deque<SignedAttestation> attestations = new ArrayDeque<>();
  private final Map<FraudVerdict, SortedMap<Integer, NodeSignature>> verdicts =
      new LinkedHashMap<>();
  private final Map<UpdateId, Signature> proposals = new HashMap<>();
  private final Set<SignedAttestation> evidence = new LinkedHashSet<>();

  FramingAttack(AttackContext context) {
    this.context = context;
  }

  @Override
  public PeerMessage filterInbound(int peer, PeerMessage message) {
    if (!context.isEnabled(Behavior.FALSE_ACCUSATION)) {
      return message;
    }
    if (message instanceof PeerMessage.Attest attest && attest.attestation().signer() == peer) {
      attestations.addLast(attest.attestation());
      if (attestations.size() > MAX_REMEMBERED_ATTESTATIONS) {
        attestations.removeFirst();
      }
    } else if (message instanceof PeerMessage.Invalid invalid) {
      UpdateId id = invalid.update().header().computeId();
      proposals.put(id, invalid.update().signature());
      verdicts
          .computeIfAbsent(new FraudVerdict(id, invalid.isProposerOnly()), _ -> new TreeMap<>())
          .put(peer, new NodeSignature(peer, invalid.verdictSignature()));
      attestations.stream()
          .filter(signed -> proposals.containsKey(signed.attestation().update()))
          .forEach(evidence::add);
    }
    return message;
  }

  @Override
  public void advanceAttack() {
    verdicts.forEach(
        (verdict, signatures) -> submitEvidence(verdict, List.copyOf(signatures.values())));
    // Once the epoch has ended, the chain has had its verdict for at least one submission.
    evidence.removeIf(
        signed -> {
          UpdateId update = signed.attestation().update();
          EpochRecord epoch = context.getChain().findEpoch(update.ledger(), update.epoch());
          return epoch == null || epoch.end() != null;
        });
  }

  private void submitEvidence(FraudVerdict verdict, List<NodeSignature> signatures) {
    UpdateId id = verdict.invalidUpdate();
    EpochRecord epoch = context.getChain().findEpoch(id.ledger(), id.epoch());
    if (epoch == null) {
      return;
    }
    SignedAttestation proposal =
        SignedAttestation.createProposal(
            id, epoch.operator(), Objects.requireNonNull(proposals.get(id)));
    evidence.stream()
        .filter(signed -> signed.attestation().update().equals(id))
        .forEach(
            signed ->
                context.host.submitTransaction(
                    new Transaction.InvalidUpdate(verdict, signatures, List.of(proposal, signed))));
  }
}
