package org.tarnwell.server.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.KeyFile;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Encoding;

/** What every {@link BlockJournal} must do. */
abstract class BlockJournalContract {
  static final Hash NETWORK = Hashing.hashBytes(new byte[] {7});

  final Signer signer = KeyFile.generateKey(null).createSigner(NETWORK);
  final RecordCodec codec = new RecordCodec(signer);

  /** Every call within one test opens the same journal. */
  abstract BlockJournal openJournal(RecordCodec recordCodec) throws IOException;

  abstract void trimBlocks(long height) throws IOException;

  static Block createBlock(long height, Hash parent, long timestampMs, int paddingBytes) {
    return new Block(
        height,
        parent,
        timestampMs,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        0,
        Collections.nCopies(paddingBytes / Integer.BYTES, (int) timestampMs));
  }

  static List<Block> appendBlocks(BlockJournal journal, int blockCount) {
    List<Block> blocks = new ArrayList<>();
    while (blocks.size() < blockCount) {
      BlockJournal.Tip tip = journal.readTip();
      blocks.add(createBlock(tip.height() + 1, tip.hash(), tip.height(), 0));
      journal.appendBlock(tip.hash(), blocks.getLast());
    }
    return blocks;
  }

  static List<Block> readAllBlocks(BlockJournal journal, long fromHeight) {
    List<Block> blocks = new ArrayList<>();
    List<Block> page;
    do {
      page = journal.readBlocks(fromHeight + blocks.size());
      blocks.addAll(page);
    } while (!page.isEmpty());
    return blocks;
  }

  static BlockJournal.Tip createTip(Block block) {
    return new BlockJournal.Tip(block.height(), Hashing.hashRecord(block), true);
  }

  @Test
  void blocksSurviveAReopening() throws IOException {
    List<Block> blocks = new ArrayList<>();
    for (int blockCount : new int[] {1, 40, 2}) {
      try (BlockJournal journal = openJournal(codec)) {
        assertThat(journal.readTip())
            .isEqualTo(blocks.isEmpty() ? BlockJournal.Tip.ABSENT : createTip(blocks.getLast()));
        blocks.addAll(appendBlocks(journal, blockCount));
        for (int index = 0; index <= blocks.size(); index++) {
          assertThat(readAllBlocks(journal, index + 1))
              .isEqualTo(blocks.subList(index, blocks.size()));
        }
      }
    }
  }

  @Test
  void refusesASecondChildOfAnyBlock() throws IOException {
    try (BlockJournal journal = openJournal(codec)) {
      List<Block> blocks = appendBlocks(journal, 12);
      trimBlocks(9);
      for (Block block : blocks) {
        Block sibling = createBlock(block.height(), block.parent(), 999, 0);
        assertThatThrownBy(() -> journal.appendBlock(sibling.parent(), sibling))
            .isInstanceOf(UncheckedIOException.class)
            .hasMessageContaining("cannot append height=" + block.height());
      }
      assertThat(journal.readTip()).isEqualTo(createTip(blocks.getLast()));
    }
  }

  @Test
  void trimKeepsEveryBlockFromItsHeightOn() throws IOException {
    List<Block> blocks;
    try (BlockJournal journal = openJournal(codec)) {
      blocks = appendBlocks(journal, 30);
      for (int height = 0; height <= 30; height++) {
        trimBlocks(height);
        int index = Math.max(0, height - 1);
        assertThat(readAllBlocks(journal, index + 1)).isEqualTo(blocks.subList(index, 30));
      }
      assertThat(journal.readBlocks(20)).isEmpty();
    }
    try (BlockJournal journal = openJournal(codec)) {
      assertThat(journal.readTip()).isEqualTo(createTip(blocks.getLast()));
    }
  }

  @Test
  void firstBlockMayHaveAnyHeightAndAnySize() throws IOException {
    Block first = createBlock(500, NETWORK, 1, 3_700_000);
    Block second = createBlock(501, Hashing.hashRecord(first), 2, 1_700_000);
    try (BlockJournal journal = openJournal(codec)) {
      journal.appendBlock(Hash.ZERO, first);
      journal.appendBlock(second.parent(), second);
      assertThat(journal.readBlocks(499)).isEmpty();
      assertThat(readAllBlocks(journal, 500))
          .extracting(Hashing::hashRecord)
          .containsExactly(Hashing.hashRecord(first), Hashing.hashRecord(second));
    }
  }

  @Test
  void refusesTheRecordOfAWriterWithoutTheChainsKey() throws IOException {
    try (BlockJournal journal =
        openJournal(new RecordCodec(KeyFile.generateKey(null).createSigner(NETWORK)))) {
      appendBlocks(journal, 1);
    }
    assertThatThrownBy(
            () -> {
              try (BlockJournal journal = openJournal(codec)) {
                journal.readBlocks(1);
              }
            })
        .hasMessageContaining("was not written by key=" + signer.getPublicKey());
  }

  @Test
  void recordAndBlockSignaturesAreNotInterchangeable() {
    Block block = createBlock(1, Hash.ZERO, 1, 0);
    RecordCodec.Content content =
        Encoding.decodeValue(RecordCodec.Content.class, codec.encodeRecord(block));
    assertThat(
            new Verifier(Ed25519.SCHEME, NETWORK)
                .verifySignature(signer.getPublicKey(), block, content.signature()))
        .isFalse();
    byte[] forged =
        Encoding.encodeValue(
            RecordCodec.Content.class, new RecordCodec.Content(block, signer.signRecord(block)));
    assertThatThrownBy(() -> codec.decodeRecord(forged, 1)).hasMessageContaining("not written by");
  }
}
