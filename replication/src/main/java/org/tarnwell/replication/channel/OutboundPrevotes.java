package org.tarnwell.replication.channel;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.ChannelRun;
import org.tarnwell.replication.message.ChannelTags;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Sends a member's prevotes to the leaders of the update's destinations too, which saves a transfer
 * the trip through its source's leader (journal/echo-latency.md). Every member selects the same
 * destinations, because only all prevotes together are of use.
 */
public final class OutboundPrevotes {
  /** Above this load of either end, the further packets would cost more than the trip. */
  static final int MAX_LOAD_PERCENT = 70;

  /** The messages after afterSequence, whose head is the result at index. */
  private record Appended(Execution execution, int index, long afterSequence) {
    Result.ChannelHead getHead() {
      return (Result.ChannelHead) execution.results().get(index);
    }
  }

  private final NodeContext context;
  private final LedgerHead log;
  private final NavigableMap<Long, List<Appended>> byHeight = new TreeMap<>();
  private final Map<Integer, Long> lastSequences = new HashMap<>();

  OutboundPrevotes(NodeContext context, LedgerHead log) {
    this.context = context;
    this.log = log;
  }

  void clearHeads() {
    byHeight.clear();
    lastSequences.clear();
  }

  void onChannelHead(Execution execution, int index, Result.ChannelHead head) {
    long afterSequence =
        Objects.requireNonNullElse(lastSequences.put(head.destination(), head.sequence()), 0L);
    long messageCount = head.sequence() - afterSequence;
    if (messageCount > 0 && messageCount <= ChannelRun.MAX_MESSAGES) {
      byHeight
          .computeIfAbsent(execution.header().height(), _ -> new ArrayList<>())
          .add(new Appended(execution, index, afterSequence));
    }
  }

  void discardAfterHead(Ledger ledger) {
    byHeight.tailMap(ledger.getHeadId().height(), false).clear();
    lastSequences.replaceAll((destination, _) -> ledger.getOutboundSequence(destination));
  }

  void discardThrough(long height) {
    byHeight.headMap(height, true).clear();
  }

  /** Sends a durable prevote. One of members, in turn, adds the messages. */
  public void sendPrevote(
      SignedAttestation prevote, List<ChannelTags> tags, List<Integer> members) {
    UpdateId update = prevote.attestation().update();
    List<Appended> heads = byHeight.remove(update.height());
    if (heads == null
        || !update.equals(heads.getFirst().execution().id())
        || context.host().getLoadPercent() > MAX_LOAD_PERCENT) {
      return;
    }
    Map<Integer, Bytes> tagsByDestination = new HashMap<>();
    tags.forEach(channel -> tagsByDestination.put(channel.destination(), channel.tags()));
    for (Appended appended : heads) {
      int destination = appended.getHead().destination();
      int leader = context.leaders().getLeader(destination);
      ChannelRun run =
          leader == Leadership.NO_LEADER || context.leaders().declinesPrevotes(destination)
              ? null
              : findRun(appended);
      if (run != null) {
        int carrier = members.get((int) ((update.height() + destination) % members.size()));
        context.sendMessage(
            leader,
            new PeerMessage.DirectPrevote(
                destination,
                update,
                prevote.signature(),
                tagsByDestination.getOrDefault(destination, Bytes.EMPTY),
                carrier == context.self() ? run : null));
      }
    }
  }

  /** Returns null if no transfer waits for the messages. */
  private @Nullable ChannelRun findRun(Appended appended) {
    Ledger ledger = Objects.requireNonNull(log.findLedger());
    Result.ChannelHead head = appended.getHead();
    List<ChannelMessage> messages =
        ledger.listOutbound(head.destination(), appended.afterSequence(), head.sequence());
    for (ChannelMessage message : messages) {
      if (message.payload() instanceof ChannelMessage.Credit) {
        Execution execution = appended.execution();
        return new ChannelRun(
            messages, head, execution.resultsTree().getPath(appended.index()), execution.header());
      }
    }
    return null;
  }
}
