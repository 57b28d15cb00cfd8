package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.coalition.Rule;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;

/**
 * While the operator is down, Byzantine member 1 leads and ignores a transfer that member 3
 * escalates. The operator returns when the destination is frozen, and rightly defers the transfer.
 */
class PausedEscalationTest {
  private static final int DESTINATION = 7;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void operatorIsNotBlamedForARequestThatItMustDefer(boolean isEscalated) {
    Scenario scenario = new Scenario(Topology.createTopology(14, 5), 1);
    World world = scenario.world;
    scenario.simulation.startCoalition(
        List.of(1, 2),
        ledger -> ledger == 0,
        new Strategy(
            true,
            false,
            0,
            null,
            null,
            List.of(ScriptedLeader.createRule(Rule.Effect.IGNORE, 0, PeerMessage.Forward.class))));
    world.getNode(0).killNode();
    scenario.simulation.runBlocks(0.3);
    if (isEscalated) {
      SignedRequest request =
          scenario.wallets.signRequest(
              scenario.getWallet(0),
              new Action.Transfer(scenario.getWallet(DESTINATION), 1, 10, ""),
              30);
      world.getNode(3).receiveCall(new LedgerCall(0, true, new Call.Submit(request)), _ -> {});
    }
    scenario.simulation.runBlocks(1.3);
    List.of(11, 12).forEach(member -> world.getNode(member).addPause(1));
    scenario.freezeLedger(DESTINATION);
    scenario.simulation.runUntil(
        "a frozen destination",
        3,
        () -> world.getChain().getLedger(DESTINATION).takeover() != null);
    world.getNode(0).startNode();

    for (int step = 0; step < 16; step++) {
      List.of(1, 2)
          .forEach(
              member -> scenario.deliverAccusation(member, Accusation.Kind.CENSORSHIP, List.of(3)));
      scenario.simulation.runBlocks(0.5);
      assertThat(world.getChain().getLedger(0).vacancy()).as("vacancy at step=%d", step).isNull();
    }
  }
}
