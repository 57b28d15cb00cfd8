package org.tarnwell.client;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.verification.PageChecks;
import org.tarnwell.protocol.verification.ProofVerifier;
import org.tarnwell.protocol.verification.VerificationException;

/** Verified reads of wallets. Methods that do not return a future block a virtual thread. */
final class HistoryReader {
  private static final int FIRST_SCAN_PAGE_ENTRIES = 64;

  private final LedgerCaller caller;
  private final ProofVerifier proofs;
  private final ChainClock clock;

  HistoryReader(LedgerCaller caller, ProofVerifier proofs, ChainClock clock) {
    this.caller = caller;
    this.proofs = proofs;
    this.clock = clock;
  }

  /** Fails with NOT_FOUND if a majority of the members does not know the wallet. */
  CompletableFuture<WalletView> readPage(
      WalletReader wallet, boolean linearizable, long after, int limit, long deadlineNs) {
    Call.Read read =
        new Call.Read(
            wallet.address().key(), linearizable ? UUID.randomUUID() : null, after, limit);
    return startRead(wallet, read, deadlineNs, answer -> verifyRead(wallet, read, answer));
  }

  /**
   * Returns the newest entries as of any header with chainHeight > expiry. The read is cached, so
   * members answer it even while a censor keeps their escalation slots full.
   */
  CompletableFuture<WalletView> readAfterExpiry(WalletReader wallet, long expiry, long deadlineNs) {
    Call.Read read =
        new Call.Read(wallet.address().key(), null, Call.Read.LATEST, FIRST_SCAN_PAGE_ENTRIES);
    return startRead(
        wallet,
        read,
        deadlineNs,
        answer -> {
          WalletView view = verifyRead(wallet, read, answer);
          if (view.header().chainHeight() <= expiry) {
            throw new ClientException(
                ProblemCode.UNAVAILABLE,
                "chainHeight=" + view.header().chainHeight() + " is not past expiry=" + expiry);
          }
          return view;
        });
  }

  private CompletableFuture<WalletView> startRead(
      WalletReader wallet, Call.Read read, long deadlineNs, AnswerHandler<WalletView> handler) {
    return caller.startCall(
        wallet.address().ledger(),
        read,
        wallet.credentials(),
        deadlineNs,
        handler.withDisposition(
            AnswerHandler.Disposition.FAIL_IF_CONFIRMED,
            ProblemCode.NOT_FOUND,
            ProblemCode.UNAUTHORIZED));
  }

  WalletView readLatest(WalletReader wallet, long deadlineNs) throws InterruptedException {
    return Scheduler.awaitResult(
        readPage(wallet, true, Call.Read.LATEST, FIRST_SCAN_PAGE_ENTRIES, deadlineNs));
  }

  /** Returns whether the whole history as of latest has an entry for the wallet's request id. */
  boolean containsRequest(WalletReader wallet, UUID id, WalletView latest, long deadlineNs)
      throws InterruptedException {
    List<Result.WalletEntry> entries = latest.entries();
    while (entries.stream()
        .noneMatch(entry -> OutcomeChecks.isOutcomeOf(wallet.address(), id, entry))) {
      if (entries.isEmpty() || entries.getFirst().sequence() == 1) {
        return false;
      }
      Result.WalletEntry oldest = entries.getFirst();
      int limit = (int) Math.min(Limits.MAX_HISTORY_PAGE_ENTRIES, oldest.sequence() - 1);
      Call.Read read =
          new Call.Read(wallet.address().key(), null, oldest.sequence() - 1 - limit, limit);
      entries =
          Scheduler.awaitResult(
              caller.startCall(
                  wallet.address().ledger(),
                  read,
                  wallet.credentials(),
                  deadlineNs,
                  answer -> {
                    // A cached page may be valid but older than latest; the link proves that none
                    // is skipped.
                    List<Result.WalletEntry> page = verifyRead(wallet, read, answer).entries();
                    VerificationException.requireEqual("entry count", limit, page.size());
                    PageChecks.verifySuccessor(page.getLast(), oldest);
                    return page;
                  }));
    }
    return true;
  }

  /**
   * Passes each entry past after to visitor, in order, until it returns true; returns that entry. A
   * watch cannot prove that nothing happened, so an unproductive one is followed by a linearizable
   * read.
   */
  Result.WalletEntry followUntil(
      WalletReader wallet, long after, long deadlineNs, Predicate<Result.WalletEntry> visitor)
      throws InterruptedException {
    long cursor = after;
    boolean caughtUp = false;
    while (true) {
      WalletView view = caughtUp ? watchWallet(wallet, cursor, deadlineNs) : null;
      if (view == null) {
        view =
            Scheduler.awaitResult(
                readPage(wallet, true, cursor, Limits.MAX_HISTORY_PAGE_ENTRIES, deadlineNs));
      }
      for (Result.WalletEntry entry : view.entries()) {
        if (visitor.test(entry)) {
          return entry;
        }
      }
      cursor = view.cursor();
      caughtUp = !view.hasMore();
    }
  }

  private @Nullable WalletView watchWallet(WalletReader wallet, long after, long deadlineNs)
      throws InterruptedException {
    Call.Watch watch = new Call.Watch(wallet.address().key(), after);
    long watchDeadlineNs = Math.min(deadlineNs, System.nanoTime() + caller.getTiming().blockNs());
    try {
      return Scheduler.awaitResult(
          caller.startCall(
              wallet.address().ledger(),
              watch,
              wallet.credentials(),
              watchDeadlineNs,
              answer -> {
                Answer.WalletPage page = AnswerHandler.requireType(Answer.WalletPage.class, answer);
                PageChecks.verifyWatch(proofs, wallet.address().ledger(), watch, page);
                return createView(page, after, false);
              }));
    } catch (ClientException exception) {
      return null;
    }
  }

  private WalletView verifyRead(WalletReader wallet, Call.Read read, Answer answer) {
    Answer.WalletPage page = AnswerHandler.requireType(Answer.WalletPage.class, answer);
    PageChecks.verifyRead(proofs, wallet.address().ledger(), read, page);
    return createView(page, read.after(), read.nonce() != null);
  }

  private WalletView createView(Answer.WalletPage page, long after, boolean linearizable) {
    Header header = page.header().getHeader();
    caller.recordCertificate(page.header().certificate());
    long cursor =
        !page.entries().isEmpty()
            ? page.entries().getLast().sequence()
            : after == Call.Read.LATEST ? page.state().sequence() : after;
    long ageBlocks = linearizable ? 0 : Math.max(0, clock.estimateHeight() - header.chainHeight());
    return new WalletView(page.state(), header, page.entries(), cursor, linearizable, ageBlocks);
  }
}
