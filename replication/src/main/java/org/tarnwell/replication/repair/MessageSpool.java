package org.tarnwell.replication.repair;

import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

/**
 * The unverified messages in (afterSequence, throughSequence] of one direction of a channel. They
 * are in the store, because the peer chooses their number.
 */
final class MessageSpool extends AbstractList<ChannelMessage> implements RandomAccess {
  private static final int MAX_DELETED_ROWS = 4096;

  final long afterSequence;
  private final long throughSequence;
  private final Rows rows;
  private final int ledger;
  private final int peer;
  private final boolean isSent;

  /** The messages above this sequence number are stored. */
  private long missingSequence;

  MessageSpool(
      Store store, int ledger, int peer, boolean isSent, long afterSequence, long throughSequence) {
    this.rows = new Rows(store);
    this.ledger = ledger;
    this.peer = peer;
    this.isSent = isSent;
    this.afterSequence = afterSequence;
    this.throughSequence = Math.max(afterSequence, throughSequence);
    missingSequence = this.throughSequence;
  }

  /** Deletes a bounded part of ledger's spools, and returns whether they are empty. */
  static boolean deleteRows(Store store, int ledger) {
    List<Store.Row> found =
        store.scanRange(
            Table.REPAIR_MESSAGE.createKey(ledger),
            Table.REPAIR_MESSAGE.createKey(ledger + 1),
            MAX_DELETED_ROWS);
    found.forEach(row -> store.deleteKey(row.key().getArray()));
    return found.size() < MAX_DELETED_ROWS;
  }

  /**
   * Stores those of the ascending messages that extend the stored ones downwards, or replace one.
   */
  void addMessages(List<ChannelMessage> messages) {
    for (ChannelMessage message : messages.reversed()) {
      long sequence = message.sequence();
      if (sequence > afterSequence
          && sequence >= missingSequence
          && sequence <= throughSequence
          && isBounded(message)) {
        rows.putRow(ChannelMessage.class, createKey(sequence), message);
        missingSequence = Math.min(missingSequence, sequence - 1);
      }
    }
  }

  /** No honest ledger sends a longer memo, with which one server could fill the disk. */
  private static boolean isBounded(ChannelMessage message) {
    return !(message.payload() instanceof ChannelMessage.Credit credit)
        || credit.memo().getBytes(StandardCharsets.UTF_8).length <= Limits.MAX_MEMO_BYTES;
  }

  boolean isComplete() {
    return missingSequence == afterSequence;
  }

  long getMessageCount() {
    return throughSequence - afterSequence;
  }

  @Override
  public int size() {
    return Math.toIntExact(getMessageCount());
  }

  @Override
  public ChannelMessage get(int index) {
    long sequence = afterSequence + 1 + Objects.checkIndex(index, size());
    return Objects.requireNonNull(
        rows.findRow(ChannelMessage.class, createKey(sequence)), "spooled message");
  }

  private byte[] createKey(long sequence) {
    return Table.REPAIR_MESSAGE
        .beginKey(ledger, Integer.BYTES + 1 + Long.BYTES)
        .putInt(peer)
        .put((byte) (isSent ? 1 : 0))
        .putLong(sequence)
        .array();
  }
}
