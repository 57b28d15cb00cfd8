package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.replication.message.ChannelScan;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Members of another ledger serve a repair to every replica of ledger 0 but its honest operator's.
 */
class RepairPenaltyTest extends LostCommitFixture {
  private final List<PeerMessage> forgedMessages = new ArrayList<>();

  private void assertOperatorIsNotAccused(List<PeerMessage.Accuse> messages) {
    awaitRepair();
    scenario.simulation.runBlocks(5);
    assertThat(forgedMessages).isNotEmpty();
    assertThat(messages.stream().flatMap(message -> message.accusations().stream()))
        .noneMatch(signed -> signed.accusation().kind() == Accusation.Kind.CENSORSHIP);
    assertThat(scenario.world.getChain().getLedger(0).vacancy()).isNull();
    assertThat(scenario.getEpoch().operator()).isZero();
  }

  /** The declaration loses no update. */
  @Test
  void cursorThatOnlyTheOperatorLacksIsNoCensorship() {
    List<PeerMessage.Accuse> messages = scenario.recordMessages(PeerMessage.Accuse.class);
    for (int member : scenario.world.getChain().getCurrentEpoch(4).listMembers()) {
      forgeMessages(
          member,
          (recipient, message) ->
              recipient == 0
                      && message instanceof PeerMessage.SignedCursor answer
                      && answer.cursor().ledger() == 4
                      && forgedMessages.add(message)
                  ? null
                  : message);
    }
    for (int member : List.of(2, 3)) {
      scenario.simulation.getModel().markImpaired(member);
      scenario.world.getNode(member).killNode();
    }
    scenario.world.getChain().declareLost(false, true, 2, 3);
    scenario.awaitOutcome();

    assertOperatorIsNotAccused(messages);
  }

  /** One member of ledger 4 suffices, because the operator asks it first. */
  @Test
  void endlessPagesThatOnlyTheOperatorGetsAreNoCensorship() {
    List<DiskImage> images =
        scenario.world.getChain().listParticipants(0).stream()
            .map(scenario.faults::captureDisk)
            .toList();
    completePayment(0, 4);
    for (DiskImage image : images) {
      restartNode(image.node());
      scenario.world.getNode(image.node()).replaceDisk(image.disk().createCopy(), true);
    }
    Runbook.declareRecoveredMembers(scenario);
    scenario.simulation.runBlocks(12);
    List<PeerMessage.Accuse> messages = scenario.recordMessages(PeerMessage.Accuse.class);
    forgeMessages(
        scenario.world.getChain().getCurrentEpoch(4).listMembers().getFirst(),
        (recipient, message) ->
            recipient == 0
                    && message instanceof PeerMessage.MessagePage page
                    && forgedMessages.add(page)
                ? new PeerMessage.MessagePage(
                    0, 4, page.scan(), new ChannelScan(1, 1, 0, 0), List.of(), List.of())
                : message);
    Runbook.declareBase(scenario, 0);

    assertOperatorIsNotAccused(messages);
  }
}
