package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.fault.FaultInjector;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.replication.message.PeerMessage;

/** Which time counts as an operator's silence. */
class OperatorAbsenceTest {
  private static final int SILENCE_BLOCKS = 30;

  private static Scenario createScenario() {
    Scenario scenario = new Scenario(5, 1);
    assertThat(scenario.world.getChain().getState().getSummary().parameters().silenceBlocks())
        .isEqualTo(SILENCE_BLOCKS);
    return scenario;
  }

  /** Between its absences the operator runs too briefly to ask for the lead. */
  @Test
  void shortAbsencesDoNotAddUp() {
    Scenario scenario = createScenario();
    List<StakeEvent> seizures = scenario.recordStakeEvents(StakeEvent.Kind.SEIZED);
    for (int count = 0; count < 2; count++) {
      scenario.faults.pauseNode(0, 18);
      scenario.simulation.runBlocks(19.5);
      assertThat(seizures).isEmpty();
      assertThat(scenario.getReplica(0).leader()).isNotZero();
    }
    scenario.simulation.runBlocks(5);

    assertThat(seizures).isEmpty();
    assertThat(scenario.getEpoch().operator()).isZero();
    scenario.finishScenario();
  }

  /** A restored node sends no heartbeat until it has read the chain's tip. */
  @Test
  void chainOutageIsNoSilenceOfARestoredOperator() {
    Scenario scenario = createScenario();
    List<StakeEvent> seizures = scenario.recordStakeEvents(StakeEvent.Kind.SEIZED);
    List<PeerMessage.Accuse> accusations = scenario.recordMessages(PeerMessage.Accuse.class);
    FaultInjector.DiskImage image = scenario.faults.captureDisk(0);
    scenario.faults.crashChain(2 * SILENCE_BLOCKS + 5);
    assertThat(scenario.faults.restoreDisk(image, true, 0.1)).isTrue();
    scenario.simulation.runBlocks(2 * SILENCE_BLOCKS + 20);

    assertThat(accusations).isEmpty();
    assertThat(seizures).isEmpty();
    assertThat(scenario.getEpoch().operator()).isZero();
    scenario.finishScenario();
  }

  @Test
  void operatorThatOnlySendsHeartbeatsIsDeposed() {
    Scenario scenario = createScenario();
    scenario.faults.killNode(0, 1);
    scenario.dropMessages(
        (sender, _, message) -> sender == 0 && !(message instanceof PeerMessage.Status));

    assertThat(scenario.awaitVacancy(2 * SILENCE_BLOCKS + 5).cause())
        .isEqualTo(Vacancy.Cause.SILENCE);
  }
}
