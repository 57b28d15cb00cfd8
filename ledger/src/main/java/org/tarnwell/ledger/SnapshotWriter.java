package org.tarnwell.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;

/**
 * Serializes a ledger's state as of its creation, one chunk per call, while the ledger goes on
 * executing updates (journal/snapshots.md).
 */
public final class SnapshotWriter {
  // Upper bounds of encoded sizes.
  private static final int ROW_BYTES = 96;
  private static final int ROW_WITH_KEYS_BYTES = ROW_BYTES + 3 * PublicKey.LENGTH;
  private static final int CHANNEL_ITEM_BYTES = 320;
  private static final int CHECKPOINT_BYTES = 48;

  private static final int ROWS_PER_ITEM = 1024;

  private final Deque<Iterator<? extends SnapshotChunk.Item>> sources = new ArrayDeque<>();
  private SnapshotChunk.@Nullable Item nextItem;

  SnapshotWriter(LedgerState state) {
    nextItem = new SnapshotChunk.DrawLimit(state.accounting.getDrawLimit());
    SnapshotChunk.Counters counters =
        new SnapshotChunk.Counters(
            state.quotas.unpaidResultCount,
            state.quotas.workCount,
            state.accounting.getPeakNetPosition());
    if (!counters.equals(new SnapshotChunk.Counters(0, 0, 0))) {
      addSource(Stream.of(counters));
    }
    if (state.upgradeFormat != 0) {
      addSource(Stream.of(new SnapshotChunk.UpgradeFormat(state.upgradeFormat)));
    }
    addSource(
        state.accounting.listDebts().stream()
            .map(debt -> new SnapshotChunk.Debt(debt.provider(), debt.amount())));
    sources.add(state.wallets.openCursor());
    if (state.hasFormatFourRules()) {
      addSource(
          Stream.of(
              new SnapshotChunk.FormatFourState(
                  state.idHorizon.getTimes(), state.getRunningTotals())));
      addSource(state.idHorizon.listFutureIds().stream().map(SnapshotChunk.FutureId::new));
      addSource(state.heldChannels.listHolds().stream().map(SnapshotChunk.Hold::new));
      addSource(state.advances.listAdvances().stream().map(SnapshotChunk.Advance::new));
      addSource(state.feeds.listStates().stream().map(SnapshotChunk.Feed::new));
      addSource(state.feeds.walletSlots.listMarks().stream().map(SnapshotChunk.FeedSlot::new));
      addSource(
          Stream.ofNullable(state.feeds.findLedgerViewKeys())
              .map(SnapshotChunk.LedgerViewKeys::new));
      addSource(state.grants.streamAllRows().map(SnapshotChunk.StoredGrant::new));
      addSource(state.lostScopes.listMarks().stream().map(SnapshotChunk.LostScope::new));
      addSource(state.provenKeys.listRows().stream().map(SnapshotChunk.WalletProvenKeys::new));
      addSource(state.successions.listSlots().stream().map(SnapshotChunk.Succession::new));
      if (state.successions.scanIndex != 0) {
        addSource(Stream.of(new SnapshotChunk.SuccessionScanIndex(state.successions.scanIndex)));
      }
      if (state.advances.getDeficit() != 0) {
        addSource(Stream.of(new SnapshotChunk.Deficit(state.advances.getDeficit())));
      }
    }
    for (Channel channel : state.channels.getChannels()) {
      addSource(Stream.of(new SnapshotChunk.ChannelStart(channel.getState())));
      addSource(channel.listOutbound(0, Long.MAX_VALUE).stream().map(SnapshotChunk.Message::new));
    }
    for (PaidRequests.Bucket bucket : state.paidRequests.getBuckets()) {
      addRows(
          bucket.getRowCount(),
          bucket::getRow,
          rows -> new SnapshotChunk.PaidRows(bucket.hour, rows));
    }
    for (ReplayWindow.Bucket bucket : state.replayWindow.getBuckets()) {
      addRows(
          bucket.getRowCount(),
          bucket::getFingerprint,
          rows -> new SnapshotChunk.Fingerprints(bucket.expiry, rows));
    }
  }

