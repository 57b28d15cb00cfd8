package org.tarnwell.protocol.verification;

import static org.tarnwell.protocol.verification.VerificationException.requireEqual;

import java.util.UUID;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Receipt;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;

/**
 * Binds saved results to requests, and credits to debits. Failures throw {@link
 * VerificationException}.
 */
public final class OutcomeChecks {
  private OutcomeChecks() {}

  /** Verifies the saved outcome of (wallet, id), with its credit if it is a local transfer. */
  public static void verifyOutcome(
      ProofVerifier proofs, Address wallet, UUID id, Answer.Outcome outcome) {
    Result result = outcome.proof().result();
    if (!isOutcomeOf(wallet, id, result)) {
      throw new VerificationException(
          "result is not the outcome of wallet=" + wallet + " id=" + id);
    }
    proofs.verifyResult(wallet.ledger(), outcome.proof());
    ResultProof credit = outcome.credit();
    boolean isLocalTransfer =
        result instanceof Result.Posting entry
            && entry.type() == EntryType.DEBIT
            && getRecipient(entry).ledger() == wallet.ledger();
    requireEqual("presence of a local credit", isLocalTransfer, credit != null);
    if (credit != null) {
      verifyCredit(proofs, outcome.proof(), credit);
    }
  }

  /**
   * Returns whether result answers the request (wallet, id). A CREDIT carries the id that its
   * sender chose, so it never answers a request of its recipient.
   */
  public static boolean isOutcomeOf(Address wallet, UUID id, Result result) {
    Request saved = result.findRequest();
    if (saved != null) {
      return saved.wallet().equals(wallet) && saved.id().equals(id);
    }
    return result instanceof Result.Posting entry
        && entry.wallet().equals(wallet.key())
        && entry.id().equals(id)
        && entry.type().isRequestOutcome();
  }

  /**
   * Returns whether the saved outcome of a request's id has the request's content; false is a
   * conflict. The expiry and maxFee are not content, and a cancellation conflicts with no action.
   */
  public static boolean hasSameContent(Request request, Result outcome) {
    Request saved = outcome.findRequest();
    if (saved != null) {
      // Before a grant exists, its payer can save a rejection under an id of its scope.
      return (saved.grant() == null) == (request.grant() == null)
          && (request.action() instanceof Action.Cancel
              || saved.action() instanceof Action.Cancel
              || removeMaxFee(saved.action()).equals(removeMaxFee(request.action())));
    }
    if (!(outcome instanceof Result.Posting entry)) {
      return false;
    }
    int ledger = request.wallet().ledger();
    Address counterparty = entry.counterparty();
    return switch (request.action()) {
      case Action.Open _ -> entry.type() == EntryType.OPEN;
      case Action.Transfer transfer ->
          isDebit(entry, transfer.recipient(), transfer.amount(), transfer.memo());
      case Action.Enroll enroll ->
          isDebit(entry, new Address(ledger, enroll.customer()), enroll.amount(), "");
      case Action.Withdraw withdraw ->
          entry.type() == EntryType.WITHDRAWAL
              && entry.amount() == withdraw.amount()
              && counterparty != null
              && counterparty.key().equals(withdraw.account());
      case Action.ReleaseLiquidity release ->
          entry.type() == EntryType.LIQUIDITY_RELEASE && entry.amount() == release.amount();
      case Action.KeyChange change ->
          entry.type() == change.getEntryType()
              && new Address(ledger, change.key()).equals(counterparty)
              && entry.memo().equals(change.getEntryMemo());
      case Action.Cancel _ -> true;
      case Action.MultiTransfer _, Action.GrantChange _ -> false;
    };
  }

  /** Returns whether the request or credit behind a verified outcome has nonce. */
  public static boolean hasNonce(ResultProof outcome, UUID nonce) {
    return outcome.path().siblings().indexOf(new Result.RequestNonce(nonce).computeHash()) == 0;
  }

  /** Returns whether a repair has marked the debit at path as one with any nonce. */
  public static boolean hasNonceMark(MerklePath path) {
    Hash zeroNonce = new Result.RequestNonce(new UUID(0, 0)).computeHash();
    return path.index() % 4 == 3
        && path.siblings().indexOf(Hashing.combineHashes(zeroNonce, zeroNonce)) == 1;
  }

  /** Verifies that decision is the destination's CREDIT or Refusal of an already verified debit. */
  public static void verifyDecision(ProofVerifier proofs, ResultProof debit, ResultProof decision) {
    if (!(decision.result() instanceof Result.Refusal refusal)) {
      verifyCredit(proofs, debit, decision);
      return;
    }
    Result.Posting debitEntry = getEntry("debit", EntryType.DEBIT, debit);
    requireEqual("refusal.source", debit.header().getHeader().ledger(), refusal.source());
    requireEqual(
        "refusal.channelSequence", debitEntry.channelSequence(), refusal.channelSequence());
    proofs.verifyResult(getRecipient(debitEntry).ledger(), decision);
  }

