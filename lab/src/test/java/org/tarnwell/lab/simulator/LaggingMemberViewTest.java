package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Member 4 is far behind, and only member 3 holds the last update of the operator, which is then
 * killed. A view that starts without that update can commit only with the vote of member 4.
 */
class LaggingMemberViewTest {
  private static final int NEXT_LEADER = 1;
  private static final int HOLDER = 3;
  private static final int LAGGING_MEMBER = 4;

  private final Scenario scenario = new Scenario(5, 1);

  private void createLagAndSuffix() {
    scenario.dropMessages(
        (_, recipient, message) ->
            recipient == LAGGING_MEMBER
                && (message instanceof PeerMessage.Propose
                    || message instanceof PeerMessage.Updates
                    || message instanceof PeerMessage.SnapshotChunk));
    for (int index = 0; index < 30; index++) {
      scenario.payLocally();
      scenario.simulation.runBlocks(0.03);
    }
    scenario.dropMessages(
        (sender, recipient, message) ->
            sender == 0 && recipient != HOLDER && message instanceof PeerMessage.Propose);
    scenario.payLocally();
    scenario.simulation.runBlocks(0.005);
    long committedHeight = scenario.getCommittedHead().height();
    assertThat(scenario.getReplica(HOLDER).headHeight()).isGreaterThan(committedHeight);
    assertThat(scenario.getReplica(NEXT_LEADER).headHeight()).isEqualTo(committedHeight);
    assertThat(scenario.getReplica(LAGGING_MEMBER).headHeight()).isLessThan(committedHeight - 20);
  }

  /** The delay holds back the holder's suffix, or else the leader's request for its updates. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void viewWaitsForASlowMemberIfTheAlternativeIsFarBehind(boolean isSuffixLate) {
    createLagAndSuffix();
    scenario
        .world
        .getNetwork()
        .getLink(isSuffixLate ? HOLDER : NEXT_LEADER, isSuffixLate ? NEXT_LEADER : HOLDER)
        .addDelayMicros(400_000);
    scenario.faults.killNode(0, Scenario.UNTIL_HEALED);
    SimulatedRequest payment = scenario.payLocally();
    scenario.simulation.runBlocks(0.4);

    assertThat(payment.getState()).isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(scenario.getReplica(NEXT_LEADER).view()).isEqualTo(1);
  }

  @Test
  void memberThatWithholdsItsSuffixDelaysTheViewOnlyBriefly() {
    createLagAndSuffix();
    scenario.dropMessages(
        (sender, _, message) -> sender == HOLDER && message instanceof PeerMessage.ViewChange);
    List<PeerMessage.NewView> starts = scenario.recordMessages(PeerMessage.NewView.class);
    scenario.faults.killNode(0, Scenario.UNTIL_HEALED);
    scenario.simulation.runBlocks(0.2);

    assertThat(starts).isNotEmpty().allMatch(start -> start.justification().view() == 1);
  }
}