  public boolean hasNextChunk() {
    return nextItem != null;
  }

  /** Returns the next chunk, of at most 1 MiB. */
  public Bytes createNextChunk() {
    List<SnapshotChunk.Item> items = new ArrayList<>();
    int byteCount = ROW_BYTES;
    while (nextItem != null && byteCount + estimateBytes(nextItem) <= SnapshotChunk.MAX_BYTES) {
      byteCount += estimateBytes(nextItem);
      items.add(nextItem);
      while (!sources.isEmpty() && !sources.getFirst().hasNext()) {
        sources.removeFirst();
      }
      nextItem = sources.isEmpty() ? null : sources.getFirst().next();
    }
    return Bytes.wrapArray(
        Encoding.encodeValue(SnapshotChunk.class, new SnapshotChunk(SnapshotChunk.VERSION, items)));
  }

  private void addSource(Stream<? extends SnapshotChunk.Item> items) {
    sources.add(items.iterator());
  }

  /** A bucket only grows, so its row count identifies its content at this moment. */
  private <T> void addRows(
      int rowCount, IntFunction<T> getRow, Function<List<T>, SnapshotChunk.Item> createItem) {
    addSource(
        IntStream.iterate(0, start -> start < rowCount, start -> start + ROWS_PER_ITEM)
            .mapToObj(
                start ->
                    IntStream.range(start, Math.min(rowCount, start + ROWS_PER_ITEM))
                        .mapToObj(getRow)
                        .toList())
            .map(createItem));
  }

  /** {@link SnapshotReader} enforces these estimates, so raising one refuses stored snapshots. */
  static int estimateBytes(SnapshotChunk.Item item) {
    return switch (item) {
      case SnapshotChunk.Wallet wallet ->
          wallet.state().keys() == null
              ? ROW_BYTES
              : ROW_WITH_KEYS_BYTES + wallet.state().keys().viewKeys().size() * PublicKey.LENGTH;
      case SnapshotChunk.Counters _,
          SnapshotChunk.DrawLimit _,
          SnapshotChunk.Debt _,
          SnapshotChunk.FutureId _,
          SnapshotChunk.Advance _,
          SnapshotChunk.Deficit _,
          SnapshotChunk.Feed _,
          SnapshotChunk.FeedSlot _,
          SnapshotChunk.LostScope _,
          SnapshotChunk.SuccessionScanIndex _,
          SnapshotChunk.UpgradeFormat _ ->
          ROW_BYTES;
      case SnapshotChunk.LedgerViewKeys keys ->
          ROW_BYTES + keys.value().keys().size() * PublicKey.LENGTH;
      case SnapshotChunk.FormatFourState formatFour ->
          ROW_BYTES
              + (formatFour.idTimes().buckets().size() + formatFour.totals().earnings().size())
                  * 2
                  * Long.BYTES;
      case SnapshotChunk.Hold(HeldChannels.Hold hold) ->
          CHANNEL_ITEM_BYTES + (hold.sent().size() + hold.received().size()) * CHECKPOINT_BYTES;
      case SnapshotChunk.StoredGrant(GrantRow row) ->
          CHANNEL_ITEM_BYTES + row.firstDebits().size() * 2 * Long.BYTES;
      case SnapshotChunk.PaidRows paid ->
          ROW_BYTES + paid.rows().size() * SnapshotChunk.PAID_ROW_BYTES;
      case SnapshotChunk.WalletProvenKeys proven -> ROW_BYTES * (1 + proven.row().keys().size());
      case SnapshotChunk.Succession succession ->
          ROW_BYTES * (1 + succession.value().replacedKeys().size());
      case SnapshotChunk.ChannelStart _ -> CHANNEL_ITEM_BYTES;
      case SnapshotChunk.Message queued ->
          CHANNEL_ITEM_BYTES * Math.max(1, Channel.getBacklogWeight(queued.message()));
      case SnapshotChunk.Fingerprints fingerprints ->
          ROW_BYTES + fingerprints.values().size() * SnapshotChunk.FINGERPRINT_BYTES;
    };
  }
}
