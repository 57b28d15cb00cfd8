package org.tarnwell.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.ExecutedUpdate;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.HistoryIndex.RequestKey;

/** Truncation of a log whose dropped updates repeat a committed id, or that has a gap. */
final class LogTruncationTest {
  private static final PublicKey WALLET = PublicKey.wrapArray(new byte[PublicKey.LENGTH]);
  private static final UUID ID = new UUID(1, 1);

  private final MemoryStore memory = new MemoryStore();
  private long deleteCount;
  private final Store store =
      (Store)
          Proxy.newProxyInstance(
              Store.class.getClassLoader(),
              new Class<?>[] {Store.class},
              (_, method, arguments) -> {
                deleteCount += method.getName().equals("deleteKey") ? 1 : 0;
                return method.invoke(memory, arguments);
              });
  private final LedgerLog log = new LedgerLog(store, 0);

  @Test
  void keepsTheFirstOutcomeOfAnIdThatADroppedUpdateRepeated() {
    appendEntry(1, EntryType.DEBIT);
    appendEntry(2, EntryType.DEBIT);
    log.truncateLog(1);

    assertThat(log.getIndex().findRequest(new RequestKey(WALLET, ID)))
        .isEqualTo(new Location(1, 0));
  }

  @Test
  void keepsTheFirstCreditOfAnIdThatADroppedUpdateRepeated() {
    appendEntry(1, EntryType.CREDIT);
    appendEntry(2, EntryType.CREDIT);
    log.truncateLog(1);

    assertThat(
            log.getIndex().findIncoming(new Call.GetIncoming(WALLET, ID, EntryType.CREDIT, null)))
        .isEqualTo(new Location(1, 0));
  }

  @Test
  void secondSnapshotDoesNotVisitTheHeightsThatTheFirstSkipped() {
    log.skipTo(createHeader(1_000_000));
    log.skipTo(createHeader(1_010_000));

    assertThat(deleteCount).isLessThan(1000);
  }

  @Test
  void snapshotAfterATruncationBelowTheGapBackfillsTheRemovedUpdates() {
    appendEntry(1, EntryType.DEBIT);
    log.addCertificate(new QuorumProof.Certificate(createHeader(1), List.of()));
    log.skipTo(createHeader(10));
    log.truncateLog(0);
    log.skipTo(createHeader(20));

    assertThat(log.findUpdate(1)).isNull();
    assertThat(log.getState().backfillFloor()).isZero();
  }

  private void appendEntry(long height, EntryType type) {
    List<Result> results =
        List.of(
            new Result.WalletEntry(
                WALLET,
                height,
                Hash.ZERO,
                0,
                type,
                1,
                0,
                0,
                ID,
                new Address(1, WALLET),
                height,
                ""));
    Update update =
        new Update(
            createHeader(height),
            Signature.wrapArray(new byte[Signature.LENGTH]),
            new UpdateBody(List.of(), List.of()));
    log.appendUpdate(new ExecutedUpdate(update, results), ResultStore.createTree(results));
  }

  private static Header createHeader(long height) {
    return new Header(
        0,
        1,
        height,
        Hash.ZERO,
        0,
        Hash.ZERO,
        Hash.ZERO,
        Hash.ZERO,
        Hash.ZERO,
        new Totals(0, 0, 0, 0, 0, 0, 0),
        0);
  }

  @Test
  void snapshotKeepsCommittedUpdatesWithoutACertificate() {
    appendEntry(1, EntryType.DEBIT);
    appendEntry(2, EntryType.DEBIT);

    log.skipTo(createHeader(10), 1);

    assertThat(log.findUpdate(1)).isNotNull();
    assertThat(log.findUpdate(2)).isNull();
    assertThat(log.getState().backfillFloor()).isOne();
  }

  @Test
  void backfillSetsAsideAFloorThatItsHashChainContradicts() {
    appendEntry(1, EntryType.DEBIT);
    appendEntry(2, EntryType.DEBIT);
    log.skipTo(createHeader(10), 2);

    log.verifyGapFloor(Hash.ZERO);
    log.verifyGapFloor(Hashing.hashRecord(createHeader(1)));

    assertThat(log.getState().backfillFloor()).isOne();
    assertThat(log.findUpdate(2)).isNull();
    assertThat(log.listVoidUpdates(10))
        .map(copy -> copy.executed().update().header())
        .containsExactly(createHeader(2));
  }

  @Test
  void longRollbackMovesItsUpdatesInStepsThatSurviveARestart() {
    LongStream.rangeClosed(1, 5000).forEach(height -> appendEntry(height, EntryType.DEBIT));
    PendingRollback first = new PendingRollback(store, log, 0);
    first.beginRollback(2, new SnapshotStore(store, 0));
    first.moveVoidUpdates();

    LedgerLog reopened = new LedgerLog(store, 0);
    PendingRollback second = new PendingRollback(store, reopened, 0);
    assertThat(reopened.getState().headHeight()).isEqualTo(2);
    assertThat(second.hasVoidUpdates()).isTrue();
    while (second.hasVoidUpdates()) {
      second.moveVoidUpdates();
    }

    assertThat(reopened.listUpdates(1, 5000, Integer.MAX_VALUE)).hasSize(2);
    assertThat(reopened.listVoidUpdates(5000)).hasSize(4998);
  }
}
