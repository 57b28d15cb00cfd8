package org.tarnwell.settlement;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.QuorumChecks;

/** Checks fraud evidence and records convictions. */
final class Convictions {
  /** One attestation for the operator and each of 7 members suffices. */
  private static final int MAX_ATTESTATIONS = 32;

  private final ChainState state;
  private final SignatureCache signatures;
  private final Stakes stakes;

  Convictions(ChainState state, SignatureCache signatures, Stakes stakes) {
    this.state = state;
    this.signatures = signatures;
    this.stakes = stakes;
  }

  @Nullable Effect prepareEquivocation(Transaction.Equivocation evidence) {
    UpdateId update = evidence.first().attestation().update();
    int signer = evidence.first().signer();
    if (signer != evidence.second().signer()
        || !update.conflictsWith(evidence.second().attestation().update())) {
      throw new RefusedException(
          "attestations must have one signer, one position and different hashes");
    }
    if (state.requireOperator(signer).convicted()) {
      return null;
    }
    EpochRecord epoch = state.requireEpoch(update.ledger(), update.epoch());
    requireValid(evidence.first(), epoch);
    requireValid(evidence.second(), epoch);
    return Effect.createDeferring(Priority.EVIDENCE, epoch.ledger(), () -> convictOperator(signer));
  }

  @Nullable Effect prepareInvalidUpdate(Transaction.InvalidUpdate evidence) {
    UpdateId update = evidence.verdict().invalidUpdate();
    EpochRecord epoch = state.requireEpoch(update.ledger(), update.epoch());
    LedgerState ledger = state.requireLedger(update.ledger());
    if (!ledger.invalidUpdates.contains(update)) {
      int majority = epoch.getThresholds().majority();
      if (evidence.verdicts().size() < majority) {
        throw new RefusedException(
            "verdictCount=" + evidence.verdicts().size() + " is below majority=" + majority);
      }
      signatures.requireValid(
          QuorumChecks.listMemberChecks(
              Hashing.hashRecord(evidence.verdict()), evidence.verdicts(), epoch),
          "verdict");
    }
    if (evidence.attestations().size() > MAX_ATTESTATIONS) {
      throw new RefusedException(
          "attestationCount=" + evidence.attestations().size() + " exceeds " + MAX_ATTESTATIONS);
    }
    Set<Integer> offenders = new TreeSet<>(List.of(epoch.operator()));
    for (SignedAttestation signed : evidence.attestations()) {
      if (!signed.attestation().update().equals(update)) {
        throw new RefusedException(
            "attestation of signer=" + signed.signer() + " is not on invalidUpdate=" + update);
      }
      if (signed.attestation().kind() == Attestation.Kind.PREVOTE) {
        throw new RefusedException("a prevote does not vouch for the whole update");
      }
      requireValid(signed, epoch);
      offenders.add(signed.signer());
    }
    if (offenders.stream().allMatch(state::isConvicted)) {
      return null;
    }
    return Effect.createDeferring(
        Priority.EVIDENCE,
        ledger.id,
        () -> {
          recordInvalidUpdate(ledger, update);
          offenders.forEach(this::convictOperator);
        });
  }

  private void requireValid(SignedAttestation signed, EpochRecord epoch) {
    if (!epoch.hasSignerRole(signed)) {
      throw new RefusedException(
          "signer="
              + signed.signer()
              + " cannot sign kind="
              + signed.attestation().kind()
              + " in epoch="
              + epoch.epoch());
    }
    signatures.requireValid(
        state.requireOperator(signed.signer()).key(), signed.attestation(), signed.signature());
  }

  /** Records the fraud verdicts on which a majority of the frozen epoch's reports agree. */
  void recordVerdicts(LedgerState ledger) {
    EpochRecord epoch = ledger.getCurrentEpoch();
    for (Report report : ledger.reports) {
      UpdateId invalid = report.invalidUpdate();
      if (invalid != null
          && TakeoverRules.hasMajority(
              epoch, ledger.reports, other -> invalid.equals(other.invalidUpdate()))) {
        recordInvalidUpdate(ledger, invalid);
      }
    }
    if (TakeoverRules.decideVerdict(state, epoch, ledger.reports) == Verdict.FRAUD) {
      convictOperator(epoch.operator());
    }
  }

  private static void recordInvalidUpdate(LedgerState ledger, UpdateId update) {
    if (!ledger.invalidUpdates.contains(update)) {
      ledger.invalidUpdates.add(update);
    }
  }

  private void convictOperator(int operatorId) {
    OperatorRecord operator = state.operators.get(operatorId);
    if (operator.convicted()) {
      return;
    }
    state.putOperator(
        new OperatorRecord(
            operatorId,
            operator.key(),
            operator.peerAddress(),
            operator.apiUrl(),
            true,
            operator.stakedLedgerCount(),
            operator.seatCount()));
    for (LedgerState ledger : state.ledgers) {
      TakeoverOutcome outcome = ledger.outcome;
      if (outcome != null && ledger.getCurrentEpoch().operator() == operatorId) {
        // The ranking stays, so that no turn moves; the convicted operator's claim is refused.
        ledger.outcome =
            new TakeoverOutcome(
                outcome.closedAt(),
                outcome.base(),
                Verdict.FRAUD,
                outcome.seed(),
                outcome.ranking(),
                outcome.retainedMembers());
        stakes.seizeStake(ledger);
      }
    }
  }
}
