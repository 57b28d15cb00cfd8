package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;

/** The messages about ledger 0 between its participants and the other operators. */
class OutsiderTrafficTest {
  private static final int OPERATOR_COUNT = 14;
  private static final int OUTSIDER = 8;

  private final Scenario scenario = new Scenario(Topology.createTopology(OPERATOR_COUNT, 5), 1);
  private int requestCount;

  @Test
  void operatorThatHasRegainedTheLeadRepeatsItsAnnouncementOncePer30Blocks() {
    regainLead();
    List<PeerMessage.Announce> announcements = scenario.recordMessages(PeerMessage.Announce.class);
    scenario.simulation.runBlocks(30);

    assertThat(announcements).hasSize(OPERATOR_COUNT - 1);
  }

  @Test
  void peerThatLostTheOperatorsAnnouncementLearnsItWithinTwoBlocks() {
    scenario.faults.killNode(0, 1);
    scenario.simulation.runBlocks(0.9);
    assertThat(findRedirect()).doesNotEndWith("operator=0");
    scenario.faults.blockLinks(List.of(0), List.of(OUTSIDER), 7);
    scenario.simulation.runBlocks(6.5);
    assertThat(scenario.simulation.findLeader(0)).isZero();
    assertThat(findRedirect()).doesNotEndWith("operator=0");

    scenario.simulation.runBlocks(2.5);

    assertThat(findRedirect()).endsWith("operator=0");
  }

  @Test
  void peerThatRelaysAnOldViewGetsTheOperatorsAnnouncementWithinABlock() {
    List<PeerMessage.Announce> announcements = scenario.recordMessages(PeerMessage.Announce.class);
    regainLead();
    List<Integer> recipients = recordRecipients(0, PeerMessage.Announce.class);
    scenario.injectMessage(OUTSIDER, 0, announcements.getFirst());
    scenario.simulation.runBlocks(1);

    assertThat(recipients).contains(OUTSIDER);
  }

  @Test
  void restartedPeerLearnsOfASuccessorWithinTwoBlocks() {
    scenario.faults.killNode(0, Scenario.UNTIL_HEALED);
    scenario.simulation.runBlocks(2);
    scenario.faults.killNode(OUTSIDER, 0.1);
    scenario.simulation.runBlocks(2);

    assertThat(findRedirect()).endsWith("operator=" + scenario.simulation.findLeader(0));
  }

  @Test
  void failoverCostsAnOutsiderAboutOneRequestForACertificate() {
    List<PeerMessage.FetchCertificate> requests =
        scenario.recordMessages(PeerMessage.FetchCertificate.class);
    scenario.faults.killNode(0, Scenario.UNTIL_HEALED);
    scenario.simulation.runBlocks(2);

    // Requests to all 6 participants in two ticks would be 12 per operator.
    assertThat(requests).hasSizeBetween(1, 3 * OPERATOR_COUNT);
  }

  @Test
  void stalledLedgerDefersDebitsAndGetsOneRequestPerOutsiderAndTickUntilItResumes() {
    scenario.blockChainAccess(scenario.getEpoch().listParticipants());
    List.of(1, 2).forEach(member -> scenario.faults.pauseNode(member, 3));
    scenario.simulation.runBlocks(1.7);
    assertThat(isDebitDeferred()).isTrue();
    scenario.simulation.runBlocks(0.1);
    List<Integer> recipients = recordRecipients(OUTSIDER, PeerMessage.FetchCertificate.class);
    scenario.simulation.runBlocks(1);
    assertThat(recipients).hasSize(10).containsAll(scenario.getEpoch().listParticipants());

    scenario.faults.healAll();
    scenario.awaitOutcome(scenario.payLocally(), 12);
    scenario.simulation.runBlocks(0.3);

    assertThat(isDebitDeferred()).isFalse();
  }

