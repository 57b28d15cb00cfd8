package org.tarnwell.protocol.verification;

import static org.tarnwell.protocol.verification.VerificationException.requireEqual;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.WalletState;

/** Verifies balances and history pages. Failures throw {@link VerificationException}. */
public final class PageChecks {
  private PageChecks() {}

  /** Verifies that page has the state and exactly the entries that read asks of ledger. */
  public static void verifyRead(
      ProofVerifier proofs, int ledger, Call.Read read, Answer.WalletPage page) {
    UUID nonce = read.nonce();
    if (nonce != null) {
      verifyNonce(nonce, page.noncePath(), page.header());
    }
    long sequence = page.state().sequence();
    long after =
        read.after() == Call.Read.LATEST ? Math.max(0, sequence - read.limit()) : read.after();
    requireEqual(
        "entry count", Math.clamp(sequence - after, 0, read.limit()), page.entries().size());
    verifyPage(proofs, ledger, read.wallet(), after, page);
  }

  /** Verifies that the header commits to nonce, and so is newer than the read. */
  static void verifyNonce(UUID nonce, @Nullable MerklePath noncePath, HeaderProof header) {
    if (noncePath == null) {
      throw new VerificationException("page has no noncePath for nonce=" + nonce);
    }
    requireEqual(
        "root of noncePath",
        header.getHeader().readsRoot(),
        noncePath.computeRoot(Hashing.hashRecord(new ReadNonce(nonce))));
  }

  /** Verifies that page has at least one entry, and starts right after the watch's cursor. */
  public static void verifyWatch(
      ProofVerifier proofs, int ledger, Call.Watch watch, Answer.WalletPage page) {
    if (page.entries().isEmpty()) {
      throw new VerificationException("page has no entry past after=" + watch.after());
    }
    verifyPage(proofs, ledger, watch.wallet(), watch.after(), page);
  }

  /** Verifies that entry follows previous in the hash chain and in the running balance. */
  public static void verifySuccessor(Result.WalletEntry previous, Result.WalletEntry entry) {
    requireEqual("entry.previous", previous.computeLinkHash(), entry.previous());
    long change = entry.amount() + entry.fee();
    requireEqual(
        "entry.balance",
        previous.balance() + (entry.type().isOutflow() ? -change : change),
        entry.balance());
  }

  private static void verifyPage(
      ProofVerifier proofs, int ledger, PublicKey wallet, long after, Answer.WalletPage page) {
    WalletState state = page.state();
    requireEqual("state.key", wallet, state.key());
    requireEqual(
        "root of statePath",
        page.header().getHeader().stateRoot(),
        page.statePath().computeRoot(Hashing.hashRecord(state)));
    Result.WalletEntry last = null;
    long expectedSequence = after;
    for (Result.WalletEntry entry : page.entries()) {
      requireEqual("entry.wallet", wallet, entry.wallet());
      requireEqual("entry.sequence", ++expectedSequence, entry.sequence());
      if (last != null) {
        verifySuccessor(last, entry);
      } else if (after == 0) {
        requireEqual("entry.previous", Hash.ZERO, entry.previous());
      }
      last = entry;
    }
    proofs.verifyHeader(ledger, page.header());
    if (last == null) {
      return;
    }
    if (last.sequence() >= state.sequence()) {
      requireEqual("hash of the last entry", state.head(), last.computeLinkHash());
      requireEqual("balance of the last entry", state.balance(), last.balance());
      return;
    }
    ResultProof anchor = page.anchor();
    if (anchor == null || !anchor.result().computeHash().equals(last.computeHash())) {
      throw new VerificationException(
          "page has no anchor for its last entry at sequence=" + last.sequence());
    }
    proofs.verifyResult(ledger, anchor);
  }
}
