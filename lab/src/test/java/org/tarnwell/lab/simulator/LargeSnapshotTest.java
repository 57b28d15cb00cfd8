package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.SnapshotManifest;

/** The network appends empty chunks to each snapshot that MEMBER downloads. */
class LargeSnapshotTest {
  private static final int MEMBER = 5;
  private static final long TICK_MICROS = EventLoop.BLOCK_MICROS / 10;
  private static final Bytes EMPTY_CHUNK =
      Bytes.wrapArray(ByteBuffer.allocate(8).putInt(1).array());

  private final Scenario scenario = new Scenario(5, 1);
  private final List<String> events = scenario.recordEvents(ledger -> ledger == 0);
  private final Map<Integer, SnapshotManifest> manifestsByPeer = new HashMap<>();

  /** The peer of each chunk after a first one. */
  private final List<Integer> senders = new ArrayList<>();

  private long lastArrivalMicros;
  private long maxQueuedMicros;

  /** All chunks share one link, on which each takes chunkMicros. */
  private void enlargeSnapshots(IntUnaryOperator getChunkCount, long chunkMicros) {
    scenario.dropMessages(
        (sender, recipient, message) -> {
          if (recipient == MEMBER && message instanceof PeerMessage.SnapshotChunk chunk) {
            SnapshotManifest manifest =
                new SnapshotManifest(
                    chunk.manifest().header(),
                    chunk.manifest().proof(),
                    getChunkCount.applyAsInt(sender));
            manifestsByPeer.put(sender, manifest);
            sendChunk(sender, chunk.chunkIndex(), chunk.data(), chunkMicros);
            return true;
          }
          if (sender == MEMBER
              && message instanceof PeerMessage.FetchSnapshot fetch
              && fetch.chunkIndex() > 0) {
            senders.add(recipient);
            sendChunk(recipient, fetch.chunkIndex(), EMPTY_CHUNK, chunkMicros);
            return true;
          }
          return false;
        });
  }

  private void sendChunk(int peer, int index, Bytes data, long chunkMicros) {
    EventLoop loop = scenario.world.getLoop();
    PeerMessage chunk = new PeerMessage.SnapshotChunk(0, manifestsByPeer.get(peer), index, data);
    lastArrivalMicros =
        Math.max(lastArrivalMicros, loop.getTimeMicros()) + (index < 0 ? 0 : chunkMicros);
    maxQueuedMicros = Math.max(maxQueuedMicros, lastArrivalMicros - loop.getTimeMicros());
    loop.scheduleTask(
        lastArrivalMicros - loop.getTimeMicros(),
        () -> scenario.injectMessage(peer, MEMBER, chunk));
  }

  private void awaitSnapshot(double timeoutBlocks) {
    scenario.simulation.runUntil(
        "an installed snapshot", timeoutBlocks, () -> events.contains("snapshot_installed"));
  }

  /** The transfer of the larger one takes 3 ticks. A dead holder delays the start by a tick. */
  @ParameterizedTest
  @ValueSource(ints = {550, 3000})
  void wipedMemberAcceptsTheFirstOfferOfALargeSnapshot(int chunkCount) {
    enlargeSnapshots(_ -> chunkCount, TICK_MICROS / 1000);
    scenario.faults.stopNode(4, 2);
    scenario.faults.wipeDisks(List.of(MEMBER), 0.1);

    awaitSnapshot(0.8);
    assertThat(senders).containsOnly(1);
  }

  @Test
  void offerThatFarExceedsTheOtherHoldersSizesIsRefused() {
    enlargeSnapshots(peer -> peer == 1 ? 100_000 : 500, TICK_MICROS / 1000);
    scenario.faults.wipeDisks(List.of(MEMBER), 0.1);

    awaitSnapshot(0.8);
    assertThat(events).contains("snapshot_refused");
    assertThat(senders).doesNotContain(1);
  }

  @Test
  void falseSmallSizeOnlyDelaysTheDownload() {
    enlargeSnapshots(peer -> peer == 1 ? 0 : 1000, TICK_MICROS / 1000);
    scenario.faults.wipeDisks(List.of(MEMBER), 0.1);

    awaitSnapshot(1.5);
  }

  @Test
  void fastLinkHasTwoChunksInFlight() {
    long chunkMicros = TICK_MICROS / 100;
    enlargeSnapshots(_ -> 20, chunkMicros);
    scenario.faults.wipeDisks(List.of(MEMBER), 0.1);

    awaitSnapshot(0.8);
    assertThat(maxQueuedMicros).isGreaterThan(3 * chunkMicros / 2);
    assertThat(senders).hasSizeLessThan(23);
  }

  /** One transfer takes 15 blocks. */
  @Test
  void slowLinkCarriesLittleMoreThanOneSnapshot() {
    enlargeSnapshots(_ -> 300, TICK_MICROS / 2);
    scenario.faults.wipeDisks(List.of(MEMBER), 0.1);

    awaitSnapshot(20);
    assertThat(senders).hasSizeLessThan(360);
  }
}
