package org.tarnwell.settlement;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Takeover;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.QuorumChecks;

/** Checks the certificates that transactions carry, and keeps a takeover from voiding them. */
final class Certificates {
  private final ChainState state;
  private final SignatureCache signatures;
  private final Epochs epochs;

  Certificates(ChainState state, SignatureCache signatures, Epochs epochs) {
    this.state = state;
    this.signatures = signatures;
    this.epochs = epochs;
  }

  @Nullable Effect prepareAddCertificate(Transaction.AddCertificate transaction) {
    Header header = transaction.certificate().header();
    LedgerState ledger = requireValid(transaction.certificate());
    if (isHandover(ledger, header)) {
      return Effect.createDeferring(
          Priority.HANDOVER, ledger.id, () -> recordCertificate(ledger, header));
    }
    if (header.epoch() == ledger.currentEpoch
        && !ledger.isFrozen()
        && header.height() > ledger.certified.height()) {
      throw new RefusedException(
          ProblemCode.UNAVAILABLE, "ledger=" + ledger.id + " has no open report window");
    }
    return raisesOpenWindow(ledger, header)
        ? Effect.createDeferring(
            Priority.DEADLINE, ledger.id, () -> recordCertificate(ledger, header))
        : null;
  }

  /** Refuses a certificate that is invalid or void, or that a cancellation could still void. */
  LedgerState requireValid(QuorumProof.Certificate certificate) {
    Header header = certificate.header();
    EpochRecord epoch = state.requireStartedEpoch(header.ledger(), header.epoch());
    LedgerState ledger = state.requireLedger(header.ledger());
    UpdateId end =
        epoch.epoch() == ledger.currentEpoch && ledger.outcome != null
            ? ledger.outcome.base()
            : epoch.end();
    if (end != null && (header.height() > end.height() || header.computeId().conflictsWith(end))) {
      throw new RefusedException(
          "certificate at height=" + header.height() + " is void; its epoch ends at " + end);
    }
    signatures.requireValid(QuorumChecks.listChecks(certificate, epoch), "certificate");
    return ledger;
  }

  /** Returns whether header is above every lock and certificate of an open report window. */
  static boolean raisesOpenWindow(LedgerState ledger, Header header) {
    Takeover takeover = ledger.isWindowOpen() ? ledger.toRecord().takeover() : null;
    return takeover != null
        && header.epoch() == ledger.currentEpoch
        && header.height() > takeover.highestHeight();
  }

  /** Ensures that the current epoch cannot end below a certified header. */
  void recordCertificate(LedgerState ledger, Header header) {
    if (isHandover(ledger, header)) {
      epochs.completeHandover(ledger, header.computeId());
    } else if (header.epoch() == ledger.currentEpoch
        && header.height() > ledger.certified.height()) {
      ledger.certified = header.computeId();
    }
  }

  private static boolean isHandover(LedgerState ledger, Header header) {
    return ledger.pendingEpoch != 0
        && header.epoch() == ledger.currentEpoch
        && header.handoverEpoch() == ledger.pendingEpoch;
  }
}
