package org.tarnwell.replication.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.ledger.GenesisUpdates;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.ExecutedUpdate;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.replication.chain.ChainFixture;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.SnapshotManifest;
import org.tarnwell.replication.message.StoredUpdate;
import org.tarnwell.replication.storage.HistoryIndex;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.MemoryStore;
import org.tarnwell.replication.storage.ResultStore;
import org.tarnwell.replication.storage.SnapshotStore;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.replication.storage.UpdatePart;

class ArchiveTest {
  private static final PeerMessage.FetchHistory FETCH = new PeerMessage.FetchHistory(0, 1);

  private final ChainFixture fixture = new ChainFixture();

  private record ReplacementStore(Store live, List<Store> quarantined) implements Store {
    @Override
    public byte[] getValue(byte[] key) {
      return live.getValue(key);
    }

    @Override
    public void putValue(byte[] key, byte[] value) {
      live.putValue(key, value);
    }

    @Override
    public void deleteKey(byte[] key) {
      live.deleteKey(key);
    }

    @Override
    public List<Row> scanRange(byte[] fromKey, byte[] toKey, int limit) {
      return live.scanRange(fromKey, toKey, limit);
    }

    @Override
    public List<Store> listQuarantinedStores() {
      return quarantined;
    }
  }

  private static List<Update> createGenesis(int ledger, int walletCount) {
    return GenesisUpdates.createUpdates(
        ledger,
        IntStream.range(0, walletCount)
            .mapToObj(index -> ByteBuffer.allocate(PublicKey.LENGTH).putInt(index).array())
            .map(key -> new Entry.OpeningBalance(PublicKey.wrapArray(key), 1))
            .toList(),
        Hash.ZERO);
  }

  /** Returns a store with one update, whose results fill two blocks. */
  private static Store createStore() {
    Store store = new MemoryStore();
    appendUpdate(new LedgerLog(store, 0), 1, 40);
    return store;
  }

  private static void appendUpdate(LedgerLog log, long height, int resultCount) {
    appendUpdate(
        log,
        height,
        IntStream.range(0, resultCount)
            .<Result>mapToObj(index -> new Result.ChannelHead(index, 1, Hash.ZERO))
            .toList());
  }

  private static void appendUpdate(LedgerLog log, long height, List<Result> results) {
    MerkleTree tree = ResultStore.createTree(results);
    Update genesis = createGenesis(0, 1).getFirst();
    Totals totals = new Totals(0, 0, 0, 0, 0, 0, 0);
    Header header =
        new Header(
            0,
            1,
            height,
            Hash.ZERO,
            0,
            genesis.header().bodyHash(),
            tree.getRoot(),
            Hash.ZERO,
            Hash.ZERO,
            totals,
            0);
    log.appendUpdate(
        new ExecutedUpdate(new Update(header, genesis.signature(), genesis.body()), results), tree);
  }

  /** Each update has one entry, and over 1 MiB of results. */
  @Test
  void historyPageCountsTheBytesOfResults() {
    Store store = new MemoryStore();
    LedgerLog log = new LedgerLog(store, 0);
    appendUpdate(log, 1, 32_000);
    appendUpdate(log, 2, 32_000);

    PeerMessage.History page =
        HistoryPages.listPages(store, new PeerMessage.FetchHistory(0, 2)).getFirst();
    assertThat(page.updates().size()).isEqualTo(1);
  }

  /** An update books every deposit since its parent's chain height, and has one result for each. */
  @Test
  void historyOfAnUpdateWithManyDepositsFitsPeerFrames() {
    PublicKey wallet = PublicKey.wrapArray(new byte[PublicKey.LENGTH]);
    Address depositor = new Address(0, wallet);
    Store store = new MemoryStore();
    appendUpdate(
        new LedgerLog(store, 0),
        1,
        IntStream.rangeClosed(1, 190_000)
            .<Result>mapToObj(
                sequence ->
                    new Result.WalletEntry(
                        wallet,
                        sequence,
                        Hash.ZERO,
                        1,
                        EntryType.DEPOSIT,
                        1,
                        0,
                        sequence,
                        new UUID(1, sequence),
                        depositor,
                        0,
                        "",
                        1,
                        new UUID(2, sequence)))
            .toList());

    HistoryIndex index = new LedgerLog(new MemoryStore(), 0).getIndex();
    int blockCount = 0;
    UpdatePart part;
    do {
      PeerMessage.History page =
          HistoryPages.listPages(store, new PeerMessage.FetchHistory(0, 1, blockCount, 1))
              .getFirst();
      assertThat(Encoding.encodeValue(PeerMessage.class, page))
          .hasSizeLessThan(2 * HistoryPages.MAX_PAGE_BYTES);
      part = UpdatePart.verifyPart(page.updates().getFirst(), blockCount, index, _ -> true);
      assertThat(part).isNotNull();
      blockCount += page.updates().getFirst().blocks().size();
    } while (part.getNextBlock() > 0);

    assertThat(blockCount).isEqualTo(Math.ceilDiv(190_000, 32));
  }

