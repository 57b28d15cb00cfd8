package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.fault.FaultInjector;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.Table;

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
    assertThat(getCertifiedHeight()).isGreaterThanOrEqualTo(height);
  }

  @Test
  void slowPeerDoesNotKeepAMemberFromTheFastOnes() {
    scenario.faults.stopNode(MEMBER, 2.6);
    sendPayments(500);
    long height = scenario.getReplica(0).certifiedHeight();
    int[] fastPeer = {-1};
    scenario.dropMessages(
        (sender, recipient, message) -> {
          boolean isPage = recipient == MEMBER && message instanceof PeerMessage.Updates;
          if (isPage && fastPeer[0] < 0) {
            // The member's first choice is a slow one.
            fastPeer[0] = sender == 3 ? 2 : 3;
          }
          boolean isDelayed = isPage && sender != fastPeer[0];
          if (isDelayed) {
            delayMessage(sender, message, false);
          }
          return isDelayed;
        });

    // The 8 pages would take 4 blocks from a slow peer.
    scenario.simulation.runUntil(
        "the member has caught up",
        1.5,
        () ->
            scenario.world.getNode(MEMBER).findStatus() != null && getCertifiedHeight() >= height);
    assertThat(lastArrivalMicros).isPositive();
  }

  @Test
  void memberFetchesBlocksFromPeers() {
    scenario.faults.partitionNetwork(
        List.of(MEMBER),
        List.of(scenario.world.getNetwork().getChainEndpoint()),
        Scenario.UNTIL_HEALED);
    scenario
        .world
        .getNetwork()
        .getDropFilters()
        .add(
            (sender, recipient, message) -> {
              boolean isDelayed = recipient == MEMBER && message instanceof PeerMessage.Blocks;
              if (isDelayed) {
                delayMessage(sender, message, true);
              }
              return isDelayed;
            });

    scenario.simulation.runBlocks(25);

    assertThat(lastArrivalMicros).isPositive();
    assertThat(Objects.requireNonNull(scenario.world.getNode(MEMBER).findStatus()).chainHeight())
        .isGreaterThanOrEqualTo(scenario.world.getChain().getHeight() - 2);
  }

  @Test
  void repairOfDamagedUpdatesFinishes() {
    long firstHeight = scenario.getCommittedHead().height();
    prepareSlowLink(PeerMessage.History.class, true, 800);
    Set<Bytes> damagedKeys = scenario.world.getNode(MEMBER).getDisk().getDamagedKeys();
    LongStream.range(firstHeight, firstHeight + 500)
        .forEach(height -> damagedKeys.add(Bytes.wrapArray(Table.HEADER.createKey(0, height))));

    Call call = new Call.GetCommit(firstHeight);
    scenario.world.getNode(MEMBER).receiveCall(new LedgerCall(0, true, call), _ -> {});

    scenario.simulation.runBlocks(25);

    assertThat(lastArrivalMicros).isPositive();
    assertThat(damagedKeys).isEmpty();
  }

  private long getCertifiedHeight() {
    return Objects.requireNonNull(scenario.world.getNode(MEMBER).findStatus()).replicas().stream()
        .filter(replica -> replica.ledger() == 0)
        .mapToLong(NodeStatus.ReplicaStatus::certifiedHeight)
        .findFirst()
        .orElse(0);
  }

  private void sendPayments(int paymentCount) {
    for (int index = 0; index < paymentCount; index++) {
      scenario.wallets.sendPayment(
          scenario.wallets.getAddress(0, 1), scenario.wallets.getAddress(0, 2), 1);
      scenario.simulation.runBlocks(0.005);
    }
  }

  private void prepareSlowLink(Class<?> messageType, boolean isQueued, int paymentCount) {
    sendPayments(paymentCount);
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
