package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Workers;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Since;
import org.tarnwell.protocol.update.GrantTree;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.RunningTotals;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestKey;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Everything that the state root commits to. */
final class LedgerState {
  static final int NEWEST_FORMAT = 5;

  /**
   * The right child of the state root, together with the {@link GrantTree} and the {@link
   * RunningTotals} in format 4. The left child is the root of the wallet tree.
   */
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
      @Since(3) @Nullable Hash paidRequestsDigest,
      @Since(4) @Nullable Hash idHorizonDigest,
      @Since(4) @Nullable Hash heldChannelsDigest,
      @Since(4) @Nullable Hash advancesDigest,
      @Since(4) @Nullable Hash lostScopesDigest,
      @Since(4) @Nullable Hash feedSlotsDigest,
      @Since(5) @Nullable Hash provenKeysRoot,
      @Since(5) @Nullable Hash successionsRoot,
      @Since(5) int successionScanIndex) {}

  final int ledgerId;
  final UndoLog undoLog = new UndoLog();
  final WalletTable wallets = new WalletTable(undoLog);
  final ChannelTable channels = new ChannelTable(undoLog);
  final ReplayWindow replayWindow = new ReplayWindow(0, this::hasFormatFourRules);
  final LedgerAccounting accounting = new LedgerAccounting(undoLog);
  final Quotas quotas = new Quotas(this);
  final PaidRequests paidRequests = new PaidRequests(LedgerLimits.MAX_PAID_REQUESTS, undoLog);
  final IdHorizon idHorizon = new IdHorizon(undoLog);
  final HeldChannels heldChannels = new HeldChannels(undoLog);
  final Advances advances = new Advances(undoLog);
  final Feeds feeds = new Feeds(undoLog);
  final GrantTable grants = new GrantTable(undoLog);
  final ProvenKeys provenKeys = new ProvenKeys(undoLog);
  final KeySuccessions successions = new KeySuccessions(grants, undoLog);

  /** See {@link GrantExecutor#recordLostScope}. */
  final WalletMarks lostScopes = new WalletMarks(undoLog);

  long chainHeight;

  /** No hash depends on them. */
  Workers workers = Workers.INLINE;

  /** See {@link RunningTotals}. */
  long creditedAmount;

  /** See {@link RunningTotals}. It is immutable, so proofs and snapshots share it. */
  List<RunningTotals.Earnings> earnings = List.of();

  /** The newest upgradeFormat of any update's body; 0 in formats 1 and 2. */
  int upgradeFormat;

  /** The time of the head, or of the update in progress. The header commits to it. */
  long timeMillis;

  private Hash summaryLeaf = Hash.ZERO;

  /** The summary's leaf, combined with the root of the feeds once there is one. */
  private Hash summaryHash = Hash.ZERO;

  private Hash rightChild = Hash.ZERO;

  LedgerState(int ledgerId) {
    this.ledgerId = ledgerId;
  }

  /** Lets the undo log return to this state, which is that after header. */
  void addCheckpoint(Header header) {
    undoLog.addCheckpoint(header);
    undoLog.addAction(replayWindow.createUndoAction());
    undoLog.addAction(accounting.createUndoAction());
    undoLog.addAction(feeds.createUndoAction());
    long oldCreditedAmount = creditedAmount;
    List<RunningTotals.Earnings> oldEarnings = earnings;
    int oldUpgradeFormat = upgradeFormat;
    int oldUnpaidResultCount = quotas.unpaidResultCount;
    int oldWorkCount = quotas.workCount;
    int oldScanIndex = successions.scanIndex;
    undoLog.addAction(
        () -> {
          chainHeight = header.chainHeight();
          timeMillis = header.timeMillis();
          creditedAmount = oldCreditedAmount;
          earnings = oldEarnings;
          upgradeFormat = oldUpgradeFormat;
          quotas.unpaidResultCount = oldUnpaidResultCount;
          quotas.workCount = oldWorkCount;
          successions.scanIndex = oldScanIndex;
        });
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

  boolean hasFormatFiveRules() {
    return upgradeFormat >= 5;
  }

  /** Returns whether the ids of expired requests stay, since a pending credit can pay those. */
  boolean retainsExpiredRequests() {
    return hasFormatFiveRules() && heldChannels.mayRepeatCredit(chainHeight);
  }

  boolean hasRoomForFingerprints(int count) {
    int limit =
        hasFormatFourRules()
            ? LedgerLimits.MAX_REPLAY_FINGERPRINTS
            : LedgerLimits.MAX_REPLAY_FINGERPRINTS_BEFORE_FORMAT_FOUR;
    return replayWindow.getFingerprintCount() + count <= limit
        && replayWindow.getFingerprintCount(chainHeight + ReplayWindow.RETENTION_BLOCKS) + count
            <= LedgerLimits.MAX_BLOCK_FINGERPRINTS;
  }

  /** Returns the most fingerprints that request adds, beside those of its quota. */
  int countFingerprints(Request request) {
    boolean replacesKey = hasFormatFourRules() && request.action() instanceof Action.SetSigningKey;
    int keyCount = 1 + (hasFormatFiveRules() ? NoticeSlots.INSTALLATION_FINGERPRINTS : 0);
    return 1 + request.listRows().size() + (replacesKey ? keyCount : 0);
  }

  /** Marks the id of request, which has fingerprint, as used. */
  void consumeId(Request request, UUID fingerprint) {
    addFingerprint(fingerprint);
    if (hasFormatFourRules()) {
      idHorizon.recordId(request.wallet().key(), request.id(), timeMillis);
    }
  }

  /** Marks an id of a void update as used. The wallet may have used it again since. */
  void consumeRepeatedId(PublicKey wallet, UUID id) {
    UUID fingerprint = new RequestKey(wallet, id).computeFingerprint();
    if (!replayWindow.containsFingerprint(fingerprint) && hasRoomForFingerprints(1)) {
      addFingerprint(fingerprint);
    }
    idHorizon.recordId(wallet, id, timeMillis);
  }

  /** Returns the balance that no hold reserves. After a repair, holds may exceed the balance. */
  long getAvailableAmount(int walletIndex) {
    return Math.max(
        0, wallets.getBalance(walletIndex) - grants.getHeldAmount(walletIndex, timeMillis));
  }

  /** Returns whether the signer may sign the request's action and ids now. */
  boolean isAuthorized(SignedRequest signed) {
    Request request = signed.request();
    return wallets.getKeys(request.wallet().key()).canSign(signed.getSigner(), request)
        && GrantRules.isScopeRespected(this, signed);
  }

  /** Returns the liquidity that provider has posted, less what is released or advanced. */
  long getReleasableLiquidity(PublicKey provider) {
    return Math.max(0, accounting.getDebt(provider) - advances.getGuaranteedAmount(provider));
  }

  /** See {@link Ledger#mayHaveForgottenId}. */
  boolean mayHaveForgottenId(
      PublicKey wallet, UUID id, long nextChainHeight, long untilMillis, long nowMillis) {
    if (!hasFormatFourRules()) {
      return IdHorizon.mayBeUnrecordedId(id, untilMillis, nowMillis);
    }
    long upgradeMillis = idHorizon.getTimes().upgradeMillis();
    long expiredMillis = idHorizon.getExpiredMillis(chainHeight, timeMillis, nextChainHeight);
    return idHorizon.mayHaveRecordedId(wallet, id, Math.min(untilMillis, expiredMillis))
        || (upgradeMillis > 0
            && IdHorizon.mayBeUnrecordedId(id, Math.min(untilMillis, upgradeMillis), nowMillis));
  }

  /** Adds an absent fingerprint to the replay window, for its whole retention. */
  void addFingerprint(UUID fingerprint) {
    replayWindow.addFingerprint(fingerprint, chainHeight + ReplayWindow.RETENTION_BLOCKS);
  }

  void addEarnings(int operator, long amount) {
    List<RunningTotals.Earnings> rows = new ArrayList<>(earnings);
    int index = 0;
    while (index < rows.size() && rows.get(index).operator() != operator) {
      index++;
    }
    long earlierAmount = index < rows.size() ? rows.remove(index).amount() : 0;
    long sum = earlierAmount + Math.min(amount, Long.MAX_VALUE - earlierAmount);
    rows.add(index, new RunningTotals.Earnings(operator, sum));
    earnings = List.copyOf(rows);
  }

  RunningTotals getRunningTotals() {
    return new RunningTotals(creditedAmount, earnings);
  }

  Hash computeRoot() {
    summaryLeaf =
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
                paidRequests.computeDigest(),
                hasFormatFourRules() ? idHorizon.computeDigest() : null,
                heldChannels.computeDigest(),
                advances.computeDigest(),
                lostScopes.findDigest(),
                feeds.walletSlots.findDigest(),
                provenKeys.computeRoot(),
                successions.computeRoot(),
                successions.scanIndex));
    Hash feedRoot = feeds.computeRoot();
    summaryHash = feedRoot == null ? summaryLeaf : Hashing.combineHashes(summaryLeaf, feedRoot);
    rightChild =
        hasFormatFourRules()
            ? Hashing.combineHashes(hashSummaryAndGrants(), Hashing.hashRecord(getRunningTotals()))
            : summaryHash;
    return Hashing.combineHashes(wallets.computeRoot(), rightChild);
  }

  /** The state must be of format 4, and unchanged since {@link #computeRoot}. */
  RunningTotals.Proof createTotalsProof() {
    return new RunningTotals.Proof(
        getRunningTotals(),
        new MerklePath(0b11, List.of(hashSummaryAndGrants(), wallets.computeRoot())));
  }

  /** The state must be of format 4, and unchanged since {@link #computeRoot}. */
  GrantProof createGrantProof(int walletIndex) {
    List<Hash> siblings = grants.listSiblings(walletIndex);
    siblings.add(summaryHash);
    siblings.add(Hashing.hashRecord(getRunningTotals()));
    siblings.add(wallets.computeRoot());
    return new GrantProof(
        grants.listRows(walletIndex).stream().map(GrantRow::grant).toList(),
        new MerklePath(GrantTree.computePathIndex(walletIndex), siblings));
  }

  private Hash hashSummaryAndGrants() {
    return Hashing.combineHashes(summaryHash, grants.computeRoot());
  }

  /** The state must be unchanged since {@link #computeRoot}. */
  MerklePath getWalletPath(int walletIndex) {
    List<Hash> siblings = wallets.listSiblings(walletIndex);
    siblings.add(rightChild);
    return new MerklePath(walletIndex, siblings);
  }

  /** The feed must exist, and the state be unchanged since {@link #computeRoot}. */
  MerklePath getFeedPath(PublicKey key) {
    int leafIndex = feeds.getLeafIndex(key);
    List<Hash> siblings = feeds.listSiblings(leafIndex);
    int index = leafIndex | 0b1001 << siblings.size();
    siblings.add(summaryLeaf);
    siblings.add(grants.computeRoot());
    siblings.add(Hashing.hashRecord(getRunningTotals()));
    siblings.add(wallets.computeRoot());
    return new MerklePath(index, siblings);
  }
}