  @Test
  void partIsCompleteOnlyWithTheLastBlockAndValidOnlyInOrder() {
    Store store = new MemoryStore();
    LedgerLog log = new LedgerLog(store, 0);
    for (int resultCount = 0; resultCount <= 165; resultCount++) {
      appendUpdate(log, resultCount + 1, resultCount);
      StoredUpdate whole =
          HistoryPages.listPages(store, new PeerMessage.FetchHistory(0, resultCount + 1, 0, 1))
              .getFirst()
              .updates()
              .getFirst();
      int blockCount = Math.ceilDiv(resultCount, 32);
      assertThat(verifyBlocks(log, whole, 0, whole.blocks()).getNextBlock()).isZero();
      for (int split = 1; split < blockCount; split++) {
        List<Bytes> rest = whole.blocks().subList(split, blockCount);
        assertThat(verifyBlocks(log, whole, 0, whole.blocks().subList(0, split)).getNextBlock())
            .isEqualTo(split);
        assertThat(verifyBlocks(log, whole, split, rest).getNextBlock()).isZero();
        assertThat(verifyBlocks(log, whole, split - 1, rest)).isNull();
        assertThat(verifyBlocks(log, whole, split + 8, rest)).isNull();
        assertThat(verifyBlocks(log, whole, split, List.of())).isNull();
      }
      assertThat(verifyBlocks(log, whole, 0, List.of(Bytes.EMPTY))).isNull();
    }
  }

  private static UpdatePart verifyBlocks(
      LedgerLog log, StoredUpdate whole, int firstBlock, List<Bytes> blocks) {
    return UpdatePart.verifyPart(
        new StoredUpdate(whole.header(), whole.body(), blocks),
        firstBlock,
        log.getIndex(),
        _ -> true);
  }

  /** The import has no secret index seed, and a stored run would fix the seed for ever. */
  @Test
  void largeGenesisStoresNoIndexRun() {
    Store store = new MemoryStore();
    GenesisImport.importUpdates(store, fixture.view, createGenesis(0, 100_000));

    assertThat(new LedgerLog(store, 0).getState().headHeight()).isEqualTo(7);
    assertThat(store.scanRange(Table.INDEX_RUN.createKey(0), Table.INDEX_RUN.createKey(1), 1))
        .isEmpty();
  }

  /** The first import ends as in a crash, in the second of two ledgers or within the first. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void repeatedImportCompletesAnInterruptedOne(int storedCount) {
    List<Update> genesis = new ArrayList<>(createGenesis(0, 40_000));
    genesis.addAll(createGenesis(1, 40_000));
    Store expected = new MemoryStore();
    GenesisImport.importUpdates(expected, fixture.view, genesis);
    Store store = new MemoryStore();
    Iterable<Update> interrupted =
        () ->
            IntStream.iterate(0, index -> index + 1)
                .mapToObj(genesis.subList(0, storedCount)::get)
                .iterator();

    assertThatThrownBy(() -> GenesisImport.importUpdates(store, fixture.view, interrupted))
        .isInstanceOf(IndexOutOfBoundsException.class);
    assertThat(GenesisImport.isUnfinished(store)).isTrue();
    GenesisImport.importUpdates(store, fixture.view, genesis);

    assertThat(GenesisImport.isUnfinished(store)).isFalse();
    for (int ledger = 0; ledger < 2; ledger++) {
      assertThat(new LedgerLog(store, ledger).getState())
          .isEqualTo(new LedgerLog(expected, ledger).getState());
      SnapshotStore snapshots = new SnapshotStore(store, ledger);
      SnapshotManifest manifest = Objects.requireNonNull(snapshots.findManifest());
      List<Bytes> chunks =
          IntStream.range(0, manifest.chunkCount()).mapToObj(snapshots::getChunk).toList();
      assertThat(Ledger.restoreLedger(manifest.header(), chunks).getWalletCount())
          .isEqualTo(40_000);
    }
  }

  @Test
  void forkInOneQuarantinedStoreDoesNotHideTheUpdateInAnother() {
    Store committed = createStore();
    Store forked = new MemoryStore();
    appendUpdate(new LedgerLog(forked, 0), 1, 2);
    Store store = new ReplacementStore(new MemoryStore(), List.of(forked, committed, committed));

    assertThat(HistoryPages.listPages(store, FETCH))
        .extracting(page -> page.updates().getFirst().blocks().size())
        .containsExactly(1, 2);
  }

  @Test
  void historyComesFromTheFirstStoreThatHoldsTheWholeUpdate() {
    Store intact = createStore();
    Store damaged = createStore();
    List<Store.Row> blocks =
        damaged.scanRange(Table.RESULT_BLOCK.createKey(0), Table.RESULT_BLOCK.createKey(1), 2);
    damaged.deleteKey(blocks.getLast().key().getArray());

    assertThat(HistoryPages.listPages(damaged, FETCH)).isEmpty();
    for (Store live : List.of(new MemoryStore(), damaged)) {
      assertThat(
              HistoryPages.listPages(new ReplacementStore(live, List.of(damaged, intact)), FETCH))
          .hasSize(1)
          .isEqualTo(HistoryPages.listPages(intact, FETCH));
    }
  }
}
