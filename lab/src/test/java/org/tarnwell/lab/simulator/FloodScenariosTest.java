package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.Interceptor;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;

/** Input that costs its sender little and its recipient much. Node 1 is a member of ledger 0. */
class FloodScenariosTest {
  private static final Signature FORGED = Signature.wrapArray(new byte[Signature.LENGTH]);

  /**
   * The transport charges a peer only for the event of its message, and the signature checks of a
   * proposal run later. These proposals have unknown parents, so they are no evidence.
   */
  @Test
  void proposalsOfAnotherLedgersLeaderQueueBoundedChecks() {
    Scenario scenario = new Scenario(Topology.createTopology(5).withEncoding(false), 1);
    SimulatedNode victim = scenario.world.getNode(1);
    scenario.simulation.getModel().markByzantine(0, ledger -> ledger == 0);
    victim.setCpuCosts(CpuCosts.TYPICAL);
    List<PeerMessage> proposals = createProposals(scenario, 300, Limits.MAX_UPDATE_ENTRIES);
    long queuedCheckCount = countChecks(scenario, proposals);
    SimulatedRequest payment =
        scenario.wallets.sendPayment(scenario.getWallet(1), scenario.wallets.getAddress(1, 1), 1);
    scenario.simulation.runBlocks(0.5);

    assertThat(queuedCheckCount)
        .isBetween((long) Limits.MAX_UPDATE_ENTRIES, 13L * Limits.MAX_UPDATE_ENTRIES);
    assertThat(payment.getState()).isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(scenario.simulation.findReplica(1, 1).leader()).isEqualTo(1);
    scenario.finishScenario();
  }

  /** Each body has over 16 MiB, and stays in memory while it is held or at the verifier. */
  @Test
  void largeProposalsAreHeldAndCheckedWithinAByteLimit() {
    Scenario scenario = new Scenario(Topology.createTopology(5).withEncoding(false), 1);
    scenario.simulation.getModel().markByzantine(0, ledger -> ledger == 0);
    scenario.world.getNode(1).setCpuCosts(CpuCosts.TYPICAL);
    // Node 0 runs honest code, which would stop leading if a heartbeat showed it these signatures.
    scenario.dropMessages((sender, recipient, _) -> sender == 1 && recipient == 0);
    int entryCount = 120_000;
    List<PeerMessage> proposals = createProposals(scenario, 4, entryCount);
    assertThat(countChecks(scenario, proposals)).isBetween((long) entryCount, 2L * entryCount - 1);

    // A repeated proposal is checked again only if it was dropped.
    scenario.simulation.runBlocks(0.7);
    assertThat(countChecks(scenario, List.of(proposals.getFirst())))
        .isGreaterThanOrEqualTo(entryCount);
  }

  /** Returns proposals of node 0 with one body of forged requests, and distinct unknown parents. */
  private static List<PeerMessage> createProposals(
      Scenario scenario, int proposalCount, int entryCount) {
    UpdateBody body =
        new UpdateBody(
            IntStream.range(0, entryCount)
                .<Entry>mapToObj(
                    index ->
                        new Entry.Submission(
                            new SignedRequest(createRequest(scenario, index), FORGED)))
                .toList(),
            List.of(),
            Hash.ZERO);
    Hash bodyHash = Hashing.hashRecord(body);
    SimulatedNode leader = scenario.world.getNode(0);
    Header head = Objects.requireNonNull(Objects.requireNonNull(leader.copyLedger(0)).getHead());
    List<PeerMessage> proposals = new ArrayList<>();
    for (int index = 0; index < proposalCount; index++) {
      Header header =
          new Header(
              0,
              head.epoch(),
              head.height() + 50,
              Hashing.hashBytes(ByteBuffer.allocate(Integer.BYTES).putInt(index).array()),
              head.chainHeight(),
              bodyHash,
              Hash.ZERO,
              Hash.ZERO,
              Hash.ZERO,
              head.totals(),
              0,
              scenario.world.getEpochMillis());
      Signature signature =
          leader
              .getSigner()
              .signRecord(new Attestation(Attestation.Kind.PROPOSE, header.computeId()));
      proposals.add(new PeerMessage.Propose(0, new Update(header, signature, body), null));
    }
    return proposals;
  }

  /** Returns the signature checks that node 1 runs or queues when node 0 sends it messages. */
  private static long countChecks(Scenario scenario, List<PeerMessage> messages) {
    SimulatedNode recipient = scenario.world.getNode(1);
    List<Long> checkCounts = new ArrayList<>();
    recipient.postInput(
        node -> {
          long initialCount = recipient.getSignatureCheckCount();
          messages.forEach(message -> node.onPeerMessage(0, message));
          checkCounts.add(recipient.getSignatureCheckCount() - initialCount);
        });
    scenario.simulation.runUntil("the messages' event", 0.1, () -> !checkCounts.isEmpty());
    return checkCounts.getFirst();
  }

