package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.wallet.Grant;
import org.tarnwell.protocol.wallet.GrantTerms;

/** The first epoch's members answer from a branch of their own, with valid proofs. */
class EndedEpochAnswersTest extends NetworkFixture {
  private static final MerklePath EMPTY_PATH = new MerklePath(0, List.of());

  private FakeNetwork branch;

  @BeforeEach
  void createBranch() throws IOException {
    branch = new FakeNetwork();
    branch.ledgers.getFirst().timeMillis++;
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(3)));
    source.appendCredits(SENDER.getPublicKey(), 500);
  }

  @AfterEach
  void closeBranch() {
    branch.close();
  }

  private static Answer proveGrant(FakeLedger ledger, Call.GetGrant call, PublicKey key) {
    GrantTerms terms = GrantTerms.createGrant(key, 500);
    Grant grant = new Grant(call.wallet(), call.grantId(), terms, 0, 500, 0, 0, 0, 0);
    Hash readsRoot = Hashing.hashRecord(new ReadNonce(call.nonce()));
    return new Answer.ProvenGrant(
        grant,
        EMPTY_PATH,
        EMPTY_PATH,
        ledger.saveHeader(Hash.ZERO, Hashing.hashRecord(grant), readsRoot),
        EMPTY_PATH);
  }

  private Answer answerFromBranch(int node, LedgerCall call) {
    return switch (call.call()) {
      case Call.GetCommit _ -> network.answerByRole(node, call);
      case Call.GetGrant get ->
          proveGrant(branch.ledgers.getFirst(), get, RECIPIENT_KEY.getPublicKey());
      default -> branch.answerHonestly(call);
    };
  }

  private void serveBranch() {
    for (int node = 0; node < FakeLedger.NODES.size(); node++) {
      int nodeId = node;
      network.behaviors.put(node, call -> answerFromBranch(nodeId, call));
    }
  }

  private CompletableFuture<?> readGrant() {
    return client.getGrantee(wallet.getAddress(), ID, RECIPIENT_KEY).readGrant();
  }

  @ParameterizedTest
  @ValueSource(strings = {"balance", "grants", "grant", "head"})
  void answerOfAnEndedEpochNeedsTheCurrentMembers(String kind) {
    Supplier<CompletableFuture<?>> read =
        () ->
            switch (kind) {
              case "balance" -> wallet.getBalance();
              case "grants" -> wallet.getGrants().readGrants();
              case "grant" -> readGrant();
              default -> client.getHead(0);
            };
    serveBranch();
    assertThat(read.get().join()).isNotNull();
    source.startEpoch(0, List.of(1, 4, 5));
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(3)));
    assertFailsWith(read.get(), ProblemCode.TIMEOUT);
  }

  @Test
  void firstCallAfterAnIdlePeriodLearnsOfTheHandover() throws InterruptedException {
    client.getRoute(0).join();
    source.startEpoch(0, List.of(1, 4, 5));
    source.chainHeight += 3;
    serveBranch();
    Thread.sleep(3L * SHORT_BLOCK_MS);
    network.chainDelay = Duration.ofMillis(200);
    assertFailsWith(wallet.getBalance(), ProblemCode.TIMEOUT);
  }

  @Test
  void validProofOfAnotherKeysGrantIsRefused() {
    for (int node = 0; node < FakeLedger.NODES.size(); node++) {
      network.behaviors.put(
          node, call -> proveGrant(source, (Call.GetGrant) call.call(), SENDER.getPublicKey()));
    }
    assertFailsWith(readGrant(), ProblemCode.TIMEOUT);
    assertThat(client.getGrantee(wallet.getAddress(), ID, SENDER).readGrant().join()).isPresent();
  }
}
