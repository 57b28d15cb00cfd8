package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.client.FakeNetwork.createProblem;

import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;

/** The chain is down and no call is escalated, so only routing can complete these payments. */
class FailoverTest extends NetworkFixture {
  private final Queue<String> contactedUrls = new ConcurrentLinkedQueue<>();

  @BeforeEach
  void stopChain() {
    openClient(
        LONG_BLOCK_MS,
        ClientOptions.DEFAULTS.withListener(
            new CallListener() {
              @Override
              public void onSend(String nodeUrl, LedgerCall call) {
                contactedUrls.add(nodeUrl);
              }
            }));
    assertCompleted(sendPayments(1));
    network.chainDown = true;
    contactedUrls.clear();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void followsAndRemembersTheSuccessorOfAKilledLeader(int ledger) {
    network.stopNode(ledger);
    network.leaders.put(ledger, 3);
    assertCompleted(sendPayments(20));

    contactedUrls.clear();
    assertCompleted(sendPayments(1));
    assertThat(contactedUrls)
        .containsExactlyInAnyOrder(network.getNodeUrl(3), network.getNodeUrl(1 - ledger));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void probesWithOneCallWhileTheLeaderIsSilentAndThenMovesAll(int ledger) {
    network.behaviors.put(ledger, _ -> null);
    long startNs = System.nanoTime();
    List<CompletableFuture<RequestResult>> results = sendPayments(200);
    waitUntil(() -> countCallsToMembers() >= 4);
    assertThat(countCallsToMembers())
        .isLessThanOrEqualTo(1 + (System.nanoTime() - startNs) / LeaderTracker.PROBE_INTERVAL_NS);

    network.leaders.put(ledger, 4);
    assertCompleted(results);
  }

  @Test
  void cachedReadsOfALeaderWithoutItsQuorumDoNotPreventProbes() {
    network.behaviors.put(
        0, call -> call.call() instanceof Call.Read ? network.answerHonestly(call) : null);
    network.leaders.put(0, 2);
    List<CompletableFuture<RequestResult>> results = sendPayments(1);
    waitUntil(() -> wallet.getCachedBalance().join() != null && results.getFirst().isDone());
    assertCompleted(results);
  }

  @Test
  void watchMovesToTheSuccessorOfASilentLeader() {
    network.behaviors.put(
        0, call -> call.call() instanceof Call.Read ? network.answerHonestly(call) : null);
    CompletableFuture<Long> sequence = new CompletableFuture<>();
    CompletableFuture<?> stream =
        wallet.followHistory(1, entry -> sequence.complete(entry.sequence()));
    waitUntil(
        () -> network.receivedCalls.stream().anyMatch(call -> call.call() instanceof Call.Watch));
    network.behaviors.put(0, _ -> null);
    network.leaders.put(0, 2);
    source.appendCredits(SENDER.getPublicKey(), 1);
    assertThat(sequence).succeedsWithin(Duration.ofSeconds(60)).isEqualTo(2L);
    assertThat(stream.cancel(false)).isTrue();
  }

  @Test
  void pausesWithoutBackingOffWhileHintsNameTheKilledLeader() {
    network.stopNode(0);
    long startNs = System.nanoTime();
    List<CompletableFuture<RequestResult>> results = sendPayments(1);
    // Exponential backoff would need minutes for this many attempts.
    waitUntil(() -> contactedUrls.size() >= 40);
    assertPaced(startNs);
    network.leaders.put(0, 2);
    assertCompleted(results);
  }

  @Test
  void pacesACycleOfRedirects() {
    List.of(0, 3, 4).forEach(node -> network.behaviors.put(node, _ -> network.createRedirect(2)));
    long startNs = System.nanoTime();
    List<CompletableFuture<RequestResult>> results = sendPayments(1);
    waitUntil(() -> contactedUrls.size() >= 30);
    assertPaced(startNs);
    network.behaviors.clear();
    assertCompleted(results);
  }

  @Test
  void ignoresARedirectToANodeThatIsNoParticipant() {
    network.behaviors.put(0, _ -> network.createRedirect(5));
    network.leaders.put(0, 3);
    assertCompleted(sendPayments(1));
    assertThat(contactedUrls).doesNotContain(network.getNodeUrl(5));
  }

  @Test
  void leavesAParticipantThatNamesItselfAsLeaderAndThenHoldsCalls() {
    network.stopNode(0);
    network.behaviors.put(2, _ -> network.createRedirect(3));
    network.behaviors.put(3, _ -> null);
    network.leaders.put(0, 4);
    assertCompleted(sendPayments(5));
  }

  @Test
  void leavesALeaderThatOnlyClaimsOverload() {
    Answer overloaded = createProblem(ProblemCode.OVERLOADED);
    network.behaviors.put(0, _ -> overloaded);
    network.leaders.put(0, 4);
    assertCompleted(sendPayments(3 * CallWindow.MIN_LIMIT));
  }

  private void assertPaced(long startNs) {
    long attemptCount = contactedUrls.size();
    long intervalCount = 1 + (System.nanoTime() - startNs) / LeaderTracker.PROBE_INTERVAL_NS;
    assertThat(attemptCount).isLessThanOrEqualTo(7 * intervalCount);
  }

  private long countCallsToMembers() {
    List<String> memberUrls = IntStream.of(2, 3, 4).mapToObj(network::getNodeUrl).toList();
    return contactedUrls.stream().filter(memberUrls::contains).count();
  }

  private List<CompletableFuture<RequestResult>> sendPayments(int count) {
    return IntStream.range(0, count).mapToObj(_ -> wallet.sendPayment(RECIPIENT, 5, "")).toList();
  }

  private void assertCompleted(List<CompletableFuture<RequestResult>> results) {
    assertThat(results).extracting(result -> result.join().status()).containsOnly(Status.COMPLETED);
    assertThat(network.receivedCalls).noneMatch(LedgerCall::escalate);
  }
}
