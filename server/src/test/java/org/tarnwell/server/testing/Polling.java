package org.tarnwell.server.testing;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Helpers for tests with real sockets. */
public final class Polling {
  public static final int TIMEOUT_SECONDS = 60;

  private static final Set<Integer> RETURNED_PORTS = ConcurrentHashMap.newKeySet();

  private Polling() {}

  public static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadlineNanos) {
        throw new AssertionError("timeout waiting until " + description);
      }
      LockSupport.parkNanos(2_000_000);
    }
  }

  /** Never returns a port twice, which the kernel may do while the first is not yet bound. */
  public static int findFreePort() throws IOException {
    while (true) {
      try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        if (RETURNED_PORTS.add(socket.getLocalPort())) {
          return socket.getLocalPort();
        }
      }
    }
  }
}
