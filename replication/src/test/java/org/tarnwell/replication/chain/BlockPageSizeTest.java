package org.tarnwell.replication.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.encoding.Encoding;

class BlockPageSizeTest {
  @Test
  void pageEndsAtMaxBytesAndHasAtLeastOneBlock() {
    ChainFixture fixture = new ChainFixture();
    fixture.createBlock();
    fixture.createBlock();
    List<SignedBlock> blocks = fixture.view.listBlocks(1);
    int byteCount =
        blocks.stream()
            .mapToInt(block -> Encoding.encodeValue(SignedBlock.class, block).length)
            .sum();

    assertThat(fixture.view.listBlocks(1, byteCount)).hasSize(3).isEqualTo(blocks);
    assertThat(fixture.view.listBlocks(1, byteCount - 1)).isEqualTo(blocks.subList(0, 2));
    assertThat(fixture.view.listBlocks(1, 1)).isEqualTo(blocks.subList(0, 1));
  }
}
