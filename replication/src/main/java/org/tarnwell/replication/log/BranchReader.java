package org.tarnwell.replication.log;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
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

  private BranchReader(Store store, int ledger) {
    log = new LedgerLog(store, ledger);
    dropped = new DroppedUpdates(store, ledger);
  }

  /**
   * The response is empty unless one of the node's stores holds every header of the requested
   * range.
   */
  public static PeerMessage.Branch readBranch(Store live, PeerMessage.FetchBranch fetch) {
    PeerMessage.Branch best = new PeerMessage.Branch(fetch.ledger(), List.of(), List.of());
    Iterator<PeerMessage.Branch> branches =
        Stores.readStores(live, store -> new BranchReader(store, fetch.ledger()).readBranch(fetch))
            .iterator();
    while (best.updates().isEmpty() && branches.hasNext()) {
      PeerMessage.Branch next = branches.next();
      best = next.headers().isEmpty() ? best : next;
    }
    return best;
  }

  private PeerMessage.Branch readBranch(PeerMessage.FetchBranch fetch) {
    List<Header> headers = listHeaders(fetch);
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
    return new PeerMessage.Branch(fetch.ledger(), headers, updates);
  }

  private List<Header> listHeaders(PeerMessage.FetchBranch fetch) {
    long headHeight = fetch.head().height();
    if (fetch.fromHeight() < 1
        || headHeight < fetch.fromHeight()
        || headHeight - fetch.fromHeight() >= MAX_BRANCH_LENGTH) {
      return List.of();
    }
    List<Header> headers = new ArrayList<>();
    Hash hash = fetch.head().hash();
    for (long height = headHeight; height >= fetch.fromHeight(); height--) {
      LedgerLog.SignedHeader signed = log.findHeader(height);
      if (signed == null || !Hashing.hashRecord(signed.header()).equals(hash)) {
        signed = dropped.findHeader(height, hash);
      }
      if (signed == null) {
        return List.of();
      }
      headers.addFirst(signed.header());
      hash = signed.header().parent();
    }
    return headers;
  }

  private @Nullable Update findUpdate(Header header) {
    Update update = log.findUpdate(header.height());
    return update != null && update.header().equals(header)
        ? update
        : dropped.findUpdate(header.height(), Hashing.hashRecord(header));
  }
}
