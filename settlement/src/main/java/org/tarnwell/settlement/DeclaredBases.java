package org.tarnwell.settlement;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.BaseDeclaration;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.RepairApproval;
import org.tarnwell.protocol.chain.SelectedBase;
import org.tarnwell.protocol.chain.SignedSelection;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.QuorumChecks;

/** Applies the administrator's transactions for a ledger whose newest updates no node holds. */
final class DeclaredBases {
  /** It keeps a declaration's block smaller than twice a block of ordinary transactions. */
  static final int MAX_WITHDRAWALS = 8192;

  private final ChainState state;
  private final SignatureCache signatures;
  private final Epochs epochs;

  DeclaredBases(ChainState state, SignatureCache signatures, Epochs epochs) {
    this.state = state;
    this.signatures = signatures;
    this.epochs = epochs;
  }

  Effect prepareDeclaration(Transaction.DeclareBase transaction) {
    BaseDeclaration declaration = transaction.declaration();
    signatures.requireValid(state.parameters.chainKey(), declaration, transaction.signature());
    Declarations.requireUnexpired(state, declaration.chainHeight());
    UpdateId base = declaration.base();
    LedgerState ledger = state.requireLedger(base.ledger());
    UpdateId lostBase = declaration.lostBase();
    if (!lostBase.equals(ledger.getCurrentEpoch().start())
        || ledger.getHighestProvenHeight() > lostBase.height()) {
      throw new RefusedException(
          ProblemCode.CONFLICT,
          "ledger=%d does not wait for lostBase=%s".formatted(ledger.id, lostBase));
    }
    if (base.height() >= lostBase.height()) {
      throw new RefusedException("base=%s must be below lostBase=%s".formatted(base, lostBase));
    }
    if (!state.hasFormatFiveRules() || !isSelected(ledger, base, transaction.selections())) {
      requireCommitted(ledger, base, transaction.proof());
    }
    requirePaid(ledger, declaration);
    return Effect.createDeferring(
        Priority.EVIDENCE, ledger.id, () -> applyDeclaration(ledger, declaration));
  }

  /**
   * Returns whether the members have selected base or a descendant, or false if they have selected
   * a lower update. They vote for no update before this block, so the declaration voids none that
   * it has not named.
   */
  private boolean isSelected(LedgerState ledger, UpdateId base, List<SignedSelection> selections) {
    UpdateId selected =
        Recoveries.requireMajority(signatures, selections, ledger.getCurrentEpoch());
    long minHeight = state.getNextHeight() - SelectedBase.FENCE_BLOCKS;
    if (selections.stream().anyMatch(signed -> signed.selection().chainHeight() < minHeight)) {
      throw new RefusedException(
          ProblemCode.CONFLICT,
          "the members' selections predate height=" + minHeight + "; repeat the search");
    }
    if (selected.ledger() == ledger.id && selected.height() < base.height()) {
      return false;
    }
    EpochRecord epoch = state.requireEpoch(ledger.id, Math.max(1, base.epoch()));
    UpdateId end = base.epoch() == 0 ? epoch.start() : epoch.end();
    if (selected.ledger() != ledger.id
        || (selected.height() == base.height() && !selected.equals(base))
        || end == null
        || !(base.equals(end) || (base.epoch() > 0 && base.height() < end.height()))) {
      throw new RefusedException(
          "base=%s must be in an ended epoch, and lead to selected=%s".formatted(base, selected));
    }
    return true;
  }

  /** Refuses base unless proof certifies it, or it is the start or end of an epoch. */
  private void requireCommitted(LedgerState ledger, UpdateId base, @Nullable HeaderProof proof) {
    EpochRecord epoch = state.requireEpoch(ledger.id, Math.max(1, base.epoch()));
    if (base.equals(base.epoch() == 0 ? epoch.start() : epoch.end())) {
      return;
    }
    if (proof == null
        || epoch.end() == null
        || base.epoch() == 0
        || base.height() >= epoch.end().height()
        || !proof.getHeader().computeId().equals(base)
        || !QuorumChecks.isLinked(proof)) {
      throw new RefusedException(
          "base=" + base + " needs a proof, and must be in an ended epoch, before its end");
    }
    EpochRecord certifying = state.requireEpoch(ledger.id, proof.certificate().header().epoch());
    signatures.requireValid(
        QuorumChecks.listChecks(proof.certificate(), certifying), "certificate of the base");
  }

  private static void requirePaid(LedgerState ledger, BaseDeclaration declaration) {
    if (declaration.withdrawn() != ledger.vault.withdrawn()) {
      throw new RefusedException(
          ProblemCode.CONFLICT,
          "the vault has withdrawn=%d, but the declaration expects %d"
              .formatted(ledger.vault.withdrawn(), declaration.withdrawn()));
    }
    if (declaration.withdrawals().size() > MAX_WITHDRAWALS) {
      throw new RefusedException(
          ProblemCode.TOO_LARGE,
          "withdrawalCount=%d exceeds %d"
              .formatted(declaration.withdrawals().size(), MAX_WITHDRAWALS));
    }
    Set<Hash> entryHashes = new HashSet<>();
    for (Result entry : declaration.withdrawals()) {
      Hash entryHash = entry.computeHash();
      if (!ledger.isPaid(entryHash) || !entryHashes.add(entryHash)) {
        throw new RefusedException("entryHash=" + entryHash + " is unpaid or listed twice");
      }
    }
  }

  private void applyDeclaration(LedgerState ledger, BaseDeclaration declaration) {
    UpdateId base = declaration.base();
    List<Integer> retainedMembers =
        ledger.getCurrentEpoch().listMembers().stream().filter(ledger.seats::contains).toList();
    state.blockOutcomes.add(
        new TakeoverOutcome(
            state.getNextHeight(),
            base,
            Verdict.BLAMELESS,
            Hash.ZERO,
            List.of(),
            retainedMembers,
            TakeoverOutcome.BaseSource.DECLARATION));
    epochs.resumeAtDeclaredBase(ledger, base, false);
    epochs.voidUpdatesAfter(ledger, base);
    // Their hashes count from an epoch's former start, so they would now convict honest members.
    ledger.pastReports = List.of();
    ledger.setAnchoredHeight(Math.min(ledger.vault.anchoredHeight(), base.height()));
    for (Result result : declaration.withdrawals()) {
      Result.Posting entry = (Result.Posting) result;
      state.addVaultEvent(
          new VaultEvent(
              ledger.id,
              VaultEvent.Kind.VOID_WITHDRAWAL,
              entry.amount(),
              Objects.requireNonNull(entry.counterparty()).key(),
              entry.wallet(),
              entry.id()));
    }
  }

  Effect prepareApproval(Transaction.ApproveRepair transaction) {
    RepairApproval approval = transaction.approval();
    signatures.requireValid(state.parameters.chainKey(), approval, transaction.signature());
    Declarations.requireUnexpired(state, approval.chainHeight());
    int ledger = state.requireLedger(approval.ledger()).id;
    if (state.requireLedger(approval.voidHead().peer()).id == ledger) {
      throw new RefusedException("peer must differ from ledger=" + ledger);
    }
    VaultEvent event =
        new VaultEvent(
            ledger, VaultEvent.Kind.REPAIR_APPROVED, 0, null, null, null, approval.voidHead());
    return Effect.createEffect(Priority.ROTATION, 0, () -> state.addVaultEvent(event));
  }
}
