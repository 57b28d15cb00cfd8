package org.tarnwell.client.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.List;

/** Chooses among the addresses of one host name. */
public final class HostAddresses {
  private static final int CONNECT_TIMEOUT_MS = 1000;

  private HostAddresses() {}

  /**
   * Returns the first of addresses that accepts a TCP connection on port, or else the first. It
   * blocks, and connects only if there is a choice.
   */
  public static InetAddress selectAddress(List<InetAddress> addresses, int port) {
    return addresses.stream()
        .filter(address -> addresses.size() > 1 && acceptsConnection(address, port))
        .findFirst()
        .orElse(addresses.getFirst());
  }

  private static boolean acceptsConnection(InetAddress address, int port) {
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(new InetSocketAddress(address, port), CONNECT_TIMEOUT_MS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
