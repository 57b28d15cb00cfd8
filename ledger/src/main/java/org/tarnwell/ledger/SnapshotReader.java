package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;

/**
 * Rebuilds a ledger's state from untrusted chunks, with work in proportion to one chunk per call.
 * The comparison with the state root decides; the other checks protect the data structures until
 * then. After a {@link MalformedException} the reader is unusable.
 */
public final class SnapshotReader {
  private final Header header;
  final LedgerState state;
  private final List<ChannelState> declaredChannels = new ArrayList<>();

  private long balanceSum;

  /** Begins to restore the state after header. */
  public SnapshotReader(Header header) {
    this.header = header;
    state = new LedgerState(header.ledger());
    state.chainHeight = header.chainHeight();
    state.timeMillis = header.timeMillis();
  }

  /**
   * Adds the next chunk.
   *
   * @throws MalformedException if no valid snapshot continues with bytes
   */
  public void readChunk(Bytes bytes) {
    requireValidLength(bytes);
    SnapshotChunk chunk = Encoding.decodeValue(SnapshotChunk.class, bytes.getArray());
    requireEqual("version", SnapshotChunk.VERSION, chunk.version());
    // Densely packed small items would retain many times the chunk's length in heap.
    long estimatedBytes = chunk.items().stream().mapToLong(SnapshotWriter::estimateBytes).sum();
    if (estimatedBytes > SnapshotChunk.MAX_BYTES) {
      throw new MalformedException(
          "snapshot chunk has estimatedBytes="
              + estimatedBytes
              + ", expected at most "
              + SnapshotChunk.MAX_BYTES);
    }
    chunk.items().forEach(this::readItem);
    // The tree keeps these hashes, so the final root costs no pass over all wallets.
    state.wallets.computeRoot();
    state.feeds.computeRoot();
    state.idHorizon.computeDigest();
    state.grants.computeRoot();
    state.provenKeys.computeRoot();
    state.successions.computeRoot();
    state.replayWindow.computeDigest();
  }

  /** Throws {@link MalformedException} if chunk is longer than any valid one. */
  public static void requireValidLength(Bytes chunk) {
    int length = chunk.getLength();
    if (length > SnapshotChunk.MAX_BYTES) {
      throw new MalformedException(
          "snapshot chunk has " + length + " bytes; the limit is " + SnapshotChunk.MAX_BYTES);
    }
  }

  /**
   * Returns the restored ledger.
   *
   * @throws MalformedException unless the chunks match the header's state root and totals
   */
  public Ledger createLedger() {
    verifyState();
    state.replayWindow.indexDeferredFingerprints();
    Ledger ledger = new Ledger(state);
    ledger.setHead(header, true);
    return ledger;
  }

  private void readItem(SnapshotChunk.Item item) {
    switch (item) {
      case SnapshotChunk.DrawLimit limit ->
          state.accounting.restoreTotals(header.totals(), limit.value());
      case SnapshotChunk.Counters counters -> {
        state.quotas.unpaidResultCount = counters.unpaidResultCount();
        state.quotas.workCount = counters.workCount();
        state.accounting.raisePeak(counters.peakNetPosition());
      }
      case SnapshotChunk.UpgradeFormat format -> {
        requireEqual("previous upgradeFormat", 0, state.upgradeFormat);
        state.upgradeFormat = format.value();
      }
      case SnapshotChunk.FormatFourState formatFour -> {
        requireFormatFour();
        state.idHorizon.setTimes(formatFour.idTimes());
        state.creditedAmount = formatFour.totals().creditedAmount();
        state.earnings = List.copyOf(formatFour.totals().earnings());
      }
      case SnapshotChunk.FutureId(IdHorizon.FutureId futureId) -> {
        requireFormatFour();
        if (state.wallets.findIndex(futureId.wallet()) == WalletTable.ABSENT) {
          throw new MalformedException(
              "snapshot has an id of the absent wallet=" + futureId.wallet());
        }
        state.idHorizon.raiseFutureId(futureId);
      }
      case SnapshotChunk.Hold hold -> state.heldChannels.putHold(hold.value());
      case SnapshotChunk.Advance(Advances.Advance advance) ->
          state.advances.changeAdvance(advance.wallet(), advance.guarantor(), advance.amount());
      case SnapshotChunk.Deficit deficit -> state.advances.setDeficit(deficit.amount());
      case SnapshotChunk.Feed feed -> {
        requireFormatFour();
        state.feeds.putState(feed.state());
      }
      case SnapshotChunk.FeedSlot slot -> readMark(state.feeds.walletSlots, slot.mark());
      case SnapshotChunk.LedgerViewKeys keys -> {
        requireFormatFour();
        state.feeds.setLedgerViewKeys(keys.value());
      }
      case SnapshotChunk.StoredGrant(GrantRow row) -> readGrant(row);
      case SnapshotChunk.LostScope lost -> readMark(state.lostScopes, lost.mark());
      case SnapshotChunk.WalletProvenKeys(ProvenKeys.Row row) -> readProvenKeys(row);
      case SnapshotChunk.Succession succession -> readSuccession(succession.value());
      case SnapshotChunk.SuccessionScanIndex index -> state.successions.scanIndex = index.value();
      case SnapshotChunk.PaidRows paid -> readPaidRows(paid);
      case SnapshotChunk.Debt debt -> state.accounting.setDebt(debt.provider(), debt.amount());
      case SnapshotChunk.Wallet wallet -> readWallet(wallet);
      case SnapshotChunk.ChannelStart channel -> {
        declaredChannels.add(channel.state());
        state.channels.appendChannel(channel.state());
      }
      case SnapshotChunk.Message message -> {
        if (declaredChannels.isEmpty()) {
          throw new MalformedException("snapshot has a message before the first channel");
        }
        Channel channel = state.channels.getChannels().getLast();
        channel.enqueueMessage(message.message());
        channel.hashOutbox();
      }
      case SnapshotChunk.Fingerprints fingerprints -> readFingerprints(fingerprints);
    }
  }

