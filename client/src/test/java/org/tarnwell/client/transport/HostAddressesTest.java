package org.tarnwell.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostAddressesTest {
  @Test
  void addressThatTimesOutIsPreferredToOneThatRefuses() throws IOException {
    InetAddress refusing = InetAddress.ofLiteral("127.0.0.2");
    InetAddress silent = InetAddress.ofLiteral("127.0.0.3");
    try (ServerSocket server = new ServerSocket(0, 1, silent);
        Socket first = new Socket();
        Socket second = new Socket()) {
      // Two connections fill a backlog of 1, so Linux drops further requests.
      first.connect(server.getLocalSocketAddress());
      second.connect(server.getLocalSocketAddress());

      assertThat(HostAddresses.selectAddress(List.of(refusing, silent), server.getLocalPort()))
          .isEqualTo(silent);
    }
  }
}
