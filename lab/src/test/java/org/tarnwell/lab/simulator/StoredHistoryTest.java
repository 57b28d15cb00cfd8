package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.Table;

/** What a replica keeps of committed updates. The quorum of 5 has no spare operator. */
class StoredHistoryTest {
  private final Scenario scenario = new Scenario(Topology.createTopology(6, 5), 1);

  private SimulatedDisk getDisk(int node) {
    return scenario.world.getNode(node).getDisk();
  }

  private List<Update> listUpdates(int node, long fromHeight) {
    LedgerLog log = new LedgerLog(getDisk(node), 0);
    return log.listUpdates(fromHeight, log.getState().headHeight(), Integer.MAX_VALUE);
  }

  /** Returns the height of an update of ledger 0 that credits a payment from ledger 1. */
  private long receivePayment() {
    long fromHeight = scenario.getCommittedHead().height() + 1;
    scenario.awaitOutcome(scenario.sendPayment(1, 0, 100), 2);
    return listUpdates(0, fromHeight).stream()
        .filter(update -> !update.body().getEvidence().proofs().isEmpty())
        .findFirst()
        .orElseThrow()
        .header()
        .height();
  }

  @Test
  void everyTrimmedUpdateHasAShortProofAndReplaysAfterARestart() {
    long creditHeight = receivePayment();
    Update whole = listUpdates(0, creditHeight).getFirst();
    assertThat(whole.hasMatchingBody()).isTrue();
    scenario.simulation.runBlocks(1);
    assertThat(listUpdates(0, creditHeight).getFirst())
        .isEqualTo(whole.trimEvidence())
        .isNotEqualTo(whole);
    scenario.faults.crashNode(0, 0.2);
    scenario.simulation.runBlocks(30);

    LedgerLog log = new LedgerLog(getDisk(0), 0);
    long certifiedHeight = log.getState().certifiedHeight();
    assertThat(log.listCertificates(1, certifiedHeight, 1000))
        .hasSizeLessThan((int) certifiedHeight / 8);
    for (long height = 1; height <= certifiedHeight; height++) {
      assertThat(Objects.requireNonNull(log.findHeaderProof(height)).ancestors())
          .hasSizeLessThan(40);
    }
    scenario.finishScenario();
  }

  @Test
  void evidenceStaysWhileAMemberIsAbsent() {
    scenario.faults.killNode(1, Limits.ENDED_EPOCH_BLOCKS - 2);
    scenario.simulation.runBlocks(0.5);
    long height = scenario.getCommittedHead().height();
    scenario.simulation.runBlocks(Limits.ENDED_EPOCH_BLOCKS - 3);
    assertThat(listUpdates(0, height)).noneMatch(Update::isTrimmed);
    scenario.simulation.runUntil(
        "a trimmed update", 10, () -> listUpdates(0, height).getFirst().isTrimmed());
    scenario.finishScenario();
  }

  /** An operator that does not lead may hold a conflicting proposal of the member that does. */
  @Test
  void signatureStaysUntilAnOperatorWithoutASeatHasTheUpdate() {
    scenario.faults.killNode(0, 3);
    scenario.simulation.runBlocks(1);
    long height = scenario.getCommittedHead().height();
    scenario.simulation.runBlocks(1.5);
    assertThat(listUpdates(1, height).getFirst().isTrimmed()).isTrue();
    assertThat(getSignature(1, height)).isNotEqualTo(Update.NO_SIGNATURE);

    scenario.simulation.runBlocks(3);

    assertThat(getSignature(1, height)).isEqualTo(Update.NO_SIGNATURE);
    assertThat(getDisk(1).listRows(Table.EVIDENCE.createKey(0, 1), Table.EVIDENCE.createKey(1)))
        .hasSizeLessThan(5);
  }

  private Signature getSignature(int node, long height) {
    return Objects.requireNonNull(new LedgerLog(getDisk(node), 0).findHeader(height)).signature();
  }

  /** The operator has no seat, so the certificates are unanimous without it. */
  @Test
  void laggingReplicaExecutesTrimmedUpdates() {
    scenario.faults.killNode(0, 3);
    scenario.simulation.runBlocks(1);
    scenario.awaitOutcome(scenario.sendPayment(1, 0, 100), 1);
    List<PeerMessage.Updates> pages = scenario.recordMessages(PeerMessage.Updates.class);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    long height = scenario.getCommittedHead().height();
    scenario.simulation.runBlocks(4);

    assertThat(pages)
        .flatMap(PeerMessage.Updates::updates)
        .anyMatch(update -> update.body().isPruned());
    assertThat(events).doesNotContain("snapshot_installed", "invalid_update");
    assertThat(scenario.getReplica(0).certifiedHeight()).isGreaterThan(height);
    scenario.finishScenario();
  }

  @Test
  void trimmedCopyOfAnUncommittedProposalIsIgnored() {
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.Propose);
    scenario.simulation.runBlocks(0.02);
    proposals.clear();
    scenario.simulation.runUntil("a proposal", 1, () -> !proposals.isEmpty());
    Update update = proposals.getFirst().update();

    scenario.injectMessage(0, 1, new PeerMessage.Propose(0, update.trimEvidence(), null));
    scenario.simulation.runBlocks(0.01);
    assertThat(scenario.getReplica(1).headHeight()).isLessThan(update.header().height());

    scenario.injectMessage(0, 1, new PeerMessage.Propose(0, update, null));
    scenario.simulation.runBlocks(0.01);
    assertThat(scenario.getReplica(1).headHeight()).isEqualTo(update.header().height());
  }

  @Test
  void damageIsRepairedWithoutARead() {
    long creditHeight = receivePayment();
    scenario.simulation.runBlocks(40);
    SimulatedDisk disk = getDisk(2);
    disk.getDamagedKeys().add(Bytes.wrapArray(Table.BODY.createKey(0, creditHeight)));
    scenario.simulation.runBlocks(5);
    assertThat(disk.getDamagedKeys()).isNotEmpty();

    scenario.simulation.runUntil("the repair", 100, () -> disk.getDamagedKeys().isEmpty());
    scenario.finishScenario();
  }
}
