package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.Workers;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Grant;
import org.tarnwell.protocol.wallet.GrantTerms;

final class DataStructureTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void incrementalTreeMatchesARebuiltTree() {
    List<Hash> leaves = new ArrayList<>();
    IncrementalTree tree = new IncrementalTree(leaves::get);
    while (leaves.size() < 4500) {
      for (int count = random.nextInt(1, 3 + leaves.size() / 4); count > 0; count--) {
        Hash leaf = Hashing.hashRecord(new ReadNonce(new UUID(0, random.nextLong())));
        int index = random.nextBoolean() ? leaves.size() : random.nextInt(leaves.size() + 1);
        if (index == leaves.size()) {
          leaves.add(leaf);
        }
        leaves.set(index, leaf);
        tree.markDirty(index);
      }
      MerkleTree expected = new MerkleTree(leaves);
      int index = random.nextInt(leaves.size());
      Workers workers = new ParallelWorkers(random.nextInt(1, 9), 1);
      assertThat(tree.computeRoot(workers)).isEqualTo(expected.getRoot());
      assertThat(new MerkleTree(leaves.size(), leaves::get, workers).getPath(index))
          .isEqualTo(expected.getPath(index));
      assertThat(tree.listSiblings(index)).isEqualTo(expected.getPath(index).siblings());
    }
  }

  @Test
  void keyIndexReadsABoundedNumberOfCollidingKeys() {
    int keyCount = 5000;
    long[] readCount = {0};
    KeyIndex<Integer> index =
        new KeyIndex<>(
            _ -> 0,
            reference -> {
              readCount[0]++;
              return reference;
            });

    IntStream.range(0, keyCount / 2).forEach(half -> index.insertKey(2 * half + 1, 2 * half + 1));
    for (int key = 0; key < keyCount; key++) {
      assertThat(index.findReference(key)).isEqualTo(key % 2 == 0 ? KeyIndex.ABSENT : key);
    }
    assertThat(readCount[0]).isLessThan(64L * keyCount);
  }

  @Test
  void splitsALargeSnapshotIntoBoundedChunks() {
    TestLedger ledger = new TestLedger(0, new TestChain(), 30_000, 5, 0);
    List<Bytes> chunks = ledger.operator.createSnapshot();
    assertThat(chunks).hasSizeGreaterThan(2).allMatch(chunk -> chunk.getArray().length <= 1 << 20);
    assertThat(Ledger.restoreLedger(ledger.operator.getHead(), chunks).createSnapshot())
        .isEqualTo(chunks);
  }

  @Test
  void slicedSnapshotIgnoresLaterUpdates() {
    int walletCount = 30_000;
    TestChain chain = new TestChain();
    TestLedger ledger = new TestLedger(0, chain, walletCount, 1000, 0);
    TestLedger other = new TestLedger(1, chain, 1, 0, 0);
    Runnable applyUpdate =
        () -> {
          List<Entry> entries = new ArrayList<>();
          for (int count = 0; count < 200; count++) {
            Address recipient =
                count % 2 == 0
                    ? other.getAddress(0)
                    : ledger.getAddress(random.nextInt(walletCount));
            entries.add(ledger.createTransfer(random.nextInt(walletCount), recipient, 1));
            PublicKey customer = ledger.getAddress(random.nextInt(2 * walletCount)).key();
            entries.add(
                ledger.createRequest(ledger.getOperatorAddress(), new Action.Enroll(customer, 0)));
          }
          ledger.applyEntries(entries.toArray(Entry[]::new));
        };
    applyUpdate.run();
    List<Bytes> expected = ledger.member.createSnapshot();
    SnapshotWriter writer = ledger.operator.beginSnapshot();
    List<Bytes> chunks = new ArrayList<>();
    while (writer.hasNextChunk()) {
      applyUpdate.run();
      chunks.add(writer.createNextChunk());
    }
    assertThat(chunks).hasSizeGreaterThan(2).isEqualTo(expected);
  }

  /** A wallet with a recovery key encodes to about 160 bytes. */
  @Test
  void genesisWalletsWithARecoveryKeyFillTheirChunks() {
    PublicKey recoveryKey = PublicKey.wrapArray(Hashing.hashBytes(new byte[0]).getArray());
    List<Entry.OpeningBalance> wallets =
        IntStream.range(0, 16_000)
            .mapToObj(index -> ByteBuffer.allocate(PublicKey.LENGTH).putInt(index).array())
            .map(key -> new Entry.OpeningBalance(PublicKey.wrapArray(key), 1))
            .toList();
    Ledger ledger = Ledger.createEmpty(0);
    GenesisUpdates.createUpdates(0, wallets, Hash.ZERO, recoveryKey)
        .forEach(update -> ledger.executeUpdate(update, new TestChain()));

    List<Bytes> chunks = ledger.createSnapshot();

    assertThat(chunks).hasSize(3);
    Ledger restored = Ledger.restoreLedger(ledger.getHead(), chunks);
    assertThat(restored.findWallet(wallets.getLast().key()).getKeys().recoveryKey())
        .isEqualTo(recoveryKey);
  }

  @Test
  void streamOfGrantsIgnoresChangesDuringItsIteration() {
    SplittableRandom random = new SplittableRandom(1);
    GrantTable table = new GrantTable(new UndoLog());
    Runnable changeRow =
        () -> {
          int walletIndex = random.nextInt(200);
          List<GrantRow> rows = table.listRows(walletIndex);
          if (!rows.isEmpty() && random.nextBoolean()) {
            table.removeRow(walletIndex, rows.getFirst().grant().computeScope());
            return;
          }
          PublicKey key = PublicKey.wrapArray(new byte[PublicKey.LENGTH]);
          UUID id = new UUID(random.nextLong(), 0);
          Grant grant = new Grant(key, id, GrantTerms.createGrant(key, 1), 0, 0, 0, 0, 0, 0);
          table.putRow(walletIndex, new GrantRow(grant, 0, false, List.of()));
        };
    IntStream.range(0, 500).forEach(_ -> changeRow.run());
    List<GrantRow> expected =
        IntStream.range(0, 200).mapToObj(table::listRows).flatMap(List::stream).toList();

    List<GrantRow> actual = new ArrayList<>();
    for (Iterator<GrantRow> rows = table.streamAllRows().iterator(); rows.hasNext(); ) {
      IntStream.range(0, 5).forEach(_ -> changeRow.run());
      actual.add(rows.next());
    }

    assertThat(actual).hasSizeGreaterThan(100).isEqualTo(expected);
  }
}
