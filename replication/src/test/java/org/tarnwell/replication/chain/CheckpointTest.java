package org.tarnwell.replication.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.BlockExtract;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.CapacityRecords;
import org.tarnwell.protocol.chain.CapacitySettings;
import org.tarnwell.protocol.chain.Checkpoint;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.ExtractPage;
import org.tarnwell.protocol.chain.LedgerCapacity;
import org.tarnwell.protocol.chain.LedgerLoad;
import org.tarnwell.protocol.chain.Load;
import org.tarnwell.protocol.chain.LostMembers;
import org.tarnwell.protocol.chain.OrderRequest;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.SignedCheckpoint;
import org.tarnwell.protocol.chain.SignedExtractPage;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.MemoryStore;

/** A view that skips blocks against one that has applied each of them. */
class CheckpointTest {
  private static final CheckpointIndex.Schedule SCHEDULE = new CheckpointIndex.Schedule(4, 12);
  private static final int BLOCK_COUNT = 60;

  private final ChainFixture fixture = new ChainFixture();
  private final List<SignedBlock> blocks = new ArrayList<>();
  private final MemoryStore indexStore = new MemoryStore();
  private final MemoryStore store = new MemoryStore();
  private final CheckpointIndex index = openIndex(indexStore);
  private ChainView view = new ChainView(store, fixture.createSettings(0));

  /**
   * Each block has a deposit, ledgers renew their epochs and change their loads, and operator 7
   * resigns.
   */
  CheckpointTest() {
    while (fixture.view.getHeight() < BLOCK_COUNT) {
      int height = (int) fixture.view.getHeight();
      OrderRequest order =
          new OrderRequest(
              fixture.getKey(0),
              new UUID(0, height),
              height + 1,
              new AccountOrder.Deposit(new Address(height % 2, fixture.getKey(1)), height));
      fixture.submitValid(
          new Transaction.SubmitOrder(order, fixture.signers.get(0).signRecord(order)));
      if (height == 10) {
        fixture.requestEpoch(7, EpochRequest.Kind.RESIGN);
      } else if (height % 3 == 0) {
        fixture.requestEpoch(height / 3 % 4, EpochRequest.Kind.RENEW);
      }
      if (height % 20 == 4) {
        CapacityPolicy policy = new CapacityPolicy(List.of(new Load(1, 1)), 2, 1);
        List<LedgerLoad> loads = List.of(new LedgerLoad(height / 20, new Load(height, 0)));
        fixture.submitValid(
            fixture.chain.createCapacityChange(new CapacitySettings(policy, List.of(), loads)));
      }
      fixture.runSubmitters(1, _ -> true, _ -> true);
    }
    for (int height = 1; height <= BLOCK_COUNT; height++) {
      blocks.add(fixture.view.listBlocks(height).getFirst());
      index.addBlock(blocks.getLast(), fixture.chain.getReader());
    }
  }

  private CheckpointIndex openIndex(Store target) {
    return new CheckpointIndex(target, fixture.signers.getLast(), SCHEDULE);
  }

  private SignedCheckpoint getCheckpoint(long fromHeight) {
    return Objects.requireNonNull(index.findCheckpoint(fromHeight));
  }

  /** Returns the number of applied checkpoints. The view restarts after each. */
  private int advanceToTip() {
    int count = 0;
    for (SignedCheckpoint next; (next = index.findCheckpoint(view.getHeight() + 1)) != null; ) {
      assertThat(view.applyCheckpoint(next)).isTrue();
      view = new ChainView(store, fixture.createSettings(0));
      count++;
    }
    blocks.forEach(view::applyBlock);
    return count;
  }

  private void fetchExtracts(int ledger, long fromHeight) {
    assertThat(view.applyExtracts(Objects.requireNonNull(index.findExtracts(ledger, fromHeight))))
        .isTrue();
  }

  private static List<Store.Row> listRows(Store source) {
    return source.scanRange(new byte[] {0}, new byte[] {-1}, Integer.MAX_VALUE);
  }

