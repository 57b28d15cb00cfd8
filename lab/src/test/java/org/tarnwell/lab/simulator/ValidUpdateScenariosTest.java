package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Records;
import org.tarnwell.lab.simulator.coalition.Rule;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.SimulatedChain;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.ledger.Execution;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Endorsement;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.StatementTally;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;

/** Attacks by a Byzantine operator that signs only valid updates. */
class ValidUpdateScenariosTest {
  @ParameterizedTest
  @ValueSource(ints = {100, 150, 400})
  void withheldCertificatesLeaveEveryWithdrawalPayable(int updateCount) {
    ScriptedLeader leader = new ScriptedLeader(Topology.createTopology(5), 1);
    Scenario scenario = leader.scenario;
    SignedRequest signed =
        scenario.wallets.signRequest(
            scenario.getWallet(0),
            new Action.Withdraw(scenario.simulation.getAccounts().getPayoutAccount(), 9000),
            30);
    leader.branch.requestLock();
    leader.hidesCertificates = true;
    // The members would assemble a certificate from the co-signatures of their heartbeats.
    scenario
        .world
        .getNetwork()
        .getDropFilters()
        .add((_, recipient, message) -> recipient != 0 && Scenario.isCosignature(message));
    Execution withdrawal = leader.branch.proposeUpdate(List.of(new Entry.Submission(signed)));
    for (int index = 0; index < updateCount; index++) {
      scenario.simulation.runBlocks(0.0005);
      leader.branch.proposeUpdate(List.of());
    }
    scenario.simulation.runBlocks(0.01);
    assertThat(leader.branch.getCertifiedHeight() - withdrawal.id().height()).isBetween(1L, 64L);
    scenario.world.getNetwork().getDropFilters().clear();
    leader.branch.publishCertificate();
    scenario.simulation.runBlocks(0.01);
    scenario.world.getNode(0).crashNode();

    scenario.simulation.runUntil(
        "the payout", 8, () -> scenario.world.getChain().getLedger(0).vault().withdrawn() == 9000);
  }

  /**
   * The first handover cancels the second pending epoch, and with it any update committed there.
   */
  @Test
  void membersRefuseAHandoverFromOnePendingEpochToAnother() {
    ScriptedLeader leader = new ScriptedLeader(Topology.createTopology(5), 1);
    Scenario scenario = leader.scenario;
    SimulatedChain chain = scenario.world.getChain();
    scenario.faults.terminateNode(5);
    while (chain.getLedger(0).removals().isEmpty()) {
      leader.runBlocks(1);
    }
    leader.runBlocks(1);
    EpochRequest renewal = new EpochRequest(0, 1, 1, EpochRequest.Kind.RENEW);
    chain.submitTransaction(
        1,
        new Transaction.RequestEpoch(
            renewal, scenario.world.getNode(1).getSigner().signRecord(renewal)));
    leader.runBlocks(2);
    assertThat(chain.listOpenEpochs(0)).map(EpochRecord::epoch).containsExactly(1, 2, 3);

    leader.branch.proposeUpdate(List.of(), List.of(), chain.getHeight(), 2);
    leader.awaitCertificate();
    Update child = leader.branch.createChild(2);
    Header handover = Records.withField(child.header(), "handoverEpoch", 3);
    List<PeerMessage.Attest> attestations = scenario.recordMessages(PeerMessage.Attest.class);
    leader.branch.broadcastMessage(
        new PeerMessage.Propose(
            0, leader.coalition.getForger().signUpdate(0, handover, child.body()), null));
    scenario.simulation.runBlocks(0.02);

    assertThat(attestations)
        .noneMatch(
            attest -> attest.attestation().attestation().update().equals(handover.computeId()));
    scenario.finishScenario();
  }

