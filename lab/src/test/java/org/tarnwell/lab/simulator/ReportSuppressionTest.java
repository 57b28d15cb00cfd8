package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Records;
import org.tarnwell.lab.simulator.coalition.Rule;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.ledger.Execution;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Receipt;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.verification.ProofVerifier;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;

/**
 * The operator commits a payment on the unanimous path, hides its certificate, and sends invalid
 * updates faster than the members check signatures. Members 1 and 2 report the head before it.
 */
class ReportSuppressionTest {
  /** The duration of about 1,300 Ed25519 checks at 31 microseconds each. */
  private static final long VERIFY_LATENCY_MICROS = 40_000;

  private static final long PROPOSAL_PERIOD_MICROS = 10_000;
  private static final int DESTINATION = 7;

  private static ScriptedLeader createLeader(long seed, List<Integer> nodes) {
    Rule silence =
        ScriptedLeader.createRule(
            Rule.Effect.DROP,
            0,
            PeerMessage.Reports.class,
            PeerMessage.Endorse.class,
            PeerMessage.Certified.class,
            PeerMessage.Deliver.class,
            PeerMessage.DirectPrevote.class,
            Transaction.Freeze.class,
            Transaction.AddCertificate.class,
            Transaction.Anchor.class);
    ScriptedLeader leader =
        new ScriptedLeader(
            Topology.createTopology(14, 5).withVerifyLatency(VERIFY_LATENCY_MICROS),
            seed,
            nodes,
            null,
            silence);
    leader.hidesCertificates = true;
    return leader;
  }

  private static Execution commitPayment(ScriptedLeader leader, Address payee) {
    Scenario scenario = leader.scenario;
    SignedRequest request =
        scenario.wallets.signRequest(
            scenario.getWallet(0), new Action.Transfer(payee, 5000, 10, ""), 30);
    Execution execution = leader.branch.proposeUpdate(List.of(new Entry.Submission(request)));
    leader.awaitCertificate();
    return execution;
  }

  private static void sendInvalidProposals(
      ScriptedLeader leader, List<Integer> recipients, int maxCount) {
    Update child = leader.branch.createChild(1);
    leader.branch.setAudience(recipients::contains);
    int[] count = {0};
    leader.coalition.repeatTask(
        PROPOSAL_PERIOD_MICROS,
        () -> {
          Header header =
              Records.withField(child.header(), "totals", new Totals(++count[0], 0, 0, 0, 0, 0, 0));
          leader.branch.broadcastMessage(
              new PeerMessage.Propose(
                  0, leader.coalition.getForger().signUpdate(0, header, child.body()), null));
          return count[0] < maxCount && leader.scenario.getEpoch().epoch() == 1;
        });
  }

  private static void sendStaleReports(ScriptedLeader leader, List<Integer> recipients) {
    PeerMessage reports =
        new PeerMessage.Reports(
            0, Stream.of(1, 2).map(member -> leader.signReport(member, null, List.of())).toList());
    recipients.forEach(member -> leader.scenario.injectMessage(1, member, reports));
  }

  @ParameterizedTest
  @CsvSource({"1,1", "1,1000000", "2,1000000", "3,1000000"})
  void invalidProposalsSuppressNoReportAndTheReceiptStaysValid(long seed, int proposalCount) {
    ScriptedLeader leader = createLeader(seed, List.of(0, 1, 2));
    Scenario scenario = leader.scenario;
    List<PeerMessage.Reports> reports = scenario.recordMessages(PeerMessage.Reports.class);
    Execution payment = commitPayment(leader, scenario.wallets.getAddress(0, 1));
    Receipt receipt =
        new Receipt(
            Receipt.VERSION,
            leader.branch.createProof(payment, 0),
            leader.branch.createProof(payment, 1));
    sendInvalidProposals(leader, List.of(4, 5), proposalCount);
    sendStaleReports(leader, List.of(3, 4, 5));

    scenario.simulation.runUntil("a closed window", 4, () -> !scenario.listOutcomes().isEmpty());
    assertThat(reports)
        .flatMap(PeerMessage.Reports::reports)
        .map(signed -> signed.report().member())
        .contains(3, 4, 5);
    assertThat(scenario.awaitOutcome().base()).isEqualTo(payment.id());
    OutcomeChecks.verifyReceipt(
        new ProofVerifier(scenario.world.getChain()::findEpoch, scenario.world.getVerifier()),
        receipt);
  }

