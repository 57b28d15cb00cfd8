package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.update.UpdateId;

class UncertifiedBaseTest {
  /** An audit replays through the base that the chain records. */
  @Test
  void memberServesTheBaseOfAFreezeBeforeTheNextEpochCommits() {
    Scenario scenario = new Scenario(5, 1);
    scenario.awaitOutcome(scenario.payLocally(), 1);
    scenario.dropMessages(
        (_, _, message) -> message.ledger() == 0 && Scenario.isCosignature(message));
    scenario.payLocally();
    scenario.simulation.runBlocks(0.3);
    int member = scenario.listMembers().getFirst();
    scenario.freezeLedger(0);
    UpdateId base = scenario.awaitOutcome().base();
    scenario.simulation.runBlocks(0.3);
    assertThat(scenario.getReplica(member).certifiedHeight()).isLessThan(base.height());

    List<Answer> answers = new ArrayList<>();
    scenario
        .world
        .getNode(member)
        .receiveCall(new LedgerCall(0, false, new Call.GetUpdates(base.height())), answers::add);
    scenario.simulation.runUntil("the answer", 1, () -> !answers.isEmpty());

    assertThat(((Answer.UpdatePage) answers.getFirst()).updates())
        .map(update -> update.header().computeId())
        .containsExactly(base);
  }
}
