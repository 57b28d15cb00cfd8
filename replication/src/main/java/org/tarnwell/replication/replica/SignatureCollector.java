package org.tarnwell.replication.replica;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.update.Attestation.Kind;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;

/** Assembles members' votes into locks, and their co-signatures or prevotes into certificates. */
final class SignatureCollector {
  private static final class Received {
    final SignedAttestation signed;
    boolean verified;

    Received(SignedAttestation signed, boolean verified) {
      this.signed = signed;
      this.verified = verified;
    }
  }

  private final EpochSession session;
  private final Replica replica;
  private final NodeContext context;
  private final NavigableMap<Long, Map<Integer, Received>> prevotes = new TreeMap<>();
  private final NavigableMap<Long, Map<Integer, Received>> votes = new TreeMap<>();
  private final NavigableMap<Long, Map<Integer, Received>> cosignatures = new TreeMap<>();

  SignatureCollector(EpochSession session) {
    this.session = session;
    this.replica = session.replica;
    this.context = session.context;
  }

  /** Adds an attestation that came from its signer. Its signature is checked only when needed. */
  void addAttestation(SignedAttestation signed) {
    long height = signed.attestation().update().height();
    if (height <= session.getCertifiedHeight()
        || height > replica.head.getHeight() + LedgerHead.WINDOW) {
      return;
    }
    Map<Integer, Received> bySigner =
        getTable(signed.attestation().kind()).computeIfAbsent(height, _ -> new TreeMap<>());
    Received earlier = bySigner.get(signed.signer());
    if (earlier == null) {
      bySigner.put(signed.signer(), new Received(signed, signed.signer() == context.self()));
      assembleProof(height);
    } else if (!earlier.signed.attestation().equals(signed.attestation())) {
      session.fraud.onEvidence(new Transaction.Equivocation(earlier.signed, signed));
    }
  }

  private NavigableMap<Long, Map<Integer, Received>> getTable(Kind kind) {
    return switch (kind) {
      case PREVOTE -> prevotes;
      case VOTE -> votes;
      case COSIGN, PROPOSE -> cosignatures;
    };
  }

  /** Forms a certificate or a lock for the log's update at height if enough signatures match. */
  void assembleProof(long height) {
    UpdateId id = height <= session.getCertifiedHeight() ? null : replica.head.findId(height);
    if (id == null || id.epoch() != session.epoch) {
      return;
    }
    Header header = Objects.requireNonNull(replica.head.findHeader(height));
    List<NodeSignature> signatures =
        collectSignatures(cosignatures, id, session.thresholds.majority());
    if (signatures == null && session.proposer != null) {
      signatures = collectSignatures(prevotes, id, session.members.size());
    }
    if (signatures != null) {
      replica.addCertificate(new QuorumProof.Certificate(header, signatures));
    } else if (session.voter != null && height > session.getProofHeight()) {

      signatures = collectSignatures(votes, id, session.thresholds.voteThreshold());
      if (signatures != null) {
        session.onProof(new QuorumProof.Lock(header, signatures));
      }
    }
  }

  /** Returns requiredCount valid signatures on id, or null. Invalid ones are dropped. */
  private @Nullable List<NodeSignature> collectSignatures(
      Map<Long, Map<Integer, Received>> table, UpdateId id, int requiredCount) {
    Map<Integer, Received> bySigner = table.get(id.height());
    if (bySigner == null || bySigner.size() < requiredCount) {
      return null;
    }
    List<Received> matching = new ArrayList<>();
    for (Received received : bySigner.values()) {
      if (received.signed.attestation().update().equals(id)) {
        matching.add(received);
      }
    }
    if (matching.size() < requiredCount) {
      return null;
    }
    matching.sort(Comparator.comparing(received -> !received.verified));
    List<NodeSignature> signatures = new ArrayList<>();
    for (Received received : matching) {
      if (received.verified || context.verifyAttestation(received.signed)) {
        received.verified = true;
        signatures.add(new NodeSignature(received.signed.signer(), received.signed.signature()));
        if (signatures.size() == requiredCount) {
          signatures.sort(Comparator.comparingInt(NodeSignature::signer));
          return signatures;
        }
      } else {
        bySigner.remove(received.signed.signer());
      }
    }
    return null;
  }

  /** Returns the members' unverified attestations of update. */
  List<SignedAttestation> listAttestations(UpdateId update) {
    return Stream.of(votes, cosignatures)
        .flatMap(table -> table.getOrDefault(update.height(), Map.of()).values().stream())
        .map(received -> received.signed)
        .filter(signed -> signed.attestation().update().equals(update))
        .toList();
  }

  void discardThrough(long height) {
    prevotes.headMap(height, true).clear();
    votes.headMap(height, true).clear();
    cosignatures.headMap(height, true).clear();
  }
}
