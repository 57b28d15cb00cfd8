package org.tarnwell.replication.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.OrderRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.ExecutedUpdate;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.MemoryStore;
import org.tarnwell.replication.storage.ResultStore;
import org.tarnwell.replication.storage.Table;

class PayoutSubmitterTest {
  private final ChainFixture fixture = new ChainFixture();
  private final LedgerLog log = new LedgerLog(fixture.store, 0);
  private final List<PayoutSubmitter> submitters = new ArrayList<>();
  private Header head =
      new Header(
          0,
          0,
          0,
          Hash.ZERO,
          0,
          Hash.ZERO,
          Hash.ZERO,
          Hash.ZERO,
          Hash.ZERO,
          new Totals(0, 0, 0, 0, 0, 0, 0),
          0);

  /** Appends an update with withdrawalCount withdrawals of 1. */
  private void appendUpdate(int withdrawalCount, boolean isCertified) {
    appendUpdate(withdrawalCount, 1, isCertified);
  }

  private void appendUpdate(int withdrawalCount, long amount, boolean isCertified) {
    long height = head.height() + 1;
    List<Result> results =
        IntStream.range(0, withdrawalCount)
            .<Result>mapToObj(
                index ->
                    new Result.WalletEntry(
                        fixture.getKey(7),
                        height,
                        Hash.ZERO,
                        fixture.view.getHeight(),
                        EntryType.WITHDRAWAL,
                        amount,
                        0,
                        0,
                        new UUID(height, index),
                        new Address(0, fixture.getKey(7)),
                        0,
                        "",
                        1,
                        new UUID(1, index)))
            .toList();
    MerkleTree tree = ResultStore.createTree(results);
    head =
        new Header(
            0,
            fixture.getEpoch(0).epoch(),
            height,
            Hashing.hashRecord(head),
            1,
            Hash.ZERO,
            tree.getRoot(),
            Hash.ZERO,
            Hash.ZERO,
            new Totals(0, 0, 0, 0, 0, 0, head.totals().withdrawn() + amount * withdrawalCount),
            0);
    log.appendUpdate(
        new ExecutedUpdate(
            new Update(
                head,
                Signature.wrapArray(new byte[Signature.LENGTH]),
                new UpdateBody(List.of(), List.of())),
            results),
        tree);
    if (isCertified) {
      log.addCertificate(fixture.certifyHeader(head));
    }
  }

  private void appendEmptyUpdates(int updateCount) {
    for (int index = 1; index <= updateCount; index++) {
      appendUpdate(0, index == updateCount);
    }
  }

  private void startNodes() {
    submitters.clear();
    for (int id = 0; id <= 5; id++) {
      submitters.add(
          new PayoutSubmitter(fixture.createSettings(id), fixture.host, fixture.view, log, 0, id));
    }
  }

  /** Node 0 leads. */
  private void runBlocks(int blockCount, int firstRunningNode) {
    for (int index = 0; index < blockCount; index++) {
      for (int id = firstRunningNode; id <= 5; id++) {
        submitters.get(id).submitPayouts(head, id == 0);
        submitters.get(id).submitPayouts(head, id == 0);
      }
      fixture.createBlock();
    }
  }

  private long getPaidAmount() {
    return fixture.getBalance(7)
        - ChainFixture.ACCOUNT_BALANCE
        + fixture.chain.getSummary().burned();
  }

  private void retireEpoch() {
    fixture.requestEpoch(0, EpochRequest.Kind.RENEW);
    fixture.runSubmitters(Limits.ENDED_EPOCH_BLOCKS + 3, _ -> false, _ -> true);
  }

  private void damageUpdates(long fromHeight, long toHeight) {
    for (long height = fromHeight; height <= toHeight; height++) {
      for (byte[] key :
          List.of(
              Table.HEADER.createKey(0, height),
              Table.CERTIFICATE.createKey(0, height),
              Table.RESULT_BLOCK.beginKey(0, 12).putLong(height).putInt(0).array())) {
        fixture.store.getDamagedKeys().add(Bytes.wrapArray(key));
      }
    }
  }

  @Test
  void damagedUpdatesDelayOnlyTheirOwnWithdrawalsUntilTheRepair() {
    for (long amount : List.of(1L, 10L, 100L)) {
      appendUpdate(1, amount, true);
      appendEmptyUpdates(49);
    }
    damageUpdates(2, 100);
    startNodes();

    runBlocks(8, 0);
    assertThat(getPaidAmount()).isEqualTo(101);
    assertThat(log.getDamagedUpdates().pollHeight()).isEqualTo(100);

    fixture.store.getDamagedKeys().clear();
    runBlocks(5, 0);
    assertThat(getPaidAmount()).isEqualTo(111);
  }

  @Test
  void withdrawalWithADamagedCertificateIsPaidByApproval() {
    appendUpdate(1, false);
    appendEmptyUpdates(1);
    appendEmptyUpdates(1);
    damageUpdates(2, 2);
    startNodes();

    runBlocks(5, 0);

    assertThat(getPaidAmount()).isEqualTo(1);
  }

  @Test
  void submitsEachWithdrawalOnceThroughTheLeaderWithoutItsBalance() {
    startNodes();
    appendUpdate(3, true);
    runBlocks(1, 0);
    assertThat(getPaidAmount()).isEqualTo(3);
    runBlocks(4, 0);
    assertThat(fixture.submitted)
        .hasSize(3)
        .allMatch(
            transaction ->
                ((Transaction.Withdrawal) transaction).proof().result()
                    instanceof Result.RedactedEntry);
  }

