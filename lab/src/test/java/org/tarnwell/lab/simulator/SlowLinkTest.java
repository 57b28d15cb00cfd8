package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.message.PeerMessage;

/** Each large message to a wiped member takes 5 ticks. If isQueued, it also awaits earlier ones. */
class SlowLinkTest {
  private static final int MEMBER = 5;
  private static final long TRANSMISSION_MICROS = EventLoop.BLOCK_MICROS / 2;

  private final Scenario scenario = new Scenario(5, 1);
  private long lastArrivalMicros;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backfillFinishes(boolean isQueued) {
    copyLedger(PeerMessage.History.class, isQueued);
  }

  @Test
  void snapshotDownloadFinishes() {
    copyLedger(PeerMessage.SnapshotChunk.class, false);
  }

  private void copyLedger(Class<?> messageType, boolean isQueued) {
    for (int index = 0; index < 800; index++) {
      scenario.wallets.sendPayment(
          scenario.wallets.getAddress(0, 1), scenario.wallets.getAddress(0, 2), 1);
      scenario.simulation.runBlocks(0.005);
    }
    scenario
        .world
        .getNetwork()
        .getDropFilters()
        .add(
            (sender, recipient, message) -> {
              boolean isDelayed =
                  recipient == MEMBER && message.ledger() == 0 && messageType.isInstance(message);
              if (isDelayed) {
                delayMessage(sender, message, isQueued);
              }
              return isDelayed;
            });
    scenario.faults.wipeDisks(List.of(MEMBER), 0.1);
    scenario.simulation.runBlocks(0.2);
    assertThat(hasWholeHistory()).isFalse();

    scenario.simulation.runUntil("the member holds the whole history", 25, this::hasWholeHistory);

    assertThat(lastArrivalMicros).isPositive();
  }

  private void delayMessage(int sender, PeerMessage message, boolean isQueued) {
    EventLoop loop = scenario.world.getLoop();
    lastArrivalMicros =
        Math.max(isQueued ? lastArrivalMicros : 0, loop.getTimeMicros()) + TRANSMISSION_MICROS;
    loop.scheduleTask(
        lastArrivalMicros - loop.getTimeMicros(),
        () -> scenario.injectMessage(sender, MEMBER, message));
  }

  private boolean hasWholeHistory() {
    NodeStatus status = scenario.world.getNode(MEMBER).findStatus();
    return status != null
        && status.replicas().stream()
            .anyMatch(
                replica ->
                    replica.ledger() == 0
                        && replica.certifiedHeight() > 0
                        && replica.backfillHeight() == 0);
  }
}
