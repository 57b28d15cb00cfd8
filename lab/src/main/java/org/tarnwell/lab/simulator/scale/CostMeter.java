package org.tarnwell.lab.simulator.scale;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.replication.message.PeerMessage;

/** Counts the effects of every node from its creation on. */
public final class CostMeter implements SimulationObserver {
  /** Byte counts leave out framing and TLS, and syncs are those requested, before any grouping. */
  public record Costs(
      double messages, double bytes, double syncs, double signatureChecks, double diskBytes) {}

  private final World world;
  private final long[] messageCounts;
  private final long[] byteCounts;
  private final long[] initialSyncCounts;
  private final long[] initialCheckCounts;
  private final long[] initialDiskBytes;
  private final Map<Class<?>, long[]> countsByType = new HashMap<>();
  private @Nullable PeerMessage lastMessage;
  private int lastByteCount;

  CostMeter(World world) {
    this.world = world;
    messageCounts = new long[world.getNodes().size()];
    byteCounts = new long[world.getNodes().size()];
    initialSyncCounts = listCounts(SimulatedNode::getSyncCount);
    initialCheckCounts = listCounts(SimulatedNode::getSignatureCheckCount);
    initialDiskBytes = listCounts(node -> node.getDisk().getWrittenBytes());
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Skips encoding a broadcast once per recipient.
  public void onSend(int sender, int recipient, PeerMessage message) {
    if (message != lastMessage) {
      lastMessage = message;
      lastByteCount = Encoding.encodeValue(PeerMessage.class, message).length;
    }
    messageCounts[sender]++;
    byteCounts[sender] += lastByteCount;
    countsByType.computeIfAbsent(message.getClass(), _ -> new long[1])[0]++;
  }

  /** Returns a statistic of each cost, given the nodes' counts in ascending order. */
  Costs summarizeCosts(ToDoubleFunction<long[]> statistic) {
    double[] values =
        Stream.of(
                messageCounts,
                byteCounts,
                listCounts(node -> node.getSyncCount() - initialSyncCounts[node.getId()]),
                listCounts(
                    node -> node.getSignatureCheckCount() - initialCheckCounts[node.getId()]),
                listCounts(
                    node -> node.getDisk().getWrittenBytes() - initialDiskBytes[node.getId()]))
            .map(counts -> Arrays.stream(counts).sorted().toArray())
            .mapToDouble(statistic)
            .toArray();
    return new Costs(values[0], values[1], values[2], values[3], values[4]);
  }

  Map<String, Double> computeMessagesByType(double divisor) {
    Map<String, Double> counts = new TreeMap<>();
    countsByType.forEach((type, count) -> counts.put(type.getSimpleName(), count[0] / divisor));
    return counts;
  }

  private long[] listCounts(ToLongFunction<SimulatedNode> counter) {
    return world.getNodes().stream().mapToLong(counter).toArray();
  }
}
