package org.tarnwell.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Workers;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.ChannelMessage;

/** The mutable form of {@link ChannelState}, with the unacknowledged outbound messages. */
final class Channel {
  /** An outbound message and the head of the hash chain after it. */
  private static final class QueuedMessage {
    final ChannelMessage message;

    /** Null until {@link #hashOutbox}. */
    @Nullable Hash head;

    QueuedMessage(ChannelMessage message) {
      this.message = message;
    }
  }

  final int index;
  final int peer;
  private final UndoLog undoLog;
  private final Deque<QueuedMessage> outbox = new ArrayDeque<>(1);

  /** The newest messages of the outbox, whose heads are not yet computed. */
  private final Deque<QueuedMessage> unhashedMessages = new ArrayDeque<>(1);

  /** The head before unhashedMessages. */
  private Hash hashedHead;

  private final InboundHeadCache inboundHeads = new InboundHeadCache();
  private long inboundSequence;
  private Hash inboundHead;
  private long acknowledgedSequence;
  private Hash acknowledgedHead;
  private long owedCount;
  private long owedValue;
  private long owedSince;
  private int creditCount;

  /** The outbox starts empty; {@link #enqueueMessage} restores it. */
  Channel(int index, ChannelState state, UndoLog undoLog) {
    this.index = index;
    this.undoLog = undoLog;
    peer = state.peer();
    setCursors(state);
    hashedHead = acknowledgedHead;
  }

  /** Returns to an earlier state. The undo log has already restored the removed messages. */
  void restoreState(ChannelState state) {
    setCursors(state);
    while (getOutboundSequence() > state.outboundSequence()) {
      creditCount -= getBacklogWeight(outbox.removeLast().message);
    }
    unhashedMessages.clear();
    hashedHead = state.outboundHead();
    releaseCheckedMessages();
  }

  private void setCursors(ChannelState state) {
    inboundSequence = state.inboundSequence();
    inboundHead = state.inboundHead();
    acknowledgedSequence = state.acknowledgedSequence();
    acknowledgedHead = state.acknowledgedHead();
    owedCount = state.owedCount();
    owedValue = state.owedValue();
    owedSince = state.owedSince();
  }

  static Hash extendHead(Hash head, ChannelMessage message) {
    return Hashing.combineHashes(head, Hashing.hashRecord(message));
  }

  ChannelState getState() {
    return new ChannelState(
        peer,
        inboundSequence,
        inboundHead,
        getOutboundSequence(),
        getOutboundHead(),
        acknowledgedSequence,
        acknowledgedHead,
        owedCount,
        owedValue,
        owedSince);
  }

  long getInboundSequence() {
    return inboundSequence;
  }

  Hash getInboundHead() {
    return inboundHead;
  }

  long getOutboundSequence() {
    return acknowledgedSequence + outbox.size();
  }

  Hash getOutboundHead() {
    hashOutbox();
    return hashedHead;
  }

  /** Computes the missing heads now, which otherwise happens when one is read. */
  void hashOutbox() {
    while (!unhashedMessages.isEmpty()) {
      QueuedMessage queued = unhashedMessages.removeFirst();
      hashedHead = extendHead(hashedHead, queued.message);
      queued.head = hashedHead;
    }
  }

  private Hash getHeadAfter(QueuedMessage queued) {
    if (queued.head == null) {
      hashOutbox();
    }
    return Objects.requireNonNull(queued.head);
  }

  long getSequence(boolean isOutbound) {
    return isOutbound ? getOutboundSequence() : inboundSequence;
  }

  Hash getHead(boolean isOutbound) {
    return isOutbound ? getOutboundHead() : inboundHead;
  }

  Hash getAcknowledgedHead() {
    return acknowledgedHead;
  }

  long getAcknowledgedSequence() {
    return acknowledgedSequence;
  }

  int getBacklog() {
    return outbox.size();
  }

  /** Returns what message counts as in {@link #getCreditCount}. */
  static int getBacklogWeight(ChannelMessage message) {
    return switch (message.payload()) {
      case ChannelMessage.Credit _ -> 1;
      case ChannelMessage.KeyNotice notice -> notice.replacedKeys().size();
      case ChannelMessage.Refund _, ChannelMessage.Acknowledgement _ -> 0;
    };
  }

