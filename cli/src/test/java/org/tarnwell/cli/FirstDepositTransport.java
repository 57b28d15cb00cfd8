package org.tarnwell.cli;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.transport.JdkTransport;
import org.tarnwell.client.transport.Transport;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.SignedFact;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Encoding;

/** Stubs the first deposit of an id, which only blocks of release 0.3.0 follow with a second. */
final class FirstDepositTransport implements Transport {
  private final Transport network = new JdkTransport();
  private final TestCluster cluster;
  private final byte[] response;

  FirstDepositTransport(TestCluster cluster, ChainFact.OrderStatus first) throws IOException {
    this.cluster = cluster;
    try (NetworkClient client = cluster.openClient()) {
      Signer chainSigner =
          KeyFiles.readKeyFile(cluster.processes.getDirectory().resolve("chain/key.json"))
              .createSigner(client.getNetwork().networkId());
      response =
          Encoding.encodeValue(
              SignedFact.class, new SignedFact(first, chainSigner.signRecord(first)));
    }
  }

  @Override
  public void sendExchange(Exchange exchange, ResponseHandler handler) {
    if (exchange.uri().getPath().startsWith("/v1/deposits/")) {
      handler.onStatus(200);
      handler.onData(ByteBuffer.wrap(response));
      handler.onComplete();
    } else {
      network.sendExchange(exchange, handler);
    }
  }

  NetworkClient openClient() throws IOException {
    return NetworkClient.openNetwork(
        cluster.processes.getNetworkFile(),
        ClientOptions.DEFAULTS.withTransport(this).withTimeout(TestCluster.TIMEOUT));
  }

  @Override
  public void close() {
    network.close();
  }
}
