package org.tarnwell.server.http;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.replication.call.FairQueue;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.DescriptorBudget;
import org.tarnwell.server.runtime.HandshakeThrottle;
import org.tarnwell.server.runtime.Sockets;

/** An HTTP server on one loop, for the node and the chain. Handlers run as background work. */
public final class HttpListener implements CoreLoop.BackgroundWork {
  private static final int MAX_BUFFERED_REQUEST_BYTES = 32 << 20;
  private static final long SLICE_NANOS = 500_000;
  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(1 << 20, 4 << 20);

  /**
   * The codec closes a connection without an answer beyond this many unanswered requests. It
   * exceeds what fits into a read of 64 KiB, so that the connection's own limit applies first.
   */
  private static final int MAX_DECODED_REQUESTS = 8192;

  /** Connections over a limit are told so, until this many of them are open. */
  private static final int MAX_REFUSED_CONNECTIONS = 256;

  /**
   * The settings of one listener.
   *
   * @param crossOrigin whether pages of any origin may call it
   */
  public record Settings(
      String address,
      @Nullable ServerCertificate tls,
      ResourceLimits limits,
      DescriptorBudget descriptors,
      int maxBodyBytes,
      boolean crossOrigin) {}

  private final CoreLoop loop;
  private final HandshakeThrottle handshakes = new HandshakeThrottle();
  private final InputThrottle inputThrottle = new InputThrottle();
  private final Settings settings;
  private final Consumer<Exchange> handler;
  private final int port;
  private final Set<HttpConnection> connections = new HashSet<>();
  private final Map<InetAddress, ClientQuota> quotas = new HashMap<>();

  /** Gives each address an equal share of the handlers' time, whatever its requests cost. */
  private final FairQueue<InetAddress, Exchange> queue = new FairQueue<>();

  private final Map<Integer, Long> responseCounts = new TreeMap<>();
  private final SharedCapacity requestBuffer = new SharedCapacity(MAX_BUFFERED_REQUEST_BYTES);

  /** Serves its sockets on loop. */
  public HttpListener(CoreLoop loop, Settings settings, Consumer<Exchange> handler)
      throws IOException {
    this(loop, loop.getEventLoop(), settings, handler);
  }

  /** socketThreads do the system calls, TLS and HTTP framing. */
  public HttpListener(
      CoreLoop loop, EventLoopGroup socketThreads, Settings settings, Consumer<Exchange> handler)
      throws IOException {
    this.loop = loop;
    this.settings = settings;
    this.handler = handler;
    this.port =
        Sockets.openListener(loop, socketThreads, settings.address(), this::initializeChannel);
    loop.addBackgroundWork(this);
    sweepConnections();
  }

  public int getPort() {
    return port;
  }

  public int getConnectionCount() {
    return connections.size();
  }

  /** Returns the number of responses by status. */
  public Map<Integer, Long> getResponseCounts() {
    return Collections.unmodifiableMap(responseCounts);
  }

  private void admitConnection(HttpConnection connection, InetAddress client) {
    ResourceLimits limits = settings.limits();
    ClientQuota quota =
        quotas.computeIfAbsent(
            client, address -> new ClientQuota(address, limits.getCallsPerSecondPerAddress()));
    // Too few file descriptors lower all three limits in proportion.
    long configuredCount = (long) limits.getMaxConnections() + MAX_REFUSED_CONNECTIONS;
    double scale = settings.descriptors().limitCount(configuredCount) / (double) configuredCount;
    long maxCount = Math.round(Math.ceil(scale * limits.getMaxConnections()));
    long maxCountPerAddress = Math.round(Math.ceil(scale * limits.getMaxConnectionsPerAddress()));
    long excess = quota.connections.size() - maxCountPerAddress;
    if (connections.size() >= maxCount && (excess >= 0 || !evictConnection(quota))) {
      excess = Math.max(excess, connections.size() - maxCount);
    }
    connections.add(connection);
    connection.openConnection(quota);
    if (excess >= scale * MAX_REFUSED_CONNECTIONS) {
      connection.abortConnection();
    } else if (excess >= 0) {
      loop.deferEvent(
          () ->
              connection.refuseConnection(
                  new ApiException(
                      ProblemCode.OVERLOADED,
                      "too many connections: max_connections="
                          + maxCount
                          + " max_connections_per_address="
                          + maxCountPerAddress)));
    }
  }

