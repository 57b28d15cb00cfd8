package org.tarnwell.lab.simulator.scale;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Estimates the TCP packets between nodes. The messages of one instant to one peer share a packet,
 * which counts for the first one's type. Acknowledgements follow Linux's delayed ACK at its best.
 */
final class PacketMeter implements SimulationObserver {
  private static final long ACK_DELAY_MICROS = 40_000;

  /** Packets with messages, and the bare acknowledgements of such packets, per second. */
  record Packets(double data, double acks) {}

  private static final class Link {
    long sentAtMicros = -1;
    long receivedAtMicros = -1;

    /** The counts of the type whose packet awaits its acknowledgement; empty if none does. */
    long[] unacknowledged = new long[0];
  }

  private final LongSupplier clock;
  private final Link[][] links;

  /** For each node and type, the sent data packets and acknowledgements. */
  private final List<Map<String, long[]>> counts = new ArrayList<>();

  PacketMeter(int nodeCount, LongSupplier clock) {
    this.clock = clock;
    links = new Link[nodeCount][nodeCount];
    for (Link[] row : links) {
      Arrays.setAll(row, _ -> new Link());
      counts.add(new HashMap<>());
    }
  }

  private long[] getCounts(int node, PeerMessage message) {
    return counts.get(node).computeIfAbsent(message.getClass().getSimpleName(), _ -> new long[2]);
  }

  @Override
  public void onSend(int sender, int recipient, PeerMessage message) {
    Link link = links[sender][recipient];
    long nowMicros = clock.getAsLong();
    if (link.sentAtMicros != nowMicros) {
      link.sentAtMicros = nowMicros;
      getCounts(sender, message)[0]++;
      if (isAckPending(link, nowMicros)) {
        link.unacknowledged[1]--;
      }
      link.unacknowledged = new long[0];
    }
  }

  @Override
  public void onReceive(int sender, int recipient, PeerMessage message) {
    Link link = links[recipient][sender];
    long nowMicros = clock.getAsLong();
    if (isAckPending(link, nowMicros)) {
      return;
    }
    link.receivedAtMicros = nowMicros;
    link.unacknowledged = getCounts(recipient, message);
    link.unacknowledged[1]++;
  }

  private static boolean isAckPending(Link link, long nowMicros) {
    return link.unacknowledged.length > 0 && nowMicros - link.receivedAtMicros < ACK_DELAY_MICROS;
  }

  /** Returns the means by type over the middle half of the nodes, ordered by their packets. */
  Map<String, Packets> summarizeTypicalNode(int durationS) {
    List<Map<String, long[]>> nodes =
        counts.stream()
            .sorted(
                Comparator.comparingLong(
                    node -> node.values().stream().mapToLong(pair -> pair[0] + pair[1]).sum()))
            .toList()
            .subList(counts.size() / 4, counts.size() - counts.size() / 4);
    double divisor = (double) nodes.size() * durationS;
    Map<String, Packets> packets = new TreeMap<>();
    for (Map<String, long[]> node : nodes) {
      node.forEach(
          (type, pair) ->
              packets.merge(
                  type,
                  new Packets(pair[0] / divisor, pair[1] / divisor),
                  (sum, next) -> new Packets(sum.data() + next.data(), sum.acks() + next.acks())));
    }
    return packets;
  }
}
