package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.Interceptor;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Byzantine participants run the production code, but send no suffix to an honest leader and drop
 * every delivery. An honest leader's view then never starts, so the members suspect that leader for
 * silence. A Byzantine leader's view starts and commits, but omits the work.
 *
 * <p>Work that stays overdue under all of them must end in a stall.
 */
class WithheldSuffixTest implements Interceptor {
  private static final int OPERATOR_COUNT = 12;

  /** None of its participants is Byzantine. */
  private static final int SOURCE_LEDGER = 6;

  private Scenario scenario;
  private World world;
  private List<Integer> byzantineNodes;

  private boolean withholdsSuffixes = true;

  @Test
  void operatorAndTwoMembersOfFiveCannotCensorACredit() {
    assertCreditCompletes(5, List.of(0, 2, 4));
  }

  @Test
  void operatorAndOneMemberOfThreeCannotCensorACredit() {
    assertCreditCompletes(3, List.of(0, 2));
  }

  /** The operator is honest. The only fault is one restart, which lets member 1 take the lead. */
  @Test
  void twoMembersOfFiveCannotDeposeAnHonestOperator() {
    startScenario(5, List.of(1, 4));
    List<StakeEvent> seizures = scenario.recordStakeEvents(StakeEvent.Kind.SEIZED);

    scenario.faults.killNode(0, 0.5);
    for (int step = 0; step < 280; step++) {
      scenario.wallets.sendPayment(scenario.getWallet(0), scenario.wallets.getAddress(0, 1), 1);
      scenario.simulation.runBlocks(0.25);
    }

    assertThat(seizures).isEmpty();
    assertThat(scenario.getEpoch().operator()).isZero();
    assertThat(scenario.simulation.findLeader(0)).isZero();
  }

  /** The control. */
  @Test
  void creditCompletesWithinThreeBlocksIfTheSuffixesAreSent() {
    withholdsSuffixes = false;
    startScenario(5, List.of(0, 2, 4));

    assertThat(scenario.awaitOutcome(scenario.sendPayment(SOURCE_LEDGER, 0, 100), 3))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  private void assertCreditCompletes(int quorumSize, List<Integer> nodes) {
    startScenario(quorumSize, nodes);
    SimulatedRequest payment = scenario.sendPayment(SOURCE_LEDGER, 0, 100);

    assertThat(scenario.awaitOutcome(payment, 8)).isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  private void startScenario(int quorumSize, List<Integer> nodes) {
    scenario = new Scenario(Topology.createTopology(OPERATOR_COUNT, quorumSize), 1);
    world = scenario.world;
    byzantineNodes = nodes;
    for (int node : nodes) {
      scenario.simulation.getModel().markByzantine(node, ledger -> ledger == 0);
      world.getNode(node).setInterceptor(this);
    }

    scenario.simulation.runBlocks(3);
  }

  @Override
  public void sendOutbound(int sender, int recipient, PeerMessage message) {
    PeerMessage sent = message;
    if (message.ledger() == 0 && !byzantineNodes.contains(recipient)) {
      if (message instanceof PeerMessage.ViewChange change && withholdsSuffixes) {
        sent = new PeerMessage.ViewChange(0, change.justification(), null);
      }
    }
    world.getNetwork().sendMessage(sender, recipient, sent);
  }

  /** Without the heartbeats of a pending epoch, the production code proposes no handover. */
  @Override
  public @Nullable PeerMessage filterInbound(int sender, int recipient, PeerMessage message) {
    boolean isDropped =
        Scenario.isDelivery(message)
            || message instanceof PeerMessage.Accuse
            || (message instanceof PeerMessage.Status status
                && status.epoch() > scenario.getEpoch().epoch());
    return message.ledger() == 0 && isDropped ? null : message;
  }

  @Override
  public void submitTransaction(int sender, Transaction transaction) {
    if (!(transaction instanceof Transaction.RequestEpoch)) {
      world.getChain().submitFromNode(sender, transaction);
    }
  }

  @Override
  public void onCall(int node, LedgerCall call) {
    // The production code serves the call.
  }
}
