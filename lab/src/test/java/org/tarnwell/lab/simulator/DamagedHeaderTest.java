package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.Table;

/**
 * Only a read that tolerates damage starts a repair. Any other makes a real node drop its store.
 */
class DamagedHeaderTest {
  static void sendPaymentsPastASnapshot(Scenario scenario) {
    for (int index = 0; index < 600; index++) {
      scenario.wallets.sendPayment(
          scenario.wallets.getAddress(0, 1), scenario.wallets.getAddress(0, 2), 1);
      scenario.simulation.runBlocks(0.005);
    }
  }

  /** The operator checks whether that certificate is a handover that the member has missed. */
  @Test
  void damagedCertificateAtTheHeadOfALaggingMemberStartsARepair() {
    Scenario scenario = new Scenario(5, 1);
    scenario.awaitOutcome(scenario.payLocally(), 5);
    scenario.simulation.runBlocks(1);
    scenario.dropMessages(
        (_, recipient, message) ->
            recipient == 5
                && !(message instanceof PeerMessage.Propose)
                && !(message instanceof PeerMessage.Status));
    scenario.awaitOutcome(scenario.payLocally(), 5);
    scenario.simulation.runBlocks(0.1);
    scenario.dropMessages(
        (_, recipient, message) -> recipient == 5 && message instanceof PeerMessage.Propose);
    long height = scenario.getReplica(5).headHeight();
    assertThat(scenario.getReplica(5).certifiedHeight()).isLessThan(height);
    scenario.awaitOutcome(scenario.payLocally(), 5);
    // Only an archived certificate can be damaged by itself.
    SimulatedDisk disk = scenario.world.getNode(0).getDisk();
    LedgerLog log = new LedgerLog(disk, 0);
    log.addCertificate(Objects.requireNonNull(log.findCertificate(height)));
    disk.deleteKey(Table.RECENT_CERTIFICATE.createKey(0, height));
    disk.getDamagedKeys().add(Bytes.wrapArray(Table.CERTIFICATE.createKey(0, height)));
    var fetches = scenario.recordMessages(PeerMessage.FetchHistory.class);

    scenario.freezeLedger(0);
    scenario.simulation.runBlocks(8);

    assertThat(fetches).contains(new PeerMessage.FetchHistory(0, height));
  }

  /** At every tick, the member looks up the outcome of each request that it has forwarded. */
  @Test
  void damagedResultOfAnEscalatedRequestIsRepaired() {
    Scenario scenario = new Scenario(3, 1);
    SimulatedNode member = scenario.world.getNode(2);
    Set<Bytes> damagedKeys = member.getDisk().getDamagedKeys();
    var fetches = scenario.recordMessages(PeerMessage.FetchHistory.class);
    // The answer to the call would cache the result, so the member gets no certificate.
    scenario.dropMessages(
        (_, recipient, message) ->
            recipient == 2
                && !(message instanceof PeerMessage.Propose)
                && !(message instanceof PeerMessage.Status)
                && !(message instanceof PeerMessage.Echo)
                && !(message instanceof PeerMessage.History));
    Call submit = new Call.Submit(ForgottenIdTest.signPayment(scenario));
    member.receiveCall(new LedgerCall(0, true, submit), _ -> {});
    var proposals = scenario.recordMessages(PeerMessage.Propose.class);
    Set<Long> damagedHeights = new HashSet<>();
    SimulationObserver damageBeforeNextTick =
        new SimulationObserver() {
          @Override
          public void onSend(int sender, int recipient, PeerMessage message) {
            if (sender == 2
                && message.ledger() == 0
                && Scenario.isCosignature(message)
                && !proposals.isEmpty()) {
              Update update = proposals.getLast().update();
              long height = update.header().height();
              if (update.body().entries().stream().anyMatch(Entry.Submission.class::isInstance)
                  && damagedHeights.add(height)) {
                damagedKeys.add(createResultKey(height));
              }
            }
          }
        };
    scenario.world.getObservers().add(damageBeforeNextTick);

    scenario.simulation.runBlocks(0.5);

    assertThat(damagedHeights).hasSize(1);
    assertThat(fetches).map(PeerMessage.FetchHistory::throughHeight).containsAll(damagedHeights);
    assertThat(damagedKeys).isEmpty();
  }

  private static Bytes createResultKey(long height) {
    return Bytes.wrapArray(
        Table.RESULT_BLOCK
            .beginKey(0, Long.BYTES + Integer.BYTES)
            .putLong(height)
            .putInt(0)
            .array());
  }

  private static Scenario createUnrecordedHandover() {
    Scenario scenario = new Scenario(Topology.createTopology(12, 5), 1);
    World world = scenario.world;
    world.getNodes().forEach(node -> scenario.simulation.getModel().markImpaired(node.getId()));
    world.getNode(5).killNode();
    scenario.simulation.runUntil(
        "a pending epoch", 15, () -> world.getChain().getLedger(0).pendingEpoch() != 0);
    world.getNodes().forEach(node -> Scenario.preventTopUps(world, node.getId()));
    scenario.simulation.runUntil(
        "an update of epoch=2", 5, () -> scenario.getCommittedHead().epoch() == 2);
    scenario.simulation.runBlocks(2);
    return scenario;
  }

