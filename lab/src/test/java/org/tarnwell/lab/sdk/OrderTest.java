package org.tarnwell.lab.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.*;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tarnwell.client.*;
import org.tarnwell.client.transport.Transport;
import org.tarnwell.protocol.api.*;
import org.tarnwell.protocol.chain.*;
import org.tarnwell.protocol.crypto.*;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.settlement.*;

/** The SDK's account orders, with a transport that calls a Chain in this process. */
@Timeout(60)
class OrderTest {
  private static final Hash NETWORK_ID = Hashing.hashBytes(new byte[1]);
  private static final Duration TIMEOUT = Duration.ofSeconds(50);

  private final Signer chainSigner = createSigner(0);
  private final Signer payer = createSigner(1);
  private final AccountOrder.Pay pay = new AccountOrder.Pay(createSigner(2).getPublicKey(), 100);
  private final Semaphore submissions = new Semaphore(0);
  private final Chain chain =
      Chain.createChain(
          new Genesis(
              Genesis.VERSION,
              NETWORK_ID,
              1000,
              50,
              1,
              List.of(),
              List.of(new GenesisAccount(payer.getPublicKey(), 1000)),
              List.of()),
          chainSigner,
          new Verifier(Ed25519.SCHEME, NETWORK_ID));

  @Test
  void twoConcurrentEqualOrdersBothApply() throws InterruptedException {
    try (NetworkClient client = openClient()) {
      CompletableFuture<Long> first = client.getChain().sendOrder(payer, pay, TIMEOUT);
      CompletableFuture<Long> second = client.getChain().sendOrder(payer, pay, TIMEOUT);
      submissions.acquire(2);
      createBlock();
      assertThat(first.join()).isEqualTo(second.join());
      assertThat(chain.getAccount(pay.recipient()).balance()).isEqualTo(200);
    }
  }

  @Test
  void orderThatTimedOutAppliesOnceWhenRepeated() throws InterruptedException {
    UUID id = new UUID(1, 2);
    try (NetworkClient client = openClient()) {
      assertThatThrownBy(client.getChain().sendOrder(id, payer, pay, Duration.ofSeconds(1))::join)
          .hasMessageContaining("id=" + id);
      submissions.drainPermits();
      CompletableFuture<Long> repeat = client.getChain().sendOrder(id, payer, pay, TIMEOUT);
      submissions.acquire();
      for (int index = 0; index < 100; index++) {
        createBlock();
      }
      assertThat(client.getChain().sendOrder(id, payer, pay, TIMEOUT).join())
          .isEqualTo(repeat.join());
      assertThat(chain.getAccount(pay.recipient()).balance()).isEqualTo(100);
    }
  }

  private static Signer createSigner(int index) {
    return new Signer(Ed25519.SCHEME, NETWORK_ID, ByteBuffer.allocate(32).putInt(index).array());
  }

  private synchronized void createBlock() {
    chain.createBlock(0);
  }

  private synchronized byte[] answerExchange(Transport.Exchange exchange) {
    if (exchange.body() != null) {
      chain.submitTransaction(Encoding.decodeValue(Transaction.class, exchange.body()));
      submissions.release();
      return new byte[0];
    }
    String path = exchange.uri().getPath();
    ChainFact.OrderStatus fact =
        chain.getOrderStatus(
            payer.getPublicKey(), UUID.fromString(path.substring(path.lastIndexOf('/') + 1)));
    return Encoding.encodeValue(
        SignedFact.class, new SignedFact(fact, chainSigner.signRecord(fact)));
  }

  private NetworkClient openClient() {
    createBlock();
    Transport transport =
        new Transport() {
          @Override
          public void sendExchange(Exchange exchange, ResponseHandler handler) {
            handler.onStatus(200);
            handler.onData(ByteBuffer.wrap(answerExchange(exchange)));
            handler.onComplete();
          }

          @Override
          public void close() {}
        };
    return new NetworkClient(
        new NetworkDescriptor(
            1, NETWORK_ID, chainSigner.getPublicKey(), "http://chain.invalid", 1000),
        ClientOptions.DEFAULTS.withTransport(transport));
  }
}