  /**
   * Returns the credits in the outbox, and the keys of its notices. The peer controls how many
   * other messages it holds.
   */
  int getCreditCount() {
    return creditCount;
  }

  /** Iterates over the outbox from its oldest message. */
  Iterator<ChannelMessage> iterateOutbound() {
    return outbox.stream().map(queued -> queued.message).iterator();
  }

  /** Returns the value of the outbox's credits up to throughSequence. */
  long sumCredits(long throughSequence) {
    long sum = 0;
    for (QueuedMessage queued : outbox) {
      if (queued.message.sequence() > throughSequence) {
        break;
      }
      if (queued.message.payload() instanceof ChannelMessage.Credit credit) {
        sum += credit.amount();
      }
    }
    return sum;
  }

  /** Returns the sequence of the outbox's newest credit from below chainHeight, or 0. */
  long getLastCreditSequence(long chainHeight) {
    for (QueuedMessage queued : outbox.reversed()) {
      if (queued.message.payload() instanceof ChannelMessage.Credit credit
          && credit.chainHeight() < chainHeight) {
        return queued.message.sequence();
      }
    }
    return 0;
  }

  long getOwedCount() {
    return owedCount;
  }

  long getOwedValue() {
    return owedValue;
  }

  long getOwedSince() {
    return owedSince;
  }

  void advanceInbound() {
    inboundSequence++;
  }

  void setInboundHead(Hash head) {
    inboundHead = head;
    releaseCheckedMessages();
  }

  /** Returns what the inbound head would be after messages. Repeating a prefix costs no hash. */
  Hash computeInboundHead(List<ChannelMessage> messages, Workers workers) {
    return inboundHeads.extendHead(inboundHead, messages, workers);
  }

  /** Drops the references that {@link #computeInboundHead} keeps. */
  void releaseCheckedMessages() {
    inboundHeads.releaseMessages();
  }

  /** Records an inbound message that needs an acknowledgement. The sum of values saturates. */
  void oweAcknowledgement(long value, long chainHeight) {
    if (owedCount++ == 0) {
      owedSince = chainHeight;
    }
    owedValue += Math.min(value, Long.MAX_VALUE - owedValue);
  }

  /** Appends a message that acknowledges every processed inbound message. */
  void sendMessage(ChannelMessage.Payload payload) {
    appendMessage(new ChannelMessage(getOutboundSequence() + 1, inboundSequence, payload));
  }

  /** As {@link #sendMessage}, for a message that is already numbered. */
  void appendMessage(ChannelMessage message) {
    enqueueMessage(message);
    owedCount = 0;
    owedValue = 0;
    owedSince = 0;
  }

  void enqueueMessage(ChannelMessage message) {
    QueuedMessage queued = new QueuedMessage(message);
    outbox.addLast(queued);
    unhashedMessages.addLast(queued);
    creditCount += getBacklogWeight(message);
  }

  ChannelMessage removeOldest() {
    QueuedMessage oldest = outbox.removeFirst();
    creditCount -= getBacklogWeight(oldest.message);
    undoLog.addAction(
        () -> {
          outbox.addFirst(oldest);
          creditCount += getBacklogWeight(oldest.message);
        });
    acknowledgedSequence++;
    acknowledgedHead = getHeadAfter(oldest);
    return oldest.message;
  }

  /** Returns whether head follows the last acknowledged or a queued message with sequence. */
  boolean hasOutboundHead(long sequence, Hash head) {
    if (sequence <= acknowledgedSequence) {
      return sequence == acknowledgedSequence && head.equals(acknowledgedHead);
    }
    for (QueuedMessage queued : outbox.reversed()) {
      if (queued.message.sequence() <= sequence) {
        return queued.message.sequence() == sequence && head.equals(getHeadAfter(queued));
      }
    }
    return false;
  }

  /** Scans from the newest message, because callers mostly ask for a short suffix. */
  List<ChannelMessage> listOutbound(long afterSequence, long throughSequence) {
    List<ChannelMessage> messages = new ArrayList<>();
    for (QueuedMessage queued : outbox.reversed()) {
      if (queued.message.sequence() <= afterSequence) {
        break;
      }
      if (queued.message.sequence() <= throughSequence) {
        messages.add(queued.message);
      }
    }
    Collections.reverse(messages);
    return messages;
  }
}
