package org.tarnwell.replication.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;

class BlockHashTest {
  private final ChainFixture fixture = new ChainFixture();

  private boolean isConflicting(long chainHeight, @Nullable Hash blockHash) {
    Hash zero = Hash.ZERO;
    Header header =
        new Header(
            0,
            1,
            1,
            zero,
            chainHeight,
            zero,
            zero,
            zero,
            zero,
            new Totals(0, 0, 0, 0, 0, 0, 0),
            0,
            1);
    UpdateBody body = new UpdateBody(List.of(), List.of(), zero, 0, blockHash, null);
    return fixture.view.conflictsWith(
        new Update(header, Signature.wrapArray(new byte[Signature.LENGTH]), body));
  }

  @Test
  void updateMustNameTheBlockAtItsChainHeight() {
    Block block = fixture.createBlock();
    Block tip = fixture.createBlock();

    assertThat(isConflicting(block.height(), Hashing.hashRecord(block))).isFalse();
    assertThat(isConflicting(tip.height(), Hashing.hashRecord(tip))).isFalse();
    assertThat(isConflicting(block.height(), Hashing.hashRecord(tip))).isTrue();
    assertThat(isConflicting(block.height(), null)).as("an update of format 3").isTrue();
  }

  @Test
  void hashOutlastsItsBlock() {
    Block block = fixture.createBlock();
    fixture.createBlock();
    fixture.store.deleteKey(ChainView.createBlockKey(block.height()));

    assertThat(fixture.view.findBlockHash(block.height())).isEqualTo(Hashing.hashRecord(block));
  }
}
