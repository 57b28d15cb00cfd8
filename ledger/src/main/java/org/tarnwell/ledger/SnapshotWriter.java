package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.ChannelMessage;

/** Serializes a ledger's state. */
final class SnapshotWriter {
  // Upper bounds of encoded sizes.
  private static final int ROW_BYTES = 96;
  private static final int CHANNEL_ITEM_BYTES = 320;
  private static final int FINGERPRINT_BYTES = 16;

  private static final int FINGERPRINTS_PER_ITEM = 1024;

  private final List<Bytes> chunks = new ArrayList<>();
  private final List<SnapshotChunk.Item> items = new ArrayList<>();
  private int itemBytes;

  private SnapshotWriter() {}

  static List<Bytes> writeSnapshot(LedgerState state) {
    SnapshotWriter writer = new SnapshotWriter();
    writer.addItem(new SnapshotChunk.DrawLimit(state.books.getDrawLimit()), ROW_BYTES);
    for (Books.Debt debt : state.books.listDebts()) {
      writer.addItem(new SnapshotChunk.Debt(debt.provider(), debt.amount()), ROW_BYTES);
    }
    WalletTable wallets = state.wallets;
    for (int index = 0; index < wallets.getWalletCount(); index++) {
      writer.addItem(
          new SnapshotChunk.Wallet(wallets.getState(index), wallets.isEnrolled(index)), ROW_BYTES);
    }
    state.channels.getChannels().forEach(writer::addChannel);
    state.replayWindow.getBuckets().forEach(writer::addBucket);
    writer.flushChunk();
    return writer.chunks;
  }

  private void addChannel(Channel channel) {
    addItem(new SnapshotChunk.ChannelStart(channel.getState()), CHANNEL_ITEM_BYTES);
    for (ChannelMessage message : channel.listOutbound(0, Long.MAX_VALUE)) {
      addItem(new SnapshotChunk.Message(message), CHANNEL_ITEM_BYTES);
    }
  }

  private void addBucket(ReplayWindow.Bucket bucket) {
    for (int start = 0; start < bucket.getRowCount(); start += FINGERPRINTS_PER_ITEM) {
      int end = Math.min(bucket.getRowCount(), start + FINGERPRINTS_PER_ITEM);
      List<UUID> values = IntStream.range(start, end).mapToObj(bucket::getFingerprint).toList();
      addItem(
          new SnapshotChunk.Fingerprints(bucket.expiry, values),
          ROW_BYTES + values.size() * FINGERPRINT_BYTES);
    }
  }

  private void addItem(SnapshotChunk.Item item, int maxBytes) {
    if (ROW_BYTES + itemBytes + maxBytes > SnapshotChunk.MAX_BYTES) {
      flushChunk();
    }
    items.add(item);
    itemBytes += maxBytes;
  }

  private void flushChunk() {
    SnapshotChunk chunk = new SnapshotChunk(SnapshotChunk.VERSION, items);
    chunks.add(Bytes.wrap(Encoding.encode(SnapshotChunk.class, chunk)));
    items.clear();
    itemBytes = 0;
  }
}
