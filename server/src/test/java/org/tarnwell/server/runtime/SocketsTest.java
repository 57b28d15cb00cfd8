package org.tarnwell.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.NodeUrlPolicy;
import org.tarnwell.server.http.HttpClientConnection;
import org.tarnwell.server.http.HttpConnector;

class SocketsTest {
  @Test
  void parsesHostsAndUrlsWithUnderscores() {
    assertThat(Sockets.parseAddress("node_1.internal:7401").getHostString())
        .isEqualTo("node_1.internal");
    assertThat(Sockets.parseAddress("[::1]:80").getPort()).isEqualTo(80);
    assertThat(Sockets.parseAddress("7401").getHostString()).isEqualTo("127.0.0.1");
    for (String text :
        List.of("", "host", "host:", "a b:1", "host:65536", "::1:80", "u@host:1", "host:1/x")) {
      assertThatIllegalArgumentException().as(text).isThrownBy(() -> Sockets.parseAddress(text));
    }
    assertThat(List.of("http://chain_1:7400", "https://chain/prefix/", "http://[::1]:1"))
        .allMatch(HttpClientConnection::isValidUrl);
    assertThat(
            List.of(
                "",
                "chain:1",
                "ftp://chain",
                "http://",
                "http://a:99999",
                "http://a/b c",
                "http://a?b"))
        .noneMatch(HttpClientConnection::isValidUrl);
  }

  @Test
  void mutatedUrlsNeverThrow() {
    Random random = new Random(1);
    int validCount = 0;
    for (int round = 0; round < 20_000; round++) {
      char[] text =
          (round % 2 == 0 ? "https://[fe80::1%1]:443/a" : "http://node_1:7402").toCharArray();
      text[random.nextInt(text.length)] = (char) random.nextInt(256);
      validCount += HttpClientConnection.isValidUrl(new String(text)) ? 1 : 0;
    }
    assertThat(validCount).isBetween(1, 19_999);
  }

  @Test
  void privateAddressesAreAllowedOnlyInAPrivateNetwork() {
    // Literals only, so nothing is resolved or contacted.
    List<InetAddress> addresses =
        Stream.of("203.0.113.9", "10.0.0.1", "127.0.0.1", "169.254.0.1")
            .map(InetAddress::ofLiteral)
            .toList();
    assertThat(
            addresses.stream().map(NodeUrlPolicy.createAddressFilter("https://203.0.113.1")::test))
        .containsExactly(true, false, false, false);
    assertThat(addresses.stream().map(NodeUrlPolicy.createAddressFilter("http://10.0.0.2:1")::test))
        .containsExactly(true, true, true, false);
  }

  @Test
  void refusedAddressIsNotContacted() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        CoreLoop loop = new CoreLoop()) {
      List<Integer> statuses = new ArrayList<>();
      new HttpConnector(loop, null, _ -> false)
          .createConnection("http://localhost:" + listener.getLocalPort(), 1024)
          .sendGet(
              "/",
              10_000,
              response -> {
                statuses.add(response.status());
                loop.stopLoop();
              });
      assertThat(loop.runUntilStopped()).isNull();
      assertThat(statuses).containsExactly(0);
      listener.setSoTimeout(1);
      assertThatThrownBy(listener::accept).isInstanceOf(SocketTimeoutException.class);
    }
  }
}
