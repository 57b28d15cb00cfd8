package org.tarnwell.server.testing;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Helpers for tests with real sockets. */
public final class Polling {
  public static final int TIMEOUT_SECONDS = 60;

  /** Below the ephemeral range, so that no outgoing connection takes a port before it is bound. */
  private static final int FIRST_PORT = 2000;

  private static final int END_PORT = 7000;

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

  /** Never returns a port twice, because the first caller may not have bound it yet. */
  public static int findFreePort() throws IOException {
    while (true) {
      int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT);
      try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        if (RETURNED_PORTS.add(port)) {
          return port;
        }
      } catch (BindException inUse) {
        // The next iteration draws another port.
      }
    }
  }
}
