package org.tarnwell.ledger;

import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.tarnwell.protocol.chain.FeeSchedule;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Grant;
import org.tarnwell.protocol.wallet.GrantIds;
import org.tarnwell.protocol.wallet.Request;

/** Applies to grants and holds what {@link GrantRules} allows. */
final class GrantExecutor {
  private GrantExecutor() {}

  static void applyChange(
      LedgerState state,
      int walletIndex,
      Request request,
      Action.GrantChange change,
      FeeSchedule fees) {
    switch (change) {
      case Action.CreateGrant creation -> {
        if (state.hasFormatFiveRules()) {
          state.grants.removeExpiredBeforeCreation(walletIndex, state.timeMillis);
        }
        long fee = GrantRules.computeFee(state, fees, creation);
        Grant grant = GrantRules.createGrant(request, creation.terms(), fee, state.timeMillis);
        state.grants.putRow(
            walletIndex, new GrantRow(grant, grant.reservedFees(), false, List.of()));
      }
      case Action.EndGrant(UUID grantId) ->
          state.grants.removeRow(
              walletIndex,
              request.grant() != null
                  ? request.id().getMostSignificantBits()
                  : Objects.requireNonNull(GrantRules.findOpenGrant(state, walletIndex, grantId))
                      .computeScope());
      case Action.AnnounceKey _ ->
          throw new IllegalArgumentException("change affects no grant row");
    }
  }

  /** Counts a debit against the grant in whose scope its id is, if there is one. */
  static void recordDebit(
      LedgerState state, int walletIndex, UUID id, long amount, long fee, int peer, long sequence) {
    GrantRow row = state.grants.findRow(walletIndex, id);
    if (row == null) {
      return;
    }
    GrantRow debited = row.addDebit(amount, fee, peer, sequence, state);
    state.grants.putRow(walletIndex, debited);
    if (state.hasFormatFiveRules() && sequence == 0 && debited.isFullyCaptured()) {
      state.grants.removeRow(walletIndex, id.getMostSignificantBits());
    }
  }

  /** Ends a fully captured hold once the payee's ledger has accepted its last capture. */
  static void recordAcknowledgement(
      LedgerState state, ChannelMessage.Credit credit, long sequence) {
    if (GrantIds.mayBeInScope(credit.id())) {
      int walletIndex = state.wallets.findIndex(credit.sender());
      GrantRow row = state.grants.findRow(walletIndex, credit.id());
      if (row != null && row.isFullyCaptured() && row.isLastCapture(sequence)) {
        state.grants.removeRow(walletIndex, credit.id().getMostSignificantBits());
      }
    }
  }

  /**
   * Remembers the scope of a repeated debit whose grant is void. No row counts that debit, so the
   * grant must not be created again. Only a repair adds scopes, so they need no limit.
   */
  static void recordLostScope(LedgerState state, int walletIndex, UUID id) {
    if (GrantIds.mayBeInScope(id) && state.grants.findRow(walletIndex, id) == null) {
      state.lostScopes.addMark(walletIndex, id.getMostSignificantBits());
    }
  }

  /** Ends the grant in whose scope id is, if there is one. */
  static void removeGrant(LedgerState state, int walletIndex, UUID id) {
    if (state.grants.findRow(walletIndex, id) != null) {
      state.grants.removeRow(walletIndex, id.getMostSignificantBits());
    }
  }

  /** Returns a refunded debit to its grant, if that is open and in the debit's period. */
  static void recordRefund(
      LedgerState state, int walletIndex, UUID id, long amount, long fee, int peer, long sequence) {
    GrantRow row = state.grants.findRow(walletIndex, id);
    if (row != null) {
      state.grants.putRow(walletIndex, row.addRefund(amount, fee, peer, sequence));
    }
  }

  /**
   * Revokes the grants, which a thief of the old signing key may have created. Holds stay, or a
   * payer could cancel them. A thief gains nothing from one that a payment would not give.
   */
  static void onSigningKeySet(LedgerState state, int walletIndex, boolean isRecovery) {
    for (GrantRow row : state.grants.listRows(walletIndex)) {
      if (!row.grant().terms().isHold()) {
        state.grants.removeRow(walletIndex, row.grant().computeScope());
      } else if (isRecovery) {
        state.grants.putRow(
            walletIndex, new GrantRow(row.grant(), row.feeReserve(), true, row.firstDebits()));
      }
    }
  }
}