  /** Verifies that proof is the saved CREDIT or REFUND that call asks of ledger, and returns it. */
  public static Result.Posting verifyIncoming(
      ProofVerifier proofs, int ledger, Call.GetIncoming call, ResultProof proof) {
    Result.Posting entry = getEntry("result", call.type(), proof);
    requireEqual("entry.wallet", call.wallet(), entry.wallet());
    requireEqual("entry.id", call.id(), entry.id());
    if (call.counterparty() != null) {
      requireEqual("entry.counterparty", call.counterparty(), entry.counterparty());
    }
    proofs.verifyResult(ledger, proof);
    return entry;
  }

  /** Verifies that proof is the saved payment of wallet's payment request, and returns it. */
  public static Result.RequestPayment verifyRequestPayment(
      ProofVerifier proofs, Address wallet, UUID requestId, ResultProof proof) {
    if (!(proof.result() instanceof Result.RequestPayment payment)) {
      throw new VerificationException("result is not the payment of a payment request");
    }
    requireEqual("payment.wallet", wallet.key(), payment.wallet());
    requireEqual("payment.requestId", requestId, payment.requestId());
    proofs.verifyResult(wallet.ledger(), proof);
    return payment;
  }

  /** Verifies that proof is the saved RowOutcomes with wallet's rowId, and returns its request. */
  public static Request verifyRowOutcomes(
      ProofVerifier proofs, Address wallet, UUID rowId, ResultProof proof) {
    if (!(proof.result() instanceof Result.RowOutcomes outcomes)
        || outcomes.request().listRows().stream().noneMatch(row -> row.id().equals(rowId))) {
      throw new VerificationException("result is not the outcome of a row with id=" + rowId);
    }
    requireEqual("request.wallet", wallet, outcomes.request().wallet());
    proofs.verifyResult(wallet.ledger(), proof);
    return outcomes.request();
  }

  /** Verifies that receipt proves the debit and the credit of one transfer. */
  public static void verifyReceipt(ProofVerifier proofs, Receipt receipt) {
    requireEqual("receipt.version", Receipt.VERSION, receipt.version());
    proofs.verifyResult(receipt.debit().header().getHeader().ledger(), receipt.debit());
    verifyCredit(proofs, receipt.debit(), receipt.credit());
  }

  /** Returns the counterparty of a DEBIT entry. */
  public static Address getRecipient(Result.Posting debit) {
    Address recipient = debit.counterparty();
    if (recipient == null) {
      throw new VerificationException("debit has no counterparty");
    }
    return recipient;
  }

  private static void verifyCredit(
      ProofVerifier proofs, ResultProof debitProof, ResultProof creditProof) {
    Result.Posting debit = getEntry("debit", EntryType.DEBIT, debitProof);
    Result.Posting credit = getEntry("credit", EntryType.CREDIT, creditProof);
    Header debitHeader = debitProof.header().getHeader();
    Address recipient = getRecipient(debit);
    requireEqual("credit.wallet", recipient.key(), credit.wallet());
    requireEqual(
        "credit.counterparty",
        new Address(debitHeader.ledger(), debit.wallet()),
        credit.counterparty());
    requireEqual("credit.id", debit.id(), credit.id());
    requireEqual("credit.amount", debit.amount(), credit.amount());
    requireEqual("credit.memo", debit.memo(), credit.memo());
    requireEqual("credit.channelSequence", debit.channelSequence(), credit.channelSequence());
    if (recipient.ledger() == debitHeader.ledger()
        && !debitHeader.equals(creditProof.header().getHeader())) {
      throw new VerificationException(
          "debit and credit of a local transfer are under different headers");
    }
    proofs.verifyResult(recipient.ledger(), creditProof);
  }

  private static Result.Posting getEntry(String name, EntryType expectedType, ResultProof proof) {
    if (proof.result() instanceof Result.Posting entry && entry.type() == expectedType) {
      return entry;
    }
    throw new VerificationException(name + " is not a wallet entry of type=" + expectedType);
  }

  private static boolean isDebit(
      Result.Posting entry, Address recipient, long amount, String memo) {
    return entry.type() == EntryType.DEBIT
        && recipient.equals(entry.counterparty())
        && entry.amount() == amount
        && entry.memo().equals(memo);
  }

  private static Action removeMaxFee(Action action) {
    return switch (action) {
      case Action.Transfer transfer ->
          new Action.Transfer(
              transfer.recipient(), transfer.amount(), 0, transfer.memo(), transfer.terms());
      case Action.MultiTransfer multi ->
          new Action.MultiTransfer(
              multi.rows(), 0, multi.nonce(), multi.isAtomic(), multi.batchId());
      case Action.CreateGrant creation -> new Action.CreateGrant(creation.terms(), 0);
      default -> action;
    };
  }
}
