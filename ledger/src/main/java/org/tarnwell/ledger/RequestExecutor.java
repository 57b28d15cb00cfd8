package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.GrantUse;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestTerms;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.WalletKeys;
import org.tarnwell.protocol.wallet.WalletState;

/** Executes the requests that {@link RequestRules} admits. */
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

  void executeRequest(SignedRequest signed, UUID fingerprint) {
    Request request = signed.request().removeNonce();
    Reason reason = context.rules.findRejection(signed);
    UUID noticeSlot = context.rules.findNoticeSlot(signed);
    if (noticeSlot != null) {
      state.addFingerprint(noticeSlot);
    } else if (state.quotas.isUnpaidRejection(request, reason)
        || state.quotas.isUnpaidChange(request)) {
      state.quotas.chargeResults(signed, request.getWeight());
    } else if (request.action() instanceof Action.MultiTransfer) {
      chargeRows(signed);
    }
    state.consumeId(request, fingerprint);
    if (reason == null && request.action() instanceof Action.AddLedgerViewKey) {
      context.revokeFormerLedgerViewKeys(request.wallet().key());
    }
    UUID nonce = signed.request().nonce();
    log.appendNonce(nonce);
    recordProvenKey(signed);
    if (reason != null) {
      Request saved =
          reason == Reason.EXPIRED
              ? signed
                  .request()
                  .createCancellation(id -> context.rules.isIdUsed(request.wallet(), id))
              : request;
      log.appendResult(new Result.Rejection(saved, reason));
      return;
    }
    int walletIndex = wallets.findIndex(request.wallet().key());
    switch (request.action()) {
      case Action.Open _ -> openWallet(request);
      case Action.Transfer transfer -> {
        state.quotas.restoreResults(1);
        long sequence = applyTransfer(request, walletIndex, transfer, nonce);
        GrantUse grant = request.grant();
        if (grant != null) {
          chargeGrant(request.id(), grant, walletIndex, transfer, sequence);
        }
      }
      case Action.MultiTransfer _ -> applyRows(request, walletIndex);
      case Action.Withdraw withdrawal -> applyWithdrawal(request, walletIndex, withdrawal);
      case Action.Enroll enrollment -> applyEnrollment(request, walletIndex, enrollment);
      case Action.ReleaseLiquidity release -> applyRelease(request, walletIndex, release.amount());
      case Action.KeyChange change -> applyKeyChange(signed, walletIndex, change);
      case Action.AnnounceKey(int peer) ->
          announceKey(request, walletIndex, signed.getSigner(), peer);
      case Action.GrantChange change -> {
        GrantExecutor.applyChange(state, walletIndex, request, change, context.fees);
        log.appendResult(new Result.GrantOutcome(request));
      }
      case Action.Cancel _ -> throw new IllegalStateException("a cancellation must be rejected");
    }
  }

  private void recordProvenKey(SignedRequest signed) {
    PublicKey wallet = signed.request().wallet().key();
    PublicKey signer = signed.signer();
    // Under a grant, a key signs for a wallet that is not its own.
    if (signer != null
        && signed.request().grant() == null
        && state.hasFormatFiveRules()
        && signer.equals(wallets.getKeys(wallet).signingKey())) {
      state.provenKeys.recordKey(wallets.findIndex(wallet), signer, state.timeMillis);
    }
  }

  private void announceKey(Request request, int walletIndex, PublicKey signingKey, int peer) {
    PublicKey wallet = request.wallet().key();
    List<ProvenKeys.ProvenKey> keys =
        state.provenKeys.listReplacedKeys(walletIndex, wallet, signingKey);
    ChannelMessage.KeyNotice notice =
        new ChannelMessage.KeyNotice(
            wallet,
            signingKey,
            keys.stream().map(ProvenKeys.ProvenKey::key).toList(),
            keys.stream().map(ProvenKeys.ProvenKey::timeMillis).toList());
    log.appendResult(new Result.GrantOutcome(request));
    if (peer == state.ledgerId) {
      log.appendResult(state.successions.applyNotice(peer, notice));
    } else {
      context.sendMessage(peer, notice);
      log.appendResult(new Result.SentKeyNotice(request, notice));
    }
  }

  private void chargeGrant(
      UUID id, GrantUse grant, int walletIndex, Action.Transfer transfer, long sequence) {
    if (grant.isFinal()) {
      state.grants.removeRow(walletIndex, id.getMostSignificantBits());
    } else {
      long fee = context.getFee();
      GrantExecutor.recordDebit(
          state, walletIndex, id, transfer.amount(), fee, transfer.recipient().ledger(), sequence);
    }
  }

  private void openWallet(Request request) {
    state.quotas.chargeWallet();
    int walletIndex =
        wallets.appendWallet(
            new WalletState(request.wallet().key(), 0, 0, Hash.ZERO, null, !state.isFormatOne()));
    log.postEntry(walletIndex, EntryType.OPEN, 0, 0, request.id(), null, 0, "");
  }

  private void chargeRows(SignedRequest signed) {
    int unpaidCount = context.rules.countUnpaidRows(signed.request());
    if (unpaidCount > 0) {
      state.quotas.chargeResults(signed, unpaidCount);
    } else {
      state.quotas.restoreResults(-unpaidCount);
    }
  }

  private void applyRows(Request request, int senderIndex) {
    List<Result.RowOutcome> outcomes = new ArrayList<>();
    UUID nonce = state.hasFormatFiveRules() ? request.computeSplitNonce() : null;
    for (Request row : request.listRowRequests()) {
      state.consumeId(row, ReplayWindow.computeFingerprint(row));
      Action.Transfer transfer = (Action.Transfer) row.action();
      Reason reason = context.rules.checkRecipient(transfer.recipient());
      if (reason == null) {
        outcomes.add(new Result.RowOutcome(null, applyTransfer(row, senderIndex, transfer, nonce)));
      } else {
        log.appendResult(new Result.Rejection(row, reason));
        outcomes.add(new Result.RowOutcome(reason, 0));
      }
    }
    log.appendResult(new Result.RowOutcomes(request, List.copyOf(outcomes)));
  }

  /** Returns the debit's channel sequence. */
  private long applyTransfer(
      Request request, int senderIndex, Action.Transfer transfer, @Nullable UUID nonce) {
    long fee = context.getFee();
    long amount = transfer.amount();
    Address recipient = transfer.recipient();
    String memo = transfer.memo();
    UUID id = request.id();
    if (recipient.ledger() == state.ledgerId) {
      log.postEntry(senderIndex, EntryType.DEBIT, amount, fee, id, recipient, 0, memo);
      log.postEntry(
          wallets.findIndex(recipient.key()),
          EntryType.CREDIT,
          amount,
          0,
          id,
          request.wallet(),
          0,
          memo);
      RequestTerms terms = transfer.terms();
      if (terms != null) {
        context.recordRequestPayment(
            terms,
            new Result.RequestPayment(
                recipient.key(),
                terms.computeRequestId(recipient, amount, memo),
                request.wallet(),
                id));
      }
      context.earnFee(fee);
      return 0;
    }
    long sequence =
        context.sendMessage(
            recipient.ledger(),
            new ChannelMessage.Credit(
                request.wallet().key(),
                recipient.key(),
                id,
                amount,
                memo,
                state.isFormatOne() ? 0 : state.chainHeight,
                transfer.terms(),
                nonce,
                state.hasFormatFiveRules()
                    && request.grant() != null
                    && request.grant().isFinal()));
    state.accounting.bookDebit(amount + fee);
    log.postEntry(senderIndex, EntryType.DEBIT, amount, fee, id, recipient, sequence, memo);
    return sequence;
  }

  private void applyWithdrawal(Request request, int walletIndex, Action.Withdraw withdrawal) {
    long amount = withdrawal.amount();
    state.accounting.bookWithdrawal(amount);
    Address account = new Address(state.ledgerId, withdrawal.account());
    log.postEntry(walletIndex, EntryType.WITHDRAWAL, amount, 0, request.id(), account, 0, "");
  }

  private void applyEnrollment(Request request, int operatorIndex, Action.Enroll enrollment) {
    long amount = enrollment.amount();
    int customerIndex = wallets.openIfAbsent(enrollment.customer());
    wallets.markEnrolled(customerIndex);
    Address customer = new Address(state.ledgerId, enrollment.customer());
    log.postEntry(operatorIndex, EntryType.DEBIT, amount, 0, request.id(), customer, 0, "");
    log.postEntry(
        customerIndex, EntryType.CREDIT, amount, 0, request.id(), request.wallet(), 0, "");
  }

  private void applyRelease(Request request, int walletIndex, long amount) {
    state.accounting.bookRelease(request.wallet().key(), amount);
    log.postEntry(walletIndex, EntryType.LIQUIDITY_RELEASE, amount, 0, request.id(), null, 0, "");
  }

  private void applyKeyChange(SignedRequest signed, int walletIndex, Action.KeyChange change) {
    Request request = signed.request();
    WalletKeys keys = wallets.getKeys(request.wallet().key());
    PublicKey key = change.key();
    if (change instanceof Action.SetSigningKey && !key.equals(keys.signingKey())) {
      ReplacedKeys.recordReplacement(state, request.wallet().key(), keys.signingKey());
    }
    if (change instanceof Action.SetSigningKey) {
      boolean isRecovery = signed.getSigner().equals(keys.recoveryKey());
      GrantExecutor.onSigningKeySet(state, walletIndex, isRecovery);
      NoticeSlots.recordInstallation(state, request.wallet().key(), key, isRecovery);
    }
    WalletKeys newKeys =
        switch (change) {
          // Whoever stole the old key may have issued view keys.
          case Action.SetSigningKey _ -> new WalletKeys(key, keys.recoveryKey(), List.of());
          case Action.SetRecoveryKey _ -> new WalletKeys(keys.signingKey(), key, keys.viewKeys());
          case Action.AddViewKey _, Action.AddLedgerViewKey _ -> setViewKey(keys, key, true);
          case Action.RemoveViewKey _ -> setViewKey(keys, key, false);
        };
    // The entry belongs to the feed of a key that it adds, and to those of the keys that it
    // revokes.
    if (change.getEntryType() == EntryType.VIEW_KEY_ADDED) {
      state.feeds.chargeKey(walletIndex, key);
      wallets.setKeys(walletIndex, newKeys);
    }
    if (change instanceof Action.AddLedgerViewKey) {
      state.feeds.addLedgerViewKey(request.wallet().key(), key);
    }
    Address keyAddress = new Address(state.ledgerId, key);
    log.postEntry(
        walletIndex,
        change.getEntryType(),
        0,
        0,
        request.id(),
        keyAddress,
        0,
        change.getEntryMemo());
    wallets.setKeys(walletIndex, newKeys);
    state.feeds.retainLedgerViewKeys(request.wallet().key(), newKeys.viewKeys());
  }

  static WalletKeys setViewKey(WalletKeys keys, PublicKey key, boolean isPresent) {
    List<PublicKey> viewKeys = new ArrayList<>(keys.viewKeys());
    viewKeys.remove(key);
    if (isPresent) {
      viewKeys.add(key);
    }
    return new WalletKeys(keys.signingKey(), keys.recoveryKey(), List.copyOf(viewKeys));
  }
}
