package org.tarnwell.cli;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.transport.JdkTransport;
import org.tarnwell.client.transport.Transport;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Batch;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Withholds every submission to a ledger or the chain, and passes on all other exchanges. */
final class DelayingTransport implements Transport {
  final CompletableFuture<SignedRequest> delayedRequest = new CompletableFuture<>();
  final CompletableFuture<Transaction> delayedTransaction = new CompletableFuture<>();
  volatile boolean isDelaying = true;

  /** Makes every exchange fail. */
  volatile boolean isDisconnected;

  /** Gets the path of each exchange. */
  volatile Consumer<String> pathListener = _ -> {};

  private final Transport network = new JdkTransport();

  @Override
  public void sendExchange(Exchange exchange, ResponseHandler handler) {
    pathListener.accept(exchange.uri().getPath());
    if (isDisconnected || (isDelaying && recordSubmission(exchange))) {
      handler.onFailure(new IOException("delayed"));
    } else {
      network.sendExchange(exchange, handler);
    }
  }

  /** Returns whether exchange is a submission. */
  private boolean recordSubmission(Exchange exchange) {
    if (exchange.uri().getPath().equals("/v1/transactions")) {
      delayedTransaction.complete(Encoding.decodeValue(Transaction.class, exchange.body()));
      return true;
    }
    if (exchange.uri().getPath().equals("/v1/batch")) {
      for (LedgerCall call : Encoding.decodeValue(Batch.class, exchange.body()).calls()) {
        if (call.call() instanceof Call.Submit submit) {
          delayedRequest.complete(submit.request());
          return true;
        }
      }
    }
    return false;
  }

  NetworkClient openClient(TestCluster cluster) throws IOException {
    return NetworkClient.openNetwork(
        cluster.processes.getNetworkFile(),
        ClientOptions.DEFAULTS
            .withTransport(this)
            .withTimeout(TestCluster.TIMEOUT)
            .withExpiryBlocks(Limits.MAX_EXPIRY_BLOCKS - 5));
  }

  @Override
  public void close() {
    network.close();
  }
}
