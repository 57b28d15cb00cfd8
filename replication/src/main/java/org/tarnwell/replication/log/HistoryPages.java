package org.tarnwell.replication.log;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.StoredUpdate;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.ResultStore;
import org.tarnwell.replication.storage.Table;

/** Reads the answers to a {@link PeerMessage.FetchHistory}. It hashes nothing. */
public final class HistoryPages {
  /**
   * A page delays the votes behind it, on the link and on the recipient's socket thread. It takes
   * no further update beyond this size, and an update's part no further block.
   */
  public static final int MAX_PAGE_BYTES = 256 << 10;

  public static final int MAX_PAGE_UPDATES = 1024;

  private HistoryPages() {}

  /**
   * A store that was moved aside for damage may hold the last intact copy of an update. Any store
   * may hold a fork, and only the requester knows the committed hash, so each fork gives a page.
   */
  public static List<PeerMessage.History> listPages(Store store, PeerMessage.FetchHistory fetch) {
    Set<Header> headers = new HashSet<>();
    return Stream.concat(Stream.of(store.getTolerantView()), store.listQuarantinedStores().stream())
        .map(view -> readPage(view, fetch))
        .filter(Objects::nonNull)
        .filter(page -> headers.add(getFirstHeader(page)))
        .toList();
  }

  /** page must come from this class. */
  public static Header getFirstHeader(PeerMessage.History page) {
    return decodeHeader(page.updates().getFirst().header().getArray());
  }

  private static Header decodeHeader(byte[] row) {
    return Encoding.decodeValue(LedgerLog.SignedHeader.class, row).header();
  }

  /** Returns null unless the tolerant view holds the first of the requested rows. */
  public static PeerMessage.@Nullable History readPage(Store view, PeerMessage.FetchHistory fetch) {
    LedgerLog log = new LedgerLog(view, fetch.ledger());
    long through = fetch.throughHeight();
    if (through < 1 || through > log.getState().headHeight() || fetch.firstBlock() < 0) {
      return null;
    }
    long minHeight = Math.max(1, through - Math.clamp(fetch.maxUpdates(), 1, MAX_PAGE_UPDATES) + 1);
    List<StoredUpdate> updates = new ArrayList<>();
    long remainingBytes = MAX_PAGE_BYTES;
    for (long height = through; height >= minHeight && remainingBytes > 0; height--) {
      int firstBlock = height == through ? fetch.firstBlock() : 0;
      StoredUpdate update = readUpdate(view, fetch.ledger(), height, firstBlock);
      if (update == null) {
        break;
      }
      updates.add(update);
      remainingBytes -= update.countBytes();
    }
    return updates.isEmpty()
        ? null
        : new PeerMessage.History(
            fetch.ledger(),
            through,
            fetch.firstBlock(),
            updates,
            log.listCertificates(through - updates.size() + 1, through, MAX_PAGE_UPDATES));
  }

  /** Reads blocks until the last, or until they fill a part. Returns null if a row is missing. */
  private static @Nullable StoredUpdate readUpdate(
      Store view, int ledger, long height, int firstBlock) {
    byte[] header = view.getValue(Table.HEADER.createKey(ledger, height));
    byte[] body =
        firstBlock == 0 ? view.getValue(Table.BODY.createKey(ledger, height)) : new byte[0];
    if (header == null || body == null) {
      return null;
    }
    List<Bytes> blocks = new ArrayList<>();
    long byteCount = (long) header.length + body.length;
    boolean hasResults = !decodeHeader(header).resultsRoot().equals(Hash.ZERO);
    while (hasResults && (blocks.isEmpty() || byteCount < MAX_PAGE_BYTES)) {
      int blockIndex = firstBlock + blocks.size();
      byte[] block = view.getValue(ResultStore.createBlockKey(ledger, height, blockIndex));
      if (block == null) {
        if (blocks.isEmpty()
            || !Encoding.decodeValue(ResultStore.Block.class, blocks.getLast().getArray())
                .isLast(blockIndex - 1)) {
          return null;
        }
        break;
      }
      blocks.add(Bytes.wrapArray(block));
      byteCount += block.length;
    }
    return new StoredUpdate(Bytes.wrapArray(header), Bytes.wrapArray(body), blocks);
  }
}