  /**
   * Members 4 and 5 miss the whole window, so only the destination's members hold the certificate.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void destinationMembersStoreTheDebitOfACreditThatTheyExecuted(
      boolean isDestinationOperatorSilent) {
    ScriptedLeader leader = createLeader(1, List.of(0, 1, 2));
    Scenario scenario = leader.scenario;
    Execution debit = commitPayment(leader, scenario.getWallet(DESTINATION));
    List<Integer> submitters = new ArrayList<>();
    scenario
        .world
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onSubmit(int sender, Transaction transaction) {
                if (transaction instanceof Transaction.AddCertificate added
                    && added.certificate().header().computeId().equals(debit.id())) {
                  submitters.add(sender);
                }
              }
            });
    leader
        .branch
        .listOutboundDeliveries(debit)
        .forEach(deliver -> scenario.injectMessage(0, DESTINATION, deliver));
    SimulatedNetwork network = scenario.world.getNetwork();
    if (isDestinationOperatorSilent) {
      scenario.corruptNodes(List.of(DESTINATION));
      network.getLink(DESTINATION, network.getChainEndpoint()).addBlock(1);
    }
    Stream.of(4, 5).forEach(member -> scenario.faults.pauseNode(member, Scenario.UNTIL_HEALED));
    sendInvalidProposals(leader, List.of(3), 1);
    sendStaleReports(leader, List.of(3));
    // A declared base beside two liars omits every update whose certificate the chain lacks.
    scenario.awaitFreeze();
    scenario.world.getChain().declareLost(false, true, 4, 5);
    scenario.simulation.runUntil("a closed window", 35, () -> !scenario.listOutcomes().isEmpty());
    assertThat(scenario.awaitOutcome().base()).isEqualTo(debit.id());
    if (isDestinationOperatorSilent) {
      assertThat(submitters).anyMatch(sender -> sender != DESTINATION);
    }

    scenario.faults.healAll();
    Address merchant = scenario.wallets.getAddress(DESTINATION, 2);
    assertThat(
            scenario.awaitOutcome(
                scenario.wallets.sendPayment(scenario.wallets.getAddress(0, 2), merchant, 700), 12))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(scenario.getBalance(0)).isEqualTo(4999);
    assertThat(scenario.getBalance(DESTINATION)).isEqualTo(15_000);
  }

  /** Members 4 and 5 are down for 38 blocks, and no honest node has the payment's certificate. */
  private static Execution commitPaymentBeforeOutage(ScriptedLeader leader) {
    Scenario scenario = leader.scenario;
    Execution payment = commitPayment(leader, scenario.wallets.getAddress(0, 1));
    for (int member : List.of(4, 5)) {
      scenario.simulation.getModel().markImpaired(member);
      scenario.world.getNode(member).addPause(1);
      scenario
          .world
          .getLoop()
          .scheduleAfterBlocks(38, () -> scenario.world.getNode(member).addPause(-1));
    }
    sendInvalidProposals(leader, List.of(3), 1);
    return payment;
  }

  /** The stale reports omit an earlier certificate too, which convicts their signers. */
  @Test
  void paymentSurvivesConvictedLiarsAndLateMembers() {
    ScriptedLeader leader = createLeader(1, List.of(0, 1, 2));
    Execution payment = commitPaymentBeforeOutage(leader);
    sendStaleReports(leader, List.of(3));
    leader.simulation.runBlocks(37);

    assertThat(leader.scenario.listOutcomes()).isEmpty();
    assertThat(leader.scenario.awaitOutcome().base()).isEqualTo(payment.id());
  }

  /**
   * The liars omit only the payment. Member 3 endorses no base without it, and two liars are no
   * majority.
   */
  @Test
  void paymentSurvivesUnconvictedLiarsAndLateMembers() {
    ScriptedLeader leader = createLeader(1, List.of(0, 1, 2));
    Scenario scenario = leader.scenario;
    List<PeerMessage.Reports> sent = scenario.recordMessages(PeerMessage.Reports.class);
    Execution payment = commitPaymentBeforeOutage(leader);
    scenario.simulation.runUntil("the report of member 3", 1, () -> !sent.isEmpty());
    Report honest = sent.getFirst().reports().getFirst().report();
    assertThat(honest.hashes()).endsWith(payment.id().hash());
    List<Hash> hashes = honest.hashes().subList(0, honest.hashes().size() - 1);
    scenario.injectMessage(
        1,
        3,
        new PeerMessage.Reports(
            0,
            Stream.of(1, 2)
                .map(member -> leader.signReport(member, honest.proof(), hashes))
                .toList()));
    scenario.awaitFreeze();

    scenario.simulation.runBlocks(36);
    assertThat(scenario.listOutcomes()).isEmpty();

    assertThat(scenario.awaitOutcome().base()).isEqualTo(payment.id());
  }

  @Test
  void convictedOperatorAloneCannotPreventTheFreeze() {
    ScriptedLeader leader = createLeader(1, List.of(0));
    Scenario scenario = leader.scenario;
    commitPayment(leader, scenario.wallets.getAddress(0, 1));
    sendInvalidProposals(leader, scenario.listMembers(), Integer.MAX_VALUE);

    assertThat(scenario.awaitOutcome(scenario.payLocally(), 2))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(scenario.isConvicted(0)).isTrue();
    assertThat(scenario.awaitOutcome().verdict()).isEqualTo(Verdict.FRAUD);
  }
}
