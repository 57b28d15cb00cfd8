package org.tarnwell.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.ExecutedUpdate;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.replication.storage.HistoryIndex.CreditKey;

/** A lookup must not take a result that the store has lost for one that a rollback has removed. */
final class MissingResultsTest {
  private static final CreditKey SECOND_BLOCK_KEY = new CreditKey(1, 40);

  private final MemoryStore store = new MemoryStore();
  private final LedgerLog log = new LedgerLog(store, 0);

  private void appendUpdate(int resultCount) {
    List<Result> results =
        LongStream.rangeClosed(1, resultCount)
            .<Result>mapToObj(sequence -> new Result.Refusal(1, sequence, Reason.values()[0]))
            .toList();
    Hash root = ResultStore.createTree(results).getRoot();
    Totals totals = new Totals(0, 0, 0, 0, 0, 0, 0);
    Header header =
        new Header(0, 1, 1, Hash.ZERO, 0, Hash.ZERO, root, Hash.ZERO, Hash.ZERO, totals, 0);
    Update update = new Update(header, Update.NO_SIGNATURE, new UpdateBody(List.of(), List.of()));
    log.appendUpdate(new ExecutedUpdate(update, results), ResultStore.createTree(results));
  }

  @Test
  void lookupOfALostResultFails() {
    appendUpdate(64);
    store.deleteKey(ResultStore.createBlockKey(0, 1, 1));

    assertThatThrownBy(() -> log.getIndex().findCredit(SECOND_BLOCK_KEY))
        .hasMessageContaining("lacks key");
    assertThatThrownBy(new LedgerLog(store, 0)::getIndex).hasMessageContaining("lacks key");
  }

  @Test
  void lookupInAnUpdateThatIsLostWithItsHeaderFails() {
    appendUpdate(64);
    store.deleteKey(Table.HEADER.createKey(0, 1));
    store.deleteKey(ResultStore.createBlockKey(0, 1, 0));
    store.deleteKey(ResultStore.createBlockKey(0, 1, 1));

    assertThatThrownBy(() -> log.getIndex().findCredit(SECOND_BLOCK_KEY))
        .hasMessageContaining("lacks key");
    assertThatThrownBy(new LedgerLog(store, 0)::getIndex).hasMessageContaining("lacks key");
  }

  @Test
  void resultOfAReplacedUpdateIsAbsent() {
    appendUpdate(64);
    log.truncateLog(0);
    assertThat(log.getIndex().findCredit(SECOND_BLOCK_KEY)).isNull();

    appendUpdate(32);
    assertThat(log.getIndex().findCredit(SECOND_BLOCK_KEY)).isNull();
    assertThat(new LedgerLog(store, 0).getIndex().findCredit(new CreditKey(1, 32))).isNotNull();
  }
}
