package org.tarnwell.replication.takeover;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.ExecutedUpdate;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.ChannelScan;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Finds the first update of a branch that conflicts with the messages that another ledger has
 * processed from this one. Such an update was never committed, and no repair could continue its
 * channel.
 */
final class ChannelCheck {
  static final long NO_CONFLICT = Long.MAX_VALUE;

  private static final int MAX_PAGES_PER_TICK = 200;

  /**
   * How far the branch's update at height has sent to one peer ledger, and processed its messages.
   */
  private record Extent(long height, long outboundSequence, long inboundSequence) {}

  private record Server(int ledger, int member) {}

  /** The backward scan of one server's log. */
  private static final class Scan {
    /** Null until the server's inbound head has shown that a scan is needed. */
    @Nullable ChannelScan position;

    /** The lowest processed message that the log has not sent. */
    @Nullable ChannelMessage divergence;

    boolean isComplete;
    boolean hasAdvanced;
  }

  /** The log's head, to which every answer is compared. */
  private final UpdateId head;

  private final NodeContext context;
  private final LedgerHead log;
  private final Map<Integer, List<Extent>> extentsByPeer = new TreeMap<>();
  private final Map<Integer, List<Integer>> membersByPeer = new TreeMap<>();
  private final Map<Server, Scan> scans = new LinkedHashMap<>();
  private boolean hasProvisionalAnswer;

  /** The branch is that of the log, above floorHeight and through height. */
  ChannelCheck(NodeContext context, LedgerHead log, long floorHeight, long height) {
    this.context = context;
    this.log = log;
    head = log.getId();
    // An installed snapshot has skipped updates, which no selection can undo.
    long skippedHeight = log.getStorage().getState().backfillHeight();
    LongStream.rangeClosed(Math.max(floorHeight, skippedHeight) + 1, height)
        .forEach(this::addExtents);
    for (int peer : extentsByPeer.keySet()) {
      List<Integer> members = listMembers(peer);
      membersByPeer.put(peer, members);
      members.forEach(member -> scans.put(new Server(peer, member), new Scan()));
    }
    onTick();
  }

  /** Returns whether neither the log nor the members of a peer ledger have changed. */
  boolean isCurrent() {
    return head.equals(log.getId())
        && membersByPeer.entrySet().stream()
            .allMatch(entry -> entry.getValue().equals(listMembers(entry.getKey())));
  }

  boolean hasProvisionalAnswer() {
    return hasProvisionalAnswer;
  }

  private Ledger getLedger() {
    return Objects.requireNonNull(log.findLedger());
  }

  /** In a recovery, the next quorum holds the peer's updates. */
  private List<Integer> listMembers(int peer) {
    EpochRecord epoch =
        context.chain().findRecovery(peer) == null
            ? context.chain().findCurrentEpoch(peer)
            : context.chain().listOpenEpochs(peer).getLast();
    return epoch == null ? List.of() : epoch.listMembers();
  }

  private void addExtents(long height) {
    ExecutedUpdate executed = log.getStorage().loadResults(log.getStorage().getUpdate(height));
    for (Result result : executed.results()) {
      if (result instanceof Result.ChannelHead sent) {
        addExtent(sent.destination(), new Extent(height, sent.sequence(), 0));
      }
    }
    for (Entry entry : executed.update().body().entries()) {
      if (entry instanceof Entry.Delivery delivery && !delivery.messages().isEmpty()) {
        int source = delivery.getSource();
        long sequence =
            Math.min(
                delivery.messages().getLast().sequence(), getLedger().getInboundSequence(source));
        addExtent(source, new Extent(height, 0, sequence));
      }
    }
  }

  private void addExtent(int peer, Extent extent) {
    extentsByPeer.computeIfAbsent(peer, _ -> new ArrayList<>()).add(extent);
  }

  /** Repeats the requests that have had no answer since the last tick. */
  void onTick() {
    scans.forEach(
        (server, scan) -> {
          if (!scan.isComplete && !scan.hasAdvanced) {
            sendRequest(server, scan);
          }
          scan.hasAdvanced = false;
        });
  }

  private void sendRequest(Server server, Scan scan) {
    ChannelScan position = scan.position;
    context.sendMessage(
        server.member(),
        position == null
            ? new PeerMessage.FetchInboundHead(server.ledger(), log.getLedgerId())
            : new PeerMessage.FetchMessages(server.ledger(), log.getLedgerId(), position));
  }

