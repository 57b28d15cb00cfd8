package org.tarnwell.client;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.tarnwell.client.LedgerRoute.Node;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.wallet.Address;

/**
 * Asks the current members whether one wallet is open. Neither answer has a proof, so each needs a
 * majority.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class OpenCheck {
  private final LedgerCaller caller;
  private final Address wallet;
  private final Map<Node, Boolean> votes = new ConcurrentHashMap<>();
  private final Set<Node> outstanding = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Boolean> verdict = new CompletableFuture<>();

  OpenCheck(LedgerCaller caller, Address wallet) {
    this.caller = caller;
    this.wallet = wallet;
  }

  /** Blocks a virtual thread. Call it once. */
  boolean awaitVerdict(long deadlineNs) throws InterruptedException {
    LedgerDirectory directory = caller.getDirectory(wallet.ledger());
    try {
      while (true) {
        askMembers(caller.getChain().retryQuery(directory::getRoute, deadlineNs));
        long waitNs =
            Math.min(
                caller.getTiming().getStatementPollIntervalNs(), deadlineNs - System.nanoTime());
        Scheduler.awaitResult(
            verdict.copy().completeOnTimeout(false, waitNs, TimeUnit.NANOSECONDS));
        if (verdict.isDone()) {
          return verdict.join();
        }
        if (System.nanoTime() - deadlineNs >= 0) {
          throw new ClientException(
              ProblemCode.TIMEOUT,
              "timed out waiting for a majority of the members of ledger=" + wallet.ledger());
        }
        directory.refreshRoute();
      }
    } finally {
      Scheduler.abandonFuture(verdict);
    }
  }

  private void askMembers(LedgerRoute route) {
    EpochRecord epoch = route.getCurrentEpoch();
    List<Node> members =
        route.members().stream().filter(member -> epoch.findSeat(member.id()) != null).toList();
    Call call = new Call.CheckOpen(wallet.key());
    for (Node member : members) {
      if (outstanding.add(member)) {
        caller.sendAttempt(
            member.url(),
            new NodeBatcher.Attempt(
                caller.createCall(route, member, true, call, CredentialSource.NONE),
                verdict,
                answer -> {
                  recordAnswer(member, answer, members, epoch.getThresholds().majority());
                  outstanding.remove(member);
                }));
      }
    }
  }

  private void recordAnswer(Node member, Answer answer, List<Node> members, int majority) {
    Boolean isOpen = answer instanceof Answer.Head;
    if (isOpen
        || (answer instanceof Answer.Problem problem && problem.code() == ProblemCode.NOT_FOUND)) {
      votes.put(member, isOpen);
      if (members.stream().map(votes::get).filter(isOpen::equals).count() >= majority) {
        verdict.complete(isOpen);
      }
    }
  }
}
