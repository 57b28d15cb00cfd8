package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.lab.simulator.Scenario.UNTIL_HEALED;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.protocol.chain.Presence;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.replication.message.PeerMessage;

/** Operator 0 is deposed during a partition. */
class RedemptionRelayTest {
  private static final int SILENCE_BLOCKS = 5;
  private static final int HOLD_BLOCKS = 30;

  private final Scenario scenario =
      new Scenario(Topology.createTopology(6, 3).withSilenceBlocks(SILENCE_BLOCKS), 1);
  private final List<StakeEvent> returns = scenario.recordStakeEvents(StakeEvent.Kind.RETURNED);
  private final List<PeerMessage.RelayRedemption> relayed =
      scenario.recordMessages(PeerMessage.RelayRedemption.class);

  /** After the longer partitions it has no seat, and so gets no heartbeats. */
  @ParameterizedTest
  @ValueSource(ints = {3, 15, 27})
  void operatorThatReachesOnlyItsPeersRedeemsItsStake(int extraBlocks) {
    scenario.faults.partitionNetwork(
        List.of(0), List.of(scenario.world.getNetwork().getChainEndpoint()), UNTIL_HEALED);
    deposeOperator(extraBlocks);
    // Only the last member in the list receives it.
    scenario.dropMessages(
        (_, recipient, message) ->
            message instanceof PeerMessage.RelayRedemption
                && recipient != scenario.listMembers().getLast());
    scenario.simulation.runBlocks(HOLD_BLOCKS + 1);
    relayed.clear();
    scenario.simulation.runBlocks(1);

    assertThat(returns).extracting(StakeEvent::operator).containsExactly(0);
    assertThat(relayed).isEmpty();
  }

  @Test
  void operatorThatReachesTheChainAsksNoPeer() {
    deposeOperator(3);
    scenario.simulation.runBlocks(HOLD_BLOCKS + 1);

    assertThat(returns).extracting(StakeEvent::operator).containsExactly(0);
    assertThat(relayed).isEmpty();
  }

  @Test
  void memberSubmitsOnlyTheSendersValidRedemptionOncePerTick() {
    deposeOperator(HOLD_BLOCKS);
    List<Transaction> submitted = new ArrayList<>();
    scenario
        .world
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onSubmit(int sender, Transaction transaction) {
                if (transaction instanceof Transaction.Redeem) {
                  submitted.add(transaction);
                }
              }
            });
    Transaction.Redeem valid = signRedemption(0, new Presence(0, 1));
    sendRedemption(2, valid);
    sendRedemption(2, signRedemption(2, new Presence(0, 1)));
    sendRedemption(0, signRedemption(0, new Presence(0, 2)));
    sendRedemption(0, signRedemption(0, new Presence(99, 1)));
    sendRedemption(0, signRedemption(2, new Presence(0, 1)));
    scenario.simulation.runBlocks(0.15);
    assertThat(submitted).isEmpty();

    sendRedemption(0, valid);
    sendRedemption(0, valid);
    scenario.simulation.runBlocks(0.01);
    assertThat(submitted).containsExactly(valid);
  }

  /** The partition lasts extraBlocks longer than the silence that deposes it. */
  private void deposeOperator(int extraBlocks) {
    scenario.faults.isolateNodes(List.of(0), SILENCE_BLOCKS + extraBlocks);
    scenario.awaitVacancy(SILENCE_BLOCKS + 5);
    scenario.simulation.runBlocks(0.01);
  }

  private Transaction.Redeem signRedemption(int signer, Presence presence) {
    return new Transaction.Redeem(
        presence, scenario.world.getNode(signer).getSigner().signRecord(presence));
  }

  private void sendRedemption(int sender, Transaction.Redeem redemption) {
    scenario.injectMessage(sender, 1, new PeerMessage.RelayRedemption(0, redemption));
  }
}
