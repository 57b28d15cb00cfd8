package org.tarnwell.ledger;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.FeeSchedule;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Grant;
import org.tarnwell.protocol.wallet.GrantIds;
import org.tarnwell.protocol.wallet.GrantTerms;
import org.tarnwell.protocol.wallet.GrantUse;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Decides, without effect, what grants and holds allow (docs/grants.md). */
final class GrantRules {
  /** A hold reserves the fees of this many captures, and any period may spend this many. */
  static final int RESERVED_FEE_COUNT = 4;

  /** Per wallet, without the holds that predate a recovery or are fully captured. */
  static final int MAX_WALLET_GRANTS = 256;

  /** With those holds. A thief can therefore not use up the grants of a recovered wallet. */
  static final int MAX_WALLET_ROWS = 2 * MAX_WALLET_GRANTS;

  static final int SHARED_ROWS = 1 << 17;

  /** Replaces MAX_WALLET_GRANTS once SHARED_ROWS are used. No other wallet can lower it. */
  static final int MIN_WALLET_GRANTS = 4;

  private GrantRules() {}

  /** Returns false if an id is in the scope of a grant under which signed is not signed. */
  static boolean isScopeRespected(LedgerState state, SignedRequest signed) {
    Request request = signed.request();
    for (Action.Row transferRow : request.listRows()) {
      if (findRow(state, request, transferRow.id()) != null) {
        return false;
      }
    }
    GrantRow row = findRow(state, request, request.id());
    GrantUse use = request.grant();
    // A wallet can find two grant ids with one scope in 2^30 hashes, so the scope does not suffice.
    if (row != null) {
      return use != null
          && use.grantId().equals(row.grant().id())
          && use.getGrantKey(signed.getSigner()).equals(row.grant().terms().key())
          && state.successions.canSign(row.grant(), signed.getSigner());
    }
    return use == null
        || use.replacedKey() == null
        || state.successions.isSuccessor(use.replacedKey(), signed.getSigner());
  }

  /** Returns whether wallet has a grant with scope for which a key succession excludes signer. */
  static boolean isKeyRefused(LedgerState state, PublicKey wallet, long scope, PublicKey signer) {
    GrantRow row = state.grants.findRow(state.wallets.findIndex(wallet), new UUID(scope, 0));
    return row != null && !state.successions.canSign(row.grant(), signer);
  }

  /** Returns the grant, in its current period, under which an authorized request is signed. */
  static @Nullable Grant findOpenGrant(LedgerState state, Request request) {
    GrantRow row = findRow(state, request, request.id());
    return row != null && row.grant().isOpenAt(state.timeMillis)
        ? row.grant().advancePeriod(state.timeMillis)
        : null;
  }

  static @Nullable Grant findOpenGrant(LedgerState state, int walletIndex, UUID grantId) {
    return state.grants.listRows(walletIndex).stream()
        .map(GrantRow::grant)
        .filter(grant -> grant.id().equals(grantId) && grant.isOpenAt(state.timeMillis))
        .findFirst()
        .orElse(null);
  }

  private static @Nullable GrantRow findRow(LedgerState state, Request request, UUID id) {
    return GrantIds.mayBeInScope(id)
        ? state.grants.findRow(state.wallets.findIndex(request.wallet().key()), id)
        : null;
  }

  /**
   * Returns whether a held channel may still repeat a lost payment of the request's open grant. A
   * grant with a payee needs only that channel, whose debits wait for the repair anyway. A grant
   * that is newer than the hold may be a lost one that was created again, with the same scope.
   */
  static boolean mayHaveLostPayment(LedgerState state, Request request) {
    GrantRow row = Objects.requireNonNull(findRow(state, request, request.id()));
    return row.grant().terms().payee() == null
        && state.heldChannels.mayRepeatDebit(state.chainHeight);
  }

  /** Returns why the terms of grant forbid transfer, or null. */
  static @Nullable Reason checkPayment(Grant grant, Action.Transfer transfer, long fee) {
    GrantTerms terms = grant.terms();
    if ((terms.payee() != null && !terms.payee().equals(transfer.recipient()))
        || !terms.isUnlockedBy(transfer.memo())) {
      return Reason.NOT_PERMITTED;
    }
    // Otherwise many small payments would pass the wallet's balance to the operator.
    return fee <= grant.feeLimit() - grant.spentFees()
            && transfer.amount() <= grant.getRemainingAmount()
            && (terms.maxAmount() == 0 || transfer.amount() <= terms.maxAmount())
        ? null
        : Reason.LIMIT_EXCEEDED;
  }

