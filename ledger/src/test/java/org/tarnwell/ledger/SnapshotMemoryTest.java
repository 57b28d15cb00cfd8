package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Totals;

/** One peer's unverified chunks must not retain much more heap than their own size. */
final class SnapshotMemoryTest {
  private static final int CHUNK_COUNT = Integer.getInteger("chunkCount", 16);
  private static final long MAX_HEAP_BYTES = 4L * CHUNK_COUNT * SnapshotChunk.MAX_BYTES;

  @Test
  void boundsTheHeapOfAForgedOutbox() {
    SnapshotChunk.Item message =
        new SnapshotChunk.Message(new ChannelMessage(1, 0, new ChannelMessage.Acknowledgement()));
    assertThat(
            measureRetainedBytes(
                chunkIndex -> {
                  List<SnapshotChunk.Item> items = new ArrayList<>();
                  items.add(new SnapshotChunk.ChannelStart(ChannelState.createInitial(chunkIndex)));
                  IntStream.range(0, 58_000).forEach(_ -> items.add(message));
                  return items;
                }))
        .isLessThan(MAX_HEAP_BYTES);
  }

  @Test
  void boundsTheHeapOfCollidingFingerprints() {
    assertThat(
            measureRetainedBytes(
                chunkIndex ->
                    List.of(
                        new SnapshotChunk.Fingerprints(
                            0,
                            IntStream.range(0, 65_000)
                                .mapToObj(index -> new UUID(1, chunkIndex * 65_000L + index))
                                .toList()))))
        .isLessThan(MAX_HEAP_BYTES);
  }

  @Test
  void restoresFullChunksOfMessagesAndCollidingFingerprints() {
    LedgerState state = new LedgerState(0);
    List<UUID> fingerprints =
        IntStream.range(0, 100_000).mapToObj(index -> new UUID(1, index)).toList();
    fingerprints.forEach(fingerprint -> state.replayWindow.addFingerprint(fingerprint, 0));
    for (int index = 0; index < LedgerLimits.MAX_UPDATE_MESSAGES; index++) {
      state.channels.editChannel(1).sendMessage(new ChannelMessage.Acknowledgement());
    }
    List<Bytes> chunks = new ArrayList<>();
    SnapshotWriter writer = new SnapshotWriter(state);
    while (writer.hasNextChunk()) {
      chunks.add(writer.createNextChunk());
    }
    Hash root = state.computeRoot();
    Header header =
        new Header(0, 1, 1, root, 0, root, root, root, root, state.accounting.getTotals(), 0);

    SnapshotReader reader = new SnapshotReader(header);
    chunks.forEach(reader::readChunk);
    reader.createLedger();

    assertThat(fingerprints).allMatch(reader.state.replayWindow::containsFingerprint);
  }

  /** Returns the heap that the reader holds after the last chunk, or when it refuses one. */
  private static long measureRetainedBytes(IntFunction<List<SnapshotChunk.Item>> createItems) {
    Hash zero = Hash.ZERO;
    Totals totals = new Totals(0, 0, 0, 0, 0, 0, 0);
    long bytesBefore = measureUsedBytes();
    SnapshotReader reader =
        new SnapshotReader(new Header(0, 1, 1, zero, 0, zero, zero, zero, zero, totals, 0));
    try {
      for (int index = 0; index < CHUNK_COUNT; index++) {
        SnapshotChunk chunk = new SnapshotChunk(SnapshotChunk.VERSION, createItems.apply(index));
        reader.readChunk(Bytes.wrapArray(Encoding.encodeValue(SnapshotChunk.class, chunk)));
      }
    } catch (MalformedException refusal) {
      assertThat(refusal).hasMessageNotContaining("the limit is " + SnapshotChunk.MAX_BYTES);
    }
    long retainedBytes = measureUsedBytes() - bytesBefore;
    Reference.reachabilityFence(reader);
    return retainedBytes;
  }

  private static long measureUsedBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
