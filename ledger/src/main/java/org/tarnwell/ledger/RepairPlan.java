package org.tarnwell.ledger;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.HeldChannels.Checkpoint;
import org.tarnwell.ledger.HeldChannels.Hold;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.RepairStep;

/**
 * The lost messages of one held channel, from which a leader takes the repair's steps. They may be
 * millions and on disk, so the plan reads them by index and keeps one hash per part.
 */
public final class RepairPlan {
  /** Whether the messages lead to the target. */
  public enum Status {
    PENDING,
    VALID,
    INVALID
  }

  /** The lost messages of one direction. */
  private static final class Direction {
    private final long startSequence;
    private final Checkpoint target;
    private final List<ChannelMessage> messages;
    private final long firstSequence;
    private final Map<Long, Hash> checkpointHeads = new HashMap<>();
    private long verifiedSequence;
    private Hash verifiedHead;

    Direction(Channel channel, Hold hold, boolean isSent, List<ChannelMessage> messages) {
      this.messages = messages;
      startSequence = channel.getSequence(isSent);
      target = hold.getCheckpoints(isSent).getFirst();
      firstSequence = messages.isEmpty() ? 0 : messages.getFirst().sequence();
      verifiedSequence = startSequence;
      verifiedHead = channel.getHead(isSent);
    }

    Status verifyMessages(int maxCount) {
      if (target.sequence() <= startSequence) {
        return Status.VALID;
      }
      if (firstSequence < 1
          || firstSequence > startSequence + 1
          || target.sequence() - firstSequence >= messages.size()) {
        return Status.INVALID;
      }
      for (int count = 0; count < maxCount && verifiedSequence < target.sequence(); count++) {
        verifiedHead = Channel.extendHead(verifiedHead, getMessage(++verifiedSequence));
        if ((target.sequence() - verifiedSequence) % RepairRules.PART_MESSAGES == 0) {
          checkpointHeads.put(verifiedSequence, verifiedHead);
        }
      }
      if (verifiedSequence < target.sequence()) {
        return Status.PENDING;
      }
      return verifiedHead.equals(target.head()) ? Status.VALID : Status.INVALID;
    }

    List<ChannelMessage> listMessages(long afterSequence, long throughSequence) {
      return LongStream.rangeClosed(afterSequence + 1, throughSequence)
          .mapToObj(this::getMessage)
          .toList();
    }

    private ChannelMessage getMessage(long sequence) {
      return messages.get(Math.toIntExact(sequence - firstSequence));
    }
  }

  private final int peer;
  private final RepairTarget target;
  private final Direction sent;
  private final Direction received;
  private Status status = Status.PENDING;

  private RepairPlan(int peer, RepairTarget target, Direction sent, Direction received) {
    this.peer = peer;
    this.target = target;
    this.sent = sent;
    this.received = received;
  }

  /** See {@link Ledger#createRepairPlan}. */
  static @Nullable RepairPlan createPlan(
      LedgerState state, int peer, List<ChannelMessage> sent, List<ChannelMessage> received) {
    Hold hold = state.heldChannels.findHold(peer);
    RepairTarget target = hold == null ? null : hold.findTarget();
    if (hold == null || target == null) {
      return null;
    }
    Channel channel = state.channels.getChannel(peer);
    return new RepairPlan(
        peer,
        target,
        new Direction(channel, hold, true, sent),
        new Direction(channel, hold, false, received));
  }

  public int getPeer() {
    return peer;
  }

  public RepairTarget getTarget() {
    return target;
  }

  /** Hashes up to maxCount further messages of each direction. Only a VALID plan has steps. */
  public Status verifyMessages(int maxCount) {
    Status sentStatus = sent.verifyMessages(maxCount);
    status = sentStatus == Status.VALID ? received.verifyMessages(maxCount) : sentStatus;
    return status;
  }

  /** Returns null if the channel has another target, or is behind the start of this plan. */
  Entry.@Nullable ChannelRepair createNextStep(LedgerState state) {
    Hold hold = state.heldChannels.findHold(peer);
    Channel channel = state.channels.getChannel(peer);
    if (status != Status.VALID
        || hold == null
        || !target.equals(hold.findTarget())
        || channel.getOutboundSequence() < sent.startSequence
        || channel.getInboundSequence() < received.startSequence) {
      return null;
    }
    long sentSequence = hold.sent().getLast().sequence();
    long receivedSequence = hold.received().getLast().sequence();
    RepairStep step;
    if (RepairRules.needsCheckpoint(channel, hold, true)) {
      step = createCheckpoint(true, sentSequence);
    } else if (RepairRules.needsCheckpoint(channel, hold, false)) {
      step = createCheckpoint(false, receivedSequence);
    } else {
      step =
          new RepairStep.Messages(
              sent.listMessages(channel.getOutboundSequence(), sentSequence),
              received.listMessages(channel.getInboundSequence(), receivedSequence));
    }
    return new Entry.ChannelRepair(peer, step);
  }

  private RepairStep createCheckpoint(boolean isSent, long nearestSequence) {
    Direction direction = isSent ? sent : received;
    long sequence = nearestSequence - RepairRules.PART_MESSAGES;
    return new RepairStep.Checkpoint(
        isSent,
        Objects.requireNonNull(direction.checkpointHeads.get(sequence)),
        direction.listMessages(sequence, nearestSequence).stream()
            .map(Hashing::hashRecord)
            .toList());
  }
}
