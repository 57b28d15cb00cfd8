package org.tarnwell.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Update;

/** The limits of the undo log. {@link TestLedger} undoes every update of the other tests. */
final class UndoTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final TestChain chain = new TestChain();
  private final TestLedger ledger = new TestLedger(0, chain, 2, 1000, 0);

  private Entry.Submission createPayment() {
    return ledger.createTransfer(0, ledger.getAddress(1), 1);
  }

  @Test
  void refusesAHeightThatItHasDiscarded() {
    ledger.applyEntries();
    ledger.operator.setMinUndoHeight(2);
    ledger.applyEntries(createPayment());
    ledger.applyEntries(createPayment());
    ledger.operator.setMinUndoHeight(3);

    assertThat(ledger.operator.undoUpdates(2)).isFalse();
    assertThat(ledger.operator.getHeadId().height()).isEqualTo(4);
    assertThat(ledger.operator.undoUpdates(3)).isTrue();
    assertThat(ledger.getBalance(ledger.getAddress(1))).isEqualTo(1001);
  }

  @Test
  void keepsNothingOfTheUpdateThatSaltsEveryWallet() {
    ledger.operator.setMinUndoHeight(1);
    ledger.applyEntries();

    assertThat(ledger.operator.undoUpdates(1)).isFalse();
  }

  @Test
  void undoesTheFirstUpdateAfterASaltedGenesis() {
    Entry.OpeningBalance wallet = new Entry.OpeningBalance(ledger.getAddress(0).key(), 2000);
    Update genesis = GenesisUpdates.createUpdates(0, List.of(wallet), ledger.salt).getFirst();
    Ledger salted = Ledger.createEmpty(0);
    salted.setMinUndoHeight(0);
    salted.executeUpdate(genesis, chain);
    salted.beginUpdate(1, 0, 1000, ledger.salt, chain).finishUpdate(List.of(), 0);

    assertThat(salted.undoUpdates(1)).isTrue();
    assertThat(salted.getHead()).isEqualTo(genesis.header());
  }

  @Test
  void detectsAChangeThatHasNoUndoAction() {
    ledger.applyEntries();
    ledger.operator.setMinUndoHeight(2);
    ledger.operator.getState().wallets.setHead(0, Hash.ZERO);
    ledger.operator.getState().wallets.updateWallet(0, 1000, 0);

    assertThatThrownBy(() -> ledger.operator.undoUpdates(2)).hasMessageContaining("stateRoot");
    assertThatThrownBy(ledger.operator::beginSnapshot).hasMessageContaining("unfinished");
  }

  /** With few hashes, clusters wrap around and keys enter the overflow tree. */
  @ParameterizedTest
  @ValueSource(ints = {3, 200, 1 << 20})
  void keyIndexFindsExactlyTheRemainingKeys(int hashCount) {
    KeyIndex<Integer> index =
        new KeyIndex<>(key -> (key * 7919L % hashCount) * 0x9E3779B1L >>> 8, key -> key);
    boolean[] isPresent = new boolean[300];
    for (int step = 0; step < 3000; step++) {
      int changed = random.nextInt(isPresent.length);
      if (isPresent[changed]) {
        index.removeKey(changed);
      } else {
        index.insertKey(changed, changed);
      }
      isPresent[changed] = !isPresent[changed];
      for (int key = 0; key < isPresent.length; key++) {
        assertThat(index.findReference(key)).isEqualTo(isPresent[key] ? key : KeyIndex.ABSENT);
      }
    }
  }

  @Test
  void shrunkTreeMatchesARebuiltTree() {
    List<Hash> leaves = new ArrayList<>();
    IncrementalTree tree = new IncrementalTree(leaves::get);
    for (int step = 0; step < 600; step++) {
      int leafCount = random.nextInt(1 << random.nextInt(13));
      while (leaves.size() > leafCount) {
        leaves.removeLast();
        tree.removeLastLeaf();
      }
      while (leaves.size() < leafCount) {
        leaves.add(Hashing.hashBytes((step + " " + leaves.size()).getBytes(UTF_8)));
        tree.markDirty(leaves.size() - 1);
      }
      if (random.nextBoolean()) {
        MerkleTree expected = new MerkleTree(leaves);
        assertThat(tree.computeRoot()).isEqualTo(expected.getRoot());
        if (leafCount > 0) {
          assertThat(tree.listSiblings(leafCount - 1))
              .isEqualTo(expected.getPath(leafCount - 1).siblings());
        }
      }
    }
  }
}
