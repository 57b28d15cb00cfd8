package org.tarnwell.server.node;

import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.server.chain.Reachability;
import org.tarnwell.server.http.HttpClientConnection;
import org.tarnwell.server.http.HttpConnector;
import org.tarnwell.server.runtime.CoreLoop;

/** Asks the chain whether it reaches this node's published addresses. */
final class ReachabilityCheck {
  private static final int MIN_PERIOD_MS = 1000;
  private static final int MAX_PERIOD_MS = 10_000;
  private static final int MAX_RESPONSE_BYTES = 4096;
  private static final Reachability REACHABLE = new Reachability(null, null);

  private final CoreLoop loop;
  private final HttpClientConnection connection;
  private final IntSupplier operator;
  private final int periodMs;
  private Reachability previous = REACHABLE;
  private Reachability latest = REACHABLE;

  ReachabilityCheck(
      CoreLoop loop, HttpConnector connector, NetworkDescriptor network, IntSupplier operator) {
    this.loop = loop;
    this.connection = connector.createConnection(network.chainUrl(), MAX_RESPONSE_BYTES);
    this.operator = operator;
    this.periodMs = Math.clamp(network.blockIntervalMs(), MIN_PERIOD_MS, MAX_PERIOD_MS);
    loop.runAfter(MIN_PERIOD_MS, TimeUnit.MILLISECONDS, this::pollChain);
  }

  /** Omits a failure that was seen only once, since it may predate this process. */
  Reachability getReachability() {
    return new Reachability(
        previous.apiFailure() == null ? null : latest.apiFailure(),
        previous.peerFailure() == null ? null : latest.peerFailure());
  }

  private void pollChain() {
    connection.sendGet(
        "/v1/operators/" + operator.getAsInt() + "/reachability",
        MAX_PERIOD_MS,
        response -> {
          previous = latest;
          latest = Objects.requireNonNullElse(response.findValue(Reachability.class), REACHABLE);
          loop.runAfter(
              latest.equals(REACHABLE) ? periodMs : 2 * MIN_PERIOD_MS,
              TimeUnit.MILLISECONDS,
              this::pollChain);
        });
  }
}