  /**
   * Members 4 and 5 hold an update of the pending epoch, and a conflicting one becomes the base.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void updateOfAPendingEpochDoesNotBlockTheBase(boolean sendsPendingUpdate) {
    Rule silence =
        ScriptedLeader.createRule(
            Rule.Effect.DROP,
            0,
            PeerMessage.Reports.class,
            PeerMessage.Endorse.class,
            Transaction.Freeze.class,
            PeerMessage.Updates.class);
    ScriptedLeader leader =
        new ScriptedLeader(Topology.createTopology(5), 1, List.of(0, 1, 2), null, silence);
    Scenario scenario = leader.scenario;
    SimulatedChain chain = scenario.world.getChain();
    EpochRequest renewal = new EpochRequest(0, 1, 1, EpochRequest.Kind.RENEW);
    chain.submitTransaction(
        1,
        new Transaction.RequestEpoch(renewal, leader.coalition.getForger().signRecord(1, renewal)));
    leader.runBlocks(1);
    QuorumProof parent = leader.branch.findCertificate();
    if (sendsPendingUpdate) {
      leader.branch.setAudience(member -> member != 3);
      leader.branch.broadcastMessage(
          new PeerMessage.Propose(
              0, leader.branch.createChild(chain.getLedger(0).pendingEpoch()), null));
    }
    leader.branch.setAudience(member -> member == 3);
    Header lastHeader = leader.branch.proposeUpdate(List.of()).header();
    UpdateId last = lastHeader.computeId();
    // Without member 5's report, member 3 selects and endorses the update that only it holds.
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages(
            (sender, _, message) ->
                message instanceof PeerMessage.Updates
                    || message instanceof PeerMessage.Branch
                    || (sender == 5 && message instanceof PeerMessage.Reports));
    Endorsement endorsement = Endorsement.createEndorsement(scenario.getEpoch(), lastHeader);
    for (int member : List.of(1, 2)) {
      scenario.injectMessage(
          member,
          3,
          new PeerMessage.Endorse(
              0, endorsement, leader.coalition.getForger().signRecord(member, endorsement)));
    }
    scenario.simulation.runBlocks(0.01);
    PeerMessage reports =
        new PeerMessage.Reports(
            0,
            Stream.of(1, 2)
                .map(member -> leader.signReport(member, parent, List.of(last.hash())))
                .toList());
    Stream.of(3, 4, 5).forEach(member -> scenario.injectMessage(1, member, reports));
    scenario.freezeLedger(0);
    assertThat(scenario.awaitOutcome().base()).isEqualTo(last);
    scenario.world.getNetwork().getDropFilters().remove(filter);

    assertThat(scenario.awaitOutcome(scenario.payLocally(), 1))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    scenario.simulation.runBlocks(0.5);
    assertThat(chain.getEpoch(0, 2).state()).isEqualTo(EpochRecord.State.CANCELLED);
    assertThat(List.of(4, 5))
        .allMatch(member -> scenario.getReplica(member).headHeight() > last.height());
  }

  /**
   * After a long pause, which the long failover timeout permits, the operator stamps old chain
   * heights. The wallet signs its id again only after a majority's statements from the height that
   * the new expiry requires.
   */
  @Test
  void staleChainHeightDoesNotApplyOneIdTwice() {
    ScriptedLeader leader =
        new ScriptedLeader(
            Topology.createTopology(5)
                .withFailoverTimeout(1000 * EventLoop.BLOCK_MICROS)
                .withSilenceBlocks(100),
            1);
    Scenario scenario = leader.scenario;
    SimulatedChain chain = scenario.world.getChain();
    Address payer = scenario.getWallet(0);
    Action action = new Action.Transfer(scenario.wallets.getAddress(0, 1), 3000, 10, "");
    SignedRequest first = scenario.wallets.signRequest(payer, action, 30);
    long staleHeight = leader.branch.getState().getChainHeight();
    scenario.simulation.runBlocks(36);
    leader.branch.proposeUpdate(List.of(), List.of(), staleHeight, 0);
    leader.awaitCertificate();

    Request second = new Request(payer, first.request().id(), chain.getHeight() + 30, action);
    assertThat(isAbsent(scenario, second))
        .as("absence, before the first signature applies")
        .isFalse();
    leader.branch.proposeUpdate(List.of(new Entry.Submission(first)), List.of(), staleHeight, 0);
    leader.awaitCertificate();
    leader.runBlocks(1);
    assertThat(isAbsent(scenario, second)).as("absence, after it has applied").isFalse();
    assertThat(isAbsent(scenario, new Request(payer, new UUID(1, 1), second.expiry(), action)))
        .isTrue();
    assertThat(scenario.getBalance(0)).isEqualTo(Topology.OPENING_BALANCE - 3001);
  }

  private static boolean isAbsent(Scenario scenario, Request request) {
    StatementTally tally = new StatementTally(scenario.getEpoch(), scenario.world.getVerifier());
    LedgerCall call =
        new LedgerCall(
            0, false, new Call.GetAbsence(request.wallet().key(), List.of(request.id())));
    scenario
        .listMembers()
        .forEach(
            member ->
                scenario
                    .world
                    .getNode(member)
                    .receiveCall(
                        call,
                        answer -> {
                          if (answer instanceof Answer.SignedStatement statement) {
                            tally.addAnswer(statement);
                          }
                        }));
    scenario.simulation.runBlocks(0.01);
    return tally.isAbsent(
        request.wallet(), request.id(), request.expiry() - Limits.MAX_EXPIRY_BLOCKS);
  }

  /** The results of two consecutive updates of refunds exceed a peer frame. */
  @ParameterizedTest
  @ValueSource(ints = {16_384, Limits.MAX_CHANNEL_BACKLOG})
  void twoUpdatesOfRefundsDoNotStopALaterBackfill(int backlogCount) {
    ScriptedLeader leader = new ScriptedLeader(Topology.createTopology(5).withEncoding(false), 1);
    Scenario scenario = leader.scenario;
    scenario.payLocally();
    leader.prepareBulk();
    for (int destination = 1; destination <= 7; destination++) {
      leader.deliverOutbound(
          leader.commitRefundableCredits(
              destination, destination < 7 ? backlogCount : 8232, ScriptedLeader.LONG_MEMO));
    }
    scenario.simulation.runBlocks(0.1);
    List<Entry> refunds = leader.branch.listDeliveries();
    int resultCount =
        leader.branch.proposeUpdate(refunds.subList(0, 4)).results().size()
            + leader.branch.proposeUpdate(refunds.subList(4, 7)).results().size();
    assertThat(resultCount).isGreaterThanOrEqualTo(6 * backlogCount + 8232);
    leader.runBlocks(2);

    List<PeerMessage.History> pages = scenario.recordMessages(PeerMessage.History.class);
    assertThat(scenario.faults.wipeDisk(5, 0.01)).isTrue();
    leader.runBlocks(2);
    assertThat(pages).isNotEmpty();
    assertThat(scenario.getReplica(5).backfillHeight()).isZero();
    scenario.wallets.checkOldestEntry(5, scenario.getWallet(0));
  }
}
