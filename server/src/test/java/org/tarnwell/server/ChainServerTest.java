package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.server.testing.Polling.waitUntil;

import com.sun.net.httpserver.HttpServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.SignedFact;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.OrderRequest;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.chain.Overview;
import org.tarnwell.server.config.ChainConfig;
import org.tarnwell.server.testing.LoopThread;
import org.tarnwell.server.testing.Polling;

class ChainServerTest {
  @TempDir Path directory;

  private static Transaction createPayment(ServerFixture fixture, Signer signer) {
    OrderRequest order =
        new OrderRequest(
            fixture.accountSigner.getPublicKey(),
            new UUID(0, 1),
            Limits.MAX_EXPIRY_BLOCKS,
            new AccountOrder.Pay(fixture.chainSigner.getPublicKey(), 300));
    return new Transaction.SubmitOrder(order, signer.signRecord(order));
  }

  private static ChainFact fetchFact(ServerFixture fixture, String path) throws Exception {
    SignedFact signed =
        Json.readValue(SignedFact.class, fixture.sendGet(fixture.chainPort, path).body());
    assertThat(
            new Verifier(Ed25519.SCHEME, ServerFixture.NETWORK)
                .verifySignature(
                    fixture.chainSigner.getPublicKey(), (Record) signed.fact(), signed.signature()))
        .isTrue();
    return signed.fact();
  }

  @Test
  void nodeFollowsOneHistoryAcrossChainRestarts() throws Exception {
    try (ServerFixture fixture = new ServerFixture(directory, 5)) {
      LoopThread node = fixture.startNode();
      LoopThread chain = fixture.startChain();
      List<SignedBlock> blocks = fixture.node.blocks;
      node.runOnLoop(
          () -> fixture.node.host.submitTransaction(createPayment(fixture, fixture.accountSigner)));
      waitUntil(
          "the payment is in a block",
          () -> blocks.stream().anyMatch(block -> !block.block().transactions().isEmpty()));
      for (int extraBlocks : new int[] {3, 110, 3}) {
        chain.close();
        chain = fixture.startChain();
        int expectedHeight = blocks.size() + extraBlocks;
        waitUntil("the chain grows", () -> blocks.size() >= expectedHeight);
      }
      for (int index = 1, count = blocks.size(); index < count; index++) {
        assertThat(blocks.get(index).block().parent())
            .isEqualTo(Hashing.hashRecord(blocks.get(index - 1).block()));
      }
      assertThat(
              ((ChainFact.Account)
                      fetchFact(fixture, "/v1/accounts/" + fixture.accountSigner.getPublicKey()))
                  .balance())
          .isEqualTo(700);
      // The restarts must leave no gap in the explorer's history.
      Overview overview =
          Json.readValue(Overview.class, fixture.sendGet(fixture.chainPort, "/v1/overview").body());
      assertThat(overview.history().blocks())
          .extracting(Overview.BlockUsage::height)
          .containsExactlyElementsOf(
              LongStream.rangeClosed(
                      overview.summary().chainHeight() - 89, overview.summary().chainHeight())
                  .boxed()
                  .toList());
    }
  }

