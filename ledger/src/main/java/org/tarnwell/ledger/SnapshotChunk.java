package org.tarnwell.ledger;

import java.util.List;
import java.util.UUID;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Tag;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.FeedState;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.RunningTotals;
import org.tarnwell.protocol.wallet.WalletState;

/** A part of a snapshot. A snapshot is one sequence of items, split at any point. */
record SnapshotChunk(int version, List<Item> items) {
  static final int VERSION = 1;
  static final int MAX_BYTES = 1024 * 1024;
  static final int FINGERPRINT_BYTES = 16;
  static final int PAID_ROW_BYTES = 20;

  sealed interface Item {}

  @Tag(1)
  record DrawLimit(long value) implements Item {}

  @Tag(2)
  record Debt(PublicKey provider, long amount) implements Item {}

  @Tag(3)
  record Wallet(WalletState state, boolean enrolled) implements Item {}

  @Tag(4)
  record ChannelStart(ChannelState state) implements Item {}

  /** An outbox message of the preceding {@link ChannelStart}. */
  @Tag(5)
  record Message(ChannelMessage message) implements Item {}

  @Tag(6)
  record Fingerprints(long expiry, List<UUID> values) implements Item {}

  /** Absent while all are 0, as in format 1. */
  @Tag(7)
  record Counters(int unpaidResultCount, int workCount, long peakNetPosition) implements Item {}

  /** Absent in formats 1 and 2. */
  @Tag(8)
  record UpgradeFormat(int value) implements Item {}

  @Tag(9)
  record PaidRows(long hour, List<PaidRequests.Row> rows) implements Item {}

  /** Present exactly in format 4. */
  @Tag(10)
  record FormatFourState(IdHorizon.Times idTimes, RunningTotals totals) implements Item {}

  /** Follows the {@link Wallet} that it names. */
  @Tag(11)
  record FutureId(IdHorizon.FutureId value) implements Item {}

  @Tag(12)
  record Hold(HeldChannels.Hold value) implements Item {}

  @Tag(13)
  record Advance(Advances.Advance value) implements Item {}

  /** Absent while it is 0. */
  @Tag(14)
  record Deficit(long amount) implements Item {}

  /** Follows the {@link Wallet} that it names. */
  @Tag(20)
  record StoredGrant(GrantRow row) implements Item {}

  @Tag(21)
  record LostScope(WalletMarks.Mark mark) implements Item {}

  /** Follows the {@link Wallet} that it names. */
  @Tag(22)
  record WalletProvenKeys(ProvenKeys.Row row) implements Item {}

  /** The next slot of {@link KeySuccessions}. */
  @Tag(23)
  record Succession(Result.KeySuccession value) implements Item {}

  /** Absent while it is 0. */
  @Tag(24)
  record SuccessionScanIndex(int value) implements Item {}

  @Tag(30)
  record Feed(FeedState state) implements Item {}

  /** Absent while there is none. */
  @Tag(31)
  record LedgerViewKeys(Feeds.LedgerViewKeys value) implements Item {}

  @Tag(32)
  record FeedSlot(WalletMarks.Mark mark) implements Item {}
}
