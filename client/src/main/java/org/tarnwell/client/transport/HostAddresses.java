package org.tarnwell.client.transport;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** Chooses among the addresses of one host name. */
public final class HostAddresses {
  private static final int CONNECT_TIMEOUT_MS = 1000;

  private HostAddresses() {}

  /**
   * Returns the first of addresses that accepts a TCP connection on port, or else the first that
   * does not refuse it, or else the first. A refusal thus means that no address has a server. It
   * blocks, and connects only if there is a choice.
   */
  public static InetAddress selectAddress(List<InetAddress> addresses, int port) {
    if (addresses.size() == 1) {
      return addresses.getFirst();
    }
    List<InetAddress> candidates = new ArrayList<>(addresses);
    for (InetAddress address : addresses) {
      try (Socket socket = new Socket(Proxy.NO_PROXY)) {
        socket.connect(new InetSocketAddress(address, port), CONNECT_TIMEOUT_MS);
        return address;
      } catch (IOException exception) {
        if (exception instanceof ConnectException) {
          candidates.remove(address);
        }
      }
    }
    return (candidates.isEmpty() ? addresses : candidates).getFirst();
  }
}