  /** The flood has 30,000 submissions a second, of the 50,000 that one address may send. */
  @Test
  void forgedSubmissionsFromOneClientGetNoOtherRefused() {
    Scenario scenario = new Scenario(Topology.createTopology(5).withEncoding(false), 1);
    SimulatedNode leader = scenario.world.getNode(0);
    leader.setCpuCosts(new CpuCosts(0, CpuCosts.TYPICAL.signatureMicros(), 0));
    List<Answer> answers = new ArrayList<>();
    for (int step = 0; step < 100; step++) {
      for (int index = 0; index < 300; index++) {
        Call forged = new Call.Submit(new SignedRequest(createRequest(scenario, index), FORGED));
        leader.receiveCall("flooder", new LedgerCall(0, false, forged), _ -> {});
      }
      Request request = createRequest(scenario, -1 - step);
      Signature signature = scenario.world.createWalletSigner(0, 0).signRecord(request);
      submitRequest(leader, new SignedRequest(request, signature), answers::add);
      scenario.simulation.runBlocks(0.001);
    }
    scenario.simulation.runBlocks(0.5);
    assertThat(answers).hasSize(100).hasAtLeastOneElementOfType(Answer.Outcome.class);
    List<Answer> problems = answers.stream().filter(Answer.Problem.class::isInstance).toList();

    assertThat(problems).isEmpty();
  }

  /** Peers without a ledger claim a higher chain height in each tick, and send no block. */
  @Test
  void falseChainHeightsDoNotDelayRelayedBlocks() {
    assertThat(measureLagBlocks(0)).isLessThanOrEqualTo(1);
    assertThat(measureLagBlocks(100)).isLessThanOrEqualTo(2);
  }

  /** Returns the largest lag of node 1, which cannot reach the chain. */
  private static long measureLagBlocks(int liarCount) {
    Scenario scenario = new Scenario(Topology.createTopology(5).withEncoding(false), 1);
    List<PeerMessage.Status> statuses = scenario.recordMessages(PeerMessage.Status.class);
    scenario.simulation.runUntil("a heartbeat", 1, () -> !statuses.isEmpty());
    PeerMessage.Status real = statuses.getFirst();
    PeerMessage claim =
        new PeerMessage.Status(
            -1,
            real.epoch(),
            real.incarnation(),
            real.echo(),
            Long.MAX_VALUE,
            real.head(),
            real.certifiedHeight(),
            true,
            false,
            true,
            true,
            real.capacity(),
            0,
            real.timing(),
            null,
            null);
    int firstLiar = scenario.world.getNodes().size();
    scenario.world.getNode(1).setInterceptor(new KnownPeersOnly(scenario.world));
    scenario.faults.partitionNetwork(
        List.of(1), List.of(scenario.world.getNetwork().getChainEndpoint()), Scenario.UNTIL_HEALED);
    long maxLagBlocks = 0;
    for (int step = 0; step < 120; step++) {
      for (int liar = firstLiar; liar < firstLiar + liarCount; liar++) {
        scenario.injectMessage(liar, 1, claim);
      }
      scenario.simulation.runBlocks(0.1);
      long height = Objects.requireNonNull(scenario.world.getNode(1).findStatus()).chainHeight();
      maxLagBlocks = Math.max(maxLagBlocks, scenario.world.getChain().getHeight() - height);
    }
    return maxLagBlocks;
  }

  /** Discards the messages to peers that the simulation does not run. */
  private record KnownPeersOnly(World world) implements Interceptor {
    @Override
    public void sendOutbound(int sender, int recipient, PeerMessage message) {
      if (recipient < world.getNodes().size()) {
        world.getNetwork().sendMessage(sender, recipient, message);
      }
    }

    @Override
    public PeerMessage filterInbound(int sender, int recipient, PeerMessage message) {
      return message;
    }

    @Override
    public void submitTransaction(int sender, Transaction transaction) {
      world.getChain().submitFromNode(sender, transaction);
    }

    @Override
    public void onCall(int node, LedgerCall call) {
      // The production code serves the call.
    }
  }

  private static Request createRequest(Scenario scenario, int index) {
    return new Request(
        scenario.getWallet(0),
        new UUID(7, index),
        scenario.world.getChain().getHeight() + 30,
        new Action.Transfer(scenario.wallets.getAddress(0, 1), 1, 10, ""));
  }

  private static void submitRequest(
      SimulatedNode node, SignedRequest signed, Consumer<Answer> reply) {
    node.receiveCall(new LedgerCall(0, false, new Call.Submit(signed)), reply);
  }
}