  @Test
  void viewHasEveryRecordFromAnyStartHeight() {
    for (int startHeight : new int[] {0, 1, 7, 23, 41}) {
      listRows(store).forEach(row -> store.deleteKey(row.key().getArray()));
      view = new ChainView(store, fixture.createSettings(0));
      blocks.subList(0, startHeight).forEach(view::applyBlock);

      assertThat(advanceToTip()).isGreaterThanOrEqualTo(startHeight < 10 ? 3 : 1);

      assertThat(view.findBlockHash(BLOCK_COUNT))
          .isEqualTo(fixture.view.findBlockHash(BLOCK_COUNT));
      assertThat(view.listOperators()).containsExactlyElementsOf(fixture.view.listOperators());
      assertThat(view.listLedgers()).containsExactlyElementsOf(fixture.view.listLedgers());
      assertThat(view.getParameters()).isEqualTo(fixture.view.getParameters());
      assertThat(view.hasResigned(7)).isTrue();
      assertThat(view.getCapacity().findPolicy()).isNotNull();
      assertThat(view.getUntrackedHeight()).isZero();
      for (int ledger = 0; ledger < ChainFixture.OPERATOR_COUNT; ledger++) {
        assertThat(view.getCapacity().getLedger(ledger).peakLoad().entryRate())
            .isEqualTo(ledger < 3 ? 20 * ledger + 4 : 0);
        for (int epoch = 1; epoch < fixture.getLedger(ledger).nextEpoch(); epoch++) {
          assertThat(view.findEpoch(ledger, epoch))
              .isNotNull()
              .isEqualTo(fixture.view.findEpoch(ledger, epoch));
          assertThat(view.findWitnessSet(ledger, epoch))
              .isEqualTo(fixture.view.findWitnessSet(ledger, epoch));
        }
      }
    }
  }

  @Test
  void viewHasTheRareRecordsOfASkippedBlock() {
    LostMembers lost = new LostMembers(3, 1, List.of(4));
    LedgerCapacity capacity = new LedgerCapacity(3, new Load(5, 6), 1, false);
    CapacityPolicy policy = new CapacityPolicy(List.of(new Load(7, 8)), 2, 1);
    Block rare =
        new Block(
            BLOCK_COUNT + 1,
            Hashing.hashRecord(blocks.getLast().block()),
            0,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(new VaultEvent(3, VaultEvent.Kind.BASE_DECLARED, 0, null, null)),
            List.of(),
            0,
            List.of(),
            null,
            Block.VERSION,
            List.of(),
            List.of(lost),
            new CapacityRecords(policy, List.of(), List.of(capacity)));
    CheckpointBuilder builder = new CheckpointBuilder(getCheckpoint(1).checkpoint());
    builder.addBlock(rare, fixture.view);
    // As after a restart of the chain. The last block has none of those records.
    Checkpoint checkpoint =
        new CheckpointBuilder(builder.createCheckpoint(blocks.getLast()))
            .createCheckpoint(blocks.getLast());

    view.applyCheckpoint(
        new SignedCheckpoint(checkpoint, fixture.signers.getLast().signRecord(checkpoint)));

    assertThat(view.listLostMembers(3, 1)).containsExactly(4);
    assertThat(view.hasDeclaredBase(3, rare.height())).isTrue();
    assertThat(view.hasDeclaredBase(2, rare.height())).isFalse();
    assertThat(view.getCapacity().findPolicy()).isEqualTo(policy);
    assertThat(view.getCapacity().getLedger(3)).isEqualTo(capacity);
  }

  /** A new field of a block must reach the nodes that skip it, unless no node stores it. */
  @Test
  void everyFieldOfABlockIsCarriedOrUnused() {
    List<String> carried =
        Stream.of(Checkpoint.class, BlockExtract.class)
            .flatMap(type -> Stream.of(type.getRecordComponents()))
            .map(RecordComponent::getName)
            .toList();

    assertThat(
            Stream.of(Block.class.getRecordComponents())
                .map(RecordComponent::getName)
                .filter(name -> !carried.contains(name)))
        .containsExactly(
            "height",
            "parent",
            "timestampMs",
            "transactions",
            "outcomes",
            "stakeEvents",
            "poolBalance",
            "deferredLedgers");
  }

