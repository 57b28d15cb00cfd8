package org.tarnwell.replication.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.StoredUpdate;

/** Rows of one update that match its header: all of them, or a range of a large update's. */
public final class UpdatePart {
  final IndexEntries entries;
  private final Header header;
  private final int firstBlock;
  private final List<Store.Row> rows;
  private final Hash hash;
  private final int nextBlock;

  UpdatePart(
      Header header, int firstBlock, int nextBlock, List<Store.Row> rows, IndexEntries entries) {
    this.header = header;
    this.firstBlock = firstBlock;
    this.nextBlock = nextBlock;
    this.rows = rows;
    this.entries = entries;
    hash = Hashing.hashRecord(header);
  }

  /**
   * Returns null unless stored matches its own header. Nothing here shows that the header is
   * committed. Thread-safe.
   *
   * @param isProposed checks the signature of an update of formats 1 to 3, which the log keeps
   */
  public static @Nullable UpdatePart verifyPart(
      StoredUpdate stored, int firstBlock, HistoryIndex index, Predicate<Update> isProposed) {
    try {
      LedgerLog.SignedHeader signed = decodeRow(LedgerLog.SignedHeader.class, stored.header());
      Header header = signed.header();
      List<Store.Row> rows = new ArrayList<>();
      if (firstBlock == 0) {
        Update update =
            new Update(header, signed.signature(), decodeRow(UpdateBody.class, stored.body()));
        // A log holds only the trimmed form.
        if (!update.equals(update.trimEvidence())
            || !update.hasMatchingCore()
            || !hasValidSignature(update, isProposed)) {
          return null;
        }
        rows.add(
            createRow(Table.HEADER.createKey(header.ledger(), header.height()), stored.header()));
        rows.add(createRow(Table.BODY.createKey(header.ledger(), header.height()), stored.body()));
      }
      IndexEntries entries = new IndexEntries(stored.blocks().size());
      boolean isComplete = header.resultsRoot().equals(Hash.ZERO);
      int blockIndex = firstBlock;
      for (Bytes encoded : stored.blocks()) {
        ResultStore.Block block = decodeRow(ResultStore.Block.class, encoded);
        // A redacted entry has its full form's hash, but cannot be indexed or served.
        if (block.results().stream().anyMatch(Result.RedactedEntry.class::isInstance)
            || !block.isInTree(header.resultsRoot(), blockIndex)) {
          return null;
        }
        index.collectEntries(
            header.height(), blockIndex * ResultStore.BLOCK_RESULTS, block.results(), entries);
        rows.add(
            createRow(
                ResultStore.createBlockKey(header.ledger(), header.height(), blockIndex), encoded));
        isComplete = block.isLast(blockIndex++);
      }
      return isComplete || blockIndex > firstBlock
          ? new UpdatePart(header, firstBlock, isComplete ? 0 : blockIndex, rows, entries)
          : null;
    } catch (MalformedException _) {
      return null;
    }
  }

  /** No hash covers the signature. */
  private static boolean hasValidSignature(Update update, Predicate<Update> isProposed) {
    return update.header().epoch() == 0
        ? update.signature().equals(Update.NO_SIGNATURE)
        : update.isTrimmed() || isProposed.test(update);
  }

  private static <T> T decodeRow(Class<T> type, Bytes row) {
    return Encoding.decodeBoundedValue(type, row.getArray(), Limits.MAX_PEER_FRAME_ITEMS);
  }

  private static Store.Row createRow(byte[] key, Bytes value) {
    return new Store.Row(Bytes.wrapArray(key), value);
  }

  public Header getHeader() {
    return header;
  }

  public Hash getHash() {
    return hash;
  }

  public int getFirstBlock() {
    return firstBlock;
  }

  /** Returns the index of the first block that is still missing, or 0 if this part is the last. */
  public int getNextBlock() {
    return nextBlock;
  }

  void visitRows(BiConsumer<byte[], byte[]> visitor) {
    rows.forEach(row -> visitor.accept(row.key().getArray(), row.value().getArray()));
  }
}
