package org.tarnwell.replication.channel;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.replication.context.NodeContext;

/** One source's verified messages that no update has included, and how long they have waited. */
final class HeldDelivery {
  /** Ends a wait for headroom that no block ends, because the chain is down. */
  private static final int HEADROOM_WAIT_TICKS = 5 * NodeContext.TICKS_PER_BLOCK / 2;

  /** A credit whose debit is this many chain heights old has been under way for over a block. */
  private static final int LATE_BLOCKS = 2;

  static final long NOT_DEFERRED = -1;

  Entry.Delivery delivery;

  /** A member times the leader until the inbound cursor reaches this sequence. */
  long timedSequence;

  /** The sources that full updates have served during that time. */
  final BitSet servedSources = new BitSet(0);

  long watchedMicros;
  int tickCount;

  /** The channel's head when the messages were last found to extend it. */
  Hash checkedHead = Hash.ZERO;

  /** Whether a timed message was late when watchedMicros started. */
  boolean isLate;

  /** The chain height at which the leader deferred the rest. It retries in each block and tick. */
  long deferredAtChainHeight = NOT_DEFERRED;

  /** The last held sequence at each recent tick, oldest first. */
  private final Deque<Long> tickSequences = new ArrayDeque<>(1);

  /** Credits up to this sequence wait for headroom no longer. */
  private long overdueSequence;

  HeldDelivery(Entry.Delivery delivery) {
    this.delivery = delivery;
    timedSequence = getLastSequence();
  }

  long getLastSequence() {
    return delivery.messages().getLast().sequence();
  }

  void onTick() {
    deferredAtChainHeight = NOT_DEFERRED;
    tickSequences.addLast(getLastSequence());
    if (tickSequences.size() >= HEADROOM_WAIT_TICKS) {
      overdueSequence = tickSequences.removeFirst();
    }
  }

  void restartTimer() {
    timedSequence = getLastSequence();
    servedSources.clear();
    watchedMicros = 0;
    tickCount = 0;
  }

  /**
   * Returns whether a timed message is a refund, which is the second half of its transfer, or a
   * credit that was late at chainHeight.
   */
  boolean hasLateMessage(Ledger ledger, long chainHeight) {
    return listUnprocessed(ledger).stream()
        .takeWhile(message -> message.sequence() <= timedSequence)
        .anyMatch(
            message ->
                switch (message.payload()) {
                  case ChannelMessage.Credit credit ->
                      credit.chainHeight() + LATE_BLOCKS <= chainHeight;
                  case ChannelMessage.Refund _ -> true;
                  case ChannelMessage.Acknowledgement _, ChannelMessage.KeyNotice _ -> false;
                });
  }

  /** Returns the messages after ledger's cursor, up to the first credit that waits for headroom. */
  Entry.Delivery createReadyPart(Ledger ledger, long chainHeight) {
    return createPart(
        ledger,
        ledger.countReadyMessages(
            delivery.getSource(), listUnprocessed(ledger), chainHeight, overdueSequence));
  }

  /** Returns the first messageCount messages after ledger's cursor, and the hashes of the rest. */
  Entry.Delivery createPart(Ledger ledger, int messageCount) {
    List<ChannelMessage> messages = listUnprocessed(ledger);
    return new Entry.Delivery(
        List.copyOf(messages.subList(0, messageCount)),
        delivery.proof(),
        messages.subList(messageCount, messages.size()).stream().map(Hashing::hashRecord).toList());
  }

  /** Returns whether a leader should include the messages up to timedSequence now. */
  boolean isTimedPartReady(Ledger ledger, long chainHeight) {
    int source = delivery.getSource();
    long timedCount = timedSequence - ledger.getInboundSequence(source);
    return timedCount > 0
        && ledger.countReadyMessages(source, listUnprocessed(ledger), chainHeight, overdueSequence)
            >= timedCount;
  }

  /** Returns whether the messages up to timedSequence had headroom throughout the newest update. */
  boolean wasTimedPartReady(Ledger ledger, long chainHeight) {
    int source = delivery.getSource();
    return ledger.countMessagesReadyThroughoutUpdate(
            source, listUnprocessed(ledger), chainHeight, overdueSequence)
        >= timedSequence - ledger.getInboundSequence(source);
  }

  boolean hasExpiredHeadroomWait(Ledger ledger) {
    return overdueSequence > ledger.getInboundSequence(delivery.getSource());
  }

  private List<ChannelMessage> listUnprocessed(Ledger ledger) {
    List<ChannelMessage> messages = delivery.messages();
    long processedCount =
        ledger.getInboundSequence(delivery.getSource()) + 1 - messages.getFirst().sequence();
    return messages.subList(Math.clamp(processedCount, 0, messages.size()), messages.size());
  }
}
