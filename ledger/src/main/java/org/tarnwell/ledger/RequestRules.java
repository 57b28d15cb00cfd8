package org.tarnwell.ledger;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Grant;
import org.tarnwell.protocol.wallet.GrantTerms;
import org.tarnwell.protocol.wallet.Precondition;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestKey;
import org.tarnwell.protocol.wallet.RequestTerms;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.WalletKeys;

/** Decides, without effect, whether a request may enter an update and whether it is rejected. */
final class RequestRules {
  private final LedgerState state;
  private final WalletTable wallets;
  private final ChainReader chain;
  private final LedgerRecord ledger;
  private final EpochRecord epoch;

  RequestRules(LedgerState state, ChainReader chain, LedgerRecord ledger, EpochRecord epoch) {
    this.state = state;
    this.chain = chain;
    this.ledger = ledger;
    this.epoch = epoch;
    wallets = state.wallets;
  }

  /** The validity rules, which every replica applies. */
  Admission checkRequest(SignedRequest signed, UUID fingerprint) {
    Request request = signed.request();
    if (request.wallet().ledger() != state.ledgerId
        || (request.action() instanceof Action.AddLedgerViewKey && !state.hasFormatFourRules())
        || ((needsFormatFive(request) || signed.delegation() != null)
            && !state.hasFormatFiveRules())) {
      return Admission.INVALID;
    }
    if (state.replayWindow.containsFingerprint(fingerprint)) {
      return Admission.DUPLICATE;
    }
    if (request.expiry() < state.chainHeight) {
      return Admission.EXPIRED;
    }
    if (request.expiry() - state.chainHeight > Limits.MAX_EXPIRY_BLOCKS) {
      return Admission.EXPIRY_TOO_FAR;
    }
    // A saved rejection would let anyone consume the wallet's ids.
    if (!state.isAuthorized(signed)) {
      return Admission.UNAUTHORIZED;
    }
    for (Action.Row row : request.listRows()) {
      if (state.replayWindow.containsFingerprint(
          new RequestKey(request.wallet().key(), row.id()).computeFingerprint())) {
        return Admission.ROW_ID_USED;
      }
    }
    if (ReplacedKeys.isObsoleteRecovery(state, signed)) {
      return Admission.REPLACED_KEY;
    }
    if (state.hasFormatFourRules()
        && IdHorizon.isFutureId(request.id(), state.timeMillis)
        && wallets.findIndex(request.wallet().key()) == WalletTable.ABSENT
        && findRejection(signed) != null) {
      return Admission.FUTURE_ID;
    }
    if (isBacklogFull(state, request) || RepairRules.awaitsRepair(state, request)) {
      return Admission.DESTINATION_UNAVAILABLE;
    }
    return isWithinQuotas(signed, fingerprint) ? Admission.APPLIED : Admission.RATIONED;
  }

  private static boolean needsFormatFive(Request request) {
    return request.action() instanceof Action.AnnounceKey
        || request.precondition() != null
        || (request.grant() != null && request.grant().replacedKey() != null);
  }

  /**
   * The validity rules and the proposer's policy of deferring debits to a ledger that cannot serve.
   * The policy reads the newest chain records, which differ between replicas, so it never decides
   * whether an update is valid.
   */
  Admission checkProposedRequest(SignedRequest signed, UUID fingerprint) {
    Admission admission = checkRequest(signed, fingerprint);
    // RATIONED depends on the balance, which DESTINATION_UNAVAILABLE must not reveal.
    return (admission == Admission.APPLIED || admission == Admission.RATIONED)
            && !isDestinationServing(state, signed.request(), chain)
        ? Admission.DESTINATION_UNAVAILABLE
        : admission;
  }

  /** Returns whether a channel that request pays into, or the replay window, lacks room for it. */
  static boolean isBacklogFull(LedgerState state, Request request) {
    return countCreditsAfter(state, request)
            > LedgerLimits.getMaxChannelBacklog(state.hasFormatFourRules())
        || !state.hasRoomForFingerprints(state.countFingerprints(request));
  }

