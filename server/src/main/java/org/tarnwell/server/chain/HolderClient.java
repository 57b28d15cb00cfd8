package org.tarnwell.server.chain;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.tarnwell.protocol.api.HeldUpdate;
import org.tarnwell.server.http.HttpClientConnection;
import org.tarnwell.server.http.HttpConnector;
import org.tarnwell.settlement.Chain;
import org.tarnwell.settlement.HolderSearch;

/**
 * Answers the queries of a {@link HolderSearch} from the nodes' APIs. Confined to the core loop.
 */
final class HolderClient {
  private static final int TIMEOUT_MS = 3000;
  private static final int MAX_ANSWER_BYTES = 4 << 20;

  /** The queries of one node in one round. After a failure, its other queries fail at once. */
  private record Batch(HttpClientConnection connection, Deque<HolderSearch.Query> queries) {}

  private final HttpConnector connector;
  private final Chain chain;

  HolderClient(HttpConnector connector, Chain chain) {
    this.connector = connector;
    this.chain = chain;
  }

  void runSearch(HolderSearch search, Runnable done) {
    if (search.listQueries().isEmpty()) {
      done.run();
    } else {
      runRound(search, () -> runSearch(search, done));
    }
  }

  /** Answers the current queries of search, of which there is at least one. */
  void runRound(HolderSearch search, Runnable done) {
    Map<Integer, List<HolderSearch.Query>> byNode =
        search.listQueries().stream().collect(Collectors.groupingBy(HolderSearch.Query::node));
    int[] unfinishedCount = {byNode.size()};
    byNode.forEach(
        (node, queries) -> {
          String url = Objects.requireNonNull(chain.getReader().findOperator(node)).apiUrl();
          sendNextQuery(
              search,
              new Batch(
                  connector.createConnection(url, MAX_ANSWER_BYTES), new ArrayDeque<>(queries)),
              () -> {
                if (--unfinishedCount[0] == 0) {
                  done.run();
                }
              });
        });
  }

  private void sendNextQuery(HolderSearch search, Batch batch, Runnable done) {
    HolderSearch.Query query = batch.queries().poll();
    if (query == null) {
      batch.connection().close();
      done.run();
      return;
    }
    batch
        .connection()
        .sendGet(
            "/v1/ledgers/" + query.ledger() + "/held-update",
            TIMEOUT_MS,
            response -> {
              HeldUpdate answer = response.findValue(HeldUpdate.class);
              search.addAnswer(query, answer);
              while (answer == null && !batch.queries().isEmpty()) {
                search.addAnswer(batch.queries().remove(), null);
              }
              sendNextQuery(search, batch, done);
            });
  }
}
