package org.tarnwell.server.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.protocol.chain.Block;

class FileJournalTest extends BlockJournalContract {
  @TempDir Path directory;

  private final int frameBytes =
      SegmentReader.createFrame(codec.encodeRecord(createBlock(1, NETWORK, 1, 0))).remaining();

  /** A segment holds 3 blocks. */
  @Override
  BlockJournal openJournal(RecordCodec recordCodec) throws IOException {
    return new FileJournal(directory, recordCodec, 3L * frameBytes);
  }

  @Override
  void trimBlocks(long height) throws IOException {
    FileJournal.trimBlocks(directory, height);
  }

  /** Writes 5 blocks into a new journal in parent, whose last segment holds blocks 4 and 5. */
  private Path createLastSegment(Path parent) throws IOException {
    directory = Files.createTempDirectory(parent, "journal");
    try (BlockJournal journal = openJournal(codec)) {
      appendBlocks(journal, 5);
    }
    return directory.resolve("000000000000000004.blocks");
  }

  private void requireRecovery(long expectedHeight, boolean expectedIntact) throws IOException {
    List<Block> blocks;
    // The first opening must not erase the evidence of damage.
    openJournal(codec).close();
    try (BlockJournal journal = openJournal(codec)) {
      assertThat(journal.readTip().height()).isEqualTo(expectedHeight);
      assertThat(journal.readTip().isIntact()).isEqualTo(expectedIntact);
      blocks = new ArrayList<>(readAllBlocks(journal, 1));
      blocks.addAll(appendBlocks(journal, 1));
    }
    try (BlockJournal journal = openJournal(codec)) {
      assertThat(journal.readTip()).isEqualTo(createTip(blocks.getLast()));
      assertThat(readAllBlocks(journal, 1)).isEqualTo(blocks);
    }
  }

  @Test
  void tornAppendIsIgnored() throws IOException {
    Path parent = directory;
    for (int length : new int[] {1, 11, 12, 13, frameBytes - 1}) {
      Path segment = createLastSegment(parent);
      Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), frameBytes + length));
      requireRecovery(4, true);
    }
  }

  /** Covers each field of a frame. A damaged length must not look like a torn append. */
  private int[] listFieldOffsets() {
    return new int[] {0, 2, 3, 5, 9, 12, frameBytes - 1};
  }

  private static byte[] flipBit(Path segment, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(segment);
    bytes[offset] ^= 0x40;
    Files.write(segment, bytes);
    return bytes;
  }

  @Test
  void damagedByteIsReported() throws IOException {
    Path parent = directory;
    for (int offset : listFieldOffsets()) {
      byte[] bytes = flipBit(createLastSegment(parent), frameBytes + offset);
      requireRecovery(4, false);
      assertThat(directory).isDirectoryContaining(file -> hasContent(file, bytes));
    }
  }

  @Test
  void damagedFrameHidesNoLaterBlock() throws IOException {
    Path parent = directory;
    for (int offset : listFieldOffsets()) {
      byte[] bytes = flipBit(createLastSegment(parent), offset);
      try (BlockJournal journal = openJournal(codec)) {
        assertThat(journal.readTip().height()).isEqualTo(5);
        assertThat(journal.readTip().isIntact()).isFalse();
        assertThat(journal.readBlocks(4)).isEmpty();
        appendBlocks(journal, 1);
        assertThat(readAllBlocks(journal, 5)).map(Block::height).containsExactly(5L, 6L);
      }
      assertThat(directory).isDirectoryContaining(file -> hasContent(file, bytes));
    }
  }

  private static boolean hasContent(Path file, byte[] expected) {
    try {
      return Arrays.equals(Files.readAllBytes(file), expected);
    } catch (IOException exception) {
      throw new AssertionError(exception);
    }
  }

  @Test
  void emptiedSegmentIsDamage() throws IOException {
    Files.write(createLastSegment(directory), new byte[0]);
    requireRecovery(3, false);
  }

  @Test
  void admitsOneProcess() throws IOException {
    try (BlockJournal first = openJournal(codec)) {
      appendBlocks(first, 1);
      assertThatThrownBy(() -> openJournal(codec)).hasMessageContaining("in use");

      Files.delete(directory.resolve("lock"));
      try (BlockJournal second = openJournal(codec)) {
        assertThatThrownBy(() -> appendBlocks(first, 1)).hasMessageContaining("was replaced");
        appendBlocks(second, 1);
        assertThat(readAllBlocks(second, 1)).hasSize(2);
      }
    }
  }
}
