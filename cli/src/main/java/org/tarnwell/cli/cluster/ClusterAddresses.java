package org.tarnwell.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where the processes of a cluster listen. Every address is host:port.
 *
 * @param pinnedMibPerCore if not null, each node is started with an affinity for cores of its own,
 *     and with this much memory for each, so it is tuned as if it had a host to itself
 */
public record ClusterAddresses(
    String chain, List<NodeAddresses> nodes, @Nullable Integer pinnedMibPerCore) {
  static final String LOOPBACK_HOST = "127.0.0.1";
  private static final int PORTS_PER_NODE = 3;

  /** The peer, wallet API and administration listeners of one node. */
  public record NodeAddresses(String peer, String api, String admin) {
    public String getApiUrl() {
      return "http://" + api;
    }
  }

  /**
   * Assigns consecutive ports from firstPort. Administration stays on loopback.
   *
   * @param nodeHosts the host of each operator; several may share one
   */
  public static ClusterAddresses assignPorts(
      String chainHost, List<String> nodeHosts, int firstPort) {
    return createAddresses(
        chainHost, nodeHosts, IntStream.iterate(firstPort, port -> port + 1).boxed().iterator());
  }

  /** Reserves free loopback ports for as long as clusterDirectory exists. */
  public static ClusterAddresses reserveLoopback(Path clusterDirectory, int operatorCount)
      throws IOException {
    List<Integer> ports =
        PortReservations.reservePorts(clusterDirectory, 1 + PORTS_PER_NODE * operatorCount);
    return createAddresses(
        LOOPBACK_HOST, Collections.nCopies(operatorCount, LOOPBACK_HOST), ports.iterator());
  }

  private static ClusterAddresses createAddresses(
      String chainHost, List<String> nodeHosts, Iterator<Integer> ports) {
    String chain = chainHost + ":" + ports.next();
    List<NodeAddresses> nodes = new ArrayList<>();
    for (String host : nodeHosts) {
      nodes.add(
          new NodeAddresses(
              host + ":" + ports.next(),
              host + ":" + ports.next(),
              LOOPBACK_HOST + ":" + ports.next()));
    }
    return new ClusterAddresses(chain, nodes, null);
  }

  public ClusterAddresses pinNodes(int mibPerCore) {
    return new ClusterAddresses(chain, nodes, mibPerCore);
  }

  /** Counts only the nodes that share cores. */
  int getMaxNodesPerHost() {
    if (pinnedMibPerCore != null) {
      return 1;
    }
    return Collections.max(
        nodes.stream()
            .map(node -> node.peer().substring(0, node.peer().lastIndexOf(':')))
            .collect(Collectors.toMap(host -> host, _ -> 1, Integer::sum))
            .values());
  }

  public String getChainUrl() {
    return "http://" + chain;
  }
}
