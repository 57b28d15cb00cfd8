package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.Interceptor;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.Statement;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.StoredUpdate;
import org.tarnwell.replication.storage.ResultStore;

/**
 * After a whole redraw, the operator and one member answer FetchHistory with redacted entries,
 * which have the same resultsRoot. The operator submits no payout.
 */
class RedactedBackfillTest implements Interceptor {
  private static final List<Integer> BYZANTINE_NODES = List.of(0, 5);
  private static final long WITHDRAWN_AMOUNT = 70;

  private final Scenario scenario = new Scenario(Topology.createTopology(30, 5), 1);
  private final World world = scenario.world;
  private boolean redactsHistory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void honestMembersSignNoAbsenceOfACommittedRequest(boolean isRedacting) {
    SimulatedRequest request = withdrawAndRedrawQuorum(isRedacting);

    List<Answer> answers = new ArrayList<>();
    Call call =
        new Call.GetAbsence(scenario.getWallet(0).key(), List.of(request.getRequest().id()));
    scenario.listMembers().stream()
        .filter(member -> !BYZANTINE_NODES.contains(member))
        .forEach(
            member ->
                world.getNode(member).receiveCall(new LedgerCall(0, true, call), answers::add));
    scenario.simulation.runBlocks(0.1);

    assertThat(answers)
        .filteredOn(Answer.SignedStatement.class::isInstance)
        .map(answer -> ((Statement.Absence) ((Answer.SignedStatement) answer).statement()).ids())
        .hasSizeGreaterThanOrEqualTo(3)
        .allMatch(List::isEmpty);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newcomersSubmitAnUnpaidWithdrawal(boolean isRedacting) {
    withdrawAndRedrawQuorum(isRedacting);
    scenario.simulation.runBlocks(10);

    assertThat(world.getChain().getLedger(0).vault().withdrawn()).isEqualTo(WITHDRAWN_AMOUNT);
  }

  private SimulatedRequest withdrawAndRedrawQuorum(boolean isRedacting) {
    redactsHistory = isRedacting;
    world.removeWorkLimits();
    for (int node : BYZANTINE_NODES) {
      scenario.simulation.getModel().markByzantine(node, ledger -> ledger == 0);
      world.getNode(node).setInterceptor(this);
    }
    freezeAndResume();
    SimulatedRequest request =
        scenario.wallets.withdrawFunds(scenario.getWallet(0), WITHDRAWN_AMOUNT);
    // Enough updates follow the withdrawal that every snapshot is above it.
    for (int index = 0; index < 200; index++) {
      scenario.wallets.sendPayment(
          scenario.wallets.getAddress(0, 1), scenario.wallets.getAddress(0, 2), 1);
      scenario.simulation.runBlocks(0.002);
    }
    freezeAndResume();
    assertThat(world.getChain().getLedger(0).vault().withdrawn())
        .as("precondition: the former quorum left the withdrawal unpaid")
        .isZero();
    scenario.simulation.runBlocks(8);
    return request;
  }

  private void freezeAndResume() {
    int frozenEpoch = scenario.getEpoch().epoch();
    scenario.freezeLedger(0);
    scenario.simulation.runUntil(
        "the next epoch", 5, () -> scenario.getEpoch().epoch() > frozenEpoch);
    scenario.simulation.runBlocks(0.2);
  }

  @Override
  public void sendOutbound(int sender, int recipient, PeerMessage message) {
    PeerMessage sent = message;
    if (redactsHistory && message instanceof PeerMessage.History history && history.ledger() == 0) {
      sent =
          new PeerMessage.History(
              0,
              history.throughHeight(),
              history.firstBlock(),
              history.updates().stream()
                  .map(
                      stored ->
                          new StoredUpdate(
                              stored.header(),
                              stored.body(),
                              stored.blocks().stream()
                                  .map(RedactedBackfillTest::redactBlock)
                                  .toList()))
                  .toList(),
              history.certificates());
    }
    world.getNetwork().sendMessage(sender, recipient, sent);
  }

  private static Bytes redactBlock(Bytes encoded) {
    ResultStore.Block block = Encoding.decodeValue(ResultStore.Block.class, encoded.getArray());
    List<Result> redacted = block.results().stream().map(Result::redact).toList();
    return Bytes.wrapArray(
        Encoding.encodeValue(
            ResultStore.Block.class, new ResultStore.Block(block.upperSiblings(), redacted)));
  }

  @Override
  public @Nullable PeerMessage filterInbound(int sender, int recipient, PeerMessage message) {
    return message;
  }

  @Override
  public void submitTransaction(int sender, Transaction transaction) {
    if (!(transaction instanceof Transaction.Withdrawal)) {
      world.getChain().submitFromNode(sender, transaction);
    }
  }

  @Override
  public void onCall(int node, LedgerCall call) {
    // The production code serves every call.
  }
}
