package org.tarnwell.ledger;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;

/**
 * Executes admitted requests. Each action's method returns null after applying it, or the reason
 * for its rejection before changing anything.
 */
final class RequestExecutor {
  private final UpdateContext context;
  private final LedgerState state;
  private final WalletTable wallets;
  private final ResultLog log;

  RequestExecutor(UpdateContext context) {
    this.context = context;
    state = context.state;
    wallets = state.wallets;
    log = context.log;
  }

  void executeRequest(Request request, UUID fingerprint) {
    state.replayWindow.addFingerprint(
        fingerprint, state.chainHeight + ReplayWindow.RETENTION_BLOCKS);
    Reason reason = applyAction(request);
    if (reason != null) {
      log.appendResult(new Result.Rejection(request, reason));
    }
  }

  private @Nullable Reason applyAction(Request request) {
    int signerIndex = wallets.findIndex(request.wallet().key());
    if (signerIndex == WalletTable.ABSENT) {
      return request.action() instanceof Action.Open ? openWallet(request) : Reason.UNKNOWN_WALLET;
    }
    return switch (request.action()) {
      case Action.Open _ -> Reason.ALREADY_OPEN;
      case Action.Transfer transfer -> applyTransfer(request, signerIndex, transfer);
      case Action.Withdraw withdrawal -> applyWithdrawal(request, signerIndex, withdrawal);
      case Action.Enroll enrollment -> applyEnrollment(request, signerIndex, enrollment);
      case Action.ReleaseLiquidity release -> applyRelease(request, signerIndex, release.amount());
    };
  }

  private @Nullable Reason openWallet(Request request) {
    if (wallets.getWalletCount() >= LedgerLimits.MAX_WALLETS) {
      return Reason.LEDGER_FULL;
    }
    int walletIndex = wallets.openIfAbsent(request.wallet().key());
    log.postEntry(walletIndex, EntryType.OPEN, 0, 0, request.id(), null, 0, "");
    return null;
  }

  private @Nullable Reason applyTransfer(
      Request request, int senderIndex, Action.Transfer transfer) {
    long fee = context.ledger.fee();
    if (fee > transfer.maxFee()) {
      return Reason.FEE_TOO_HIGH;
    }
    if (transfer.amount() > Long.MAX_VALUE - fee) {
      return Reason.AMOUNT_OVERFLOW;
    }
    if (transfer.amount() + fee > wallets.getBalance(senderIndex)) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    if (transfer.recipient().ledger() != state.ledgerId) {
      return sendCredit(request, senderIndex, transfer, fee);
    }
    int recipientIndex = wallets.findIndex(transfer.recipient().key());
    if (recipientIndex == WalletTable.ABSENT) {
      return Reason.UNKNOWN_RECIPIENT;
    }
    long amount = transfer.amount();
    String memo = transfer.memo();
    UUID id = request.id();
    log.postEntry(senderIndex, EntryType.DEBIT, amount, fee, id, transfer.recipient(), 0, memo);
    log.postEntry(recipientIndex, EntryType.CREDIT, amount, 0, id, request.wallet(), 0, memo);
    context.earnFee(fee);
    return null;
  }

  private @Nullable Reason sendCredit(
      Request request, int senderIndex, Action.Transfer transfer, long fee) {
    Address recipient = transfer.recipient();
    long amount = transfer.amount();
    LedgerRecord destination = context.chain.findLedger(recipient.ledger());
    if (destination == null || destination.createdAt() > state.chainHeight) {
      return Reason.UNKNOWN_LEDGER;
    }
    if (!state.books.canSend(amount)) {
      return Reason.AMOUNT_OVERFLOW;
    }
    ChannelMessage.Credit credit =
        new ChannelMessage.Credit(
            request.wallet().key(), recipient.key(), request.id(), amount, transfer.memo());
    long sequence = context.sendMessage(recipient.ledger(), credit);
    state.books.bookDebit(amount + fee);
    log.postEntry(
        senderIndex, EntryType.DEBIT, amount, fee, credit.id(), recipient, sequence, credit.memo());
    return null;
  }

  private @Nullable Reason applyWithdrawal(
      Request request, int signerIndex, Action.Withdraw withdrawal) {
    long amount = withdrawal.amount();
    if (amount > wallets.getBalance(signerIndex)) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    if (!state.books.canWithdraw(amount)) {
      return Reason.AMOUNT_OVERFLOW;
    }
    state.books.bookWithdrawal(amount);
    Address account = new Address(state.ledgerId, withdrawal.account());
    log.postEntry(signerIndex, EntryType.WITHDRAWAL, amount, 0, request.id(), account, 0, "");
    return null;
  }

  private @Nullable Reason applyEnrollment(
      Request request, int signerIndex, Action.Enroll enrollment) {
    if (signerIndex != context.operatorIndex) {
      return Reason.NOT_PERMITTED;
    }
    int existingIndex = wallets.findIndex(enrollment.customer());
    if (existingIndex == WalletTable.ABSENT) {
      if (wallets.getWalletCount() >= LedgerLimits.MAX_WALLETS) {
        return Reason.LEDGER_FULL;
      }
    } else if (wallets.isEnrolled(existingIndex)) {
      return Reason.ALREADY_OPEN;
    }
    long amount = enrollment.amount();
    if (amount > wallets.getBalance(signerIndex)) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    int customerIndex = wallets.openIfAbsent(enrollment.customer());
    wallets.markEnrolled(customerIndex);
    Address customer = new Address(state.ledgerId, enrollment.customer());
    log.postEntry(signerIndex, EntryType.DEBIT, amount, 0, request.id(), customer, 0, "");
    log.postEntry(
        customerIndex, EntryType.CREDIT, amount, 0, request.id(), request.wallet(), 0, "");
    return null;
  }

  private @Nullable Reason applyRelease(Request request, int signerIndex, long amount) {
    PublicKey provider = request.wallet().key();
    if (amount > state.books.getDebt(provider)) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    if (state.books.getHeadroom() - amount < Math.max(0, context.ledger.minimumHeadroom())) {
      return Reason.NO_HEADROOM;
    }
    state.books.bookRelease(provider, amount);
    log.postEntry(signerIndex, EntryType.LIQUIDITY_RELEASE, amount, 0, request.id(), null, 0, "");
    return null;
  }
}
