package org.tarnwell.replication.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.StoredUpdate;
import org.tarnwell.replication.storage.GapWriter;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.MemoryStore;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

final class PageWindowTest {
  @Test
  void peerThatWithholdsTheFirstPageCannotFillTheHeapWithLaterOnes() {
    Store store = new MemoryStore();
    new Rows(store)
        .putRow(
            LedgerLog.State.class,
            Table.LOG_STATE.createKey(0),
            new LedgerLog.State(100_000, 100_000, 100_000, Hash.ZERO, 0, 100_000));
    PageWindow window = new PageWindow(0, new GapWriter(store, new LedgerLog(store, 0)), 0);
    // Small, prompt answers widen the window.
    for (int count = 0; count < 10; count++) {
      window.recordAnswer(createAnswer(window.takeRequest(0, false), Bytes.EMPTY), 0);
    }
    List<PeerMessage.FetchHistory> requests = new ArrayList<>();
    for (PeerMessage.FetchHistory fetch; (fetch = window.takeRequest(0, false)) != null; ) {
      requests.add(fetch);
    }
    Bytes body = Bytes.wrapArray(new byte[10 << 20]);

    assertThat(requests)
        .hasSizeGreaterThan(8)
        .filteredOn(fetch -> window.recordAnswer(createAnswer(fetch, body), 0) != null)
        .hasSize(2);
  }

  private static PeerMessage.History createAnswer(PeerMessage.FetchHistory fetch, Bytes body) {
    return new PeerMessage.History(
        0,
        fetch.throughHeight(),
        fetch.firstBlock(),
        List.of(new StoredUpdate(Bytes.EMPTY, body, List.of())),
        List.of());
  }
}
