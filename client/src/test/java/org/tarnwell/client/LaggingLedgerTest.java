package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.SignedRequest;

/** The mock chain has the height of ledger 0, and ledger 1 stays at LEDGER_HEIGHT. */
class LaggingLedgerTest extends NetworkFixture {
  private static final long LEDGER_HEIGHT = 100;
  private static final List<Integer> PARTICIPANTS = List.of(1, 2, 3, 4);

  /** Longer than one check for a lag. */
  private static final Duration STALL_DURATION = Duration.ofSeconds(5);

  private Wallet openPayer(int lagBlocks) {
    for (int node : PARTICIPANTS) {
      network.behaviors.put(
          node,
          call ->
              isTooFar(call)
                  ? FakeNetwork.createProblem(ProblemCode.EXPIRY_TOO_FAR)
                  : network.answerByRole(node, call));
    }
    source.chainHeight = LEDGER_HEIGHT + lagBlocks;
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS);
    return client.getWallet(1, SENDER);
  }

  private static boolean isTooFar(LedgerCall call) {
    return (call.call() instanceof Call.Submit submit
            && submit.request().request().expiry() > LEDGER_HEIGHT + Limits.MAX_EXPIRY_BLOCKS)
        || (call.credential() instanceof Credential.Reader reader
            && reader.expiry() > LEDGER_HEIGHT + Credential.Reader.MAX_LIFETIME_BLOCKS);
  }

  @ParameterizedTest
  @ValueSource(ints = {35, 100, 1000})
  void paymentsCompleteAndAnIdPaysOnce(int lagBlocks) {
    assertThat(openPayer(lagBlocks).sendPayment(RECIPIENT, 5, "").join().status())
        .isEqualTo(Status.COMPLETED);
    RequestResult first = openPayer(lagBlocks).sendPayment(ID, RECIPIENT, 5, "").join();
    assertThat(first.status()).isEqualTo(Status.COMPLETED);

    assertThat(openPayer(lagBlocks).sendPayment(ID, RECIPIENT, 5, "").join()).isEqualTo(first);

    assertThat(listSubmissions().filter(sent -> sent.request().id().equals(ID)).distinct())
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 35, 1000})
  void batchCompletes(int lagBlocks) {
    List<Payment> rows = List.of(new Payment(RECIPIENT, 5, ""), new Payment(RECIPIENT, 6, ""));

    assertThat(openPayer(lagBlocks).sendBatch("payroll", rows, (_, _) -> {}).join())
        .map(RequestResult::status)
        .containsExactly(Status.COMPLETED, Status.COMPLETED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void paymentsThatStartDuringAStallComplete(boolean servesHeads) throws InterruptedException {
    Wallet payer = openPayer(35);
    var runningBehaviors = Map.copyOf(network.behaviors);
    replaceHeads(servesHeads ? createHead() : FakeNetwork.createProblem(ProblemCode.TIMEOUT));
    var withNewId = payer.sendPayment(RECIPIENT, 5, "");
    var withChosenId = payer.sendPayment(ID, RECIPIENT, 5, "");
    Thread.sleep(STALL_DURATION);
    assertThat(listSubmissions()).isEmpty();

    network.behaviors.putAll(runningBehaviors);

    assertThat(withNewId.join().status()).isEqualTo(Status.COMPLETED);
    assertThat(withChosenId.join().status()).isEqualTo(Status.COMPLETED);
    assertThat(listSubmissions().distinct()).hasSize(2);
  }

  @Test
  void repeatFindsItsOutcomeDuringAStall() {
    RequestResult first = openPayer(35).sendPayment(ID, RECIPIENT, 5, "").join();
    assertThat(first.status()).isEqualTo(Status.COMPLETED);
    Wallet payer = openPayer(35);
    replaceHeads(createHead());

    assertThat(payer.sendPayment(ID, RECIPIENT, 5, "").join()).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 360, 1000})
  void nodesAcceptTheCredentialHeight(int lagBlocks) {
    openPayer(lagBlocks);

    long height = client.chooseCredentialHeight(1, LEDGER_HEIGHT + lagBlocks).join();

    assertThat(Credential.Reader.computeExpiry(height))
        .isBetween(LEDGER_HEIGHT + 180, LEDGER_HEIGHT + Credential.Reader.MAX_LIFETIME_BLOCKS);
  }

  @Test
  void expiryWithoutAHeaderFollowsTheChainAndLeavesTheIdUsable() {
    Wallet payer = openPayer(35);
    var runningBehaviors = Map.copyOf(network.behaviors);
    replaceHeads(FakeNetwork.createProblem(ProblemCode.TIMEOUT));
    SignedRequest prepared =
        payer.prepareRequest(ID, new Action.Transfer(RECIPIENT, 5, 1, "")).join();
    network.behaviors.putAll(runningBehaviors);

    assertThat(prepared.request().expiry())
        .isBetween(LEDGER_HEIGHT + 35, LEDGER_HEIGHT + 35 + Limits.MAX_EXPIRY_BLOCKS);
    assertThat(payer.sendPayment(ID, RECIPIENT, 5, "").join().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void credentialHeightWithoutAHeaderFollowsTheChain() {
    openPayer(1000);
    replaceHeads(FakeNetwork.createProblem(ProblemCode.TIMEOUT));

    long height = client.chooseCredentialHeight(1, LEDGER_HEIGHT + 1000).join();

    assertThat(height).isEqualTo(LEDGER_HEIGHT + 1000);
  }

  private void replaceHeads(Answer answer) {
    for (int node : PARTICIPANTS) {
      var behavior = Objects.requireNonNull(network.behaviors.get(node));
      network.behaviors.put(
          node, call -> call.call() instanceof Call.GetHead ? answer : behavior.apply(call));
    }
  }

  @Test
  void stalledLedgerLowersNoExpiry() {
    Answer head = createHead();
    PARTICIPANTS.forEach(node -> network.behaviors.put(node, _ -> head));
    source.chainHeight = 200;
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(STALL_DURATION));

    assertThat(client.chooseExpiry(1).join()).isGreaterThanOrEqualTo(230);
  }

  @Test
  void transferIsCreatedWithoutAHeadOfItsStalledLedger() {
    Answer head = createHead();
    AtomicInteger callCount = new AtomicInteger();
    for (int node : PARTICIPANTS) {
      network.behaviors.put(
          node,
          _ -> {
            callCount.incrementAndGet();
            return head;
          });
    }
    source.chainHeight = 200;
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(STALL_DURATION));
    Wallet payingWallet = client.getWallet(1, KeyFiles.generateSeed());

    assertThat(
            payingWallet
                .createTransfer(new Payment(KeyFile.generateKey(1).getAddress(), 5, ""))
                .join())
        .hasFieldOrPropertyWithValue("amount", 5L);
    assertThat(callCount).hasValue(0);
  }

  @Test
  void replayedHeadsLowerNoExpiry() {
    for (int node : List.of(1, 2)) {
      Answer head = createHead();
      network.behaviors.put(node, _ -> head);
    }
    network.ledgers.forEach(ledger -> ledger.chainHeight = 200);

    assertThat(client.chooseExpiry(1).join()).isGreaterThanOrEqualTo(230);
  }

  private Answer createHead() {
    return new Answer.Head(
        network.ledgers.get(1).saveHeader(Hash.ZERO, Hash.ZERO, Hash.ZERO).certificate());
  }
}
