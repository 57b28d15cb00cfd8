package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.server.testing.Polling.waitUntil;

import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.SignedFact;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.MemberPresence;
import org.tarnwell.protocol.chain.NodeConsent;
import org.tarnwell.protocol.chain.OrderRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Json;

/** An outsider with funds must not become a candidate for seats. */
class ChainAdmissionTest {
  private static final String PEER_ADDRESS = "127.0.0.1:1";
  private static final String API_URL = "http://127.0.0.1:1";
  private static final AccountOrder.Instruction REGISTRATION =
      new AccountOrder.RegisterOperator(PEER_ADDRESS, API_URL);
  private static final AccountOrder.Instruction OPENING = new AccountOrder.OpenLedger(1, 0, 3, 0);

  private ServerFixture fixture;
  private Signer outsider;
  private Path admitted;

  @BeforeEach
  void startChain(@TempDir Path directory) throws Exception {
    fixture = new ServerFixture(directory, 200);
    outsider = fixture.accountSigner;
    admitted = Files.createDirectories(directory.resolve("chain-data/admitted"));
    fixture.startChain();
  }

  @AfterEach
  void closeFixture() throws Exception {
    fixture.close();
  }

  private static Signer createSigner(int operator) {
    return new Signer(
        Ed25519.SCHEME, ServerFixture.NETWORK, Hashing.hashBytes(new byte[operator]).getArray());
  }

  private ChainFact fetchFact(String path) {
    String response = ServerFixture.readPath(fixture.chainPort, path);
    String body = response.substring(response.indexOf('{'));
    return Json.readValue(SignedFact.class, body.getBytes(StandardCharsets.UTF_8)).fact();
  }

  /** Returns the status and the body. */
  private String submitOrder(Signer account, UUID id, AccountOrder.Instruction instruction)
      throws Exception {
    long expiry = fetchFact("/v1/chain").chainHeight() + Limits.MAX_EXPIRY_BLOCKS;
    OrderRequest order = new OrderRequest(account.getPublicKey(), id, expiry, instruction);
    return submitTransaction(new Transaction.SubmitOrder(order, account.signRecord(order)));
  }

  private String submitTransaction(Transaction transaction) throws Exception {
    HttpResponse<byte[]> response =
        fixture.sendRequest(
            fixture.chainPort, "POST", "/v1/transactions", Json.writeValue(transaction));
    return response.statusCode() + " " + new String(response.body(), StandardCharsets.UTF_8);
  }

  private UUID applyOrder(Signer account, AccountOrder.Instruction instruction) throws Exception {
    UUID id = UUID.randomUUID();
    assertThat(submitOrder(account, id, instruction)).startsWith("202");
    String path = "/v1/accounts/" + account.getPublicKey() + "/orders/" + id;
    waitUntil("the order applies", () -> ((ChainFact.OrderStatus) fetchFact(path)).appliedAt() > 0);
    return id;
  }

  private void requireRefusal(AccountOrder.Instruction instruction, Signer node) throws Exception {
    assertThat(submitOrder(outsider, UUID.randomUUID(), instruction))
        .startsWith("422")
        .contains("admitted/" + node.getPublicKey());
  }

  @Test
  void registersOnlyAnAdmittedNodeKey() throws Exception {
    Signer node = createSigner(9);
    AccountOrder.Instruction registration =
        new AccountOrder.RegisterNode(
            node.getPublicKey(),
            node.signRecord(new NodeConsent(outsider.getPublicKey())),
            PEER_ADDRESS,
            API_URL);
    requireRefusal(REGISTRATION, outsider);
    requireRefusal(registration, node);

    Files.createFile(admitted.resolve(node.getPublicKey().toString()));
    requireRefusal(REGISTRATION, outsider);
    applyOrder(outsider, registration);
  }

  @Test
  void registeredOutsiderChangesItsAddressesButOpensNoLedger() throws Exception {
    Path anyKey = Files.createFile(admitted.resolve("any"));
    UUID id = applyOrder(outsider, REGISTRATION);
    Files.delete(anyKey);

    requireRefusal(OPENING, outsider);
    ChainFact.Account account =
        (ChainFact.Account) fetchFact("/v1/accounts/" + outsider.getPublicKey());
    MemberPresence offer = new MemberPresence(account.operator().id(), account.chainHeight());
    assertThat(submitTransaction(new Transaction.ProvePresence(offer, outsider.signRecord(offer))))
        .startsWith("422")
        .contains("admitted/");
    assertThat(submitOrder(outsider, id, REGISTRATION)).startsWith("202");
    applyOrder(outsider, new AccountOrder.RegisterOperator("127.0.0.1:2", API_URL));
  }

  @Test
  void genesisOperatorNeedsNoAdmission() throws Exception {
    Signer founder = createSigner(1);
    applyOrder(outsider, new AccountOrder.Pay(founder.getPublicKey(), 500));
    // The fixture has too few staked operators for a quorum, which the chain checks afterwards.
    assertThat(submitOrder(founder, UUID.randomUUID(), OPENING))
        .startsWith("422")
        .contains("candidateCount=1")
        .doesNotContain("admitted");
  }
}
