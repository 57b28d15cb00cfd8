package org.tarnwell.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class JdkTransportTest {
  @Test
  void reachesAHostWithAnUnderscore() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    HttpServer server = HttpServer.create(new InetSocketAddress(loopback, 0), 1);
    server.createContext(
        "/v1/blocks",
        exchange -> {
          exchange.sendResponseHeaders(
              exchange.getRequestURI().getQuery().equals("from=1") ? 204 : 400, -1);
          exchange.close();
        });
    server.start();
    CompletableFuture<Integer> status = new CompletableFuture<>();
    try (Transport transport =
        new JdkTransport(JdkTransport.createClient(null), Map.of("node_1", loopback)::get)) {
      URI uri = URI.create("http://node_1:" + server.getAddress().getPort() + "/v1/blocks?from=1");
      transport.sendExchange(
          new Transport.Exchange(uri, "application/json", null, Duration.ofSeconds(60)),
          new Transport.ResponseHandler() {
            @Override
            public void onStatus(int value) {
              status.complete(value);
            }

            @Override
            public void onData(ByteBuffer data) {}

            @Override
            public void onComplete() {}

            @Override
            public void onFailure(Throwable cause) {
              status.completeExceptionally(cause);
            }
          });
      assertThat(status.join()).isEqualTo(204);
    } finally {
      server.stop(0);
    }
  }
}
