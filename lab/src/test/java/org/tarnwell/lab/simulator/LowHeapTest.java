package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.SnapshotManifest;

/** A member downloads a snapshot while its heap is nearly full. */
class LowHeapTest {
  private static final int MEMBER = 5;

  private final Scenario scenario = new Scenario(5, 1);
  private SnapshotManifest forged;
  private int forgedCount;

  /** The member gets no updates. The first offer is forged, and only its restore can show that. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lowHeapDefersTheRestoreAndSurvivesAForgedSnapshot(boolean isHeapLow) {
    scenario.world.getNode(MEMBER).setHeapLow(isHeapLow);
    scenario.faults.stopNode(MEMBER, 1);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.dropMessages(this::replaceMessage);

    scenario.simulation.runUntil("a refusal", 8, () -> events.contains("invalid_snapshot"));
    assertThat(forgedCount).isEqualTo(isHeapLow ? 3 : 1);
    scenario.simulation.runUntil("an install", 2, () -> events.contains("snapshot_installed"));
    scenario.finishScenario();
  }

  @Test
  void exhaustedHeapEndsTheRestoreAndNotTheNode() {
    scenario.world.getNode(MEMBER).setHeapExhausted(true);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.faults.wipeDisks(List.of(MEMBER), 0.1);
    scenario.simulation.runBlocks(0.6);
    assertThat(events).contains("invalid_snapshot").doesNotContain("snapshot_installed");

    scenario.world.getNode(MEMBER).setHeapExhausted(false);
    scenario.simulation.runUntil("an install", 1, () -> events.contains("snapshot_installed"));
  }

  private boolean replaceMessage(int sender, int recipient, PeerMessage message) {
    if (recipient == MEMBER && message instanceof PeerMessage.Updates page) {
      scenario.injectMessage(
          sender, MEMBER, new PeerMessage.Updates(0, List.of(), page.certificate()));
      return true;
    }
    if (sender == 1 && message instanceof PeerMessage.SnapshotChunk chunk) {
      forged = new SnapshotManifest(chunk.manifest().header(), chunk.manifest().proof(), 3);
      sendForgedChunk(0);
      return true;
    }
    if (recipient == 1
        && message instanceof PeerMessage.FetchSnapshot fetch
        && fetch.chunkIndex() > 0) {
      sendForgedChunk(fetch.chunkIndex());
      return true;
    }
    return false;
  }

  private void sendForgedChunk(int index) {
    forgedCount++;
    scenario.injectMessage(
        1, MEMBER, new PeerMessage.SnapshotChunk(0, forged, index, Bytes.wrapArray(new byte[8])));
  }
}
