package org.tarnwell.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.server.testing.Polling.waitUntil;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.DescriptorBudget;
import org.tarnwell.server.testing.LoopThread;
import org.tarnwell.server.testing.Polling;

/** One address takes all that it can get from a listener, and another must still be served. */
class HttpFairnessTest {
  private static final String FLOOD_ADDRESS = "127.0.0.2";
  private static final String OTHER_ADDRESS = "127.0.0.3";
  private static final String CHUNKED_HEAD =
      "POST / HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n";

  private final List<Socket> sockets = new ArrayList<>();
  private final List<Exchange> exchanges = new CopyOnWriteArrayList<>();
  private final Semaphore handlerPermits = new Semaphore(0);
  private int port;
  private LoopThread thread;
  private volatile HttpListener listener;

  @AfterEach
  void stopListener() throws Exception {
    handlerPermits.release(1000);
    for (Socket socket : sockets) {
      socket.close();
    }
    thread.close();
  }

  private void startListener(Consumer<Exchange> handler) throws Exception {
    port = Polling.findFreePort();
    HttpListener.Settings settings =
        new HttpListener.Settings(
            "" + port,
            null,
            ResourceLimits.DEFAULTS,
            DescriptorBudget.API_CONNECTIONS,
            1 << 20,
            false);
    thread =
        new LoopThread(
            runLoop -> {
              try (CoreLoop loop = new CoreLoop()) {
                listener =
                    new HttpListener(
                        loop,
                        settings,
                        exchange -> {
                          handler.accept(exchange);
                          exchanges.add(exchange);
                        });
                assertThat(runLoop.apply(loop)).isNull();
              }
            });
  }

  private List<Socket> openSockets(String source, int count) throws IOException {
    List<Socket> opened = new ArrayList<>();
    while (opened.size() < count) {
      Socket socket = new Socket("127.0.0.1", port, InetAddress.getByName(source), 0);
      socket.setSoTimeout(Polling.TIMEOUT_SECONDS * 1000);
      sockets.add(socket);
      opened.add(socket);
    }
    return opened;
  }

  private static void sendRequests(List<Socket> targets, String path) throws IOException {
    for (Socket socket : targets) {
      socket
          .getOutputStream()
          .write(("GET " + path + " HTTP/1.0\r\n\r\n").getBytes(StandardCharsets.US_ASCII));
    }
  }

  /** Returns the paths in the order of their handling. Each request takes a permit. */
  private List<String> startSlowListener() throws Exception {
    List<String> paths = new CopyOnWriteArrayList<>();
    startListener(
        exchange -> {
          paths.add(exchange.getPath());
          handlerPermits.acquireUninterruptibly();
          // Each request fills a slice.
          LockSupport.parkNanos(2_000_000);
          exchange.respondEmpty(204);
        });
    return paths;
  }

  @Test
  void connectionIsAcceptedSoonBehindTheBacklogOfAnotherAddress() throws Exception {
    List<String> paths = startSlowListener();
    sendRequests(openSockets(FLOOD_ADDRESS, 1), "/flood");
    waitUntil("the loop is blocked", () -> paths.size() == 1);
    sendRequests(openSockets(FLOOD_ADDRESS, 500), "/flood");
    sendRequests(openSockets(OTHER_ADDRESS, 1), "/other");
    handlerPermits.release(1000);

    waitUntil("the other request is handled", () -> paths.contains("/other"));
    assertThat(paths.indexOf("/other")).isLessThan(20);
  }

  @Test
  void requestOvertakesTheQueueOfAnotherAddress() throws Exception {
    List<String> paths = startSlowListener();
    List<Socket> flood = openSockets(FLOOD_ADDRESS, 200);
    List<Socket> other = openSockets(OTHER_ADDRESS, 1);
    waitUntil("all connections are accepted", () -> listener.getConnectionCount() == 201);
    sendRequests(flood, "/flood");
    handlerPermits.release(10);
    waitUntil("the flood is queued", () -> paths.size() == 11);
    sendRequests(other, "/other");
    handlerPermits.release(1000);

    waitUntil("the other request is handled", () -> paths.contains("/other"));
    assertThat(paths.indexOf("/other")).isLessThan(20);
  }