  @Test
  void servesSignedFactsAndRefusesInvalidInput() throws Exception {
    try (ServerFixture fixture = new ServerFixture(directory, 200)) {
      fixture.startChain();
      int port = fixture.chainPort;
      long height = fetchFact(fixture, "/v1/chain").chainHeight();
      BlockPage page =
          Json.readValue(
              BlockPage.class,
              fixture.sendGet(port, "/v1/blocks?wait=true&from=" + (height + 2)).body());
      assertThat(page.blocks().getFirst().block().height()).isEqualTo(height + 2);
      assertThat(fetchFact(fixture, "/v1/chain").chainHeight()).isGreaterThanOrEqualTo(height + 2);
      assertThat(fetchFact(fixture, "/v1/ledgers/0")).isInstanceOf(ChainFact.Route.class);
      assertThat(fetchFact(fixture, "/v1/ledgers/0/epochs/1")).isInstanceOf(ChainFact.Epoch.class);
      assertThat(fetchFact(fixture, "/v1/ledgers/0/payouts/" + Hash.ZERO))
          .isInstanceOf(ChainFact.Payout.class);
      assertThat(
              fixture
                  .sendRequest(
                      port,
                      "POST",
                      "/v1/transactions",
                      Json.writeValue(createPayment(fixture, fixture.chainSigner)))
                  .statusCode())
          .isIn(400, 422);
      assertThat(
              fixture
                  .sendRequest(
                      port,
                      "POST",
                      "/v1/transactions",
                      Json.writeValue(createPayment(fixture, fixture.accountSigner)))
                  .statusCode())
          .isEqualTo(202);
      for (var expected :
          Map.of(
                  "/v1/ledgers/1",
                  404,
                  "/v1/ledgers/-1",
                  404,
                  "/v1/ledgers/0/epochs/-1",
                  404,
                  "/v1/accounts/00",
                  400,
                  "/v1/blocks?from=0",
                  400,
                  "/v1/blocks",
                  200,
                  "/v1/blocks?from=" + Long.MAX_VALUE,
                  200,
                  "/v1/ledgers/-1/payouts/" + Hash.ZERO,
                  200,
                  "/metrics",
                  200,
                  "/ready",
                  200)
              .entrySet()) {
        assertThat(fixture.sendGet(port, expected.getKey()).statusCode())
            .as(expected.getKey())
            .isEqualTo(expected.getValue());
      }
      assertThat(ServerFixture.sendRaw(port, "GET /test-page.html HTTP/1.0\r\n\r\n"))
          .contains("200 OK", "text/html", "<title>test</title>");
      assertThat(ServerFixture.sendRaw(port, "GET /../web/test-page.html HTTP/1.0\r\n\r\n"))
          .startsWith("HTTP/1.1 404");
    }
  }

  /** As after a restore on a second host while the first still runs. */
  @Test
  void secondJournalIsSeededOnlyAfterTheOtherChainHasStopped() throws Exception {
    try (ServerFixture fixture = new ServerFixture(directory, 1000)) {
      HttpServer lastNode = ServerFixture.startMockNode(fixture.lastApiPort, 0);
      try {
        fixture.startNode();
        LoopThread first = fixture.startChain();
        List<SignedBlock> blocks = fixture.node.blocks;
        waitUntil("a block arrives", () -> !blocks.isEmpty());
        int port = Polling.findFreePort();
        fixture.writeJson(
            "chain.json",
            new ChainConfig(
                1,
                "genesis.json",
                "chain.key",
                "other",
                "" + port,
                null,
                null,
                null,
                null,
                "other-journal",
                null,
                null));
        fixture.launchChain();
        int height = blocks.size();
        waitUntil("the first chain grows", () -> blocks.size() > height + 4);
        assertThat(ServerFixture.readPath(port, "/ready")).contains("stop any other chain process");

        fixture.stopServer(first);
        waitUntil("it serves", () -> ServerFixture.readPath(port, "/ready").contains(" 200 OK"));
        assertThat(ServerFixture.readPath(port, "/v1/blocks"))
            .contains(blocks.getLast().signature().toString());
      } finally {
        lastNode.stop(0);
      }
    }
  }

  @Test
  void refusesDataDirectoryOfAnotherKey() throws Exception {
    try (ServerFixture fixture = new ServerFixture(directory, 10_000)) {
      fixture.startChain().close();
      fixture.writeJson(
          "chain.json", new ChainConfig(1, "genesis.json", "node.key", "chain-data", "0"));
      assertThatThrownBy(fixture::startChain).hasMessageContaining("was not written by key=");
      Files.move(directory.resolve("journal"), directory.resolve("former-journal"));
      assertThatThrownBy(fixture::startChain).hasMessageContaining("another network or chain key");
    }
  }
}
