package org.tarnwell.lab.simulator.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Directed links between endpoints: the nodes by id, then the chain, then the wallets. Each link
 * keeps its order, as a connection does, while different links overtake each other.
 */
public final class SimulatedNetwork {
  /** Selects peer messages. */
  @FunctionalInterface
  public interface MessageFilter {
    boolean matchesMessage(int sender, int recipient, PeerMessage message);
  }

  /** The conditions of one direction between two endpoints. Faults add to them and subtract. */
  public static final class Link {
    private int blockCount;
    private int lossPercent;
    private long extraDelayMicros;
    private long lastArrivalMicros;
    private long lastFilteredMicros = Long.MIN_VALUE / 2;
    private boolean resetScheduled;
    private long countedInterval;
    private int messageCount;

    /** Allocated on first use, because a large network has millions of links and no limit. */
    private @Nullable Map<Integer, Integer> countsByLedger;

    /** After a delay has ended, new packets still queue behind the delayed ones. */
    boolean isHealthy(long nowMicros) {
      return blockCount == 0
          && lossPercent == 0
          && extraDelayMicros == 0
          && lastArrivalMicros - nowMicros < EventLoop.BLOCK_MICROS / 2;
    }

    public void addBlock(int count) {
      blockCount += count;
    }

    public void addLossPercent(int percent) {
      lossPercent += percent;
    }

    public void addDelayMicros(long delayMicros) {
      extraDelayMicros += delayMicros;
    }
  }

  /** No correct run comes near this count, so exceeding it means a message loop. */
  private static final int MAX_LINK_MESSAGES_PER_BLOCK = 3000;

  /**
   * Without pacing a wallet's call can get its own update, and so a member's three attestations.
   */
  private static final int MESSAGES_PER_CALL = 3;

  private static final long MIN_RECONNECT_MICROS = 50_000;
  private static final long MAX_RECONNECT_MICROS = 1_500_000;

  private final World world;
  private final int nodeCount;
  private final Link[][] links;
  private final List<MessageFilter> dropFilters = new ArrayList<>();
  private long callInterval;
  private final Map<Integer, Integer> callCountsByLedger = new HashMap<>();
  private boolean hasMessageLimit = true;
  private @Nullable PeerMessage lastMeasuredMessage;

  SimulatedNetwork(World world, int nodeCount) {
    this.world = world;
    this.nodeCount = nodeCount;
    links = new Link[nodeCount + 2][nodeCount + 2];
    for (Link[] row : links) {
      Arrays.setAll(row, _ -> new Link());
    }
  }

  void removeMessageLimit() {
    hasMessageLimit = false;
  }

  public int getChainEndpoint() {
    return nodeCount;
  }

  public int getWalletEndpoint() {
    return nodeCount + 1;
  }

  public Link getLink(int sender, int recipient) {
    return links[sender][recipient];
  }

  /** Returns whether the link loses and delays nothing, and no filter has for a block. */
  public boolean isLinkHealthy(int sender, int recipient) {
    long nowMicros = world.getLoop().getTimeMicros();
    Link link = links[sender][recipient];
    return link.isHealthy(nowMicros)
        && nowMicros - link.lastFilteredMicros > EventLoop.BLOCK_MICROS;
  }

  /** Returns the filters whose messages are lost. */
  public List<MessageFilter> getDropFilters() {
    return dropFilters;
  }

  /** Runs arrival after the link's latency. Returns false if the link loses the packet. */
  public boolean transmitPacket(int sender, int recipient, Runnable arrival) {
    Link link = links[sender][recipient];
    SplittableRandom random = world.getRandom();
    if (link.blockCount > 0 || (link.lossPercent > 0 && random.nextInt(100) < link.lossPercent)) {
      return false;
    }
    long nowMicros = world.getLoop().getTimeMicros();
    long latencyMicros =
        world.drawLatencyMicros(world.getTopology().linkLatencyMicros())
            + (sender < nodeCount ? world.getNode(sender).getElapsedMicros() : 0);
    link.lastArrivalMicros =
        Math.max(link.lastArrivalMicros, nowMicros + latencyMicros + link.extraDelayMicros);
    world.getLoop().scheduleTask(link.lastArrivalMicros - nowMicros, arrival);
    return true;
  }