  /** Writes request to each socket while the loop is blocked, so that one poll finds them all. */
  private void sendInOnePoll(List<Socket> targets, Function<Socket, String> request)
      throws Exception {
    waitUntil("all are accepted", () -> listener.getConnectionCount() == targets.size());
    thread.callOnLoop(
        () -> {
          for (Socket socket : targets) {
            socket
                .getOutputStream()
                .write(request.apply(socket).getBytes(StandardCharsets.US_ASCII));
            socket.shutdownOutput();
          }
          return null;
        });
  }

  /** Each flood connection ends in a syntax error, whose 400 shows that all of it was decoded. */
  @ParameterizedTest
  @ValueSource(strings = {"1\r\nx\r\n", "1;a=b\r\nx\r\n"})
  void requestOvertakesTheUndecodedInputOfAnotherAddress(String chunk) throws Exception {
    AtomicLong decodedCount = new AtomicLong();
    startListener(
        exchange -> {
          decodedCount.set(listener.getResponseCounts().getOrDefault(400, 0L));
          exchange.respondEmpty(204);
        });
    openSockets(FLOOD_ADDRESS, 200);
    Socket other = openSockets(OTHER_ADDRESS, 1).getFirst();
    String flood = CHUNKED_HEAD + chunk.repeat(30_000 / chunk.length()) + "invalid\r\n";

    sendInOnePoll(sockets, socket -> socket.equals(other) ? "GET / HTTP/1.0\r\n\r\n" : flood);

    waitUntil("the other request is handled", () -> exchanges.size() == 1);
    assertThat(decodedCount.get()).isLessThan(100);
  }

  @Test
  void throttledChunksOfHalfClosedConnectionsAreAnswered() throws Exception {
    startListener(exchange -> exchange.respondEmpty(204));
    openSockets(FLOOD_ADDRESS, 100);

    sendInOnePoll(sockets, _ -> CHUNKED_HEAD + "1\r\nx\r\n".repeat(5000) + "0\r\n\r\n");

    for (Socket socket : sockets) {
      assertThat(socket.getInputStream()).asString(StandardCharsets.US_ASCII).contains(" 204 ");
    }
  }

  @Test
  void unreadResponsesOfOneAddressStayWithinTheLimit() throws Exception {
    byte[] content = new byte[16 << 20];
    AtomicLong maxOpenCount = new AtomicLong();
    startListener(
        exchange -> {
          maxOpenCount.accumulateAndGet(
              exchanges.stream().filter(Exchange::isOpen).count(), Math::max);
          exchange.respondBytes(200, "text/plain", content);
        });
    sendRequests(openSockets(FLOOD_ADDRESS, 30), "/");

    waitUntil("every request is handled", () -> exchanges.size() == 30);
    // 64 MiB, plus what the kernel buffers.
    assertThat(maxOpenCount.get()).isBetween(3L, 8L);
  }

  @Test
  void unreadResponsesOfOneAddressCloseNoConnectionOfAnother() throws Exception {
    byte[] floodContent = new byte[15 << 20];
    byte[] otherContent = new byte[31 << 20];
    startListener(
        exchange ->
            exchange.respondBytes(
                200,
                "text/plain",
                exchange.getPath().equals("/other") ? otherContent : floodContent));
    List<Socket> other = openSockets(OTHER_ADDRESS, 1);
    sendRequests(other, "/other");
    sendRequests(openSockets(FLOOD_ADDRESS, 4), "/flood");

    waitUntil("a connection is closed", () -> !exchanges.stream().allMatch(Exchange::isOpen));
    assertThat(other.getFirst().getInputStream().readAllBytes().length)
        .isGreaterThan(otherContent.length);
  }
}
