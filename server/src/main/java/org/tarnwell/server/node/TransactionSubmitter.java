package org.tarnwell.server.node;

import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.server.http.HttpClientConnection;
import org.tarnwell.server.http.HttpConnector;
import org.tarnwell.server.runtime.Log;

/** Offers transactions to the chain in order, once each. The node repeats any that are lost. */
final class TransactionSubmitter {
  private static final int MAX_QUEUED_TRANSACTIONS = 256;
  private static final int TIMEOUT_MS = 5000;

  private final HttpClientConnection connection;
  private final LinkedHashSet<Transaction> queue = new LinkedHashSet<>();

  TransactionSubmitter(HttpConnector connector, String chainUrl) {
    connection = connector.createConnection(chainUrl, HttpClientConnection.MAX_PAGE_BYTES);
  }

  void submitTransaction(Transaction transaction) {
    if (queue.add(transaction) && queue.size() > MAX_QUEUED_TRANSACTIONS) {
      queue.removeFirst();
    }
    sendNext();
  }

  private void sendNext() {
    if (connection.isBusy() || queue.isEmpty()) {
      return;
    }
    Transaction transaction = queue.removeFirst();
    connection.sendRequest(
        HttpMethod.POST,
        "/v1/transactions",
        Encoding.encodeValue(Transaction.class, transaction),
        TIMEOUT_MS,
        response -> {
          if (response.status() >= 400) {
            byte[] body = response.body().getArray();
            Log.logInfo(
                "transaction_refused",
                "type="
                    + transaction.getClass().getSimpleName()
                    + " problem="
                    + new String(body, 0, Math.min(body.length, 1024), StandardCharsets.UTF_8));
          }
          sendNext();
        });
  }
}
