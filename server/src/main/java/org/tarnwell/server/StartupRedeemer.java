package org.tarnwell.server;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.tarnwell.client.WireFormat;
import org.tarnwell.client.transport.NetworkTrust;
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
import org.tarnwell.server.runtime.Log;

/**
 * Redeems the operator's seized stakes while the node's start blocks the core loop. The conversion
 * of a large store can outlast both silence_blocks and the period for a redemption.
 */
final class StartupRedeemer implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final String MEDIA_TYPE = WireFormat.BINARY.getMediaType();

  private final NetworkDescriptor network;
  private final Signer signer;
  private final Thread thread;

  /** Its first request follows after one block interval, so a short start sends none. */
  StartupRedeemer(NetworkDescriptor network, Signer signer) {
    this.network = network;
    this.signer = signer;
    thread = Thread.ofPlatform().name("startup-redeemer").daemon().start(this::pollChain);
  }

  private void pollChain() {
    try {
      Thread.sleep(network.blockIntervalMs());
      SSLContext tls = NetworkTrust.createContext(network.certificateAuthority());
      try (HttpClient client =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .proxy(HttpClient.Builder.NO_PROXY)
              .sslContext(tls)
              .build()) {
        while (true) {
          redeemStakes(client);
          Thread.sleep(network.blockIntervalMs());
        }
      }
    } catch (InterruptedException _) {
      // The node has started, and redeems by itself from now on.
    }
  }

  /** The answer needs no verification: a redemption of any stake only benefits its signer. */
  private void redeemStakes(HttpClient client) throws InterruptedException {
    try {
      byte[] body = sendRequest(client, createRequest("/v1/accounts/" + signer.getPublicKey()));
      if (Encoding.decodeValue(SignedFact.class, body).fact()
          instanceof ChainFact.Account account) {
        for (StakeRecord stake : account.stakes()) {
          if (stake.status() == StakeRecord.Status.SEIZED) {
            Presence presence = new Presence(stake.ledger(), stake.epoch());
            Transaction redeem = new Transaction.Redeem(presence, signer.signRecord(presence));
            sendRequest(
                client,
                createRequest("/v1/transactions")
                    .header("Content-Type", MEDIA_TYPE)
                    .POST(
                        HttpRequest.BodyPublishers.ofByteArray(
                            Encoding.encodeValue(Transaction.class, redeem))));
          }
        }
      }
    } catch (IOException | MalformedException exception) {
      Log.logInfo("redemption_check_failed", exception.toString());
    }
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create(network.chainUrl().replaceFirst("/+$", "") + path))
        .timeout(TIMEOUT)
        .header("Accept", MEDIA_TYPE);
  }

  private static byte[] sendRequest(HttpClient client, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> response =
        client.send(
            request.build(),
            HttpResponse.BodyHandlers.limiting(
                HttpResponse.BodyHandlers.ofByteArray(), HttpClientConnection.MAX_PAGE_BYTES));
    if (response.statusCode() >= 400) {
      throw new IOException("url=" + response.uri() + " answered status=" + response.statusCode());
    }
    return response.body();
  }

  void stopPolling() {
    thread.interrupt();
  }

  @Override
  public void close() {
    stopPolling();
  }
}
