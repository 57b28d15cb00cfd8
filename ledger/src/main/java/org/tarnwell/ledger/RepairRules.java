package org.tarnwell.ledger;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.HeldChannels.Checkpoint;
import org.tarnwell.ledger.HeldChannels.Hold;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.FeeSchedule;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.update.ChannelCursor;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.RepairStep;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.verification.QuorumChecks;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;

/** Decides, without effect, whether a step of a channel's repair may enter an update. */
final class RepairRules {
  /** The distance between checkpoints. A part of both directions fits after any requests. */
  static final int PART_MESSAGES = 8192;

  /** Per direction. It keeps a hold within one snapshot chunk. */
  static final int MAX_CHECKPOINTS = 8192;

  private RepairRules() {}

  /** Returns the signature checks of step, or null if it is invalid whatever the signatures. */
  static @Nullable List<SignatureCheck> listChecks(RepairStep step, ChainReader chain) {
    if (!(step instanceof RepairStep.Cursor signed)) {
      return List.of();
    }
    ChannelCursor cursor = signed.cursor();
    EpochRecord epoch = chain.findEpoch(cursor.ledger(), cursor.epoch());
    if (epoch == null || signed.signatures().size() != epoch.getThresholds().majority()) {
      return null;
    }
    List<SignatureCheck> cursorChecks =
        QuorumChecks.listMemberChecks(Hashing.hashRecord(cursor), signed.signatures(), epoch);
    ResultProof voidHead = signed.voidHead();
    if (cursorChecks == null || voidHead == null) {
      return cursorChecks;
    }
    QuorumProof.Certificate certificate = voidHead.header().certificate();
    EpochRecord voidEpoch = chain.findEpoch(cursor.peer(), certificate.header().epoch());
    List<SignatureCheck> voidChecks =
        voidEpoch == null ? null : QuorumChecks.listChecksIgnoringEnd(certificate, voidEpoch);
    if (voidChecks == null) {
      return null;
    }
    List<SignatureCheck> checks = new ArrayList<>(cursorChecks);
    checks.addAll(voidChecks);
    return checks;
  }

  /**
   * Checks everything but the signatures. DEFERRED means that the next message cannot apply yet.
   */
  static Admission checkRepair(
      LedgerState state, Entry.ChannelRepair repair, long chainHeight, ChainReader chain) {
    Hold hold = state.heldChannels.findHold(repair.peer());
    if (hold == null) {
      return Admission.DUPLICATE;
    }
    boolean hasLiveCursor = hasLiveCursor(state, hold, chainHeight, chain);
    if (!EntryChecks.fitsEmptyUpdate(repair)) {
      return Admission.INVALID;
    }
    Channel channel = state.channels.getChannel(repair.peer());
    return switch (repair.step()) {
      case RepairStep.Cursor step ->
          checkCursor(channel, hold, hasLiveCursor, step, chainHeight, chain);
      case RepairStep.Checkpoint step ->
          isValidCheckpoint(channel, hold, step) ? Admission.APPLIED : Admission.INVALID;
      case RepairStep.Messages _ when !hasLiveCursor && hold.findTarget() != null ->
          Admission.DEFERRED;
      case RepairStep.Messages step ->
          checkMessages(
              state,
              channel,
              hold,
              step,
              Objects.requireNonNull(chain.findLedger(state.ledgerId)).getFees());
    };
  }

  /**
   * Returns whether the epoch that signed the hold's cursor is live, which format 4 assumed. Once
   * it has ended, a declared base of the peer may have voided the messages of the target.
   */
  static boolean hasLiveCursor(LedgerState state, Hold hold, long chainHeight, ChainReader chain) {
    if (!state.hasFormatFiveRules()) {
      return true;
    }
    EpochRecord epoch =
        hold.cursorEpoch() == 0 ? null : chain.findEpoch(hold.peer(), hold.cursorEpoch());
    return epoch != null && epoch.isLiveAt(chainHeight);
  }

  /**
   * Returns whether request pays into a held channel, spends a balance that a repair may still
   * need, cancels an id that a repair may still debit, or takes money out of a vault that has a
   * deficit.
   */
  static boolean awaitsRepair(LedgerState state, Request request) {
    boolean hasDeficit = state.advances.getDeficit() > 0;
    Action action = request.action();
    if (action instanceof Action.AnnounceKey(int peer)) {
      return state.heldChannels.isHeld(peer);
    }
    if (action instanceof Action.Cancel) {
      return state.heldChannels.mayRepeatDebit(state.chainHeight);
    }
    if ((state.heldChannels.isEmpty() && !hasDeficit)
        || action instanceof Action.Open
        || action instanceof Action.KeyChange
        || action instanceof Action.EndGrant) {
      return false;
    }

    return state.heldChannels.defersSpending(state.chainHeight)
        || (hasDeficit && action instanceof Action.Withdraw)
        || action.listRecipients().stream()
            .map(Address::ledger)
            .anyMatch(
                peer -> peer != state.ledgerId && (hasDeficit || state.heldChannels.isHeld(peer)));
  }

