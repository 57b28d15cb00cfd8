package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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

/** The mock chain has the height of ledger 0, and ledger 1 stays at LEDGER_HEIGHT. */
class LaggingLedgerTest extends NetworkFixture {
  private static final long LEDGER_HEIGHT = 100;
  private static final List<Integer> PARTICIPANTS = List.of(1, 2, 3, 4);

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

  @Test
  void stalledLedgerLowersNoExpiry() {
    Answer head = createHead();
    PARTICIPANTS.forEach(node -> network.behaviors.put(node, _ -> head));
    source.chainHeight = 200;

    assertThat(client.chooseExpiry(1).join()).isGreaterThanOrEqualTo(230);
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
