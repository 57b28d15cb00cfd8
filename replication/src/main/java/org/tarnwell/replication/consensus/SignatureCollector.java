package org.tarnwell.replication.consensus;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;

/** Assembles members' votes into locks, and their co-signatures or prevotes into certificates. */
public final class SignatureCollector {
  private static final class Received {
    final SignedAttestation signed;
    boolean isVerified;
    boolean isRelayed;

    Received(SignedAttestation signed, boolean isVerified) {
      this.signed = signed;
      this.isVerified = isVerified;
    }
  }

  private final Thresholds thresholds;
  private final Predicate<SignedAttestation> verifier;
  private final NavigableMap<Long, Map<Integer, Received>> prevotes = new TreeMap<>();
  private final NavigableMap<Long, Map<Integer, Received>> votes = new TreeMap<>();
  private final NavigableMap<Long, Map<Integer, Received>> cosignatures = new TreeMap<>();

  public SignatureCollector(Thresholds thresholds, Predicate<SignedAttestation> verifier) {
    this.thresholds = thresholds;
    this.verifier = verifier;
  }

  /**
   * Adds an attestation that is verified, or that came from its signer and is checked when needed.
   * Returns that signer's earlier attestation of another update at the same height, if any.
   */
  public @Nullable SignedAttestation addAttestation(SignedAttestation signed, boolean isVerified) {
    NavigableMap<Long, Map<Integer, Received>> table =
        switch (signed.attestation().kind()) {
          case PREVOTE -> prevotes;
          case VOTE -> votes;
          case COSIGN, PROPOSE -> cosignatures;
        };
    Received earlier =
        table
            .computeIfAbsent(signed.attestation().update().height(), _ -> new TreeMap<>())
            .putIfAbsent(signed.signer(), new Received(signed, isVerified));
    return earlier == null || earlier.signed.attestation().equals(signed.attestation())
        ? null
        : earlier.signed;
  }

  /** Only the leader is sent every prevote, so only it counts them. */
  public @Nullable Certificate assembleCertificate(
      Header header, UpdateId id, boolean countsPrevotes) {
    List<NodeSignature> signatures = collectSignatures(cosignatures, id, thresholds.majority());
    if (signatures == null && countsPrevotes) {
      signatures = collectSignatures(prevotes, id, thresholds.memberCount());
    }
    return signatures == null ? null : new Certificate(header, signatures);
  }

  public QuorumProof.@Nullable Lock assembleLock(Header header, UpdateId id) {
    List<NodeSignature> signatures = collectSignatures(votes, id, thresholds.voteThreshold());
    return signatures == null ? null : new QuorumProof.Lock(header, signatures);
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
    matching.sort(Comparator.comparing(received -> !received.isVerified));
    List<NodeSignature> signatures = new ArrayList<>();
    for (Received received : matching) {
      if (received.isVerified || verifier.test(received.signed)) {
        received.isVerified = true;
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

  /** Returns, once each, the other members' prevotes for the updates that self has prevoted. */
  public List<SignedAttestation> takePrevotesToRelay(int self) {
    List<SignedAttestation> taken = new ArrayList<>();
    for (Map<Integer, Received> bySigner : prevotes.values()) {
      Received own = bySigner.get(self);
      for (Received received : bySigner.values()) {
        if (own != null
            && !received.isRelayed
            && received.signed.signer() != self
            && received.signed.attestation().equals(own.signed.attestation())) {
          received.isRelayed = true;
          taken.add(received.signed);
        }
      }
    }
    return taken;
  }

  /** Returns the members' unverified attestations of update. */
  public List<SignedAttestation> listAttestations(UpdateId update) {
    return Stream.of(votes, cosignatures)
        .flatMap(table -> table.getOrDefault(update.height(), Map.of()).values().stream())
        .map(received -> received.signed)
        .filter(signed -> signed.attestation().update().equals(update))
        .toList();
  }

  /** Returns whether member has sent any attestation of update. */
  public boolean hasAttested(int member, UpdateId update) {
    return Stream.of(prevotes, votes, cosignatures)
        .map(table -> table.getOrDefault(update.height(), Map.of()).get(member))
        .anyMatch(
            received -> received != null && received.signed.attestation().update().equals(update));
  }

  public void discardThrough(long height) {
    prevotes.headMap(height, true).clear();
    votes.headMap(height, true).clear();
    cosignatures.headMap(height, true).clear();
  }
}
