package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.HistoryStatement;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.Table;

/** What a node stores of a ledger that it has left. Node 1 leaves ledger 0. */
class FormerMemberDiskTest {
  private final Scenario scenario = new Scenario(Topology.createTopology(8, 3), 1);
  private long paymentHeight;

  private void redrawSeat() {
    scenario.awaitOutcome(scenario.payLocally(), 1);
    paymentHeight = scenario.getCommittedHead().height();
    scenario.faults.killNode(1, 15);
    scenario.simulation.runUntil("a redrawn seat", 15, () -> !scenario.listMembers().contains(1));
  }

  private SimulatedDisk getDisk(int node) {
    return scenario.world.getNode(node).getDisk();
  }

  private boolean isStored() {
    return new LedgerLog(getDisk(1), 0).findUpdate(paymentHeight) != null;
  }

  @Test
  void formerMemberDeletesALogThatTheQuorumHolds() {
    redrawSeat();
    scenario.simulation.runBlocks(Limits.ENDED_EPOCH_BLOCKS - 2);
    assertThat(isStored()).as("while the chain accepts evidence").isTrue();
    scenario.simulation.runBlocks(17);

    assertThat(scenario.getEpoch().listParticipants()).doesNotContain(1);
    assertThat(Objects.requireNonNull(scenario.world.getNode(1).findStatus()).formerReplicas())
        .isEmpty();
    assertThat(scenario.listMembers())
        .allMatch(member -> scenario.getReplica(member).backfillHeight() == 0);
    assertThat(Table.LEDGER_TABLES)
        .allMatch(
            table -> getDisk(1).scanRange(table.createKey(0), table.createKey(1), 1).isEmpty());
    scenario.finishScenario();
  }

  @Test
  void memberWithoutTheHistoryPreventsTheDeletion() {
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.History);
    redrawSeat();
    scenario.simulation.runBlocks(45);
    assertThat(isStored()).isTrue();

    scenario.world.getNetwork().getDropFilters().remove(filter);
    scenario.simulation.runUntil("the deletion", 10, () -> !isStored());
    scenario.finishScenario();
  }

  @Test
  void formerMemberWithoutItsNewestCertificateKeepsTheLog() {
    redrawSeat();
    scenario.simulation.runBlocks(20);
    SimulatedDisk disk = getDisk(1);
    for (Table table : List.of(Table.CERTIFICATE, Table.RECENT_CERTIFICATE)) {
      disk.scanRange(table.createKey(0), table.createKey(1), Integer.MAX_VALUE)
          .forEach(row -> disk.deleteKey(row.key().getArray()));
    }
    scenario.simulation.runBlocks(25);

    assertThat(isStored()).isTrue();
  }

  /** No client reads the update, so only the member's own pass finds the damage. */
  @Test
  void damagedCopyIsRepairedBeforeTheDeletion() {
    redrawSeat();
    scenario.simulation.runBlocks(20);
    SimulatedDisk member = getDisk(scenario.listMembers().getFirst());
    member.getDamagedKeys().add(Bytes.wrapArray(Table.BODY.createKey(0, paymentHeight)));

    scenario.simulation.runUntil("the repair", 25, () -> member.getDamagedKeys().isEmpty());
    assertThat(isStored()).isTrue();
    scenario.simulation.runUntil("the deletion", 110, () -> !isStored());
    scenario.finishScenario();
  }

  /** The members' passes have ended before the damage, and the former member has the last copy. */
  @Test
  void damageThatAnAuditMetPreventsTheDeletion() {
    List<PeerMessage.ConfirmHistory> requests =
        scenario.recordMessages(PeerMessage.ConfirmHistory.class);
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.HistoryHeld);
    redrawSeat();
    scenario.simulation.runBlocks(45);
    assertThat(requests).isNotEmpty();
    List<Integer> participants = scenario.getEpoch().listParticipants();
    List<Answer> answers = new ArrayList<>();
    for (int node : participants) {
      getDisk(node).getDamagedKeys().add(Bytes.wrapArray(Table.BODY.createKey(0, paymentHeight)));
      scenario
          .world
          .getNode(node)
          .receiveCall(new LedgerCall(0, false, new Call.GetUpdates(paymentHeight)), answers::add);
    }
    scenario.simulation.runBlocks(0.5);
    assertThat(answers).hasSameSizeAs(participants);

    scenario.world.getNetwork().getDropFilters().remove(filter);
    scenario.simulation.runBlocks(10);

    assertThat(isStored()).as("the last intact copy").isTrue();
    assertThat(participants).allMatch(node -> getDisk(node).getDamagedKeys().isEmpty());
    scenario.finishScenario();
  }

  @Test
  void copyWithoutCertificatesPreventsTheDeletion() {
    scenario.simulation.runUntil(
        "a long log", 200, () -> scenario.getCommittedHead().height() > 300);
    redrawSeat();
    scenario.simulation.runBlocks(20);
    SimulatedDisk member = getDisk(scenario.listMembers().getFirst());
    member
        .scanRange(Table.CERTIFICATE.createKey(0), Table.CERTIFICATE.createKey(0, 300), 1000)
        .forEach(row -> member.deleteKey(row.key().getArray()));
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);

    scenario.simulation.runBlocks(25);

    assertThat(events).contains("scrub_defect");
    assertThat(isStored()).isTrue();
  }

  /** A delayed statement may predate the loss of its signer's disk. */
  @Test
  void onlyStatementsOfTheCurrentPollAboutTheSameHistoryCount() {
    List<PeerMessage.ConfirmHistory> requests =
        scenario.recordMessages(PeerMessage.ConfirmHistory.class);
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.HistoryHeld);
    redrawSeat();
    scenario.simulation.runBlocks(40);
    int requestCount = requests.size();
    scenario.simulation.runUntil("a new poll", 2, () -> requests.size() > requestCount);
    PeerMessage.ConfirmHistory request = requests.getLast();
    LedgerLog log = new LedgerLog(getDisk(1), 0);
    UpdateId own = Objects.requireNonNull(log.findHeader(request.height())).header().computeId();
    UpdateId other = new UpdateId(0, own.epoch(), own.height(), UpdateId.createOrigin(0).hash());
    HistoryStatement valid = new HistoryStatement(1, request.nonce(), own, request.minHeight());
    List<Integer> members = scenario.listMembers();

    sendStatement(members, new HistoryStatement(1, request.nonce() - 1, own, request.minHeight()));
    sendStatement(members, new HistoryStatement(1, request.nonce(), other, request.minHeight()));
    sendStatement(members, new HistoryStatement(1, request.nonce(), own, request.minHeight() - 1));
    sendStatement(List.of(members.get(0), members.get(1), members.get(1), 0), valid);
    assertThat(isStored()).isTrue();

    sendStatement(List.of(members.get(2)), valid);
    assertThat(isStored()).isFalse();
  }

  private void sendStatement(List<Integer> signers, HistoryStatement statement) {
    for (int signer : signers) {
      scenario.injectMessage(
          signer,
          1,
          new PeerMessage.HistoryHeld(
              0, statement, scenario.world.getNode(signer).getSigner().signRecord(statement)));
    }
    scenario.simulation.runBlocks(0.05);
  }
}
