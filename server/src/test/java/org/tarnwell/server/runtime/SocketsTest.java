package org.tarnwell.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tarnwell.server.http.HttpClientConnection;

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
}
