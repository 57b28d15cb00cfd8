package org.tarnwell.ledger;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.encoding.Since;
import org.tarnwell.protocol.update.Totals;

/** Everything that the state root commits to. */
final class LedgerState {
  static final int NEWEST_FORMAT = 4;

  /** The right child of the state root. The left child is the root of the wallet tree. */
  @Domain(30)
  record Summary(
      int ledger,
      long chainHeight,
      Totals totals,
      long drawLimit,
      int walletCount,
      Hash enrollmentRoot,
      Hash channelRoot,
      Hash replayDigest,
      Hash debtsDigest,
      @Since(2) int unpaidResultCount,
      @Since(2) int workCount,
      @Since(2) long peakNetPosition,
      @Since(3) int upgradeFormat,
      @Since(3) @Nullable Hash paidRequestsDigest) {}

  final int ledgerId;
  final WalletTable wallets = new WalletTable();
  final ChannelTable channels = new ChannelTable();
  final ReplayWindow replayWindow = new ReplayWindow();
  final LedgerAccounting accounting = new LedgerAccounting();
  final Quotas quotas = new Quotas(this);
  final PaidRequests paidRequests = new PaidRequests(LedgerLimits.MAX_PAID_REQUESTS);
  long chainHeight;

  /** The newest upgradeFormat of any update's body; 0 in formats 1 and 2. */
  int upgradeFormat;

  /** The time of the head, or of the update in progress. The header commits to it. */
  long timeMillis;

  private Hash summaryHash = Hash.ZERO;

  LedgerState(int ledgerId) {
    this.ledgerId = ledgerId;
  }

  /** Returns whether the rules of format 1 apply, under which stored updates must replay. */
  boolean isFormatOne() {
    return timeMillis == 0;
  }

  /**
   * Returns whether the rules of format 3 apply. Stored updates of format 2 replay without them.
   */
  boolean hasFormatThreeRules() {
    return upgradeFormat >= 3;
  }

  boolean hasFormatFourRules() {
    return upgradeFormat >= 4;
  }

  boolean hasRoomForFingerprints(int count) {
    return replayWindow.getFingerprintCount() + count <= LedgerLimits.MAX_REPLAY_FINGERPRINTS;
  }

  /** Adds an absent fingerprint to the replay window, for its whole retention. */
  void addFingerprint(UUID fingerprint) {
    replayWindow.addFingerprint(fingerprint, chainHeight + ReplayWindow.RETENTION_BLOCKS);
  }

  Hash computeRoot() {
    summaryHash =
        Hashing.hashRecord(
            new Summary(
                ledgerId,
                chainHeight,
                accounting.getTotals(),
                accounting.getDrawLimit(),
                wallets.getWalletCount(),
                wallets.computeEnrollmentRoot(),
                channels.computeRoot(),
                replayWindow.computeDigest(),
                accounting.computeDebtsDigest(),
                quotas.unpaidResultCount,
                quotas.workCount,
                accounting.getPeakNetPosition(),
                upgradeFormat,
                paidRequests.computeDigest()));
    return Hashing.combineHashes(wallets.computeRoot(), summaryHash);
  }

  /** The state must be unchanged since {@link #computeRoot}. */
  MerklePath getWalletPath(int walletIndex) {
    List<Hash> siblings = wallets.listSiblings(walletIndex);
    siblings.add(summaryHash);
    return new MerklePath(walletIndex, siblings);
  }
}
