package org.tarnwell.replication.replica;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.context.SpareCapacity;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.log.HistoryPages;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;

/** Answers the peers' backfills and repairs in turn, on spare cores. */
final class HistoryServer {
  private static final int MAX_PARALLEL_READS = 3;

  /** A further request of one peer is dropped. */
  private static final int MAX_QUEUED_REQUESTS = 64;

  /** Answers a request on the core thread, given the page that a background read has found. */
  interface Responder {
    void sendPages(PeerMessage.@Nullable History page);
  }

  private record Request(PeerMessage.FetchHistory fetch, Responder responder) {}

  private final NodeContext context;

  /** The first peer is next. */
  private final SequencedMap<Integer, ArrayDeque<Request>> queues = new LinkedHashMap<>();

  private int runningCount;

  HistoryServer(NodeContext context) {
    this.context = context;
  }

  void onRequest(int peer, PeerMessage.FetchHistory fetch, Responder responder) {
    ArrayDeque<Request> queue = queues.computeIfAbsent(peer, _ -> new ArrayDeque<>());
    if (queue.size() < MAX_QUEUED_REQUESTS) {
      queue.add(new Request(fetch, responder));
    }
    startReads();
  }

  private void startReads() {
    while (!queues.isEmpty()
        && runningCount < (SpareCapacity.isAvailable(context.host()) ? MAX_PARALLEL_READS : 1)) {
      Map.Entry<Integer, ArrayDeque<Request>> next = queues.pollFirstEntry();
      Request request = next.getValue().removeFirst();
      if (!next.getValue().isEmpty()) {
        queues.putLast(next.getKey(), next.getValue());
      }
      runningCount++;
      long startMicros = context.getTimeMicros();
      context
          .host()
          .runInBackground(
              view -> readCertifiedPage(view, request.fetch()),
              page -> {
                request.responder().sendPages(page.orElse(null));
                finishRead(context.getTimeMicros() - startMicros);
              });
    }
  }

  /** A later update may be this node's own proposal, and not yet durable. */
  private static Optional<PeerMessage.History> readCertifiedPage(
      Store view, PeerMessage.FetchHistory fetch) {
    return fetch.throughHeight() > new LedgerLog(view, fetch.ledger()).getState().certifiedHeight()
        ? Optional.empty()
        : Optional.ofNullable(HistoryPages.readPage(view, fetch));
  }

  private void finishRead(long readMicros) {
    context
        .host()
        .scheduleTask(
            SpareCapacity.isAvailable(context.host())
                ? 0
                : SpareCapacity.computePauseMicros(context, readMicros),
            () -> {
              runningCount--;
              startReads();
            });
  }
}
