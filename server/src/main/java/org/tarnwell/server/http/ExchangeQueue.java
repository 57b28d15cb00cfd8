package org.tarnwell.server.http;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Gives each client address an equal share of the handler's time, however many connections it has
 * and whatever its requests cost (start-time fair queueing). Confined to the core loop.
 */
final class ExchangeQueue {
  private static final class Client {
    final ArrayDeque<Exchange> exchanges = new ArrayDeque<>();

    /** The virtual time at which its next exchange starts. */
    long startNanos;

    boolean isScheduled;
  }

  private final Map<InetAddress, Client> clients = new HashMap<>();
  private final PriorityQueue<Client> schedule =
      new PriorityQueue<>(Comparator.comparingLong(client -> client.startNanos));
  private long virtualNanos;

  boolean isEmpty() {
    return schedule.isEmpty();
  }

  void addExchange(Exchange exchange) {
    Client client = clients.computeIfAbsent(exchange.getClientAddress(), _ -> new Client());
    client.exchanges.add(exchange);
    if (!client.isScheduled) {
      client.isScheduled = true;
      client.startNanos = Math.max(client.startNanos, virtualNanos);
      schedule.add(client);
    }
  }

  /** Passes on the oldest exchange of the client that has had the least time. */
  void runNext(Consumer<Exchange> handler) {
    Client client = schedule.remove();
    virtualNanos = client.startNanos;
    long beforeNanos = System.nanoTime();
    handler.accept(client.exchanges.remove());
    client.startNanos += System.nanoTime() - beforeNanos;
    client.isScheduled = !client.exchanges.isEmpty();
    if (client.isScheduled) {
      schedule.add(client);
    }
  }

  void removeIdleClients() {
    clients.values().removeIf(client -> !client.isScheduled);
  }
}