  static RepairTarget createTarget(ChannelCursor cursor) {
    return new RepairTarget(
        cursor.inboundSequence(),
        cursor.inboundHead(),
        cursor.acknowledgedSequence(),
        cursor.acknowledgedHead());
  }

  private static Admission checkCursor(
      Channel channel,
      Hold hold,
      boolean hasLiveCursor,
      RepairStep.Cursor step,
      long chainHeight,
      ChainReader chain) {
    ChannelCursor cursor = step.cursor();
    EpochRecord epoch = chain.findEpoch(cursor.ledger(), cursor.epoch());
    // At heldAt no epoch with void updates is live, so the peer's cursor can no longer advance.
    if (cursor.ledger() != hold.peer()
        || cursor.peer() != hold.base().ledger()
        || cursor.chainHeight() < hold.heldAt()
        || epoch == null
        || !epoch.isLiveAt(chainHeight)
        || !isLinkedToVoidHead(step)) {
      return Admission.INVALID;
    }
    if (hold.isReleased() && hasLiveCursor) {
      return Admission.DUPLICATE;
    }
    long sequence = cursor.inboundSequence();
    if (sequence <= channel.getOutboundSequence()) {
      // A peer below the acknowledged message has lost updates too, and repairs its own end.
      return sequence < channel.getAcknowledgedSequence()
              || channel.hasOutboundHead(sequence, cursor.inboundHead())
          ? Admission.APPLIED
          : Admission.INVALID;
    }
    if (hold.isReleased()) {
      return Admission.INVALID;
    }
    if (createTarget(cursor).equals(hold.findTarget())) {
      return hasLiveCursor ? Admission.DUPLICATE : Admission.APPLIED;
    }
    // With the peer's majority, keys that have no stake left could certify invented debits. So a
    // void certificate counts only as long as the chain trusts an ended epoch.
    return cursor.inboundHead().equals(hold.approvedHead())
            || (chainHeight <= hold.heldAt() + Limits.ENDED_EPOCH_BLOCKS
                && hasVoidHead(hold, step, chain))
        ? Admission.APPLIED
        : Admission.INVALID;
  }

  /** Returns whether the cursor's inbound head leads to the step's void head, if it has one. */
  private static boolean isLinkedToVoidHead(RepairStep.Cursor step) {
    ChannelCursor cursor = step.cursor();
    ResultProof proof = step.voidHead();
    if (proof == null) {
      return step.laterMessages().isEmpty();
    }
    Result.ChannelHead expected =
        new Result.ChannelHead(
            cursor.ledger(),
            cursor.inboundSequence() + step.laterMessages().size(),
            extendHead(cursor.inboundHead(), step.laterMessages()));
    return proof.result().equals(expected)
        && proof.header().getHeader().ledger() == cursor.peer()
        && QuorumChecks.isLinked(proof);
  }

  /** Returns whether step leads to a void update, of the base's epoch or a later one. */
  static boolean hasVoidHead(Hold hold, RepairStep.Cursor step, ChainReader chain) {
    ResultProof voidHead = step.voidHead();
    if (voidHead == null || !isLinkedToVoidHead(step)) {
      return false;
    }
    Header certified = voidHead.header().certificate().header();
    EpochRecord epoch = chain.findEpoch(certified.ledger(), certified.epoch());
    return step.cursor().peer() == hold.base().ledger()
        && certified.height() > hold.base().height()
        && certified.epoch() >= hold.base().epoch()
        && epoch != null
        && epoch.registeredAt() <= hold.heldAt();
  }

  private static boolean isValidCheckpoint(Channel channel, Hold hold, RepairStep.Checkpoint step) {
    List<Checkpoint> checkpoints = hold.getCheckpoints(step.isSent());
    return !checkpoints.isEmpty()
        && checkpoints.size() < MAX_CHECKPOINTS
        && needsCheckpoint(channel, hold, step.isSent())
        && step.messageHashes().size() == PART_MESSAGES
        && extendHead(step.head(), step.messageHashes()).equals(checkpoints.getLast().head());
  }

