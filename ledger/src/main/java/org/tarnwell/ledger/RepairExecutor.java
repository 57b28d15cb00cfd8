package org.tarnwell.ledger;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import org.tarnwell.ledger.HeldChannels.Checkpoint;
import org.tarnwell.ledger.HeldChannels.Hold;
import org.tarnwell.protocol.update.ChannelCursor;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.RepairStep;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/** Executes the steps that {@link RepairRules} admits. */
final class RepairExecutor {
  private final UpdateContext context;
  private final LedgerState state;

  RepairExecutor(UpdateContext context) {
    this.context = context;
    state = context.state;
  }

  void executeRepair(Entry.ChannelRepair repair) {
    Hold old = state.heldChannels.getHold(repair.peer());
    Hold hold =
        switch (repair.step()) {
          case RepairStep.Cursor step -> applyCursor(old, step.cursor());
          case RepairStep.Checkpoint step -> {
            long nearestSequence = old.getCheckpoints(step.isSent()).getLast().sequence();
            yield old.withCheckpoint(
                step.isSent(),
                new Checkpoint(nearestSequence - step.messageHashes().size(), step.head()));
          }
          case RepairStep.Messages step -> repeatMessages(old, step);
        };
    Channel channel = state.channels.getChannel(hold.peer());
    if (channel.getOutboundSequence() >= hold.sent().getFirst().sequence()) {
      releaseChannel(hold, channel);
    } else {
      state.heldChannels.putHold(hold);
      state.heldChannels.revokeSurvivorWaivers();
    }
  }

  private Hold applyCursor(Hold old, ChannelCursor cursor) {
    Hold hold =
        RepairRules.createTarget(cursor).equals(old.findTarget())
            ? old
            : old.withCheckpoints(
                List.of(new Checkpoint(cursor.inboundSequence(), cursor.inboundHead())),
                List.of(new Checkpoint(cursor.acknowledgedSequence(), cursor.acknowledgedHead())));
    return state.hasFormatFiveRules()
        ? hold.withCursor(cursor.epoch(), cursor.pendingSequence(), old.isReleased())
        : hold;
  }

  private void releaseChannel(Hold hold, Channel channel) {
    // The bound exceeds any outbox. It limits the wallets that a peer's majority can open.
    long pendingSequence =
        hold.waiver() == HeldChannels.Waiver.SURVIVORS
            ? 0
            : Math.min(
                hold.pendingSequence(),
                channel.getInboundSequence() + 2L * LedgerLimits.MAX_UPDATE_MESSAGES);
    state.heldChannels.putHold(
        hold.withCheckpoints(List.of(), List.of())
            .withCursor(hold.cursorEpoch(), pendingSequence, true));
    state.heldChannels.removeIfComplete(hold.peer(), channel.getInboundSequence());
    context.proveBacklog(channel);
  }

  private Hold repeatMessages(Hold hold, RepairStep.Messages step) {
    Channel channel = state.channels.editChannel(hold.peer());
    DeliveryExecutor deliveries = new DeliveryExecutor(context);
    Deque<ChannelMessage> sent = new ArrayDeque<>(step.sent());
    Deque<ChannelMessage> received = new ArrayDeque<>(step.received());
    while (!sent.isEmpty()
        && RepairRules.canRepeatNext(
            state, channel, sent.getFirst(), received.peekFirst(), context.fees)) {
      if (RepairRules.isReceivedNext(channel, sent.getFirst())) {
        ChannelMessage message = received.removeFirst();
        deliveries.repeatMessage(
            channel, message, RepairRules.isRefusedBy(sent.getFirst(), message));
      } else {
        repeatSentMessage(hold, channel, sent.removeFirst());
      }
      context.advances.collectRepayments();
    }
    return hold.withCheckpoints(
        removeReached(hold.sent(), channel.getOutboundSequence()),
        removeReached(hold.received(), channel.getInboundSequence()));
  }

  /** Keeps the first checkpoint, which is the target. */
  private static List<Checkpoint> removeReached(List<Checkpoint> checkpoints, long sequence) {
    return checkpoints.size() > 1 && checkpoints.getLast().sequence() == sequence
        ? List.copyOf(checkpoints.subList(0, checkpoints.size() - 1))
        : checkpoints;
  }

  private void repeatSentMessage(Hold hold, Channel channel, ChannelMessage message) {
    channel.appendMessage(message);
    if (!(message.payload() instanceof ChannelMessage.Credit credit)) {
      return;
    }
    long fee = context.fees.getFeeAt(credit.chainHeight());
    int payerIndex = state.wallets.openIfAbsent(credit.sender());
    context.advances.coverShortfall(payerIndex, credit.amount() + fee, hold.guarantor());
    state.accounting.bookDebit(credit.amount() + fee);
    state.consumeRepeatedId(credit.sender(), credit.id());
    GrantExecutor.recordDebit(
        state, payerIndex, credit.id(), credit.amount(), fee, channel.peer, message.sequence());
    GrantExecutor.recordLostScope(state, payerIndex, credit.id());
    if (credit.endsGrant()) {
      GrantExecutor.removeGrant(state, payerIndex, credit.id());
    }
    UUID nonce = credit.nonce();
    // The rows of a split of fixed content have ids of version 8.
    if (nonce != null && credit.id().version() == 8 && state.hasFormatFiveRules()) {
      context.log.appendMarkedNonce(nonce);
    } else {
      context.log.appendNonce(nonce);
    }
    context.log.postEntry(
        payerIndex,
        EntryType.DEBIT,
        credit.amount(),
        fee,
        credit.id(),
        new Address(channel.peer, credit.recipient()),
        message.sequence(),
        credit.memo());
  }
}