  /** Returns false only if request pays to another ledger that is frozen or still forming. */
  static boolean isDestinationServing(LedgerState state, Request request, ChainReader chain) {
    for (Address recipient : request.action().listRecipients()) {
      if (recipient.ledger() != state.ledgerId && !isServing(state, recipient.ledger(), chain)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isServing(LedgerState state, int ledgerId, ChainReader chain) {
    LedgerRecord destination = chain.findLedger(ledgerId);
    if (destination == null) {
      return true;
    }
    EpochRecord epoch = chain.findEpoch(destination.id(), destination.currentEpoch());
    return destination.createdAt() <= state.chainHeight
        && epoch != null
        && epoch.state() != EpochRecord.State.FROZEN
        && epoch.state() != EpochRecord.State.FORMING;
  }

  /** Returns why an admitted request is saved without effect, or null if it takes effect. */
  @Nullable Reason findRejection(SignedRequest signed) {
    PublicKey wallet = signed.request().wallet().key();
    Action action = signed.request().action();
    if (violatesPrecondition(signed.request())) {
      return Reason.EXPIRED;
    }
    int index = wallets.findIndex(wallet);
    if (signed.request().grant() != null && !(action instanceof Action.Cancel)) {
      return checkGranteeRequest(index, signed.request());
    }
    if (index == WalletTable.ABSENT
        && !(action instanceof Action.Open || action instanceof Action.Cancel)) {
      return Reason.UNKNOWN_WALLET;
    }
    return switch (action) {
      case Action.Open _ -> index == WalletTable.ABSENT ? checkOpen() : Reason.ALREADY_OPEN;
      case Action.Transfer transfer -> checkTransfer(state.getAvailableAmount(index), transfer);
      case Action.MultiTransfer multi -> checkMultiTransfer(state.getAvailableAmount(index), multi);
      case Action.Withdraw withdrawal ->
          checkWithdrawal(state.getAvailableAmount(index), withdrawal.amount());
      case Action.Enroll enrollment ->
          wallet.equals(epoch.getAccountKey())
              ? checkEnrollment(state.getAvailableAmount(index), enrollment)
              : Reason.NOT_PERMITTED;
      case Action.ReleaseLiquidity release ->
          checkRelease(wallet, wallets.getBalance(index), release.amount());
      case Action.AddLedgerViewKey _ when !wallet.equals(epoch.getAccountKey()) ->
          Reason.NOT_PERMITTED;
      case Action.KeyChange change
          when change.getEntryType() == EntryType.VIEW_KEY_ADDED
              && !state.feeds.canAddKey(index, change.key()) ->
          Reason.LEDGER_FULL;
      case Action.KeyChange change ->
          isPermitted(wallets.getKeys(wallet), signed.getSigner(), change)
              ? null
              : Reason.NOT_PERMITTED;
      case Action.CreateGrant creation -> checkGrantCreation(index, signed.request(), creation);
      case Action.EndGrant(UUID grantId) -> GrantRules.checkRevocation(state, index, grantId);
      case Action.AnnounceKey(int peer) -> {
        if (state.provenKeys.listReplacedKeys(index, wallet, signed.getSigner()).isEmpty()) {
          yield Reason.NOT_PERMITTED;
        }
        yield peer == state.ledgerId ? null : checkDestination(peer);
      }
      case Action.Cancel _ -> Reason.EXPIRED;
    };
  }

  private boolean violatesPrecondition(Request request) {
    Precondition precondition = request.precondition();
    return precondition != null
        && ((precondition.epoch() != 0 && precondition.epoch() < epoch.epoch())
            || precondition.unusedIds().stream().anyMatch(id -> isIdUsed(request.wallet(), id)));
  }

  boolean isIdUsed(Address wallet, UUID id) {
    return state.replayWindow.containsFingerprint(
        new RequestKey(wallet.key(), id).computeFingerprint());
  }

  /** Checks a transfer or an EndGrant. Without a grant, the reason shows nothing of the wallet. */
  private @Nullable Reason checkGranteeRequest(int walletIndex, Request request) {
    Grant grant = GrantRules.findOpenGrant(state, request);
    if (grant == null) {
      return Reason.NO_GRANT;
    }
    if (!(request.action() instanceof Action.Transfer transfer)) {
      return null;
    }
    if (!state.successions.allowsPayments(grant)
        || (transfer.terms() != null && state.hasFormatFiveRules())) {
      return Reason.NOT_PERMITTED;
    }
    // Waiting would let any stalled ledger block the request.
    if (GrantRules.mayHaveLostPayment(state, request)) {
      return Reason.LEDGER_FULL;
    }
    Reason reason = GrantRules.checkPayment(grant, transfer, getFee());
    return reason != null
        ? reason
        : checkTransfer(
            GrantRules.getSpendableAmount(state, walletIndex, request, transfer.amount()),
            transfer);
  }

  private @Nullable Reason checkGrantCreation(
      int walletIndex, Request request, Action.CreateGrant creation) {
    long fee = GrantRules.computeFee(state, ledger.getFees(), creation);
    if (fee > creation.maxFee()) {
      return Reason.FEE_TOO_HIGH;
    }
    GrantTerms terms = creation.terms();
    Address payee = terms.payee();
    Reason reason = payee == null ? null : checkRecipient(payee);
    return reason != null
        ? reason
        : GrantRules.checkCreation(state, walletIndex, request, terms, fee);
  }

  /**
   * Returns the most unacknowledged credits that a channel that request pays into has after it, or
   * 0.
   */
  static int countCreditsAfter(LedgerState state, Request request) {
    if (request.action() instanceof Action.Transfer transfer) {
      int peer = transfer.recipient().ledger();
      return peer == state.ledgerId ? 0 : state.channels.getChannel(peer).getCreditCount() + 1;
    }
    if (request.action() instanceof Action.AnnounceKey(int peer) && peer != state.ledgerId) {
      return state.channels.getChannel(peer).getCreditCount() + Limits.MAX_REPLACED_KEYS;
    }
    Map<Integer, Integer> addedCounts = new HashMap<>();
    int maxCount = 0;
    for (Address recipient : request.action().listRecipients()) {
      int peer = recipient.ledger();
      if (peer != state.ledgerId) {
        int addedCount = addedCounts.merge(peer, 1, Integer::sum);
        maxCount =
            Math.max(maxCount, state.channels.getChannel(peer).getCreditCount() + addedCount);
      }
    }
    return maxCount;
  }

  /**
   * Returns the unpaid results of a MultiTransfer that is not rejected as a whole. Each debited row
   * pays for a rejected one, so the count can be negative.
   */
  int countUnpaidRows(Request request) {
    int unpaidCount = 0;
    for (Action.Row row : request.listRows()) {
      unpaidCount += checkRecipient(row.recipient()) == null ? -1 : 1;
    }
    return unpaidCount;
  }

  /** A rejected request gets no slot, since it can name any ledger. */
  @Nullable UUID findNoticeSlot(SignedRequest signed) {
    UUID slot = NoticeSlots.findFreeSlot(state, signed);
    return slot != null && findRejection(signed) == null ? slot : null;
  }

  private boolean isWithinQuotas(SignedRequest signed, UUID fingerprint) {
    Quotas quotas = state.quotas;
    if (quotas.hasFreeResults(signed.request().getWeight()) && quotas.hasFreeWallet()) {
      return true;
    }
    Action action = signed.request().action();
    if (findNoticeSlot(signed) != null) {
      return true;
    }
    if (quotas.isUnpaidChange(signed.request())
        || quotas.isUnpaidRejection(signed.request(), findRejection(signed))) {
      return quotas.canStoreResults(signed, fingerprint, signed.request().getWeight());
    }
    if (action instanceof Action.MultiTransfer) {
      int unpaidCount = countUnpaidRows(signed.request());
      return unpaidCount <= 0 || quotas.canStoreResults(signed, fingerprint, unpaidCount);
    }
    return !(action instanceof Action.Open) || quotas.canOpenWallet(fingerprint);
  }

  private long getFee() {
    return ledger.getFees().getFeeAt(state.chainHeight);
  }

  private @Nullable Reason checkOpen() {
    return wallets.getWalletCount() >= LedgerLimits.MAX_WALLETS
            || wallets.getUnfundedCount() >= LedgerLimits.MAX_UNFUNDED_WALLETS
        ? Reason.LEDGER_FULL
        : null;
  }

  private @Nullable Reason checkTransfer(long balance, Action.Transfer transfer) {
    Reason requestReason = checkPaymentRequest(transfer);
    if (requestReason != null) {
      return requestReason;
    }
    long fee = getFee();
    if (fee > transfer.maxFee()) {
      return Reason.FEE_TOO_HIGH;
    }
    if (transfer.amount() > Long.MAX_VALUE - fee) {
      return Reason.AMOUNT_OVERFLOW;
    }
    if (transfer.amount() + fee > balance) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    Reason recipientReason = checkRecipient(transfer.recipient());
    if (recipientReason != null || transfer.recipient().ledger() == state.ledgerId) {
      return recipientReason;
    }
    return state.accounting.canSend(transfer.amount()) ? null : Reason.AMOUNT_OVERFLOW;
  }

  /** After these checks, only {@link #checkRecipient} can reject a row, whatever precedes it. */
  private @Nullable Reason checkMultiTransfer(long balance, Action.MultiTransfer multi) {
    long fee = getFee();
    if (fee > multi.maxFee()) {
      return Reason.FEE_TOO_HIGH;
    }
    long total = 0;
    long outboundTotal = 0;
    for (Action.Row row : multi.rows()) {
      // Every part of a batch has such a row, and must still be able to spend the whole balance.
      if (checkRecipient(row.recipient()) == Reason.UNKNOWN_LEDGER) {
        continue;
      }
      if (row.amount() > Long.MAX_VALUE - fee - total) {
        return Reason.AMOUNT_OVERFLOW;
      }
      total += row.amount() + fee;
      outboundTotal += row.recipient().ledger() == state.ledgerId ? 0 : row.amount() + fee;
    }
    if (total > balance) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    if (outboundTotal > 0 && !state.accounting.canSend(outboundTotal)) {
      return Reason.AMOUNT_OVERFLOW;
    }
    return multi.isAtomic()
        ? multi.listRecipients().stream()
            .map(this::checkRecipient)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null)
        : null;
  }

  @Nullable Reason checkRecipient(Address recipient) {
    if (recipient.ledger() == state.ledgerId) {
      return wallets.findIndex(recipient.key()) == WalletTable.ABSENT
          ? Reason.UNKNOWN_RECIPIENT
          : null;
    }
    return checkDestination(recipient.ledger());
  }

  private @Nullable Reason checkDestination(int ledgerId) {
    LedgerRecord destination = chain.findLedger(ledgerId);
    return destination == null || destination.createdAt() > state.chainHeight
        ? Reason.UNKNOWN_LEDGER
        : null;
  }

  /**
   * A credit is never earlier than its debit, so the payer's ledger can refuse an expired request.
   */
  private @Nullable Reason checkPaymentRequest(Action.Transfer transfer) {
    RequestTerms terms = transfer.terms();
    if (terms == null) {
      return null;
    }
    if (transfer.recipient().ledger() != state.ledgerId) {
      return terms.isExpiredAt(state.timeMillis) ? Reason.REQUEST_EXPIRED : null;
    }
    UUID requestId =
        terms.computeRequestId(transfer.recipient(), transfer.amount(), transfer.memo());
    Reason reason =
        state.paidRequests.checkPayment(terms, requestId, state.ledgerId, state.timeMillis);
    // A repair may still credit this request. Waiting would let any stalled ledger block it.
    return reason == null && state.heldChannels.mayRepeatCredit(state.chainHeight)
        ? Reason.LEDGER_FULL
        : reason;
  }

  private @Nullable Reason checkWithdrawal(long balance, long amount) {
    if (amount > balance) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    return state.accounting.canWithdraw(amount) ? null : Reason.AMOUNT_OVERFLOW;
  }

  private @Nullable Reason checkEnrollment(long balance, Action.Enroll enrollment) {
    int customerIndex = wallets.findIndex(enrollment.customer());
    if (customerIndex == WalletTable.ABSENT) {
      if (wallets.getWalletCount() >= LedgerLimits.MAX_WALLETS) {
        return Reason.LEDGER_FULL;
      }
    } else if (wallets.isEnrolled(customerIndex)) {
      return Reason.ALREADY_OPEN;
    }
    return enrollment.amount() > balance ? Reason.INSUFFICIENT_FUNDS : null;
  }

  private @Nullable Reason checkRelease(PublicKey provider, long balance, long amount) {
    if (amount > state.getReleasableLiquidity(provider)) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    long requiredHeadroom =
        Math.max(
            state.hasFormatThreeRules()
                ? getMinimumHeadroom(chain, ledger, epoch)
                : ledger.minimumHeadroom(),
            state.isFormatOne() ? 0 : state.accounting.getRequiredHeadroom(balance));
    return state.accounting.getHeadroom() - amount < requiredHeadroom ? Reason.NO_HEADROOM : null;
  }

  /** A ledger's minimum binds only the operator that chose it, and no successor. */
  static long getMinimumHeadroom(ChainReader chain, LedgerRecord ledger, EpochRecord epoch) {
    EpochRecord first = Objects.requireNonNull(chain.findEpoch(ledger.id(), 1));
    return epoch.operator() == first.operator() ? ledger.minimumHeadroom() : 0;
  }

  /** The signing and recovery keys stay distinct, so that stealing one never yields both. */
  private static boolean isPermitted(WalletKeys keys, PublicKey signer, Action.KeyChange change) {
    return switch (change) {
      case Action.SetSigningKey _ -> !change.key().equals(keys.recoveryKey());
      case Action.SetRecoveryKey _ ->
          !change.key().equals(keys.signingKey())
              && (keys.recoveryKey() == null || signer.equals(keys.recoveryKey()));
      case Action.AddViewKey _, Action.AddLedgerViewKey _ ->
          keys.viewKeys().size() < Limits.MAX_VIEW_KEYS || keys.viewKeys().contains(change.key());
      case Action.RemoveViewKey _ -> true;
    };
  }
}