  void onInboundHead(int member, PeerMessage.InboundHead answer) {
    int peer = answer.peerLedger();
    Server server = new Server(peer, member);
    Scan scan = scans.get(server);
    if (scan == null || scan.isComplete || scan.position != null) {
      return;
    }
    hasProvisionalAnswer |= answer.isProvisional();
    long acknowledged = getLedger().getAcknowledgedSequence(peer);
    scan.isComplete =
        answer.sequence() <= acknowledged
            || getLedger().hasOutboundHead(peer, answer.sequence(), answer.head());
    if (!scan.isComplete) {
      scan.position = new ChannelScan(ChannelScan.HEAD, 0, acknowledged, ChannelScan.COMPLETE);
      sendRequest(server, scan);
    }
  }

  /** Returns whether page continues a scan. */
  boolean onPage(int member, PeerMessage.MessagePage page) {
    Server server = new Server(page.peerLedger(), member);
    Scan scan = scans.get(server);
    if (scan == null || scan.isComplete || !page.scan().equals(scan.position)) {
      return false;
    }
    List<ChannelMessage> processed = page.inbound();
    if (!processed.isEmpty()) {
      Set<ChannelMessage> sent =
          new HashSet<>(
              getLedger()
                  .listOutbound(
                      server.ledger(),
                      processed.getFirst().sequence() - 1,
                      processed.getLast().sequence()));
      // The pages descend, and the messages of one page ascend.
      scan.divergence =
          processed.stream()
              .filter(message -> !sent.contains(message))
              .findFirst()
              .orElse(scan.divergence);
    }
    scan.position = page.nextScan();
    scan.isComplete = page.nextScan().isComplete();
    scan.hasAdvanced = true;
    if (!scan.isComplete) {
      context
          .host()
          .scheduleTask(
              context.getTickMicros() / MAX_PAGES_PER_TICK, () -> sendRequest(server, scan));
    }
    return true;
  }

  /**
   * A message that a later update has sent follows the extent's, and acknowledges all that it has
   * processed.
   */
  private static boolean conflictsWith(Extent extent, ChannelMessage divergence) {
    return divergence.sequence() <= extent.outboundSequence()
        || divergence.acknowledged() < extent.inboundSequence()
        || (divergence.payload() instanceof ChannelMessage.Refund(long refused)
            && refused <= extent.inboundSequence());
  }

  private long getConflictHeight(Server server, Scan scan) {
    ChannelMessage divergence = scan.divergence;
    return !scan.isComplete || divergence == null
        ? NO_CONFLICT
        : extentsByPeer.getOrDefault(server.ledger(), List.of()).stream()
            .filter(extent -> conflictsWith(extent, divergence))
            .mapToLong(Extent::height)
            .min()
            .orElse(NO_CONFLICT);
  }

  private Map<Integer, List<Server>> groupServers() {
    return scans.keySet().stream()
        .collect(Collectors.groupingBy(Server::ledger, TreeMap::new, Collectors.toList()));
  }

  private Scan getScan(Server server) {
    return Objects.requireNonNull(scans.get(server));
  }

  /**
   * Returns the lowest height through which a majority of one peer ledger's members has shown a
   * conflict.
   */
  long getConflictHeight() {
    return groupServers().values().stream()
        .mapToLong(
            servers ->
                servers.stream()
                    .mapToLong(server -> getConflictHeight(server, getScan(server)))
                    .sorted()
                    .toArray()[servers.size() / 2])
        .min()
        .orElse(NO_CONFLICT);
  }

  /**
   * Returns the members that have not answered, of each peer ledger without a majority against a
   * conflict. Ignored members end that wait only if no other is missing and none shows a conflict,
   * since the peer's recovery replaces them.
   */
  List<Integer> listAwaitedMembers(IntPredicate isIgnored) {
    List<Integer> awaited = new ArrayList<>();
    for (List<Server> servers : groupServers().values()) {
      List<Integer> pending =
          servers.stream()
              .filter(server -> !getScan(server).isComplete)
              .map(Server::member)
              .toList();
      long conflictCount =
          servers.stream()
              .filter(server -> getConflictHeight(server, getScan(server)) != NO_CONFLICT)
              .count();
      if (conflictCount + pending.size() > servers.size() / 2) {
        List<Integer> unignored =
            pending.stream().filter(member -> !isIgnored.test(member)).toList();
        awaited.addAll(unignored.isEmpty() && conflictCount > 0 ? pending : unignored);
      }
    }
    return awaited;
  }

  /**
   * Returns whether a page has arrived since the last tick, from a ledger that is still undecided.
   */
  boolean isScanning() {
    return groupServers().values().stream()
        .anyMatch(
            servers ->
                servers.stream().map(this::getScan).anyMatch(scan -> scan.hasAdvanced)
                    && servers.stream()
                            .map(this::getScan)
                            .filter(scan -> scan.isComplete && scan.divergence == null)
                            .count()
                        <= servers.size() / 2);
  }
}
