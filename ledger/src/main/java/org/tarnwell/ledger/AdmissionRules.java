package org.tarnwell.ledger;

import java.util.UUID;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.QuorumChecks;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;

/** Decides, without effect, whether a request or a delivery may enter an update. */
final class AdmissionRules {
  private AdmissionRules() {}

  /** The validity rules, which every replica applies. */
  static Admission checkRequest(LedgerState state, Request request, UUID fingerprint) {
    if (request.wallet().ledger() != state.ledgerId) {
      return Admission.INVALID;
    }
    if (state.replayWindow.containsFingerprint(fingerprint)) {
      return Admission.DUPLICATE;
    }
    if (request.expiry() < state.chainHeight) {
      return Admission.EXPIRED;
    }
    if (request.expiry() - state.chainHeight > Limits.MAX_EXPIRY_BLOCKS) {
      return Admission.EXPIRY_TOO_FAR;
    }
    boolean isBacklogged =
        request.action() instanceof Action.Transfer transfer
            && transfer.recipient().ledger() != state.ledgerId
            && state.channels.getChannel(transfer.recipient().ledger()).getBacklog()
                >= Limits.MAX_CHANNEL_BACKLOG;
    return isBacklogged
            || state.replayWindow.getFingerprintCount() >= LedgerLimits.MAX_REPLAY_FINGERPRINTS
        ? Admission.DESTINATION_UNAVAILABLE
        : Admission.APPLIED;
  }

  /**
   * The validity rules and the operator's policy of deferring debits to a ledger that cannot serve.
   * The policy reads the newest chain records, which differ between replicas, so it never decides
   * whether an update is valid.
   */
  static Admission checkProposedRequest(
      LedgerState state, Request request, UUID fingerprint, ChainReader chain) {
    Admission admission = checkRequest(state, request, fingerprint);
    if (admission != Admission.APPLIED
        || !(request.action() instanceof Action.Transfer transfer)
        || transfer.recipient().ledger() == state.ledgerId) {
      return admission;
    }
    LedgerRecord destination = chain.findLedger(transfer.recipient().ledger());
    if (destination == null) {
      return Admission.APPLIED;
    }
    EpochRecord epoch = chain.findEpoch(destination.id(), destination.currentEpoch());
    boolean isServing =
        destination.createdAt() <= state.chainHeight
            && epoch != null
            && epoch.state() != EpochRecord.State.FROZEN
            && epoch.state() != EpochRecord.State.FORMING;
    return isServing ? Admission.APPLIED : Admission.DESTINATION_UNAVAILABLE;
  }

  /**
   * Checks everything but the signatures. Messages up to the inbound cursor are skipped, so APPLIED
   * refers to the delivery without them.
   */
  static Admission checkDelivery(
      LedgerState state, Entry.Delivery delivery, long chainHeight, ChainReader chain) {
    EpochRecord epoch = EntryChecks.findCertifyingEpoch(delivery, chain);
    if (!(delivery.proof().result() instanceof Result.ChannelHead proven)
        || proven.destination() != state.ledgerId
        || delivery.getSource() == state.ledgerId
        || epoch == null
        || !epoch.isLiveAt(chainHeight)) {
      return Admission.INVALID;
    }
    Channel channel = state.channels.getChannel(delivery.getSource());
    if (proven.sequence() <= channel.getInboundSequence()) {
      return Admission.DUPLICATE;
    }
    long sequence = proven.sequence() - delivery.messages().size();
    if (sequence > channel.getInboundSequence() || !EntryChecks.fitsEmptyUpdate(delivery)) {
      return Admission.INVALID;
    }
    Hash head = channel.getInboundHead();
    for (ChannelMessage message : delivery.messages()) {
      sequence++;
      if (message.sequence() != sequence) {
        return Admission.INVALID;
      }
      if (sequence > channel.getInboundSequence()) {
        head = Channel.extendHead(head, message);
      }
    }
    return head.equals(proven.head()) && QuorumChecks.isLinked(delivery.proof())
        ? Admission.APPLIED
        : Admission.INVALID;
  }
}
