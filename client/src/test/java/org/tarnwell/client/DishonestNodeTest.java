package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.api.Statement;
import org.tarnwell.protocol.update.Receipt;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.VerificationException;

/** Answers of a dishonest minority, and of former members. */
class DishonestNodeTest extends NetworkFixture {
  @Test
  void differentProblemCodesDoNotAddUpToAMajority() {
    AtomicInteger escalationCount = new AtomicInteger();
    network.behaviors.put(0, _ -> FakeNetwork.createProblem(ProblemCode.UNAUTHORIZED));
    network.behaviors.put(2, _ -> FakeNetwork.createProblem(ProblemCode.UNAUTHORIZED));
    // Node 3 answers after node 2, and node 4 only once the client has asked node 3 again.
    network.behaviors.put(
        3,
        _ ->
            FakeNetwork.createProblem(
                escalationCount.incrementAndGet() == 1
                    ? ProblemCode.TIMEOUT
                    : ProblemCode.NOT_FOUND));
    network.behaviors.put(
        4,
        _ ->
            FakeNetwork.createProblem(
                escalationCount.get() < 3 ? ProblemCode.TIMEOUT : ProblemCode.UNAUTHORIZED));
    assertFailsWith(wallet.getBalance(), ProblemCode.UNAUTHORIZED);
  }

  /** The leader and member 2 lie. Member 3 lags, so it states an old absence and denies nothing. */
  @Test
  void liarsAndALaggingMemberDenyNoPaidRequestOrUsedId() {
    PaymentRequest request = network.createRequest(wallet.getAddress(), 100);
    client.getWallet(1, RECIPIENT_KEY).payRequest(request).join();
    wallet.sendPayment(ID, RECIPIENT, 5, "").join();
    for (int node : List.of(0, 2, 3)) {
      network.behaviors.put(
          node,
          call ->
              switch (call.call()) {
                case Call.GetAbsence get ->
                    FakeLedger.signStatement(
                        node, new Statement.Absence(wallet.getAddress(), 99, get.ids()));
                case Call.GetOutcome _ ->
                    FakeNetwork.createProblem(
                        node == 3 ? ProblemCode.TIMEOUT : ProblemCode.NOT_FOUND);
                default -> network.answerByRole(node, call);
              });
    }
    assertThat(wallet.findCredit(request.id(), null).join().amount()).isEqualTo(100);
    assertThat(wallet.checkPaymentId(ID, new Payment(RECIPIENT, 5, "")).join()).isPresent();
  }

  /** Leaves a client that has only stored routes, which are 60 blocks older than the ledger. */
  private void restartDuringChainOutage(Path routeDirectory) {
    ClientOptions options = ClientOptions.DEFAULTS.withRouteDirectory(routeDirectory);
    openClient(LONG_BLOCK_MS, options);
    client.prefetchRoutes().join();
    network.chainDown = true;
    source.chainHeight += 60;
    openClient(LONG_BLOCK_MS, options);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3, 4})
  void replayedHeadSetsNoExpiry(int replayingNode, @TempDir Path routeDirectory) {
    Answer oldHead = network.answerHonestly(new LedgerCall(0, false, new Call.GetHead(), null));
    network.behaviors.put(
        replayingNode,
        call ->
            call.call() instanceof Call.GetHead
                ? oldHead
                : network.answerByRole(replayingNode, call));
    restartDuringChainOutage(routeDirectory);
    client.getHead(0).join();
    assertThat(wallet.sendPayment(RECIPIENT, 5, "").join().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void outcomeOfAnOldPaymentSetsNoExpiry(@TempDir Path routeDirectory) {
    wallet.sendPayment(ID, RECIPIENT, 5, "").join();
    restartDuringChainOutage(routeDirectory);
    assertThat(wallet.getStatus(ID).join().status()).isEqualTo(Status.COMPLETED);
    assertThat(wallet.sendPayment(RECIPIENT, 5, "").join().status()).isEqualTo(Status.COMPLETED);
  }

  /** Ends the epoch of a payment, whose update only the former members 2 and 3 then vouch for. */
  private Receipt forgeReceiptOfEndedEpoch() {
    Receipt receipt = wallet.sendPayment(ID, RECIPIENT, 5, "").join().getReceipt();
    wallet.getBalance().join();
    source.startEpoch(0, List.of(1, 4, 5));
    for (int node : List.of(1, 4, 5)) {
      network.behaviors.put(
          node,
          call ->
              call.call() instanceof Call.GetCommit get
                  ? FakeLedger.signStatement(
                      node,
                      new Statement.Commit(new UpdateId(0, 1, get.height(), FakeLedger.NETWORK_ID)))
                  : network.answerByRole(node, call));
    }
    return receipt;
  }

  @Test
  void formerMembersForgeNoReceiptInTheFirstBlockAfterTheirEpoch() {
    Receipt receipt = forgeReceiptOfEndedEpoch();
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS);
    assertThatThrownBy(client.verifyReceipt(receipt)::join)
        .hasCauseInstanceOf(VerificationException.class);
  }

  @Test
  void formerMembersOfACachedRouteConfirmNoReceipt() {
    // The route stays cached for 2 s.
    openClient(2000, ClientOptions.DEFAULTS);
    Receipt receipt = forgeReceiptOfEndedEpoch();
    source.chainHeight += 31;
    assertThatThrownBy(client.verifyReceipt(receipt)::join)
        .hasCauseInstanceOf(VerificationException.class);
  }

  @Test
  void formerMembersForgeNoReceiptForAClientThatCannotReachTheChain() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(3)));
    Receipt receipt = forgeReceiptOfEndedEpoch();
    network.chainDown = true;
    assertThatThrownBy(client.verifyReceipt(receipt)::join)
        .hasCauseInstanceOf(ClientException.class);
  }
}
