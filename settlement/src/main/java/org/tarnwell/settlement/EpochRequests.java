package org.tarnwell.settlement;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;

/** Applies the resignations and renewals that one participant may request. */
final class EpochRequests {
  /** The shortest interval between one participant's renewals of one ledger. */
  static final int RENEWAL_INTERVAL_BLOCKS = 5;

  /** A renewal within this period of its signer's last one pays, and has the lowest priority. */
  static final int REPEAT_PERIOD_BLOCKS = 100;

  /** Renewals take at most one in this many slots of a block. */
  private static final int RENEWAL_SLOT_RATIO = 3;

  private final ChainState state;
  private final SignatureCache signatures;
  private final Vacancies vacancies;

  EpochRequests(ChainState state, SignatureCache signatures, Vacancies vacancies) {
    this.state = state;
    this.signatures = signatures;
    this.vacancies = vacancies;
  }

  @Nullable Effect prepareRequest(Transaction.RequestEpoch transaction) {
    EpochRequest request = transaction.request();
    EpochRecord epoch = state.requireEpoch(request.ledger(), request.epoch());
    LedgerState ledger = state.requireLedger(request.ledger());
    boolean isResignation = request.kind() == EpochRequest.Kind.RESIGN;
    if (isResignation
        ? request.signer() != epoch.operator()
        : !epoch.listParticipants().contains(request.signer())) {
      throw new RefusedException(
          "signer="
              + request.signer()
              + " cannot request kind="
              + request.kind()
              + " in epoch="
              + epoch.epoch());
    }
    signatures.requireValid(
        state.requireOperator(request.signer()).key(), request, transaction.signature());
    state.requireStartedEpoch(ledger.id, ledger.currentEpoch);
    if (!isResignation) {
      return prepareRenewal(ledger, request);
    }
    return epoch.epoch() != ledger.currentEpoch || ledger.vacancy != null
        ? null
        : Effect.createEffect(
            Priority.ROTATION, 0, () -> vacancies.vacateLedger(ledger, Vacancy.Cause.RESIGNATION));
  }

  private @Nullable Effect prepareRenewal(LedgerState ledger, EpochRequest request) {
    if (request.epoch() != ledger.getNewestEpoch().epoch()
        || ledger.isFrozen()
        || ledger.isRenewalDue
        || state.isConvicted(request.signer())) {
      return null;
    }
    long height = state.getNextHeight();
    Long renewedAt = ledger.renewals.get(request.signer());
    if (renewedAt != null && height < renewedAt + RENEWAL_INTERVAL_BLOCKS) {
      throw new RefusedException(
          ProblemCode.UNAVAILABLE,
          "signer="
              + request.signer()
              + " may renew from height="
              + (renewedAt + RENEWAL_INTERVAL_BLOCKS));
    }
    boolean isRepeat = renewedAt != null && height < renewedAt + REPEAT_PERIOD_BLOCKS;
    int retentionBlocks = state.isFormatTwo() ? RENEWAL_INTERVAL_BLOCKS : REPEAT_PERIOD_BLOCKS;
    return Effect.createEffect(
            isRepeat ? Priority.REPEATED_RENEWAL : Priority.ROTATION,
            0,
            () -> {
              if (isRepeat) {
                state.burnAvailableFee(
                    state.getAccountKey(request.signer()), SlotFees.getSlotFee(state));
              }
              ledger.renewals.values().removeIf(previous -> height >= previous + retentionBlocks);
              ledger.renewals.put(request.signer(), height);
              ledger.isRenewalDue = true;
            })
        .withReadiness(this::hasRenewalSlot);
  }

  /** Each renewal causes an urgent handover, and those must not fill the next block. */
  boolean hasRenewalSlot() {
    return state.ledgers.stream().filter(ledger -> ledger.isRenewalDue).count()
        < Math.ceilDiv(state.parameters.blockCapacity(), RENEWAL_SLOT_RATIO);
  }
}
