package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.api.UpdateLink;
import org.tarnwell.protocol.chain.SelectedBase;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.UpdateId;

class OfferTreeTest {
  private static UpdateId createId(int branch, long height) {
    return new UpdateId(
        0, 1, height, Hashing.hashRecord(new SelectedBase(UpdateId.createOrigin(branch), height)));
  }

  /** Returns, for each height through 40, the update of branch that follows branch 0. */
  private static List<UpdateLink> createLinks(int branch) {
    return LongStream.rangeClosed(1, 40)
        .mapToObj(
            height -> new UpdateLink(createId(branch, height), createId(0, height - 1).hash()))
        .toList();
  }

  @Test
  void siblingsOfAnotherHolderDropNoLink() {
    OfferTree tree = new OfferTree();
    tree.addLinks(1, createLinks(1));
    tree.addLinks(2, createLinks(0));

    assertThat(createLinks(0))
        .allSatisfy(link -> assertThat(tree.listHolders(link)).containsExactly(2));
  }

  @Test
  void limitsTheForksOfOneHolder() {
    OfferTree tree = new OfferTree();
    tree.addLinks(1, createLinks(0));
    tree.addLinks(1, createLinks(1));

    assertThat(tree.listForks()).hasSize(16);
  }
}