  /** Returns whether the direction's nearest checkpoint is over one part ahead of the channel. */
  static boolean needsCheckpoint(Channel channel, Hold hold, boolean isSent) {
    return hold.getCheckpoints(isSent).getLast().sequence()
        > channel.getSequence(isSent) + PART_MESSAGES;
  }

  private static Admission checkMessages(
      LedgerState state, Channel channel, Hold hold, RepairStep.Messages step, FeeSchedule fees) {
    List<ChannelMessage> received = step.received();
    if (hold.sent().isEmpty() || step.sent().isEmpty()) {
      return Admission.INVALID;
    }
    // This check precedes the hashing, because a leader repeats it while headroom is short.
    if (!canRepeatNext(
        state,
        channel,
        step.sent().getFirst(),
        received.isEmpty() ? null : received.getFirst(),
        fees)) {
      return Admission.DEFERRED;
    }
    return reachesCheckpoint(channel, hold, true, step.sent())
            && (received.isEmpty() || reachesCheckpoint(channel, hold, false, received))
        ? Admission.APPLIED
        : Admission.INVALID;
  }

  private static boolean reachesCheckpoint(
      Channel channel, Hold hold, boolean isSent, List<ChannelMessage> messages) {
    if (messages.size() > PART_MESSAGES) {
      return false;
    }
    long sequence = channel.getSequence(isSent);
    Hash head = channel.getHead(isSent);
    for (ChannelMessage message : messages) {
      if (message.sequence() != ++sequence) {
        return false;
      }
      head = Channel.extendHead(head, message);
    }
    return new Checkpoint(sequence, head).equals(hold.getCheckpoints(isSent).getLast());
  }

  /** Returns whether the void update had processed a further inbound message before nextSent. */
  static boolean isReceivedNext(Channel channel, ChannelMessage nextSent) {
    return channel.getInboundSequence() < nextSent.acknowledged();
  }

  /** A refund directly follows the credit that it refuses. */
  static boolean isRefusedBy(ChannelMessage nextSent, ChannelMessage received) {
    return nextSent.payload() instanceof ChannelMessage.Refund refund
        && refund.creditSequence() == received.sequence()
        && nextSent.acknowledged() == received.sequence();
  }

  /** Returns whether the earlier of the two next messages is well formed and has its headroom. */
  static boolean canRepeatNext(
      LedgerState state,
      Channel channel,
      ChannelMessage nextSent,
      @Nullable ChannelMessage nextReceived,
      FeeSchedule fees) {
    if (isReceivedNext(channel, nextSent)) {
      return nextReceived != null
          && (isRefusedBy(nextSent, nextReceived)
              || canRepeatReceipt(state, channel, nextReceived));
    }
    return switch (nextSent.payload()) {
      case ChannelMessage.Refund _ -> true;
      case ChannelMessage.Acknowledgement _, ChannelMessage.KeyNotice _ ->
          AcknowledgementPolicy.canAnswer(state, channel);
      case ChannelMessage.Credit credit ->
          AcknowledgementPolicy.canAnswer(state, channel)
              && credit.chainHeight() <= state.chainHeight
              && canRepeatDebit(state, credit, fees.getFeeAt(credit.chainHeight()));
    };
  }

  /** The peer's majority can invent received credits, so they need headroom like new ones. */
  private static boolean canRepeatReceipt(
      LedgerState state, Channel channel, ChannelMessage message) {
    if (!(message.payload() instanceof ChannelMessage.Credit credit)) {
      return true;
    }
    return hasValidMemo(credit)
        && state.accounting.isCreditInRange(credit.amount())
        && credit.amount() - state.advances.getOwedAmount(credit.recipient())
            <= state.accounting.getCreditLimit() + channel.sumCredits(message.acknowledged());
  }

  private static boolean canRepeatDebit(LedgerState state, ChannelMessage.Credit credit, long fee) {
    int payerIndex = state.wallets.findIndex(credit.sender());
    long balance = payerIndex == WalletTable.ABSENT ? 0 : state.wallets.getBalance(payerIndex);
    return hasValidMemo(credit)
        && credit.amount() > 0
        && credit.amount() <= Long.MAX_VALUE - fee
        && state.accounting.canSend(credit.amount())
        && credit.amount() + fee - balance <= state.accounting.getHeadroom();
  }

  static boolean hasValidMemo(ChannelMessage.Credit credit) {
    return credit.memo().getBytes(StandardCharsets.UTF_8).length <= Limits.MAX_MEMO_BYTES;
  }

  private static Hash extendHead(Hash start, List<Hash> messageHashes) {
    Hash head = start;
    for (Hash messageHash : messageHashes) {
      head = Hashing.combineHashes(head, messageHash);
    }
    return head;
  }
}
