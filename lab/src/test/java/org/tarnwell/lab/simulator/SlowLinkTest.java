package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.fault.FaultInjector;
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

  /** Without the queue, repeated requests delay nothing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredMemberFetchesRecentUpdates(boolean isQueued) {
    scenario.simulation.runBlocks(1);
    FaultInjector.DiskImage backup = scenario.faults.captureDisk(MEMBER);
    prepareSlowLink(PeerMessage.Updates.class, isQueued, 2000);
    long height = getCertifiedHeight();
    scenario.faults.restoreDisks(List.of(backup), 0.1);
    scenario.simulation.runBlocks(0.4);
    assertThat(getCertifiedHeight()).isLessThan(height);

    scenario.simulation.runBlocks(25);

    assertThat(lastArrivalMicros).isPositive();
    long finalHeight = getCertifiedHeight();
    if (isQueued) {
      expectFailure(
          "repeated-fetches-fill-slow-link",
          () -> assertThat(finalHeight).isGreaterThanOrEqualTo(height));
    } else {
      assertThat(finalHeight).isGreaterThanOrEqualTo(height);
    }
  }

  private long getCertifiedHeight() {
    return Objects.requireNonNull(scenario.world.getNode(MEMBER).findStatus()).replicas().stream()
        .filter(replica -> replica.ledger() == 0)
        .mapToLong(NodeStatus.ReplicaStatus::certifiedHeight)
        .findFirst()
        .orElse(0);
  }

  private void prepareSlowLink(Class<?> messageType, boolean isQueued, int paymentCount) {
    for (int index = 0; index < paymentCount; index++) {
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
                  recipient == MEMBER
                      && message.ledger() == 0
                      && messageType.isInstance(message)
                      && !(message instanceof PeerMessage.Updates page && page.updates().isEmpty());
              if (isDelayed) {
                delayMessage(sender, message, isQueued);
              }
              return isDelayed;
            });
  }

  private void copyLedger(Class<?> messageType, boolean isQueued) {
    prepareSlowLink(messageType, isQueued, 800);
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
