package org.tarnwell.protocol.verification;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.ResultProof;

/** Verifies that headers and results are saved. Thread-safe if its lookup is. */
public final class ProofVerifier {
  private static final int CACHE_SLOT_COUNT = 1 << 14;

  private final EpochLookup epochs;
  private final Verifier verifier;
  private final Object[] locks = Stream.generate(Object::new).limit(256).toArray();

  /** Recent valid certificates, direct-mapped by their headers. */
  private final AtomicReferenceArray<ValidCertificate> validCertificates =
      new AtomicReferenceArray<>(CACHE_SLOT_COUNT);

  /** A certificate is checked again once its epoch's record has changed. */
  private record ValidCertificate(QuorumProof.Certificate certificate, EpochRecord epoch) {}

  public ProofVerifier(EpochLookup epochs, Verifier verifier) {
    this.epochs = epochs;
    this.verifier = verifier;
  }

  /** Throws {@link VerificationException} unless a majority of ledger's quorum co-signed. */
  public void verifyCertificate(int ledger, QuorumProof.Certificate certificate) {
    Header header = certificate.header();
    VerificationException.requireEqual("certificate.ledger", ledger, header.ledger());
    EpochRecord epoch = epochs.findEpoch(ledger, header.epoch());
    if (epoch == null) {
      throw new UnknownEpochException(ledger, header.epoch());
    }
    int slot =
        ((header.bodyHash().hashCode() + ledger) * 257 + (int) header.height())
            & (CACHE_SLOT_COUNT - 1);
    if (isCached(slot, certificate, epoch)) {
      return;
    }
    // The answers of one update arrive together, on several threads. One of them verifies.
    synchronized (locks[slot % locks.length]) {
      if (!isCached(slot, certificate, epoch)) {
        verifySignatures(certificate, epoch);
        validCertificates.set(slot, new ValidCertificate(certificate, epoch));
      }
    }
  }

  /** The decoder mostly returns one instance for equal certificates, which compare at once. */
  private boolean isCached(int slot, QuorumProof.Certificate certificate, EpochRecord epoch) {
    ValidCertificate cached = validCertificates.get(slot);
    return cached != null
        && Objects.equals(cached.certificate, certificate)
        && Objects.equals(cached.epoch, epoch);
  }

  private void verifySignatures(QuorumProof.Certificate certificate, EpochRecord epoch) {
    Header header = certificate.header();
    List<SignatureCheck> checks = QuorumChecks.listChecks(certificate, epoch);
    if (checks == null || epoch.state() == EpochRecord.State.FORMING) {
      throw new VerificationException(
          "certificate at height=%d is outside epoch=%d of ledger=%d or is not signed by a majority of its members"
              .formatted(header.height(), header.epoch(), header.ledger()));
    }
    for (SignatureCheck check : checks) {
      if (!verifier.verifySignature(check)) {
        throw new VerificationException(
            "certificate at height=%d of ledger=%d has an invalid signature of key=%s"
                .formatted(header.height(), header.ledger(), check.key()));
      }
    }
  }

  /** Throws {@link VerificationException} unless the proven header is saved on ledger. */
  public void verifyHeader(int ledger, HeaderProof proof) {
    VerificationException.requireEqual("header.ledger", ledger, proof.getHeader().ledger());
    if (!QuorumChecks.isLinked(proof)) {
      throw new VerificationException("ancestors do not form a hash chain to the certified header");
    }
    verifyCertificate(ledger, proof.certificate());
  }

  /** Throws {@link VerificationException} unless the result is saved on ledger. */
  public void verifyResult(int ledger, ResultProof proof) {
    Hash root = proof.path().computeRoot(proof.result().computeHash());
    VerificationException.requireEqual(
        "root of the result path", proof.header().getHeader().resultsRoot(), root);
    verifyHeader(ledger, proof.header());
  }

  /**
   * Returns whether a verified proof rests only on former members, who have nothing left to lose.
   * It then counts only if {@link StatementTally#isCommitted} confirms its header.
   */
  public boolean needsConfirmation(HeaderProof proof) {
    Header certified = proof.certificate().header();
    EpochRecord epoch = epochs.findEpoch(certified.ledger(), certified.epoch());
    if (epoch == null) {
      throw new UnknownEpochException(certified.ledger(), certified.epoch());
    }
    return epoch.state() == EpochRecord.State.ENDED && !certified.computeId().equals(epoch.end());
  }
}
