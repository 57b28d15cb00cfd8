package org.tarnwell.server.outbound;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ProxySelector;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.impl.InMemoryDnsResolver;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OriginClientTest {
  private static final String SUCCESS = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}";
  private static final String CLOSE = "<close>";
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final AtomicInteger NEXT_SUBNET = new AtomicInteger();

  private final List<AutoCloseable> resources = new CopyOnWriteArrayList<>();
  private final List<String> requestLines = new CopyOnWriteArrayList<>();

  /** Each test has its own addresses, so a port that is free on one is free on the other. */
  private final String subnet = "127.78." + NEXT_SUBNET.getAndIncrement() + ".";

  private int port;

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  /** Answers every request with response, and closes the connection if that ends in CLOSE. */
  private void startServer(String address, String response) throws IOException {
    ServerSocket listener = new ServerSocket(port, 50, InetAddress.ofLiteral(address));
    port = listener.getLocalPort();
    resources.add(listener);
    Thread.startVirtualThread(() -> serveConnection(listener, response));
  }

  private void serveConnection(ServerSocket listener, String response) {
    try (Socket socket = listener.accept()) {
      resources.add(socket);
      Thread.startVirtualThread(() -> serveConnection(listener, response));
      BufferedReader input =
          new BufferedReader(
              new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
      for (String line; (line = input.readLine()) != null; ) {
        if (line.startsWith("POST ")) {
          requestLines.add(line);
        } else if (line.equals("{}")) {
          socket
              .getOutputStream()
              .write(response.replace(CLOSE, "").getBytes(StandardCharsets.UTF_8));
          if (response.endsWith(CLOSE)) {
            return;
          }
        }
      }
    } catch (IOException _) {
      // The client or the test has closed the socket.
    }
  }

  /** The name has the first two addresses of the subnet. */
  private OriginClient createClient(Duration timeout) throws Exception {
    InMemoryDnsResolver names = new InMemoryDnsResolver();
    names.add("my_backend", InetAddress.ofLiteral(subnet + 1), InetAddress.ofLiteral(subnet + 2));
    OriginClient client =
        new OriginClient(
            HttpUrl.parseUrl("http://my_backend:" + port),
            SSLContext.getDefault(),
            ProxySelector.of(null),
            TIMEOUT,
            timeout,
            names);
    resources.add(client);
    return client;
  }

  private static int postEvent(OriginClient client) throws IOException {
    byte[] body = "{}\n".getBytes(StandardCharsets.UTF_8);
    return client.postJson("/a%2Fb?c=d@e", Map.of(), body, false).status();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SUCCESS,
        SUCCESS + CLOSE,
        "HTTP/1.1 204 No Content\r\nContent-Length: 2\r\n\r\n",
        "HTTP/1.1 204 No Content\r\nContent-Length: 2\r\n\r\n{}",
        "HTTP/1.1 204 No Content\r\n\r\n{}",
        "HTTP/1.1 204 No Content\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
        "HTTP/1.0 200 OK\r\n\r\nthe body never ends",
        "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nshort" + CLOSE,
        "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nlonger",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\nno chunk\r\n",
        "HTTP/1.1 200 OK\r\nContent-Length: 2\r\nContent-Length: 2\r\n\r\n{}",
        "HTTP/1.1 200 OK\r\nContent-Encoding: gzip\r\nContent-Length: 2\r\n\r\n{}",
        "HTTP/1.1 200\nContent-Length: 0\n\n",
        "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\n\r\n" + SUCCESS
      })
  void everySuccessStatusAcknowledges(String response) throws Exception {
    startServer(subnet + 1, response);
    OriginClient client = createClient(TIMEOUT);
    for (int index = 0; index < 3; index++) {
      assertThat(postEvent(client)).isBetween(200, 204);
    }
    assertThat(requestLines).containsOnly("POST /a%2Fb?c=d@e HTTP/1.1");
  }

  @Test
  void skipsAnAddressThatRefusesConnections() throws Exception {
    startServer(subnet + 2, SUCCESS);
    assertThat(postEvent(createClient(TIMEOUT))).isEqualTo(200);
  }

  @Test
  void leavesAnAddressThatFailsAndFollowsNoRedirect() throws Exception {
    startServer(subnet + 1, "HTTP/1.1 307 Moved\r\nLocation: /b\r\nContent-Length: 0\r\n\r\n");
    startServer(subnet + 2, SUCCESS + CLOSE);
    OriginClient client = createClient(TIMEOUT);
    List<Integer> statuses = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      statuses.add(postEvent(client));
    }
    assertThat(statuses).containsExactly(307, 200, 200);
  }

  @Test
  void invalidStatusIsAFailedRequest() throws Exception {
    startServer(subnet + 1, "HTTP/1.1 000 None\r\nContent-Length: 0\r\n\r\n");
    OriginClient client = createClient(TIMEOUT);
    assertThatIOException().isThrownBy(() -> postEvent(client));
  }

  @Test
  void timesOutAtASilentAddress() throws Exception {
    startServer(subnet + 1, "");
    OriginClient client = createClient(Duration.ofSeconds(1));
    assertThatIOException()
        .isThrownBy(() -> postEvent(client))
        .withMessage("no response within timeout_s=1");
  }

  @Test
  void parsesTheUrlsOfRealReceivers() {
    assertThat(HttpUrl.parseUrl("HTTPS://bücher.example/é?to=a@b#part"))
        .isEqualTo(new HttpUrl("https", "xn--bcher-kva.example", -1, "/%C3%A9?to=a@b"));
    assertThat(HttpUrl.parseUrl("http://[::1]:80?a"))
        .isEqualTo(new HttpUrl("http", "::1", 80, "/?a"));
    for (String url :
        List.of(
            "",
            "host:80",
            "ftp://a",
            "http://",
            "http://u:p@a",
            "http://a:65536",
            "http://a/b c")) {
      assertThatIllegalArgumentException().as(url).isThrownBy(() -> HttpUrl.parseUrl(url));
    }
  }
}