  @Test
  void findsOldWithdrawalsAfterARestartWithoutTheLeader() {
    appendUpdate(60, true);
    appendEmptyUpdates(100);
    appendUpdate(20, true);
    appendEmptyUpdates(100);
    startNodes();
    runBlocks(1, 0);
    assertThat(getPaidAmount()).isEqualTo(50);
    startNodes();
    runBlocks(3, 5);
    assertThat(getPaidAmount()).isEqualTo(80);
  }

  @Test
  void paysASmallWithdrawalWhileLargerOnesKeepArriving() {
    startNodes();
    appendUpdate(1, 1, true);
    for (int index = 0; index < 4; index++) {
      appendUpdate(65, 2, true);
      submitters.getFirst().submitPayouts(head, true);
      fixture.createBlock();
    }

    assertThat(getPaidAmount()).isOdd();
  }

  @Test
  void paysADroppedWithdrawalOnceItOutweighsTheRetainedOnes() {
    startNodes();
    appendUpdate(4096, 2, true);
    IntStream.range(0, 10).forEach(_ -> fixture.createBlock());
    appendUpdate(1, 5, true);
    runBlocks(1, 0);
    IntStream.range(0, 60).forEach(_ -> fixture.createBlock());
    assertThat(getPaidAmount()).isEven();

    runBlocks(2, 0);

    assertThat(getPaidAmount()).isOdd();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void approvesAWithdrawalWhoseProofIsTooOldOrTooLarge(boolean isRetired) {
    appendUpdate(1, isRetired);
    if (isRetired) {
      retireEpoch();
    } else {
      appendEmptyUpdates(150);
    }
    startNodes();
    runBlocks(3, 3);
    assertThat(getPaidAmount()).isEqualTo(1);
    assertThat(fixture.submitted).hasOnlyElementsOfType(Transaction.ApprovePayout.class);
  }

  @Test
  void submitsOnlyTheUnpaidWithdrawalAfterACheckpoint() {
    appendUpdate(1, 7, true);
    startNodes();
    runBlocks(2, 0);
    appendUpdate(1, 5, true);
    appendUpdate(1, 100, true);
    submitters.getFirst().submitPayouts(head, true);
    CheckpointIndex index =
        new CheckpointIndex(
            new MemoryStore(), fixture.signers.getLast(), new CheckpointIndex.Schedule(1, 100));
    fixture.createBlock();
    appendUpdate(1, 3, true);
    fixture.createBlock();
    fixture.view.listBlocks(1).forEach(block -> index.addBlock(block, fixture.view));
    fixture.view = new ChainView(new MemoryStore(), fixture.createSettings(0));
    assertThat(fixture.view.applyCheckpoint(Objects.requireNonNull(index.findCheckpoint(1))))
        .isTrue();
    List<HeightRanges.Range> requests = new ArrayList<>();
    fixture.view.setExtractListener((_, range) -> requests.add(range));
    fixture.submitted.clear();
    startNodes();

    submitters.getFirst().submitPayouts(head, true);
    assertThat(fixture.submitted).isEmpty();
    assertThat(requests).isNotEmpty();
    fixture.view.applyExtracts(
        Objects.requireNonNull(index.findExtracts(0, requests.getFirst().fromHeight())));
    runBlocks(1, 0);

    assertThat(fixture.submitted).hasSize(1);
    assertThat(getPaidAmount()).isEqualTo(115);
  }

  @Test
  void findsTheUnpaidWithdrawalAmongThoseThatFormatOnePaid() {
    appendUpdate(100, true);
    startNodes();
    runBlocks(2, 0);
    appendUpdate(1, true);
    retireEpoch();
    // Format 1 stored the chain's records, but none of its payouts.
    for (int row : List.of(ChainView.PAYOUT_ROWS, ChainView.UNTRACKED_HEIGHT_ROW)) {
      fixture
          .store
          .scanRange(Table.BLOCK.createKey(row), Table.BLOCK.createKey(row + 1), 1000)
          .forEach(found -> fixture.store.deleteKey(found.key().getArray()));
    }
    fixture.view = new ChainView(fixture.store, fixture.createSettings(0));
    startNodes();
    runBlocks(6, 0);
    assertThat(getPaidAmount()).isEqualTo(101);
    fixture.submitted.clear();
    runBlocks(2, 0);
    assertThat(fixture.submitted).isEmpty();
  }

  @Test
  void paysALargerWithdrawalFirstAndThenMoreSmallOnesThanItHolds() {
    OrderRequest order =
        new OrderRequest(
            fixture.getKey(0), new UUID(0, 0), 10, new AccountOrder.AddLiquidity(0, 5000));
    fixture.submitValid(
        new Transaction.SubmitOrder(order, fixture.signers.getFirst().signRecord(order)));
    startNodes();
    runBlocks(1, 0);
    appendUpdate(4000, true);
    appendUpdate(200, true);
    appendUpdate(1, 1000, true);
    runBlocks(1, 0);
    assertThat(getPaidAmount()).isEqualTo(1049);
    for (int blockCount = 0; blockCount < 85; blockCount++) {
      submitters.getFirst().submitPayouts(head, true);
      submitters.getFirst().submitPayouts(head, true);
      fixture.createBlock();
    }
    assertThat(getPaidAmount()).isEqualTo(5200);
  }
}
