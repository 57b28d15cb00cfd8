package org.tarnwell.server;

import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.WireFormat;
import org.tarnwell.client.transport.JdkTransport;
import org.tarnwell.client.transport.NetworkTrust;
import org.tarnwell.client.transport.Transport;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.SignedFact;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.chain.Presence;
import org.tarnwell.protocol.chain.StakeRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.server.http.HttpClientConnection;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Log;

/**
 * Redeems the operator's seized stakes until the node has read the chain to its tip. That read,
 * like the conversion of a large store, can outlast both silence_blocks and the period for a
 * redemption. It resumes whenever the core loop is blocked, as by a hung disk.
 */
final class StartupRedeemer implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final String MEDIA_TYPE = WireFormat.BINARY.getMediaType();

  private final NetworkDescriptor network;
  private final Signer signer;
  private final AtomicBoolean isProbePending = new AtomicBoolean();
  private final Thread thread;
  private volatile @Nullable CoreLoop monitoredLoop;

  /** Its first request follows after one block interval, so a short start sends none. */
  StartupRedeemer(NetworkDescriptor network, Signer signer) {
    this.network = network;
    this.signer = signer;
    thread = Thread.ofPlatform().name("startup-redeemer").daemon().start(this::pollChain);
  }

  private void pollChain() {
    try {
      while (true) {
        Thread.sleep(network.blockIntervalMs());
        if (!probeLoop()) {
          try (Transport transport = new JdkTransport(createClient())) {
            do {
              redeemStakes(transport);
              Thread.sleep(network.blockIntervalMs());
            } while (!probeLoop());
          }
        }
      }
    } catch (InterruptedException _) {
      // The node has stopped.
    }
  }

  /** Returns whether the node has read the chain, and its loop has run the previous probe. */
  private boolean probeLoop() {
    CoreLoop loop = monitoredLoop;
    if (loop == null || isProbePending.getAndSet(true)) {
      return false;
    }
    loop.postEvent(() -> isProbePending.set(false));
    return true;
  }

  /** Like the node's own connections to the chain, it uses no proxy. */
  private HttpClient createClient() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY)
        .sslContext(NetworkTrust.createContext(network.certificateAuthority()))
        .build();
  }

  /** The answer needs no verification: a redemption of any stake only benefits its signer. */
  private void redeemStakes(Transport transport) throws InterruptedException {
    try {
      byte[] body = sendRequest(transport, "/v1/accounts/" + signer.getPublicKey(), null);
      if (Encoding.decodeValue(SignedFact.class, body).fact()
          instanceof ChainFact.Account account) {
        for (StakeRecord stake : account.stakes()) {
          if (stake.status() == StakeRecord.Status.SEIZED) {
            Presence presence = new Presence(stake.ledger(), stake.epoch());
            Transaction redeem = new Transaction.Redeem(presence, signer.signRecord(presence));
            sendRequest(
                transport, "/v1/transactions", Encoding.encodeValue(Transaction.class, redeem));
          }
        }
      }
    } catch (ExecutionException | RuntimeException exception) {
      Log.logInfo("redemption_check_failed", exception.toString());
    }
  }

  /** Sends a GET if body is null, and otherwise a POST. */
  private byte[] sendRequest(Transport transport, String path, byte @Nullable [] body)
      throws ExecutionException, InterruptedException {
    URI uri = URI.create(network.chainUrl().replaceFirst("/+$", "") + path);
    ResponseReader reader = new ResponseReader();
    transport.sendExchange(new Transport.Exchange(uri, MEDIA_TYPE, body, TIMEOUT), reader);
    return reader.result.get();
  }

  private static final class ResponseReader implements Transport.ResponseHandler {
    private final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();

    @Override
    public void onStatus(int status) {
      if (status >= 400) {
        throw new IllegalStateException("the chain answered status=" + status);
      }
    }

    @Override
    public void onData(ByteBuffer data) {
      if (data.remaining() > HttpClientConnection.MAX_PAGE_BYTES - body.size()) {
        throw new MalformedException(
            "the response exceeds maxBytes=" + HttpClientConnection.MAX_PAGE_BYTES);
      }
      byte[] bytes = new byte[data.remaining()];
      data.get(bytes);
      body.writeBytes(bytes);
    }

    @Override
    public void onComplete() {
      result.complete(body.toByteArray());
    }

    @Override
    public void onFailure(Throwable cause) {
      result.completeExceptionally(cause);
    }
  }

  /** From now on the node redeems by itself while loop runs. */
  void monitorLoop(CoreLoop loop) {
    monitoredLoop = loop;
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
