package org.tarnwell.server.node;

import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.server.http.HttpClientConnection;
import org.tarnwell.server.http.HttpConnector;
import org.tarnwell.server.runtime.Log;

/**
 * Offers transactions to the chain, once each. The node repeats any that are lost. Users choose the
 * number of payouts, so those have a connection of their own, on which the ledgers take turns. On
 * the other the kinds of transaction do.
 */
final class TransactionSubmitter {
  private static final int MAX_TRANSACTIONS_PER_KIND = 256;

  /** The most that a replica submits after one block. */
  private static final int MAX_PAYOUTS_PER_LEDGER = 128;

  private static final int TIMEOUT_MS = 5000;

  private final Sender<Integer> payouts;
  private final Sender<Class<?>> others;

  TransactionSubmitter(HttpConnector connector, String chainUrl) {
    payouts = new Sender<>(connector, chainUrl, MAX_PAYOUTS_PER_LEDGER);
    others = new Sender<>(connector, chainUrl, MAX_TRANSACTIONS_PER_KIND);
  }

  void submitTransaction(Transaction transaction) {
    switch (transaction) {
      case Transaction.Withdrawal withdrawal ->
          payouts.addTransaction(withdrawal.proof().header().getHeader().ledger(), transaction);
      case Transaction.ApprovePayout approval ->
          payouts.addTransaction(approval.ledger(), transaction);
      default -> others.addTransaction(transaction.getClass(), transaction);
    }
  }

  /** One connection, and a queue for each key. A full queue drops its oldest transaction. */
  private static final class Sender<K> {
    private final HttpClientConnection connection;
    private final int maxQueueSize;
    private final SequencedMap<K, SequencedSet<Transaction>> queues = new LinkedHashMap<>();

    Sender(HttpConnector connector, String chainUrl, int maxQueueSize) {
      this.connection = connector.createConnection(chainUrl, HttpClientConnection.MAX_PAGE_BYTES);
      this.maxQueueSize = maxQueueSize;
    }

    void addTransaction(K key, Transaction transaction) {
      SequencedSet<Transaction> queue = queues.computeIfAbsent(key, _ -> new LinkedHashSet<>());
      if (queue.add(transaction) && queue.size() > maxQueueSize) {
        queue.removeFirst();
      }
      sendNext();
    }

    private void sendNext() {
      if (connection.isBusy() || queues.isEmpty()) {
        return;
      }
      Map.Entry<K, SequencedSet<Transaction>> turn = queues.pollFirstEntry();
      Transaction transaction = turn.getValue().removeFirst();
      if (!turn.getValue().isEmpty()) {
        queues.putLast(turn.getKey(), turn.getValue());
      }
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
}
