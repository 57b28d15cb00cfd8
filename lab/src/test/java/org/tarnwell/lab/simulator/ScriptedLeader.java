package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.coalition.Audience;
import org.tarnwell.lab.simulator.coalition.Branch;
import org.tarnwell.lab.simulator.coalition.Coalition;
import org.tarnwell.lab.simulator.coalition.LeadingPolicy;
import org.tarnwell.lab.simulator.coalition.Rule;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.coalition.VotingPolicy;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.ledger.Execution;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.settlement.Lottery;

/** A coalition whose node 0 proposes for ledger 0 exactly what a script says. */
final class ScriptedLeader {
  static final String LONG_MEMO = "m".repeat(Limits.MAX_MEMO_BYTES);
  private static final int UNOPENED_WALLET_INDEX = 7;

  final Scenario scenario;
  final Simulation simulation;
  final Coalition coalition;
  final Branch branch;

  /** What the honest nodes log about ledger 0. */
  final List<String> events;

  boolean hidesCertificates;

  ScriptedLeader(Topology topology, long seed) {
    this(topology, seed, List.of(0), null);
  }

  ScriptedLeader(
      Topology topology,
      long seed,
      List<Integer> nodes,
      @Nullable VotingPolicy voting,
      Rule... rules) {
    this(new Scenario(topology, seed), nodes, voting, rules);
  }

  /** Takes over a running scenario in which node 0 leads. */
  ScriptedLeader(
      Scenario scenario, List<Integer> nodes, @Nullable VotingPolicy voting, Rule... rules) {
    this.scenario = scenario;
    simulation = scenario.simulation;
    coalition =
        simulation.startCoalition(
            nodes,
            ledger -> ledger == 0,
            new Strategy(true, false, 0, voting, null, List.of(rules)));
    events = scenario.recordEvents(ledger -> ledger == 0);
    branch = Objects.requireNonNull(coalition.startBranch(0, 0));
    branch.setCertificateListener(
        () -> {
          if (!hidesCertificates) {
            branch.publishCertificate();
          }
        });
  }

  /** Returns a strategy whose leader proposes by itself, also when it gets the lead back. */
  static Strategy createStrategy(
      double periodBlocks,
      int depth,
      Set<LeadingPolicy.Omission> omissions,
      @Nullable VotingPolicy voting,
      Rule... rules) {
    LeadingPolicy leading =
        new LeadingPolicy(
            EventLoop.convertBlocksToMicros(periodBlocks),
            depth,
            0,
            1,
            0,
            0,
            Audience.EVERYONE,
            omissions,
            true,
            List.of(),
            0);
    return new Strategy(true, false, 0, voting, leading, List.of(rules));
  }

  /** Returns a rule that holds for good, towards everyone. */
  static Rule createRule(Rule.Effect effect, double periodBlocks, Class<?>... types) {
    return new Rule(
        effect,
        List.of(types),
        Audience.EVERYONE,
        EventLoop.convertBlocksToMicros(periodBlocks),
        0,
        Long.MAX_VALUE,
        0);
  }

  /** Prevotes reach only the other members, and one vote is released per periodBlocks. */
  static VotingPolicy createSlowVoting(double periodBlocks) {
    return new VotingPolicy(
        List.of(
            new VotingPolicy.Schedule(
                Attestation.Kind.PREVOTE,
                VotingPolicy.Recipients.OTHER_MEMBERS,
                Audience.EVERYONE,
                0),
            new VotingPolicy.Schedule(
                Attestation.Kind.VOTE,
                VotingPolicy.Recipients.EVERYONE,
                Audience.EVERYONE,
                EventLoop.convertBlocksToMicros(periodBlocks))),
        false);
  }

  Entry signTransfer(Address recipient, long amount, String memo) {
    return new Entry.Submission(
        coalition.getForger().signRequest(0, 0, new Action.Transfer(recipient, amount, 10, memo)));
  }

  /** Runs until the head has a certificate, and the members have had time to receive it. */
  void awaitCertificate() {
    for (int step = 0; branch.getCertifiedHeight() < branch.getHeadHeight(); step++) {
      assertThat(step)
          .as("steps without a certificate of height=%d", branch.getHeadHeight())
          .isLessThan(2000);
      simulation.runBlocks(0.0002);
    }
    simulation.runBlocks(0.0002);
  }

  /** Leads for blocks as an honest node would, except that it acknowledges nothing. */
  void runBlocks(double blocks) {
    for (double elapsed = 0; elapsed < blocks && coalition.isLeading(branch); elapsed += 0.25) {
      List<Entry> entries = new ArrayList<>(branch.listDeliveries());
      entries.addAll(branch.takeRequests());
      branch.proposeUpdate(entries, branch.takeNonces(), scenario.world.getChain().getHeight(), 0);
      simulation.runBlocks(0.25);
    }
  }

  /** Lifts the limits on work, and gives the leader's wallet enough for many full updates. */
  void prepareBulk() {
    scenario.world.removeWorkLimits();
    scenario.world.getRowPool().setCapacity(1 << 16);
    simulation.getAccounts().depositFunds(coalition.getForger().getWallet(0, 0), 1_000_000);
    runBlocks(2);
  }

  /** Commits transfers to an unopened wallet of destination, and returns the last update. */
  Execution commitRefundableCredits(int destination, int creditCount, String memo) {
    return commitCredits(
        scenario.wallets.getAddress(destination, UNOPENED_WALLET_INDEX), creditCount, memo);
  }

  Execution commitCredits(Address recipient, int creditCount, String memo) {
    Execution execution;
    int remainingCount = creditCount;
    do {
      int count = Math.min(remainingCount, Limits.MAX_UPDATE_ENTRIES);
      execution =
          branch.proposeUpdate(
              Stream.generate(() -> signTransfer(recipient, 1, memo)).limit(count).toList());
      awaitCertificate();
      remainingCount -= count;
    } while (remainingCount > 0);
    return execution;
  }

  void deliverOutbound(Execution execution) {
    for (PeerMessage.Deliver deliver : branch.listOutboundDeliveries(execution)) {
      coalition.sendMessage(
          0, scenario.world.getChain().getCurrentEpoch(deliver.ledger()).operator(), deliver);
    }
  }

  /** Returns the intact report of an accomplice, whose log is said to end at hashes after proof. */
  SignedReport signReport(int member, @Nullable QuorumProof proof, List<Hash> hashes) {
    Hash secret = Lottery.deriveSecret(scenario.world.getNode(member).getSigner(), 0, 1);
    Report report =
        new Report(
            0, 1, member, proof, hashes, null, Verdict.BLAMELESS, null, List.of(), false, secret);
    return new SignedReport(report, coalition.getForger().signRecord(member, report));
  }
}
