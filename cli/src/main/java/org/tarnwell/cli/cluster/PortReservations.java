package org.tarnwell.cli.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Allocates loopback ports that stay free while a cluster is down.
 *
 * <p>A bind probe alone is not enough: another cluster could take a port between the probe and the
 * start, or between a kill and the restart. Each block of ports is therefore recorded as a symbolic
 * link to its owner's directory, and lapses when that directory is deleted. The ports lie outside
 * the ephemeral range, so no outgoing connection takes one either.
 */
public final class PortReservations {
  private static final int FIRST_PORT = 10_240;
  private static final int END_PORT = 65_536;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int BLOCK_PORTS = 16;
  private static final int BLOCK_COUNT = (END_PORT - FIRST_PORT) / BLOCK_PORTS;

  /** Independent of java.io.tmpdir, because all processes of a machine share its ports. */
  private static final String REGISTRY_PREFIX = "/tmp/tarnwell-ports-";

  private PortReservations() {}

  /** Returns portCount free ports, reserved for as long as ownerDirectory exists. */
  public static synchronized List<Integer> reservePorts(Path ownerDirectory, int portCount)
      throws IOException {
    Path owner = ownerDirectory.toRealPath();
    Path registry =
        Files.createDirectories(Path.of(REGISTRY_PREFIX + System.getProperty("user.name")));
    String[] ephemeralRange = Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().split("\t", -1);
    int firstEphemeralPort = Integer.parseInt(ephemeralRange[0]);
    int lastEphemeralPort = Integer.parseInt(ephemeralRange[1]);
    List<Integer> ports = new ArrayList<>();
    try (FileChannel channel = FileChannel.open(registry.resolve("lock"), CREATE, WRITE);
        FileLock _ = channel.lock()) {
      // A random origin separates users, who do not share a registry.
      int origin = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
      for (int offset = 0; offset < BLOCK_COUNT && ports.size() < portCount; offset++) {
        int firstPort = FIRST_PORT + (origin + offset) % BLOCK_COUNT * BLOCK_PORTS;
        Path link = registry.resolve(Integer.toString(firstPort));
        if ((firstPort + BLOCK_PORTS > firstEphemeralPort && firstPort <= lastEphemeralPort)
            || Files.exists(link)) {
          continue;
        }
        Files.deleteIfExists(link);
        Files.createSymbolicLink(link, owner);
        for (int port = firstPort;
            port < firstPort + BLOCK_PORTS && ports.size() < portCount;
            port++) {
          if (isFree(port)) {
            ports.add(port);
          }
        }
      }
    }
    if (ports.size() < portCount) {
      throw new IOException(
          "only %d of %d ports are free. Delete the directories of unused clusters, to which %s links, or narrow the range in %s."
              .formatted(ports.size(), portCount, registry, EPHEMERAL_RANGE_FILE));
    }
    return ports;
  }

  private static boolean isFree(int port) throws IOException {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(
          new InetSocketAddress(InetAddress.ofLiteral(ClusterAddresses.LOOPBACK_HOST), port));
      return true;
    } catch (BindException inUse) {
      return false;
    }
  }
}
