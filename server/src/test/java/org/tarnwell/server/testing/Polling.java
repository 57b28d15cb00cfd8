package org.tarnwell.server.testing;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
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

  /** Each stays open until the JVM exits. */
  private static final Set<DatagramSocket> RESERVATIONS = ConcurrentHashMap.newKeySet();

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

  /**
   * Returns a TCP port, and binds the UDP port of that number as a lock against all test JVMs,
   * because the caller may bind its port later, or again after a restart.
   */
  public static int findFreePort() throws IOException {
    while (true) {
      int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT);
      try {
        // The lock comes first, so that the probe cannot occupy another caller's port.
        RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
        return port;
      } catch (BindException inUse) {
        // The next iteration draws another port.
      }
    }
  }
}
