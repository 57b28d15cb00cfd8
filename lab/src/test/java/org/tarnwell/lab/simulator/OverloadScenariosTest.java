package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.ledger.EntryChecks;
import org.tarnwell.ledger.LedgerLimits;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;

/** An honest operator whose updates are full, and whose disk writes only a few per block. */
class OverloadScenariosTest {
  private static final String LONG_MEMO = "m".repeat(Limits.MAX_MEMO_BYTES);

  /**
   * With the default failover timeout, the slow disk would move the lead before an update fills.
   */
  @Test
  void escalationsBehindFullUpdatesDeposeNobody() {
    Scenario scenario =
        new Scenario(createTopology(6).withFailoverTimeout(6 * EventLoop.BLOCK_MICROS), 1);
    scenario.world.getNode(0).setDiskBytesPerBlock(11_000_000);
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    for (int round = 0; round < 8; round++) {
      submitTransfers(scenario, 0, 0, Limits.MAX_UPDATE_ENTRIES);
      for (int ledger = 0; ledger < scenario.world.getLedgerCount(); ledger++) {
        scenario.sendPayment(ledger, 0, 1);
      }
      scenario.simulation.runBlocks(0.25);
    }
    scenario.world.getNode(0).setDiskBytesPerBlock(Long.MAX_VALUE);
    scenario.finishScenario();

    assertThat(proposals)
        .anyMatch(propose -> propose.update().body().entries().size() == Limits.MAX_UPDATE_ENTRIES);
    assertThat(scenario.listOutcomes()).isEmpty();
    assertThat(scenario.world.getChain().getLedger(0).vacancy()).isNull();
    assertThat(scenario.getEpoch().operator()).isZero();
  }

  @Test
  void fullUpdatesDoNotExcuseCensorship() {
    Scenario scenario = new Scenario(createTopology(8), 1);
    scenario.corruptNodes(List.of(0), Behavior.CENSOR);
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    scenario.sendPayment(1, 0, 1);
    for (int round = 0;
        round < 8 && scenario.world.getChain().getLedger(0).vacancy() == null;
        round++) {
      submitTransfers(scenario, 0, 0, Limits.MAX_UPDATE_ENTRIES);
      scenario.simulation.runBlocks(0.5);
    }

    assertThat(proposals)
        .anyMatch(propose -> propose.update().body().entries().size() == Limits.MAX_UPDATE_ENTRIES);
    assertThat(scenario.awaitVacancy(0).cause()).isEqualTo(Vacancy.Cause.CENSORSHIP);
  }

  /** Ledger 0 commits without member 5, which executes only half of what it is sent. */
  @Test
  void backlogOfASlowMemberDoesNotDelayItsOwnLedger() {
    Scenario scenario = new Scenario(createTopology(12), 1);
    scenario.world.getNode(5).setCpuCosts(CpuCosts.TYPICAL.withEntryMicros(20_000));
    for (int round = 0; round < 50; round++) {
      submitTransfers(scenario, 0, 0, 5);
      scenario.simulation.runBlocks(0.01);
    }
    SimulatedRequest payment =
        scenario.wallets.sendPayment(scenario.getWallet(5), scenario.wallets.getAddress(5, 1), 1);

    assertThat(scenario.awaitOutcome(payment, 1)).isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(scenario.getReplica(5).headHeight())
        .isLessThan(scenario.getCommittedHead().height());
    assertThat(scenario.simulation.findReplica(6, 5).view()).isZero();
    assertThat(payment.getWaitMicros()).isLessThan(1_500_000);
  }

  /** The page lets a censored sender prove that its request expired. */
  @Test
  void fullEscalationSlotsDoNotBlockCachedReads() {
    Scenario scenario = new Scenario(5, 1);
    List<Answer> nonceAnswers = new ArrayList<>();
    List<Answer> cachedAnswers = new ArrayList<>();
    PublicKey wallet = scenario.getWallet(0).key();
    scenario
        .world
        .getNode(1)
        .postInput(
            node -> {
              for (int index = 0; index < 65; index++) {
                Call read = new Call.Read(wallet, new UUID(1, index), 0, 0);
                node.onCall(new LedgerCall(0, true, read), nonceAnswers::add);
              }
              Call cached = new Call.Read(wallet, null, 0, 10);
              node.onCall(new LedgerCall(0, true, cached), cachedAnswers::add);
            });
    scenario.simulation.runBlocks(0.5);

    assertThat(nonceAnswers.getFirst())
        .isInstanceOfSatisfying(
            Answer.Problem.class,
            problem -> assertThat(problem.code()).isEqualTo(ProblemCode.OVERLOADED));
    assertThat(cachedAnswers).singleElement().isInstanceOf(Answer.WalletPage.class);
  }