  /** Only the last seat answers, and the leader sends each certificate before any member has it. */
  @Test
  void noticesWithTheNewestCertificateDoNotMakeAServingLedgerLookStalled() {
    List<PeerMessage.Certified> proofs = scenario.recordMessages(PeerMessage.Certified.class);
    scenario.dropMessages(
        (sender, recipient, message) ->
            recipient == OUTSIDER && sender != 5 && message instanceof PeerMessage.Certified);
    scenario.simulation.runBlocks(0.5);
    for (int round = 0; round < 40; round++) {
      Certificate certificate = (Certificate) proofs.getLast().proof();
      scenario.injectMessage(0, OUTSIDER, new PeerMessage.StallNotice(0, certificate));
      assertThat(isDebitDeferred()).as("round=%d", round).isFalse();
      scenario.simulation.runBlocks(0.04);
    }
  }

  @Test
  void participantSpreadsItsRepeatedStallNoticesOverTheBlock() {
    scenario.blockChainAccess(scenario.getEpoch().listParticipants());
    List.of(1, 2).forEach(member -> scenario.faults.pauseNode(member, 5));
    scenario.simulation.runBlocks(2.5);
    List<Integer> recipients = recordRecipients(3, PeerMessage.StallNotice.class);
    for (int tickCount = 1; tickCount <= 10; tickCount++) {
      int previousCount = recipients.size();
      scenario.simulation.runBlocks(0.1);
      assertThat(recipients.size() - previousCount).isLessThanOrEqualTo(2);
    }

    assertThat(recipients).hasSize(OPERATOR_COUNT - 1).doesNotHaveDuplicates();
  }

  @Test
  void resetOfAMemberRepeatsOnlyTheChannelNoticeToThatMember() {
    scenario.awaitOutcome(scenario.sendPayment(OUTSIDER, 0, 100), 1);
    scenario.simulation.runBlocks(1.5);
    List<PeerMessage.ChannelNotice> notices =
        scenario.recordMessages(PeerMessage.ChannelNotice.class);
    for (int member : scenario.world.getChain().getCurrentEpoch(OUTSIDER).listMembers()) {
      scenario.world.getNode(member).postInput(node -> node.onPeerReset(1));
    }
    scenario.simulation.runBlocks(1.5);

    assertThat(notices).hasSize(1);
  }

  private void regainLead() {
    scenario.faults.killNode(0, 1);
    scenario.simulation.runBlocks(8);
    assertThat(scenario.simulation.findLeader(0)).isZero();
  }

  private List<Integer> recordRecipients(int node, Class<? extends PeerMessage> type) {
    List<Integer> recipients = new ArrayList<>();
    scenario
        .world
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onSend(int sender, int recipient, PeerMessage message) {
                if (sender == node && message.ledger() == 0 && type.isInstance(message)) {
                  recipients.add(recipient);
                }
              }
            });
    return recipients;
  }

  /** Returns the text by which the outsider names the leader of ledger 0. */
  private String findRedirect() {
    Answer answer = callOutsider(new LedgerCall(0, false, new Call.GetHead()));
    return ((Answer.Problem) Objects.requireNonNull(answer)).detail();
  }

  private boolean isDebitDeferred() {
    Request request =
        new Request(
            scenario.getWallet(OUTSIDER),
            new UUID(1, ++requestCount),
            30,
            new Action.Transfer(scenario.getWallet(0), 1, 10, ""));
    SignedRequest signed =
        SignedRequest.signRequest(scenario.world.createWalletSigner(OUTSIDER, 0), request);
    return callOutsider(new LedgerCall(OUTSIDER, false, new Call.Submit(signed)))
            instanceof Answer.Problem problem
        && problem.code() == ProblemCode.DESTINATION_UNAVAILABLE;
  }

  private @Nullable Answer callOutsider(LedgerCall call) {
    List<Answer> answers = new ArrayList<>();
    scenario.world.getLoop().runFor(1000);
    scenario.world.getNode(OUTSIDER).postInput(node -> node.onCall(call, answers::add));
    scenario.world.getLoop().runFor(20_000);
    return answers.isEmpty() ? null : answers.getFirst();
  }
}