  /** The state root of an earlier format would not cover the item. */
  private void requireFormatFour() {
    if (!state.hasFormatFourRules()) {
      throw new MalformedException("upgradeFormat=" + state.upgradeFormat + " must be at least 4");
    }
  }

  private void readWallet(SnapshotChunk.Wallet wallet) {
    if (state.wallets.findIndex(wallet.state().key()) != WalletTable.ABSENT) {
      throw new MalformedException("snapshot repeats wallet=" + wallet.state().key());
    }
    int index = state.wallets.appendWallet(wallet.state());
    if (wallet.enrolled()) {
      state.wallets.markEnrolled(index);
    }
    balanceSum += wallet.state().balance();
  }

  private void readGrant(GrantRow row) {
    requireFormatFour();
    int walletIndex = state.wallets.findIndex(row.grant().wallet());
    if (walletIndex == WalletTable.ABSENT
        || state.grants.containsScope(walletIndex, row.grant().computeScope())
        || state.grants.listRows(walletIndex).size() == GrantRules.MAX_WALLET_ROWS
        || state.grants.getRowCount() >= computeMaxGrantCount()) {
      throw new MalformedException(
          "snapshot has a repeated, excess or ownerless grant id=" + row.grant().id());
    }
    state.grants.putRow(walletIndex, row);
  }

  private long computeMaxGrantCount() {
    return GrantRules.SHARED_ROWS
        + 2L * GrantRules.MIN_WALLET_GRANTS * state.wallets.getWalletCount();
  }

  private void readProvenKeys(ProvenKeys.Row row) {
    if (row.walletIndex() < 0
        || row.walletIndex() >= state.wallets.getWalletCount()
        || row.keys().size() > Limits.MAX_REPLACED_KEYS) {
      throw new MalformedException(
          "snapshot has excess or ownerless keys of walletIndex=" + row.walletIndex());
    }
    state.provenKeys.putRow(row);
  }

  private void readSuccession(Result.KeySuccession succession) {
    if (succession.replacedKeys().size() > KeySuccessions.MAX_KEYS
        || state.successions.getSlotCount()
            >= KeySuccessions.MIN_SLOTS + KeySuccessions.SLOTS_PER_GRANT * computeMaxGrantCount()
        || !state.successions.restoreSlot(succession)) {
      throw new MalformedException(
          "snapshot has a repeated or excess succession of wallet=" + succession.wallet());
    }
  }

  private void readMark(WalletMarks marks, WalletMarks.Mark mark) {
    requireFormatFour();
    if (mark.walletIndex() >= state.wallets.getWalletCount()
        || !marks.addMark(mark.walletIndex(), mark.value())) {
      throw new MalformedException("snapshot has a repeated or ownerless mark=" + mark);
    }
  }

  private void readPaidRows(SnapshotChunk.PaidRows paid) {
    long timeSeconds = state.timeMillis / 1000;
    if ((paid.hour() < PaidRequests.computeHour(timeSeconds) && !state.hasFormatFiveRules())
        || paid.hour()
            > PaidRequests.computeHour(timeSeconds + Limits.MAX_REQUEST_LIFETIME_SECONDS)) {
      throw new MalformedException(
          "snapshot has hour=" + paid.hour() + " at timeMillis=" + state.timeMillis);
    }
    for (PaidRequests.Row row : paid.rows()) {
      if (state.paidRequests.isFull() || state.paidRequests.containsId(paid.hour(), row.id())) {
        throw new MalformedException(
            "snapshot has a repeated or excess payment request id=" + row.id());
      }
      state.paidRequests.addRow(paid.hour(), row);
    }
  }

  private void readFingerprints(SnapshotChunk.Fingerprints fingerprints) {
    long expiry = fingerprints.expiry();
    if (expiry < state.chainHeight || expiry - state.chainHeight > ReplayWindow.RETENTION_BLOCKS) {
      throw new MalformedException(
          "snapshot has expiry=" + expiry + " at chainHeight=" + state.chainHeight);
    }
    ReplayWindow window = state.replayWindow;
    if (expiry < window.getNewestExpiry()) {
      throw new MalformedException(
          "snapshot has expiry=" + expiry + " after expiry=" + window.getNewestExpiry());
    }
    for (UUID fingerprint : fingerprints.values()) {
      if (window.containsFingerprint(fingerprint)
          || window.getFingerprintCount() == LedgerLimits.MAX_REPLAY_FINGERPRINTS
          || window.getFingerprintCount(expiry) == LedgerLimits.MAX_BLOCK_FINGERPRINTS) {
        throw new MalformedException(
            "snapshot has a repeated or excess fingerprint=" + fingerprint);
      }
      window.restoreFingerprint(fingerprint, expiry);
    }
  }

  private void verifyState() {
    for (Channel channel : state.channels.getChannels()) {
      requireEqual("channel", declaredChannels.get(channel.index), channel.getState());
    }
    requireEqual("totals", header.totals(), state.accounting.getTotals());
    requireEqual("sum of balances", header.totals().balances(), balanceSum);
    requireEqual("stateRoot", header.stateRoot(), state.computeRoot());
  }

  private static void requireEqual(String name, Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new MalformedException(
          "snapshot " + name + ": expected " + expected + ", actual " + actual);
    }
  }
}
