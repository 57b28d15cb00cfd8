package org.tarnwell.lab.byzantine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.PeerMessage;

/** Collects the proofs and the members' hashes of which {@link FalseHead#SPLICED} is made. */
final class ReportSplicer {
  private record MemberKey(int ledger, int member) {}

  private final Map<Integer, QuorumProof> proofsByLedger = new HashMap<>();
  private final Map<MemberKey, UpdateId> heads = new HashMap<>();

  void onMessage(int peer, PeerMessage message) {
    switch (message) {
      case PeerMessage.Status status -> recordHead(peer, status.head());
      case PeerMessage.Attest attest when attest.attestation().signer() == peer ->
          recordHead(peer, attest.attestation().attestation().update());
      case PeerMessage.Certified certified -> recordProof(certified.proof());
      case PeerMessage.RequestLocked request -> recordProof(request.lock());
      case PeerMessage.Reports reports ->
          reports.reports().forEach(signed -> recordProof(signed.report().proof()));
      default -> {}
    }
  }

  private void recordHead(int member, UpdateId head) {
    heads.merge(
        new MemberKey(head.ledger(), member),
        head,
        (held, next) ->
            next.epoch() > held.epoch() || next.height() >= held.height() ? next : held);
  }

  private void recordProof(@Nullable QuorumProof proof) {
    if (proof != null) {
      proofsByLedger.merge(
          proof.header().ledger(),
          proof,
          (held, next) ->
              next.header().epoch() > held.header().epoch()
                      || next.header().height() > held.header().height()
                  ? next
                  : held);
    }
  }

  @Nullable QuorumProof findProof(EpochRecord epoch) {
    QuorumProof proof = proofsByLedger.get(epoch.ledger());
    return proof != null && proof.header().epoch() == epoch.epoch() ? proof : null;
  }

  /** Returns hashes from the proof to the head of member. All but the last are invented. */
  List<Hash> listHashes(EpochRecord epoch, int member) {
    QuorumProof proof = findProof(epoch);
    UpdateId proven = proof == null ? epoch.start() : proof.header().computeId();
    UpdateId head = heads.get(new MemberKey(epoch.ledger(), member));
    if (proven == null
        || head == null
        || head.height() <= proven.height()
        || head.height() - proven.height() > Limits.MAX_UNCERTIFIED_UPDATES) {
      return List.of();
    }
    List<Hash> hashes = new ArrayList<>();
    for (long height = proven.height() + 1; height < head.height(); height++) {
      hashes.add(Hash.ZERO);
    }
    hashes.add(head.hash());
    return hashes;
  }
}
