package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tarnwell.lab.simulator.runtime.EventLoop;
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
    scenario.simulation.runUntil("the deletion", 10, () -> !isStored());

    assertThat(participants).allMatch(node -> getDisk(node).getDamagedKeys().isEmpty());
    scenario.finishScenario();
  }

  /** Lets the members finish their passes, while their statements are lost. */
  private SimulatedNetwork.MessageFilter delayDeletion() {
    List<PeerMessage.HistoryHeld> statements =
        scenario.recordMessages(PeerMessage.HistoryHeld.class);
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.HistoryHeld);
    redrawSeat();
    scenario.simulation.runBlocks(45);
    assertThat(statements).isNotEmpty();
    return filter;
  }

  /** Damages the same row of every current participant, and returns them. */
  private List<Integer> damageAllCopies(Table table) {
    Bytes key =
        getDisk(1).listRows(table.createKey(0, paymentHeight), table.createKey(1)).getFirst().key();
    List<Integer> participants = scenario.getEpoch().listParticipants();
    participants.forEach(node -> getDisk(node).getDamagedKeys().add(key));
    return participants;
  }

  @ParameterizedTest
  @EnumSource(names = {"HEADER", "BODY", "RESULT_BLOCK"})
  void unreadDamageIsRepairedFromTheLastCopyBeforeItsDeletion(Table table) {
    SimulatedNetwork.MessageFilter filter = delayDeletion();
    damageAllCopies(table);
    scenario.simulation.runBlocks(0.1);
    scenario.world.getNetwork().getDropFilters().remove(filter);

    scenario.simulation.runUntil("the deletion", 10, () -> !isStored());

    assertThat(scenario.listMembers()).allMatch(node -> getDisk(node).getDamagedKeys().isEmpty());
    scenario.finishScenario();
  }

  /**
   * Slow disks make a pass outlast a poll, so the members sign for the previous pass while the next
   * one runs.
   */
  @Test
  void damageThatOnlyAFetchMetWithdrawsTheStatement() {
    delayDeletion();
    int member = scenario.listMembers().getFirst();
    scenario.world.getNode(member).addSyncDelayMicros(EventLoop.BLOCK_MICROS * 6 / 10);
    scenario.simulation.runBlocks(5);
    List<Integer> signers = new ArrayList<>();
    scenario
        .world
        .getNetwork()
        .getDropFilters()
        .addFirst(
            (sender, _, message) ->
                message instanceof PeerMessage.HistoryHeld
                    && sender == member
                    && signers.add(sender));
    List<PeerMessage.ConfirmHistory> requests =
        scenario.recordMessages(PeerMessage.ConfirmHistory.class);
    scenario.simulation.runUntil("a poll", 2, () -> !requests.isEmpty());
    PeerMessage.ConfirmHistory request = requests.getLast();
    signers.clear();
    scenario.injectMessage(1, member, request);
    scenario.simulation.runBlocks(0.002);
    assertThat(signers).isNotEmpty();

    getDisk(member).getDamagedKeys().add(Bytes.wrapArray(Table.BODY.createKey(0, paymentHeight)));
    scenario.injectMessage(0, member, new PeerMessage.FetchUpdates(0, paymentHeight));
    scenario.simulation.runBlocks(0.002);
    signers.clear();
    scenario.injectMessage(1, member, request);
    scenario.simulation.runUntil(
        "the repair", 5, () -> !signers.isEmpty() || getDisk(member).getDamagedKeys().isEmpty());

    assertThat(signers).isEmpty();
    scenario.simulation.runUntil("a new statement", 5, () -> !signers.isEmpty());
  }

  @Test
  void operatorThatNeverTookPartGetsNoStatement() {
    List<PeerMessage.ConfirmHistory> requests =
        scenario.recordMessages(PeerMessage.ConfirmHistory.class);
    List<PeerMessage.HistoryHeld> statements =
        scenario.recordMessages(PeerMessage.HistoryHeld.class);
    delayDeletion();
    int stranger =
        IntStream.range(2, 8)
            .filter(node -> new LedgerLog(getDisk(node), 0).getState().headHeight() == 0)
            .findFirst()
            .orElseThrow();

    scenario.injectMessage(
        stranger,
        scenario.listMembers().getFirst(),
        requests.stream().filter(request -> request.ledger() == 0).toList().getLast());
    scenario.simulation.runBlocks(3);

    assertThat(statements).noneMatch(held -> held.statement().recipient() == stranger);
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
    UpdateId own = request.update();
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