  @Test
  void readOfASkippedHeightFailsUntilItsExtractArrives() {
    blocks.subList(0, 5).forEach(view::applyBlock);
    advanceToTip();
    List<Long> requestedHeights = new ArrayList<>();
    view.setExtractListener((_, range) -> requestedHeights.add(range.fromHeight()));

    assertThat(view.listVaultEvents(0, 0, 5)).isEqualTo(fixture.view.listVaultEvents(0, 0, 5));
    assertThatThrownBy(() -> view.listVaultEvents(0, 0, 6)).hasMessageContaining("height=6");
    assertThat(view.requestExtracts(0, 1, 5)).isTrue();
    assertThat(view.requestExtracts(0, 30, BLOCK_COUNT)).isFalse();
    fetchExtracts(0, 30);
    assertThat(view.requestExtracts(0, 30, BLOCK_COUNT)).isTrue();
    assertThat(view.requestExtracts(0, 1, BLOCK_COUNT)).isFalse();
    assertThat(requestedHeights).containsExactly(30L, 6L);
    fetchExtracts(0, 6);
    view = new ChainView(store, fixture.createSettings(0));

    assertThat(view.listVaultEvents(0, 0, BLOCK_COUNT))
        .hasSizeGreaterThan(BLOCK_COUNT / 3)
        .isEqualTo(fixture.view.listVaultEvents(0, 0, BLOCK_COUNT));
    assertThat(view.findBlockHash(20)).isEqualTo(fixture.view.findBlockHash(20));
    assertThatThrownBy(() -> view.listVaultEvents(1, 29, 30)).hasMessageContaining("ledger=1");
  }

  @Test
  void viewRefusesAGapAnOldCheckpointAndAnotherSigner() {
    SignedCheckpoint first = getCheckpoint(1);
    SignedCheckpoint second = getCheckpoint(first.checkpoint().getHeight() + 1);

    assertThat(view.applyCheckpoint(second)).isFalse();
    assertThat(
            view.applyCheckpoint(
                new SignedCheckpoint(
                    first.checkpoint(), fixture.signers.get(0).signRecord(first.checkpoint()))))
        .isFalse();
    assertThat(view.applyCheckpoint(first)).isTrue();
    assertThat(view.applyCheckpoint(second)).isTrue();
    assertThat(view.applyCheckpoint(first)).isFalse();
    SignedExtractPage page = Objects.requireNonNull(index.findExtracts(0, 1));
    assertThat(view.applyExtracts(new SignedExtractPage(page.page(), first.signature()))).isFalse();
    assertThat(view.requestExtracts(0, 1, 1)).isFalse();
  }

  /**
   * Otherwise the view would judge the other branch's updates by a mix of both branches' events.
   */
  @Test
  void viewRefusesTheExtractsOfAnotherBranch() {
    view.applyCheckpoint(getCheckpoint(1));
    blocks.forEach(view::applyBlock);
    long forkHeight = view.getHeight() - 2;
    List<BlockExtract> extracts =
        new ArrayList<>(Objects.requireNonNull(index.findExtracts(0, 1)).page().extracts());
    // The chain has lost its last blocks, and has signed two others without a deposit.
    extracts.subList((int) forkHeight - 1, extracts.size()).clear();
    for (int count = 0; count < 2; count++) {
      extracts.add(new BlockExtract(Hash.ZERO, Block.VERSION, List.of(), List.of()));
    }
    Hash ownHash = Objects.requireNonNull(view.findBlockHash(forkHeight + 1));
    ExtractPage page = new ExtractPage(0, 1, extracts);

    boolean isApplied =
        view.applyExtracts(new SignedExtractPage(page, fixture.signers.getLast().signRecord(page)));

    assertThat(view.findBlockHash(forkHeight + 1)).isEqualTo(ownHash);
    assertThat(isApplied).isFalse();
    assertThat(view.requestExtracts(0, 1, 1)).isFalse();
  }

  @Test
  void viewRelaysNoBlocksAcrossAGap() {
    view.applyBlock(blocks.getFirst());
    long skippedHeight = getCheckpoint(2).checkpoint().getHeight() - 1;
    advanceToTip();

    assertThat(view.listBlocks(1)).containsExactly(blocks.getFirst());
    assertThat(view.listBlocks(skippedHeight)).isEmpty();
  }

  @Test
  void indexThatRestartsAfterEveryBlockStoresTheSameRows() {
    MemoryStore restartedStore = new MemoryStore();
    for (int height = 1; height <= BLOCK_COUNT; height++) {
      CheckpointIndex restarted = openIndex(restartedStore);
      assertThat(height - restarted.getHeight()).isLessThanOrEqualTo(SCHEDULE.intervalBlocks());
      for (SignedBlock block : blocks.subList((int) restarted.getHeight(), height)) {
        restarted.addBlock(block, fixture.chain.getReader());
      }
    }

    assertThat(listRows(restartedStore)).isEqualTo(listRows(indexStore));
  }
}
