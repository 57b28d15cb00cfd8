package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/** Lookups at members that hold a completed payment's update, but not its certificate. */
class UncommittedLookupTest {
  private final Scenario scenario = new Scenario(5, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void membersWithoutTheCertificateDenyNoCompletedPayment(boolean restartsMembers) {
    List<Integer> members = scenario.listMembers();
    Set<Integer> cosigners = new HashSet<>();
    // A member receives nothing after it has co-signed the payment's update.
    scenario.dropMessages(
        (sender, recipient, message) -> {
          if (members.contains(sender) && Scenario.isCosignature(message)) {
            cosigners.add(sender);
          }
          return cosigners.contains(recipient);
        });
    SimulatedRequest payment = scenario.payLocally();
    assertThat(scenario.awaitOutcome(payment, 1)).isEqualTo(SimulatedRequest.State.COMPLETED);
    if (restartsMembers) {
      scenario.simulation.runBlocks(0.05);
      members.forEach(member -> scenario.faults.killNode(member, 0.01));
    }
    scenario.simulation.runBlocks(0.2);

    UUID id = payment.getRequest().id();
    Address payer = scenario.getWallet(0);
    Address payee = scenario.wallets.getAddress(0, 1);
    List<Call> lookups =
        List.of(
            new Call.GetIncoming(payee.key(), id, EntryType.CREDIT, payer),
            new Call.GetIncoming(payee.key(), id, EntryType.CREDIT, null),
            new Call.GetOutcome(payer.key(), id));
    assertThat(callNodes(members, lookups))
        .allSatisfy(
            answer ->
                assertThat(answer)
                    .isInstanceOfSatisfying(
                        Answer.Problem.class,
                        problem ->
                            assertThat(problem.code().isRetryable()).as("%s", problem).isTrue()));

    scenario.world.getNetwork().getDropFilters().clear();
    scenario.simulation.runBlocks(1);
    assertThat(callNodes(members, lookups)).hasOnlyElementsOfType(Answer.Outcome.class);
  }

  private List<Answer> callNodes(List<Integer> nodes, List<Call> calls) {
    List<Answer> answers = new ArrayList<>();
    for (int node : nodes) {
      for (Call call : calls) {
        scenario.world.getNode(node).receiveCall(new LedgerCall(0, true, call), answers::add);
      }
    }
    scenario.simulation.runUntil(
        "an answer to each call", 4, () -> answers.size() == nodes.size() * calls.size());
    return answers;
  }
}