  /** Sends a message of a node's production code, which must keep within every limit. */
  @SuppressWarnings("ReferenceEquality") // Measures a broadcast once.
  public void sendMessage(int sender, int recipient, PeerMessage message) {
    if (recipient < 0 || recipient >= nodeCount || recipient == sender) {
      throw new InvariantViolation(
          "HostContract", "node=%d sent %s to peer=%d", sender, message.getClass(), recipient);
    }
    Link link = links[sender][recipient];
    if (hasMessageLimit && !countMessage(link, message.ledger())) {
      throw new InvariantViolation(
          "BoundedWork",
          "node=%d sent more than %d messages to peer=%d in one block interval, the last being %s",
          sender,
          MAX_LINK_MESSAGES_PER_BLOCK,
          recipient,
          message);
    }
    if (message != lastMeasuredMessage && !(message instanceof PeerMessage.Status)) {
      lastMeasuredMessage = message;
      SizeLimits.checkMessage(sender, message);
    }
    transmitMessage(sender, recipient, message);
  }

  /** Sends a message of the coalition. Like a wallet's call, it explains the answers to it. */
  public void sendForgedMessage(int sender, int recipient, PeerMessage message) {
    countCompletedCall(message.ledger());
    transmitMessage(sender, recipient, message);
  }

  private void transmitMessage(int sender, int recipient, PeerMessage message) {
    for (SimulationObserver observer : world.getObservers()) {
      observer.onSend(sender, recipient, message);
    }
    SimulatedNode node = world.getNode(recipient);
    int startCount = node.getStartCount();
    boolean sent =
        node.isRunning()
            && !isFiltered(sender, recipient, message)
            && transmitPacket(
                sender, recipient, () -> deliverMessage(sender, node, startCount, message));
    if (!sent) {
      scheduleReset(sender, recipient);
    }
  }

  /**
   * Shows peer, after the packets in flight, that the process of node has closed their connection.
   */
  void closeConnection(int node, int peer) {
    if (node != peer) {
      transmitPacket(
          node, peer, () -> world.getNode(peer).postInput(events -> events.onPeerReset(node)));
    }
  }

  /** Tells sender of possible loss once it can reconnect, and sometimes also before. */
  void scheduleReset(int sender, int recipient) {
    Link link = links[sender][recipient];
    if (link.resetScheduled) {
      return;
    }
    link.resetScheduled = true;
    SplittableRandom random = world.getRandom();
    world
        .getLoop()
        .scheduleTask(
            random.nextLong(MIN_RECONNECT_MICROS, MAX_RECONNECT_MICROS),
            () -> {
              link.resetScheduled = false;
              boolean connected = link.blockCount == 0 && world.getNode(recipient).isRunning();
              if (!connected) {
                scheduleReset(sender, recipient);
              }
              if (connected || random.nextInt(8) == 0) {
                world.getNode(sender).postInput(events -> events.onPeerReset(recipient));
              }
            });
  }

  private boolean isFiltered(int sender, int recipient, PeerMessage message) {
    for (MessageFilter filter : dropFilters) {
      if (filter.matchesMessage(sender, recipient, message)) {
        links[sender][recipient].lastFilteredMicros = world.getLoop().getTimeMicros();
        return true;
      }
    }
    return false;
  }

  private void deliverMessage(
      int sender, SimulatedNode recipient, int startCount, PeerMessage message) {
    if (recipient.getStartCount() != startCount) {
      return;
    }
    PeerMessage received =
        world.getTopology().encodeMessages()
            ? Encoding.decodeValue(
                PeerMessage.class, Encoding.encodeValue(PeerMessage.class, message))
            : message;
    recipient.receiveMessage(sender, received);
  }

  /**
   * Exempts the messages of ledger that a finished wallet call explains from this interval's limit.
   */
  public void countCompletedCall(int ledger) {
    updateInterval();
    callCountsByLedger.merge(ledger, 1, Integer::sum);
  }

  /** Counts a message of ledger, and returns whether link is still within its limit. */
  private boolean countMessage(Link link, int ledger) {
    updateInterval();
    if (link.countsByLedger == null || link.countedInterval != callInterval) {
      link.countsByLedger = new HashMap<>();
      link.countedInterval = callInterval;
      link.messageCount = 0;
    }
    link.countsByLedger.merge(ledger, 1, Integer::sum);
    return ++link.messageCount <= MAX_LINK_MESSAGES_PER_BLOCK
        || link.countsByLedger.entrySet().stream()
                .mapToInt(entry -> countUnexplained(entry.getKey(), entry.getValue()))
                .sum()
            <= MAX_LINK_MESSAGES_PER_BLOCK;
  }

  private int countUnexplained(int ledger, int messageCount) {
    return Math.max(
        0, messageCount - MESSAGES_PER_CALL * callCountsByLedger.getOrDefault(ledger, 0));
  }

  private void updateInterval() {
    long interval = world.getLoop().getTimeMicros() / EventLoop.BLOCK_MICROS;
    if (interval != callInterval) {
      callInterval = interval;
      callCountsByLedger.clear();
    }
  }
}