  /**
   * Closes the longest idle connection of the address that has the most, unless that would leave it
   * fewer than newcomer gets. Returns whether it closed one.
   */
  private boolean evictConnection(ClientQuota newcomer) {
    ClientQuota largest =
        Collections.max(quotas.values(), Comparator.comparingInt(each -> each.connections.size()));
    if (largest.connections.size() < newcomer.connections.size() + 2) {
      return false;
    }
    long nowNanos = System.nanoTime();
    HttpConnection evicted =
        Collections.max(
            largest.connections, Comparator.comparingLong(each -> each.getIdleNanos(nowNanos)));
    // Its close event may come after those of further new connections.
    largest.connections.remove(evicted);
    connections.remove(evicted);
    evicted.abortConnection();
    return true;
  }

  /** Runs on the socket's thread. */
  private void initializeChannel(EpollSocketChannel channel) {
    HttpConnection connection = new HttpConnection(this, channel);
    InetAddress client = Sockets.getClientAddress(channel);
    loop.runOnLoop(() -> admitConnection(connection, client));
    if (!channel.isOpen()) {
      return;
    }
    channel
        .config()
        .setWriteBufferWaterMark(WATER_MARK)
        .setTcpUserTimeout(30_000)
        .setAllowHalfClosure(true);
    inputThrottle.addGate(channel);
    if (settings.tls() != null) {
      handshakes.addTls(channel, settings.tls().createHandler(channel.alloc()));
    }
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(
                new HttpDecoderConfig()
                    .setMaxChunkSize(64 * 1024)
                    .setHeadersFactory(BoundedHeaders.FACTORY)
                    .setTrailersFactory(BoundedHeaders.FACTORY),
                MAX_DECODED_REQUESTS),
            connection.getSocket());
  }

  /** One timer for all connections costs less than one for each request. */
  private void sweepConnections() {
    long nowNanos = System.nanoTime();
    int idleTimeoutMs = settings.limits().getIdleTimeoutMs();
    ClientQuota.shareUnsentLimit(quotas.values());
    for (HttpConnection connection : List.copyOf(connections)) {
      connection.enforceTimeouts(nowNanos, TimeUnit.MILLISECONDS.toNanos(idleTimeoutMs));
    }
    queue.removeIdleKeys();
    quotas.values().removeIf(ClientQuota::isUnused);
    loop.runAfter(Math.min(1000, idleTimeoutMs), TimeUnit.MILLISECONDS, this::sweepConnections);
  }

  @Override
  public boolean hasRunnableWork() {
    return !queue.isEmpty();
  }

  @Override
  public void runSlice() {
    long startNanos = System.nanoTime();
    do {
      queue.runNext(
          exchange -> {
            long beforeNanos = System.nanoTime();
            if (exchange.isOpen()) {
              loop.runEvent(() -> handleExchange(exchange));
            }
            releaseRequestBytes(exchange.getClientAddress(), exchange.releaseRequest());
            return System.nanoTime() - beforeNanos;
          });
    } while (!queue.isEmpty() && System.nanoTime() - startNanos < SLICE_NANOS);
  }

  private void handleExchange(Exchange exchange) {
    try {
      exchange.chargeCalls(1);
      if (settings.crossOrigin() && exchange.getMethod().equals("OPTIONS")) {
        exchange.setHeader("access-control-allow-methods", "GET, HEAD, POST");
        exchange.setHeader(
            "access-control-allow-headers", "accept, authorization, content-type, last-event-id");
        exchange.setHeader("access-control-max-age", "86400");
        exchange.respondEmpty(204);
      } else {
        handler.accept(exchange);
      }
    } catch (ApiException exception) {
      exchange.respondProblem(exception);
    }
  }

  void finishHead(HttpResponse response) {
    responseCounts.merge(response.status().code(), 1L, Long::sum);
    response.headers().set("cache-control", "no-store").set("x-content-type-options", "nosniff");
    if (settings.crossOrigin()) {
      response.headers().set("access-control-allow-origin", "*");
      if (response.headers().contains("retry-after")) {
        response.headers().set("access-control-expose-headers", "retry-after");
      }
    }
  }

  void reserveRequestBytes(InetAddress client, int bytes) {
    if (!requestBuffer.hasRoom(client, bytes)) {
      throw new ApiException(
          ProblemCode.OVERLOADED,
          "requests from this address fill its share of the buffer of "
              + MAX_BUFFERED_REQUEST_BYTES
              + " bytes");
    }
    requestBuffer.addUsage(client, bytes);
  }

  void releaseRequestBytes(InetAddress client, int bytes) {
    requestBuffer.addUsage(client, -bytes);
  }

  void enqueueExchange(Exchange exchange) {
    queue.addValue(exchange.getClientAddress(), exchange, 0);
  }

  void removeConnection(HttpConnection connection) {
    connections.remove(connection);
  }

  int getMaxBodyBytes() {
    return settings.maxBodyBytes();
  }

  CoreLoop getLoop() {
    return loop;
  }
}