  /**
   * Each delivery fills an update and the leader's window, and each commit takes over 2 s. So the
   * last one waits for over a block, during which the operator provably omits it.
   */
  @Test
  void backlogOfEveryOtherLedgerDeposesNobody() {
    Scenario scenario = createSlowScenario(8, 20_000);
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    deliverBacklogBesideSlowDisk(scenario);
    scenario.simulation.runBlocks(1.2);
    assertThat(countFullUpdates(proposals)).isBetween(2L, 6L);
    scenario.simulation.runBlocks(0.8);
    assertThat(countFullUpdates(proposals)).isEqualTo(7);
    assertThat(events).doesNotContain("accusation", "leader_change");
  }

  @Test
  void longBacklogAccusesNoMemberWithASlowDisk() {
    Scenario scenario = createSlowScenario(22, 14_000);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    deliverBacklogBesideSlowDisk(scenario);
    scenario.simulation.runBlocks(4);
    assertThat(events).doesNotContain("accusation");
  }

  private static Scenario createSlowScenario(int ledgerCount, int entryMicros) {
    Scenario scenario =
        new Scenario(Topology.createTopology(ledgerCount, 3).withEncoding(false), 1);
    scenario
        .world
        .getNodes()
        .forEach(node -> node.setCpuCosts(CpuCosts.TYPICAL.withEntryMicros(entryMicros)));
    return scenario;
  }

  private static void deliverBacklogBesideSlowDisk(Scenario scenario) {
    scenario.faults.slowDisk(1, 1_600_000, 3);
    for (int source = 1; source < scenario.world.getLedgerCount(); source++) {
      PeerMessage deliver = new PeerMessage.Deliver(0, forgeLargeDelivery(scenario, source));
      for (int node : scenario.getEpoch().listParticipants()) {
        scenario.injectMessage(source, node, deliver);
      }
    }
  }

  private static long countFullUpdates(List<PeerMessage.Propose> proposals) {
    return proposals.stream()
        .filter(propose -> EntryChecks.isMostlyFull(propose.update().body().entries()))
        .map(propose -> propose.update().header().height())
        .distinct()
        .count();
  }

  /**
   * Returns 16 credits to a wallet that is not open, which take over half of an update. Real debits
   * would take 25,000 transfers for each, so the source's quorum signs them without executing any.
   */
  private static Entry.Delivery forgeLargeDelivery(Scenario scenario, int source) {
    EpochRecord epoch = scenario.world.getChain().getCurrentEpoch(source);
    scenario.simulation.getModel().recordCapture(epoch);
    PublicKey key = scenario.wallets.getAddress(0, Topology.WALLETS_PER_LEDGER).key();
    String memo = "m".repeat(LedgerLimits.MAX_ENTRY_BYTES / 31);
    List<ChannelMessage> messages = new ArrayList<>();
    Hash head = Hash.ZERO;
    for (int sequence = 1; sequence <= 16; sequence++) {
      messages.add(
          new ChannelMessage(
              sequence,
              0,
              new ChannelMessage.Credit(
                  key,
                  key,
                  new UUID(source, sequence),
                  1,
                  memo,
                  scenario.world.getChain().getHeight())));
      head = Hashing.combineHashes(head, Hashing.hashRecord(messages.getLast()));
    }
    Result.ChannelHead result = new Result.ChannelHead(0, messages.size(), head);
    Header header =
        new Header(
            source,
            epoch.epoch(),
            1000,
            Hash.ZERO,
            1,
            Hash.ZERO,
            result.computeHash(),
            Hash.ZERO,
            Hash.ZERO,
            new Totals(0, 0, 0, 0, 0, 0, 0),
            0);
    Attestation attestation = new Attestation(Attestation.Kind.PREVOTE, header.computeId());
    List<NodeSignature> signatures =
        epoch.listMembers().stream()
            .map(
                member ->
                    new NodeSignature(
                        member, scenario.world.getNode(member).getSigner().signRecord(attestation)))
            .toList();
    return new Entry.Delivery(
        messages,
        new ResultProof(
            result,
            new MerklePath(0, List.of()),
            new HeaderProof(List.of(), new QuorumProof.Certificate(header, signatures))));
  }

  private static Topology createTopology(int operatorCount) {
    return Topology.createTopology(operatorCount, 5).withEncoding(false);
  }

  /** Submits transfers once, from wallets that neither retry nor escalate. */
  private static void submitTransfers(Scenario scenario, int source, int destination, int count) {
    Address recipient = scenario.wallets.getAddress(destination, 1);
    for (int index = 0; index < count; index++) {
      SignedRequest request =
          scenario.wallets.signRequest(
              scenario.wallets.getAddress(source, index % Topology.WALLETS_PER_LEDGER),
              new Action.Transfer(recipient, 1, 10, LONG_MEMO),
              Limits.MAX_EXPIRY_BLOCKS / 2);
      scenario
          .world
          .getNode(source)
          .postInput(
              node ->
                  node.onCall(new LedgerCall(source, false, new Call.Submit(request)), _ -> {}));
    }
  }
}
