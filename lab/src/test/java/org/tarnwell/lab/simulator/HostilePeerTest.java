package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Records;
import org.tarnwell.lab.simulator.coalition.LeadingPolicy;
import org.tarnwell.lab.simulator.fault.FaultInjector;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.lab.simulator.traffic.SimulatedWallets;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.SnapshotManifest;

/** Misbehavior that leaves no evidence. Ledger 0 has operator 0 and members 1 to 5. */
final class HostilePeerTest {
  private static final double WHOLE_TEST_BLOCKS = 1000;

  private Simulation simulation = createSimulation(1);

  private static Simulation createSimulation(long seed) {
    Simulation created = new Simulation(Topology.createTopology(5), new SplittableRandom(seed));
    created.startSimulation();
    created.runBlocks(1.5);
    return created;
  }

  @Test
  void aMemberThatNoPeerHearsKeepsItsSeatByItsPresence() {
    dropMessages((sender, _, _) -> sender == 5);
    simulation.runBlocks(20);

    assertThat(simulation.getReachedPoints()).contains(CoveragePoint.REMOVAL_CANCELLED);
    assertThat(getEpoch().epoch()).isOne();
    assertThat(simulation.findReplica(0, 0).votingMemberCount()).isEqualTo(4);
  }

  /** The rewritten header is wrong too, but a member that executed it would say so instead. */
  @Test
  void membersDoNotExecuteAProposalThatPostponesTheUpgrade() {
    simulation = new Simulation(Topology.createTopology(5), new SplittableRandom(1));
    simulation.getModel().markByzantine(0, ledger -> ledger == 0);
    List<String> events = new ArrayList<>();
    simulation
        .getWorld()
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onLog(int node, String event, int ledger, String detail) {
                if (ledger == 0) {
                  events.add(event);
                }
              }
            });
    dropMessages(
        (sender, recipient, message) -> {
          if (sender != 0 || !(message instanceof PeerMessage.Propose propose)) {
            return false;
          }
          UpdateBody body = Records.withField(propose.update().body(), "upgradeFormat", 4);
          Header header =
              Records.withField(propose.update().header(), "bodyHash", body.computeHash());
          Signature signature =
              simulation
                  .getWorld()
                  .getNode(0)
                  .getSigner()
                  .signRecord(new Attestation(Attestation.Kind.PROPOSE, header.computeId()));
          sendMessage(
              0, recipient, new PeerMessage.Propose(0, new Update(header, signature, body), null));
          return true;
        });
    simulation.startSimulation();

    simulation.runUntil(
        "a refusal",
        3,
        () -> events.contains("block_mismatch") || events.contains("invalid_update"));
    assertThat(events).doesNotContain("invalid_update");
  }

  @Test
  void membersRotateASeatThatTheOperatorWouldKeep() {
    simulation.startCoalition(
        List.of(0),
        ledger -> ledger == 0,
        ScriptedLeader.createStrategy(0.2, 0, Set.of(LeadingPolicy.Omission.HANDOVER), null));
    simulation.getFaults().terminateNode(5);

    simulation.runUntil("member 5 to lose its seat", 22, () -> getEpoch().findSeat(5) == null);
    assertThat(simulation.getOutcomes()).isEmpty();
  }

  @Test
  void anOperatorThatLeadsWithoutHeartbeatsCostsNothing() {
    dropMessages((sender, _, message) -> sender == 0 && message instanceof PeerMessage.Status);
    simulation.runBlocks(8);

    awaitPayment(0.125);
    assertThat(getEpoch().epoch()).isOne();
  }

  @Test
  void unsignedVotesCountAsAStallAndEndInARedraw() {
    Stream.of(4, 5)
        .forEach(node -> simulation.getModel().markByzantine(node, ledger -> ledger == 0));
    dropMessages(
        (sender, _, message) ->
            (sender == 4 || sender == 5) && message instanceof PeerMessage.Certified);
    dropMessages(
        (sender, recipient, message) -> {
          if (sender < 4 || sender > 5 || !(message instanceof PeerMessage.Attest attest)) {
            return false;
          }
          // Member 5 sends nothing, since unsigned votes from both would still be unanimous.
          if (sender == 5) {
            return true;
          }
          Signature invalid = Signature.wrapArray(new byte[Signature.LENGTH]);
          sendMessage(
              sender,
              recipient,
              new PeerMessage.Attest(
                  0, new SignedAttestation(attest.attestation().attestation(), sender, invalid)));
          return true;
        });
    simulation.runUntil("a freeze", 3, () -> !simulation.getOutcomes().isEmpty());
    simulation.runUntil(
        "a quorum without both", 5, () -> !getEpoch().listMembers().containsAll(List.of(4, 5)));
    awaitPayment(1);
  }

  @Test
  void membersCannotStallANewEpochByIgnoringTheOperator() {
    dropMessages(
        (sender, _, message) ->
            (sender == 4 || sender == 5)
                && message instanceof PeerMessage.Status status
                && status.epoch() == 2);
    simulation.getFaults().terminateNode(3);
    simulation.runUntil("a rotation", 19, () -> getEpoch().epoch() == 2);
    awaitPayment(1);
  }

  private void awaitPayment(double timeoutBlocks) {
    SimulatedWallets wallets = simulation.getWallets();
    SimulatedRequest payment =
        wallets.sendPayment(wallets.getAddress(0, 0), wallets.getAddress(0, 1), 1);
    simulation.runUntil("a payment", timeoutBlocks, payment::isFinal);
  }

  @Test
  void aRollbackIsDetectedAfterTheEpochHasFrozen() {
    List<Report> reports = new ArrayList<>();
    dropMessages(
        (_, _, message) -> {
          if (message instanceof PeerMessage.Reports sent) {
            sent.reports().stream()
                .map(SignedReport::report)
                .filter(report -> report.member() == 1)
                .forEach(reports::add);
          }
          // This keeps the epoch frozen until member 1 has restarted.
          return message instanceof PeerMessage.Endorse;
        });
    FaultInjector faults = simulation.getFaults();
    FaultInjector.DiskImage oldDisk = faults.captureDisk(1);
    simulation.runBlocks(1);
    faults.crashNode(0, 6);
    faults.crashNode(2, 6);
    assertThat(faults.restoreDisk(oldDisk, false, 3)).isTrue();
    simulation.runUntil("a freeze", 3, () -> getEpoch().state() == EpochRecord.State.FROZEN);
    simulation.runUntil("the restart of member 1", 3, simulation.getWorld().getNode(1)::isRunning);
    simulation.runUntil("the report of member 1", 0.25, () -> !reports.isEmpty());
    assertThat(reports.getFirst().recovered()).isTrue();
  }

  @Test
  void aSnapshotThatNeitherACertificateNorTheChainProvesIsRefused() {
    // Enough updates for a snapshot past the genesis.
    simulation.runBlocks(50);
    int[] tamperedCount = {0};
    int[] fetchCount = {0};
    dropMessages(
        (sender, recipient, message) -> {
          if (sender == 1 && message instanceof PeerMessage.FetchHistory) {
            fetchCount[0]++;
          }
          if (!(message instanceof PeerMessage.SnapshotChunk chunk)
              || chunk.manifest().proof() == null) {
            return false;
          }
          tamperedCount[0]++;
          SnapshotManifest manifest = new SnapshotManifest(chunk.manifest().header(), null, 1);
          sendMessage(
              sender, recipient, new PeerMessage.SnapshotChunk(0, manifest, 0, chunk.data()));
          return true;
        });
    assertThat(simulation.getFaults().wipeDisk(1, 0.1)).isTrue();
    simulation.runBlocks(0.8);
    assertThat(tamperedCount[0]).isPositive();
    assertThat(fetchCount[0]).as("backfill requests, which follow an installed snapshot").isZero();
  }

  /** Otherwise one message could cost a signature check for each of 200,000 forged blocks. */
  @Test
  void relayedBlocksAfterAForgedOneAreIgnored() {
    World world = simulation.getWorld();
    FaultInjector faults = simulation.getFaults();
    long height = world.getNode(1).findStatus().chainHeight();
    int[] tamperedCount = {0};
    world.getNetwork().getLink(world.getNetwork().getChainEndpoint(), 1).addBlock(1);
    faults.dropMessages(
        "scripted",
        (sender, recipient, message) -> {
          if (recipient != 1 || !(message instanceof PeerMessage.Blocks relayed)) {
            return false;
          }
          tamperedCount[0]++;
          Signature invalid = Signature.wrapArray(new byte[Signature.LENGTH]);
          List<SignedBlock> blocks = new ArrayList<>(relayed.blocks());
          blocks.addFirst(new SignedBlock(blocks.getFirst().block(), invalid));
          sendMessage(sender, recipient, new PeerMessage.Blocks(-1, blocks));
          return true;
        },
        WHOLE_TEST_BLOCKS);
    simulation.runBlocks(1.5);
    assertThat(tamperedCount[0]).isPositive();
    assertThat(world.getNode(1).findStatus().chainHeight()).isEqualTo(height);
  }

  @Test
  void aSnapshotWithoutChunksIsRefused() {
    int[] tamperedCount = {0};
    dropMessages(
        (sender, recipient, message) -> {
          if (!(message instanceof PeerMessage.SnapshotChunk chunk) || tamperedCount[0]++ > 0) {
            return false;
          }
          SnapshotManifest manifest =
              new SnapshotManifest(chunk.manifest().header(), chunk.manifest().proof(), 0);
          sendMessage(
              sender, recipient, new PeerMessage.SnapshotChunk(0, manifest, 0, chunk.data()));
          return true;
        });
    assertThat(simulation.getFaults().wipeDisk(1, 0.1)).isTrue();
    simulation.runBlocks(0.8);
    assertThat(tamperedCount[0]).isPositive();
    simulation.getFaults().crashNode(1, 0.1);
    simulation.runBlocks(1);
    simulation.finishSimulation();
  }

  @Test
  void aFloodOfFetchRequestsIsCutOff() {
    int[] responseCount = {0};
    dropMessages(
        (sender, recipient, message) ->
            sender == 1
                && recipient == 5
                && message instanceof PeerMessage.Updates
                && ++responseCount[0] > 0);
    for (int index = 0; index < 5000; index++) {
      sendMessage(5, 1, new PeerMessage.FetchUpdates(0, 1));
    }
    simulation.runBlocks(0.2);
    assertThat(responseCount[0]).isBetween(1, 1024);
  }

  @Test
  void aMemberForwardsNoMoreThanTheOperatorAccepts() {
    int[] forwardedCount = {0};
    dropMessages(
        (_, _, message) -> {
          forwardedCount[0] +=
              message instanceof PeerMessage.Forward forward ? forward.nonces().size() : 0;
          return false;
        });
    PublicKey wallet = simulation.getWallets().getAddress(0, 0).key();
    for (int index = 0; index < 1000; index++) {
      sendCall(1, true, new Call.Read(wallet, new UUID(0, index), 0, 0));
      simulation.runBlocks(0.0001);
    }
    assertThat(forwardedCount[0]).isBetween(64, 256);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aReusedIdDoesNotMakeMembersAccuse(long seed) {
    simulation = createSimulation(seed);
    int[] accusationCount = {0};
    dropMessages(
        (_, _, message) -> message instanceof PeerMessage.Accuse && ++accusationCount[0] < 0);
    simulation.runBlocks(0.49);
    simulation
        .getFaults()
        .dropMessages("forwards", (_, _, message) -> message instanceof PeerMessage.Forward, 0.1);
    long chainHeight = simulation.getWorld().getChain().getHeight();
    for (int member = 1; member <= 5; member++) {
      sendCall(member, true, createOverdraft(chainHeight + 30));
    }
    simulation.runBlocks(0.002);
    sendCall(0, false, createOverdraft(chainHeight));
    simulation.runBlocks(3);
    assertThat(accusationCount[0]).isZero();
  }

  /** Returns a request that is committed as a rejection, always with the same id. */
  private Call createOverdraft(long expiry) {
    SimulatedWallets wallets = simulation.getWallets();
    Action action =
        new Action.Transfer(wallets.getAddress(0, 1), 2 * Topology.OPENING_BALANCE, 10, "");
    Request request = new Request(wallets.getAddress(0, 0), new UUID(1, 1), expiry, action);
    return new Call.Submit(
        new SignedRequest(
            request, simulation.getWorld().createWalletSigner(0, 0).signRecord(request)));
  }

  private EpochRecord getEpoch() {
    return simulation.getWorld().getChain().getCurrentEpoch(0);
  }

  /** Shows filter every message of ledger 0, and drops those that it matches. */
  private void dropMessages(SimulatedNetwork.MessageFilter filter) {
    simulation
        .getFaults()
        .dropMessages(
            "scripted",
            (sender, recipient, message) ->
                message.ledger() == 0 && filter.matchesMessage(sender, recipient, message),
            WHOLE_TEST_BLOCKS);
  }

  private void sendMessage(int sender, int recipient, PeerMessage message) {
    World world = simulation.getWorld();
    world
        .getLoop()
        .scheduleTask(
            0,
            () -> world.getNode(recipient).postInput(node -> node.onPeerMessage(sender, message)));
  }

  private void sendCall(int recipient, boolean escalate, Call call) {
    simulation
        .getWorld()
        .getNode(recipient)
        .postInput(node -> node.onCall(new LedgerCall(0, escalate, call), _ -> {}));
  }
}
