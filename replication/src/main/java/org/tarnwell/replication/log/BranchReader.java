package org.tarnwell.replication.log;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.DroppedUpdates;
import org.tarnwell.replication.storage.LedgerLog;

/** Serves the ancestors of one update, from a ledger's log and the updates that it has dropped. */
public final class BranchReader {
  /** A lock is at most a window above a certificate, and a report lists half a window more. */
  public static final int MAX_BRANCH_LENGTH = 2 * LedgerHead.WINDOW;

  private static final int MAX_PAGE_BYTES = 2 << 20;

  private final LedgerLog log;
  private final DroppedUpdates dropped;

  public BranchReader(Store store, int ledger) {
    log = new LedgerLog(store, ledger);
    dropped = new DroppedUpdates(store, ledger);
  }

  /**
   * Takes each header from any of the node's stores. The response has updates only if the headers
   * reach fromHeight.
   */
  public static PeerMessage.Branch readBranch(Store live, PeerMessage.FetchBranch fetch) {
    int ledger = fetch.ledger();
    long headerCount = fetch.head().height() - fetch.fromHeight() + 1;
    List<Header> headers = new ArrayList<>();
    if (fetch.fromHeight() < 1
        || fetch.head().height() < fetch.fromHeight()
        || headerCount > MAX_BRANCH_LENGTH) {
      return new PeerMessage.Branch(ledger, headers, List.of());
    }
    while (headers.size() < headerCount) {
      long height = fetch.head().height() - headers.size();
      Hash hash = headers.isEmpty() ? fetch.head().hash() : headers.getFirst().parent();
      List<Header> ancestors =
          readFirstRange(
              live, ledger, reader -> reader.listHeaders(fetch.fromHeight(), height, hash));
      if (ancestors.isEmpty()) {
        return new PeerMessage.Branch(ledger, headers, List.of());
      }
      headers.addAll(0, ancestors);
    }
    return new PeerMessage.Branch(
        ledger, headers, readFirstRange(live, ledger, reader -> reader.listUpdates(headers)));
  }

  /** Returns the first non-empty result of read among the node's stores. */
  private static <T> List<T> readFirstRange(
      Store live, int ledger, Function<BranchReader, List<T>> read) {
    return Stores.readStores(live, store -> read.apply(new BranchReader(store, ledger)))
        .filter(range -> !range.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  private List<Update> listUpdates(List<Header> headers) {
    List<Update> updates = new ArrayList<>();
    long byteCount = 0;
    for (Header header : headers) {
      Update update = byteCount < MAX_PAGE_BYTES ? findUpdate(header) : null;
      if (update == null) {
        break;
      }
      byteCount += Encoding.encodeValue(UpdateBody.class, update.body()).length;
      updates.add(update);
    }
    return updates;
  }

  /** Returns the consecutive headers that end with headHash, in ascending order. */
  private List<Header> listHeaders(long fromHeight, long headHeight, Hash headHash) {
    List<Header> headers = new ArrayList<>();
    Hash hash = headHash;
    for (long height = headHeight; height >= fromHeight; height--) {
      Header header = findHeader(height, hash);
      if (header == null) {
        break;
      }
      headers.addFirst(header);
      hash = header.parent();
    }
    return headers;
  }

  public @Nullable Header findHeader(long height, Hash hash) {
    LedgerLog.SignedHeader signed = log.findHeader(height);
    if (signed == null || !Hashing.hashRecord(signed.header()).equals(hash)) {
      signed = dropped.findHeader(height, hash);
    }
    return signed == null ? null : signed.header();
  }

  public @Nullable Update findUpdate(Header header) {
    Update update = log.findUpdate(header.height());
    return update != null && update.header().equals(header)
        ? update
        : dropped.findUpdate(header.height(), Hashing.hashRecord(header));
  }
}
