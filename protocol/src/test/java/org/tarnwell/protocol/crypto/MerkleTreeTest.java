package org.tarnwell.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class MerkleTreeTest {
  @Property(seed = "1")
  void pathsProveOnlyTheirOwnLeafAndIndex(@ForAll @IntRange(min = 2, max = 130) int leafCount) {
    List<Hash> leaves =
        IntStream.range(0, leafCount)
            .mapToObj(index -> Hashing.hashBytes(new byte[] {(byte) index}))
            .toList();
    MerkleTree tree = new MerkleTree(leaves);
    for (int index = 0; index < leafCount; index++) {
      MerklePath path = tree.getPath(index);
      assertThat(path.computeRoot(leaves.get(index))).isEqualTo(tree.getRoot());
      assertThat(path.computeRoot(leaves.get((index + 1) % leafCount)))
          .isNotEqualTo(tree.getRoot());
      assertThat(new MerklePath(index ^ 1, path.siblings()).computeRoot(leaves.get(index)))
          .isNotEqualTo(tree.getRoot());
    }
  }

  @Test
  void pathWithOneWrongNodeFailsRightAfterTheValidPath() {
    List<Hash> leaves =
        IntStream.range(0, 16).mapToObj(length -> Hashing.hashBytes(new byte[length])).toList();
    MerkleTree tree = new MerkleTree(leaves);
    for (int index = 0; index < leaves.size(); index++) {
      MerklePath path = tree.getPath(index);
      Hash leaf = leaves.get(index);
      for (int level = 0; level < path.siblings().size(); level++) {
        List<Hash> siblings = new ArrayList<>(path.siblings());
        siblings.set(level, Hash.ZERO);
        for (MerklePath wrong :
            List.of(
                new MerklePath(index, siblings),
                new MerklePath(index ^ (1 << level), path.siblings()))) {
          assertThat(path.computeRoot(leaf)).isEqualTo(tree.getRoot());
          assertThat(wrong.computeRoot(leaf)).isNotEqualTo(tree.getRoot());
        }
      }
      assertThat(path.computeRoot(leaf)).isEqualTo(tree.getRoot());
      assertThat(path.computeRoot(Hash.ZERO)).isNotEqualTo(tree.getRoot());
    }
  }

  @Test
  void handlesZeroLeavesAndOneLeaf() {
    Hash leaf = Hashing.hashBytes(new byte[0]);
    assertThat(new MerkleTree(List.of()).getRoot()).isEqualTo(Hash.ZERO);
    assertThat(new MerkleTree(List.of(leaf)).getRoot()).isEqualTo(leaf);
    assertThat(new MerkleTree(List.of(leaf)).getPath(0).siblings()).isEmpty();
    assertThatThrownBy(() -> new MerkleTree(List.of(leaf)).getPath(1))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void refusesPathsOutOfRange() {
    assertThatThrownBy(() -> new MerklePath(2, List.of(Hash.ZERO))).hasMessageContaining("index=2");
    assertThatThrownBy(() -> new MerklePath(-1, Collections.nCopies(31, Hash.ZERO)))
        .hasMessageContaining("index=-1");
    assertThatThrownBy(() -> new MerklePath(0, Collections.nCopies(32, Hash.ZERO)))
        .hasMessageContaining("siblingCount=32");
  }

  @Property(seed = "2", tries = 50)
  void combinesOverlappingRanges(@ForAll @Size(70) byte[] array) throws Exception {
    byte[] expected =
        MessageDigest.getInstance("SHA-256")
            .digest(ByteBuffer.allocate(65).put((byte) 0).put(array, 1, 64).array());
    byte[] nodes = array.clone();
    Hashing.combineHashes(nodes, 1, nodes, 20);
    assertThat(Arrays.copyOfRange(nodes, 20, 52)).isEqualTo(expected);
  }
}
