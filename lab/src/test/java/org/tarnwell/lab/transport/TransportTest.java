package org.tarnwell.lab.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tarnwell.client.transport.JdkTransport;
import org.tarnwell.client.transport.Transport;
import org.tarnwell.protocol.encoding.MalformedException;

/** The contract of {@link Transport}, for every implementation. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TransportTest {
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(60);

  private final Set<Integer> clientPorts = ConcurrentHashMap.newKeySet();
  private HttpServer server;

  static Stream<Transport> createTransports() {
    return Stream.of(
        new JdkTransport(), new NettyTransport(2), new NettyTransport(2, Duration.ofMillis(2)));
  }

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 64);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(
        "/",
        exchange -> {
          clientPorts.add(exchange.getRemoteAddress().getPort());
          byte[] body = exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(body);
          exchange.getResponseBody().flush();
          if (exchange.getRequestURI().getPath().equals("/echo")) {
            exchange.close();
          }
        });
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @MethodSource("createTransports")
  void keepsBytesInOrderAndReusesConnections(Transport transport) {
    Random random = new Random(1);
    for (int index = 0; index < 10; index++) {
      byte[] body = new byte[1 + random.nextInt(300_000)];
      random.nextBytes(body);
      assertThat(sendRequest(transport, "/echo", body, LONG_TIMEOUT, () -> {}).join())
          .isEqualTo(body);
    }
    assertThat(clientPorts.size()).isLessThan(10);
  }

  @ParameterizedTest
  @MethodSource("createTransports")
  void endsOnTimeoutHandlerFailureAndDisconnection(Transport transport) {
    assertThatThrownBy(
            sendRequest(transport, "/hold", new byte[1], Duration.ofMillis(300), () -> {})::join)
        .hasRootCauseInstanceOf(TimeoutException.class);
    assertThatThrownBy(
            sendRequest(
                    transport,
                    "/hold",
                    new byte[1],
                    LONG_TIMEOUT,
                    () -> {
                      throw new MalformedException("refused");
                    })
                ::join)
        .hasRootCauseMessage("refused");
    CompletableFuture<Boolean> streaming = new CompletableFuture<>();
    CompletableFuture<byte[]> response =
        sendRequest(transport, "/hold", new byte[1], LONG_TIMEOUT, () -> streaming.complete(true));
    streaming.join();
    server.stop(0);
    assertThatThrownBy(response::join).hasCauseInstanceOf(IOException.class);
  }

  @Test
  void delaysBothDirections() {
    try (Transport transport = new NettyTransport(1, Duration.ofMillis(200))) {
      sendRequest(transport, "/echo", new byte[1], LONG_TIMEOUT, () -> {}).join();
      long startNs = System.nanoTime();
      sendRequest(transport, "/echo", new byte[1], LONG_TIMEOUT, () -> {}).join();
      assertThat(Duration.ofNanos(System.nanoTime() - startNs))
          .isGreaterThanOrEqualTo(Duration.ofMillis(400));
    }
  }

  private CompletableFuture<byte[]> sendRequest(
      Transport transport, String path, byte[] body, Duration timeout, Runnable onData) {
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + path);
    transport.sendExchange(
        new Transport.Exchange(uri, "application/octet-stream", body, timeout),
        new Transport.ResponseHandler() {
          @Override
          public void onStatus(int status) {
            if (status != 200) {
              throw new IllegalStateException("status=" + status);
            }
          }

          @Override
          public void onData(ByteBuffer data) {
            byte[] bytes = new byte[data.remaining()];
            data.get(bytes);
            received.writeBytes(bytes);
            onData.run();
          }

          @Override
          public void onComplete() {
            response.complete(received.toByteArray());
          }

          @Override
          public void onFailure(Throwable cause) {
            response.completeExceptionally(cause);
          }
        });
    return response;
  }
}
