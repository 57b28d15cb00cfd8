package org.tarnwell.client;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.verification.AbsenceBound;

/**
 * Finds the outcomes that a repair has left after an unused id (docs/client-operations.md,
 * "Sequences of ids"). Thread-safe. Its methods block a virtual thread.
 */
final class GapScanner {
  /** Per channel, because a scan waits while its channel is held. */
  static final int MAX_CONCURRENT_SCANS = 16;

  private record Channel(int ledger, @Nullable Integer counterparty) {}

  /** hasDeclaredBase fails if the members' statements do not decide it. */
  private record Poll(long chainHeight, CompletableFuture<Boolean> hasDeclaredBase) {}

  private final MemberPoller poller;
  private final Map<Integer, Poll> pollsByLedger = new ConcurrentHashMap<>();
  private final Map<Channel, Semaphore> permitsByChannel = new ConcurrentHashMap<>();

  GapScanner(MemberPoller poller) {
    this.poller = poller;
  }

  /** Returns false only on proof that ledger has no declared base through chainHeight. */
  @SuppressWarnings("FutureReturnValueIgnored")
  boolean mayHaveGaps(int ledger, long chainHeight) throws InterruptedException {
    Poll created = new Poll(chainHeight, new CompletableFuture<>());
    Poll poll =
        pollsByLedger.merge(
            ledger,
            created,
            (cached, _) ->
                cached.chainHeight < chainHeight
                        || cached.hasDeclaredBase.isCompletedExceptionally()
                    ? created
                    : cached);
    if (poll.equals(created)) {
      poller
          .pollMembers(
              ledger,
              _ -> new Call.GetDeclaration(),
              CredentialSource.NONE,
              (tally, _, _) -> {
                if (tally.confirmsDeclaration(true, 0)) {
                  poll.hasDeclaredBase.complete(true);
                } else if (tally.confirmsDeclaration(false, chainHeight)) {
                  poll.hasDeclaredBase.complete(false);
                }
              })
          .thenAccept(poll.hasDeclaredBase::completeExceptionally);
    }
    return Scheduler.awaitResult(poll.hasDeclaredBase.exceptionally(_ -> true));
  }

  /**
   * Returns the outcomes of the supplied ids, in their order.
   *
   * @param counterparty the ledger whose repair could still use an id, if it must be awaited
   */
  Map<UUID, Answer.Outcome> findOutcomes(
      WalletReader wallet,
      Supplier<List<UUID>> ids,
      long minChainHeight,
      @Nullable Integer counterparty,
      long deadlineNs)
      throws InterruptedException {
    int ledger = wallet.address().ledger();
    Semaphore permits =
        permitsByChannel.computeIfAbsent(
            new Channel(ledger, counterparty), _ -> new Semaphore(MAX_CONCURRENT_SCANS, true));
    if (!permits.tryAcquire(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)) {
      throw new ClientException(
          ProblemCode.TIMEOUT, "timed out waiting for earlier lookups on ledger=" + ledger);
    }
    try {
      AbsenceBound bound =
          new AbsenceBound(minChainHeight, peer -> Objects.equals(counterparty, peer));
      return Scheduler.awaitResult(wallet.outcomes().findOutcomes(ids.get(), bound, deadlineNs));
    } finally {
      permits.release();
    }
  }
}