  /**
   * Returns the available balance and what the request's open grant reserves, as far as the balance
   * covers them. A hold that predates a recovery may be a thief's, so it has only its reserve.
   */
  static long getSpendableAmount(LedgerState state, int walletIndex, Request request, long amount) {
    GrantRow row = Objects.requireNonNull(state.grants.findRow(walletIndex, request.id()));
    long reservedAmount = row.grant().terms().isHold() ? amount + row.grant().reservedFees() : 0;
    long availableAmount = state.getAvailableAmount(walletIndex);
    return (row.predatesRecovery() ? 0 : availableAmount)
        + Math.min(reservedAmount, state.wallets.getBalance(walletIndex) - availableAmount);
  }

  /**
   * Returns the fee for which a new grant provides: the highest that can apply before its expiry.
   * Only a hold guarantees its payments, so only its creation fails if a coming fee exceeds maxFee.
   */
  static long computeFee(LedgerState state, FeeSchedule fees, Action.CreateGrant creation) {
    if (!state.hasFormatFiveRules()) {
      return fees.getMaxAnnouncedFee(state.chainHeight);
    }
    GrantTerms terms = creation.terms();
    long fee =
        terms.lifetimeSeconds() == 0
            ? fees.getMaxAnnouncedFee(state.chainHeight)
            : fees.getMaxAnnouncedFee(
                state.chainHeight, Duration.ofSeconds(terms.lifetimeSeconds()));
    return terms.isHold()
        ? fee
        : Math.max(fees.getFeeAt(state.chainHeight), Math.min(fee, creation.maxFee()));
  }

  static @Nullable Reason checkCreation(
      LedgerState state, int walletIndex, Request request, GrantTerms terms, long fee) {
    if (fee > (Long.MAX_VALUE - (terms.isHold() ? terms.limit() : 0)) / RESERVED_FEE_COUNT) {
      return Reason.AMOUNT_OVERFLOW;
    }
    Grant grant = createGrant(request, terms, fee, state.timeMillis);
    if (state.wallets.getState(walletIndex).awaitsFunds()
        || grant.getHeldAmount(state.timeMillis) > state.getAvailableAmount(walletIndex)) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    if (state.grants.containsScope(walletIndex, grant.computeScope())) {
      return Reason.ALREADY_OPEN;
    }
    if (state.lostScopes.containsMark(walletIndex, grant.computeScope())) {
      return Reason.NOT_PERMITTED;
    }
    return hasRoom(state, walletIndex) ? null : Reason.TOO_MANY_GRANTS;
  }

  private static boolean hasRoom(LedgerState state, int walletIndex) {
    boolean isFormatFive = state.hasFormatFiveRules();
    List<GrantRow> rows =
        state.grants.listRows(walletIndex).stream()
            .filter(row -> !isFormatFive || row.grant().isOpenAt(state.timeMillis))
            .toList();
    long usableCount =
        rows.stream()
            .filter(row -> !row.predatesRecovery() && !(isFormatFive && row.isFullyCaptured()))
            .count();
    int sharedCount = isFormatFive ? state.grants.getOpenCount() : state.grants.getRowCount();
    int maxCount = sharedCount < SHARED_ROWS ? MAX_WALLET_GRANTS : MIN_WALLET_GRANTS;
    return rows.size() < 2 * maxCount && usableCount < maxCount;
  }

  static Grant createGrant(Request request, GrantTerms terms, long fee, long timeMillis) {
    long reservedFees = terms.isHold() ? fee * Math.min(RESERVED_FEE_COUNT, terms.limit()) : 0;
    long feeLimit = Math.max(terms.limit(), RESERVED_FEE_COUNT * fee);
    return new Grant(
        request.wallet().key(), request.id(), terms, timeMillis, feeLimit, 0, 0, 0, reservedFees);
  }

  /** Returns why the signing key cannot end the grant, or null. */
  static @Nullable Reason checkRevocation(LedgerState state, int walletIndex, UUID grantId) {
    Grant grant = findOpenGrant(state, walletIndex, grantId);
    if (grant == null) {
      return Reason.NO_GRANT;
    }
    return grant.terms().isHold() ? Reason.NOT_PERMITTED : null;
  }
}