  /** The handover is also the proof in the EPOCH_STATE of each participant of epoch 1. */
  @Test
  void handoverReachesTheChainAlthoughNoSearchSucceeds() {
    Scenario scenario = createUnrecordedHandover();
    World world = scenario.world;
    LedgerLog log = new LedgerLog(world.getNode(1).getDisk(), 0);
    long height = Objects.requireNonNull(log.findHandover()).header().height();
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.History);
    for (SimulatedNode node : world.getNodes()) {
      node.killNode();
      node.getDisk().deleteKey(Table.HANDOVER.createKey(0));
      node.getDisk().getDamagedKeys().add(Bytes.wrapArray(Table.CERTIFICATE.createKey(0, height)));
    }
    scenario.simulation.runBlocks(1);
    assertThat(scenario.getEpoch().epoch()).isEqualTo(1);

    for (SimulatedNode node : world.getNodes()) {
      if (node.getId() != 5) {
        world
            .getNetwork()
            .getLink(node.getId(), world.getNetwork().getChainEndpoint())
            .addBlock(-1);
        node.startNode();
      }
    }
    scenario.simulation.runBlocks(3);

    assertThat(scenario.getEpoch().epoch()).isEqualTo(2);
    assertThat(world.getNodes())
        .allMatch(node -> new LedgerLog(node.getDisk(), 0).findHandover() == null)
        .noneMatch(node -> node.getDisk().getDamagedKeys().isEmpty());
  }

  /** Without a HANDOVER row, a node searches its certificates for the unrecorded handover. */
  @Test
  void damagedCertificateInTheSearchForAHandoverStartsARepair() {
    Scenario scenario = createUnrecordedHandover();
    World world = scenario.world;
    SimulatedDisk disk = world.getNode(1).getDisk();
    long height = Objects.requireNonNull(new LedgerLog(disk, 0).findHandover()).header().height();
    var fetches = scenario.recordMessages(PeerMessage.FetchHistory.class);

    disk.deleteKey(Table.HANDOVER.createKey(0));
    disk.getDamagedKeys().add(Bytes.wrapArray(Table.CERTIFICATE.createKey(0, height)));
    scenario.simulation.runBlocks(2);

    assertThat(scenario.getEpoch().epoch()).isEqualTo(1);
    assertThat(fetches).contains(new PeerMessage.FetchHistory(0, height));
    assertThat(disk.getDamagedKeys()).isEmpty();
  }

  @Test
  void historyWithAnUnservedUpdateIsIncomplete() {
    Scenario scenario = new Scenario(3, 1);
    scenario.awaitOutcome(scenario.payLocally(), 5);
    long lostHeight = scenario.getCommittedHead().height();
    sendPaymentsPastASnapshot(scenario);
    for (SimulatedNode node : scenario.world.getNodes()) {
      scenario.simulation.getModel().markImpaired(node.getId());
      node.getDisk().deleteKey(Table.BODY.createKey(0, lostHeight));
    }
    SimulatedNode member = scenario.world.getNode(1);
    member.killNode();
    member.replaceDisk(new SimulatedDisk(), false);
    scenario.simulation.runBlocks(0.1);
    member.startNode();
    scenario.simulation.runBlocks(8);

    assertThat(scenario.getReplica(1).backfillHeight()).isEqualTo(lostHeight);
    assertThat(scenario.getReplica(0).backfillHeight()).isEqualTo(lostHeight);
  }

  /** Only node 0 gets the wiped member's requests. */
  @Test
  void unservedUpdateIsRepaired() {
    Scenario scenario = new Scenario(3, 1);
    scenario.awaitOutcome(scenario.payLocally(), 5);
    long damagedHeight = scenario.getCommittedHead().height();
    sendPaymentsPastASnapshot(scenario);
    SimulatedDisk disk = scenario.world.getNode(0).getDisk();
    byte[] key = Table.BODY.createKey(0, damagedHeight);
    byte[] body = Objects.requireNonNull(disk.getValue(key));
    disk.deleteKey(key);
    disk.getDamagedKeys().add(Bytes.wrapArray(key));
    scenario.dropMessages(
        (sender, recipient, message) ->
            sender == 1 && recipient != 0 && message instanceof PeerMessage.FetchHistory);
    scenario.simulation.getModel().markImpaired(1);
    SimulatedNode member = scenario.world.getNode(1);
    member.killNode();
    member.replaceDisk(new SimulatedDisk(), false);
    scenario.simulation.runBlocks(0.1);
    member.startNode();
    scenario.simulation.runBlocks(8);

    assertThat(disk.getDamagedKeys()).isEmpty();
    assertThat(disk.getValue(key)).isEqualTo(body);
    assertThat(scenario.getReplica(0).backfillHeight()).isZero();
    assertThat(scenario.getReplica(1).backfillHeight()).isZero();
  }

  /** A node reads that header with every block. */
  @Test
  void damagedStartOfTheCurrentEpochIsRepaired() {
    Scenario scenario = new Scenario(3, 1);
    scenario.awaitOutcome(scenario.payLocally(), 5);
    scenario.freezeLedger(0);
    scenario.simulation.runUntil("the next epoch", 10, () -> scenario.getEpoch().epoch() > 1);
    sendPaymentsPastASnapshot(scenario);
    long startHeight = Objects.requireNonNull(scenario.getEpoch().start()).height();
    Set<Bytes> damagedKeys = scenario.world.getNode(0).getDisk().getDamagedKeys();

    damagedKeys.add(Bytes.wrapArray(Table.HEADER.createKey(0, startHeight)));
    scenario.simulation.runBlocks(3);

    assertThat(damagedKeys).isEmpty();
    scenario.finishScenario();
  }
}
