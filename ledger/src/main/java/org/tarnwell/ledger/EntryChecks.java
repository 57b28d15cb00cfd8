package org.tarnwell.ledger;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.RepairStep;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.verification.QuorumChecks;
import org.tarnwell.protocol.wallet.SignedRequest;

/** The checks of an entry that need no ledger state. */
public final class EntryChecks {
  // Upper bounds of encoded sizes. They are validity rules, so they do not follow the encoder.
  private static final int REQUEST_BYTES = 512;
  private static final int OPENING_BALANCE_BYTES = 48;
  private static final int PROOF_BYTES = 4096;
  private static final int HEADER_BYTES = 320;
  private static final int MESSAGE_BYTES = 32;
  private static final int CREDIT_BYTES = 96;
  private static final int TERMS_BYTES = 32;
  private static final int NONCE_BYTES = 20;
  private static final int ROW_BYTES = 64 + Limits.MAX_MEMO_BYTES;
  private static final int BATCHED_REQUEST_BYTES =
      REQUEST_BYTES + SignedRequest.MAX_PATH_LENGTH * Hash.LENGTH;

  private EntryChecks() {}

  /**
   * Returns the signature checks that decide the entry, or null if it is invalid whatever the
   * signatures. For an entry that can be valid at some chain height, later blocks change nothing.
   */
  public static @Nullable List<SignatureCheck> listChecks(Entry entry, ChainReader chain) {
    return switch (entry) {
      case Entry.Submission submission -> submission.request().listChecks();
      case Entry.Delivery delivery -> {
        EpochRecord epoch = findCertifyingEpoch(delivery, chain);
        yield epoch == null
            ? null
            : QuorumChecks.listChecksIgnoringEnd(delivery.proof().header().certificate(), epoch);
      }
      case Entry.Acknowledge _, Entry.Allocation _ -> List.of();
      case Entry.PrunedDelivery _ -> null;
      case Entry.ChannelRepair repair -> RepairRules.listChecks(repair.step(), chain);
    };
  }

  /** Returns null also if the certificate is of another ledger than the proven header. */
  static @Nullable EpochRecord findCertifyingEpoch(Entry.Delivery delivery, ChainReader chain) {
    Header certified = delivery.proof().header().certificate().header();
    return certified.ledger() == delivery.getSource()
        ? chain.findEpoch(certified.ledger(), certified.epoch())
        : null;
  }

  static int countMessages(Entry entry) {
    return switch (entry) {
      case Entry.Delivery delivery -> delivery.messages().size();
      case Entry.PrunedDelivery delivery -> delivery.messages().size();
      case Entry.ChannelRepair(_, RepairStep.Messages step) ->
          step.sent().size() + step.received().size();
      default -> 0;
    };
  }

  static int countRows(Entry entry) {
    return entry instanceof Entry.Submission submission
        ? submission.request().request().listRows().size()
        : 0;
  }

  /** Returns an upper bound of the encoded size of an entry that can be valid. */
  static long estimateBytes(Entry entry) {
    return switch (entry) {
      case Entry.Submission submission ->
          (submission.request().batchPath() == null ? REQUEST_BYTES : BATCHED_REQUEST_BYTES)
              + (long) countRows(entry) * ROW_BYTES;
      case Entry.PrunedDelivery delivery -> PROOF_BYTES + estimateBytes(delivery.messages());
      case Entry.Acknowledge _ -> REQUEST_BYTES;
      case Entry.ChannelRepair repair -> PROOF_BYTES + estimateBytes(repair.step());
      case Entry.Allocation allocation ->
          (1L + allocation.wallets().size()) * OPENING_BALANCE_BYTES;
      case Entry.Delivery delivery ->
          estimateBytes(delivery.proof(), delivery.laterMessages())
              + estimateBytes(delivery.messages());
    };
  }

  private static long estimateBytes(RepairStep step) {
    return switch (step) {
      case RepairStep.Cursor cursor ->
          cursor.voidHead() == null ? 0 : estimateBytes(cursor.voidHead(), cursor.laterMessages());
      case RepairStep.Checkpoint checkpoint ->
          (long) checkpoint.messageHashes().size() * Hash.LENGTH;
      case RepairStep.Messages messages ->
          estimateBytes(messages.sent()) + estimateBytes(messages.received());
    };
  }

  private static long estimateBytes(ResultProof proof, List<Hash> laterMessages) {
    return PROOF_BYTES
        + (long) proof.header().ancestors().size() * HEADER_BYTES
        + (long) laterMessages.size() * Hash.LENGTH;
  }

  private static long estimateBytes(List<ChannelMessage> messages) {
    long bytes = 0;
    for (ChannelMessage message : messages) {
      bytes += estimateBytes(message);
    }
    return bytes;
  }

  static long estimateBytes(ChannelMessage message) {
    if (message.payload() instanceof ChannelMessage.KeyNotice notice) {
      return MESSAGE_BYTES
          + CREDIT_BYTES
          + (long) notice.replacedKeys().size() * (Hash.LENGTH + Long.BYTES);
    }
    return message.payload() instanceof ChannelMessage.Credit credit
        ? MESSAGE_BYTES
            + CREDIT_BYTES
            + credit.memo().getBytes(StandardCharsets.UTF_8).length
            + (credit.terms() == null ? 0 : TERMS_BYTES)
            + (credit.nonce() == null ? 0 : NONCE_BYTES)
        : MESSAGE_BYTES;
  }

  /**
   * Returns whether entries reach half of an update's limit of entries, messages or bytes. Entries
   * are indivisible, so an update that had no room for the next one may be far from the limit.
   */
  public static boolean isMostlyFull(List<? extends Entry> entries) {
    long messageCount = 0;
    long byteCount = 0;
    for (Entry entry : entries) {
      messageCount += countMessages(entry);
      byteCount += estimateBytes(entry);
    }
    return entries.size() >= Limits.MAX_UPDATE_ENTRIES / 2
        || messageCount >= LedgerLimits.MAX_UPDATE_MESSAGES / 2
        || byteCount >= LedgerLimits.MAX_ENTRY_BYTES / 2;
  }

  /**
   * Returns whether delivery fits after any requests, so that none can crowd it out. Format 1 lacks
   * this rule.
   *
   * @param countsRows true in format 4, whose requests can have rows and whose updates are larger
   */
  static boolean isBounded(Entry.Delivery delivery, boolean countsRows) {
    return delivery.proof().header().ancestors().size() <= Limits.MAX_PROOF_ANCESTORS
        && estimateBytes(delivery)
            <= LedgerLimits.getMaxEntryBytes(countsRows)
                - (long) Limits.MAX_UPDATE_ENTRIES * BATCHED_REQUEST_BYTES
                - (countsRows ? (long) Limits.MAX_UPDATE_ROWS * ROW_BYTES : 0);
  }

  static boolean fitsEmptyUpdate(Entry entry) {
    return countMessages(entry) <= LedgerLimits.MAX_UPDATE_MESSAGES
        && estimateBytes(entry) <= LedgerLimits.MAX_ENTRY_BYTES;
  }
}
