package org.tarnwell.client;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.LedgerRoute.Node;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.EpochRecord;

/** Sends a call whose answer proves nothing to the current members, until a majority agrees. */
@SuppressWarnings("FutureReturnValueIgnored")
final class MemberVote {
  private final LedgerCaller caller;
  private final int ledger;
  private final Call call;
  private final Function<Answer, @Nullable Boolean> readVote;
  private final Map<Node, Boolean> votes = new ConcurrentHashMap<>();
  private final Set<Node> outstanding = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Boolean> verdict = new CompletableFuture<>();

  /** readVote returns null for an answer that does not count. */
  MemberVote(
      LedgerCaller caller, int ledger, Call call, Function<Answer, @Nullable Boolean> readVote) {
    this.caller = caller;
    this.ledger = ledger;
    this.call = call;
    this.readVote = readVote;
  }

  /** Ends the vote, because another source has decided it. */
  void setVerdict(boolean value) {
    verdict.complete(value);
  }

  /** Blocks a virtual thread. Call it once. */
  boolean awaitVerdict(long deadlineNs) throws InterruptedException {
    LedgerDirectory directory = caller.getDirectory(ledger);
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
              "timed out waiting for a majority of the members of ledger=" + ledger);
        }
        directory.refreshOrRelayRoute();
      }
    } finally {
      Scheduler.abandonFuture(verdict);
    }
  }

  private void askMembers(LedgerRoute route) {
    EpochRecord epoch = route.getCurrentEpoch();
    List<Node> members =
        route.members().stream().filter(member -> epoch.findSeat(member.id()) != null).toList();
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
    Boolean vote = readVote.apply(answer);
    if (vote != null) {
      votes.put(member, vote);
      if (members.stream().map(votes::get).filter(vote::equals).count() >= majority) {
        verdict.complete(vote);
      }
    }
  }
}
