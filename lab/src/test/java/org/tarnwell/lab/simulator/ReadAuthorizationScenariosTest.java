package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;

/** Reads with a credential, which pass the authorizer of a real node. */
class ReadAuthorizationScenariosTest {
  private static final int MEMBER = 1;

  private final Scenario scenario = new Scenario(5, 1);
  private final Address wallet = scenario.getWallet(0);
  private final Signer viewer = scenario.world.createWalletSigner(0, 1);

  private void completeAction(Action action) {
    assertThat(
            scenario.awaitOutcome(
                scenario.wallets.submitRequest(scenario.wallets.signRequest(wallet, action, 5)), 2))
        .isEqualTo(State.COMPLETED);
  }

  private List<Answer> startRead(int node) {
    List<Answer> answers = new ArrayList<>();
    Call read = new Call.Read(wallet.key(), null, Call.Read.LATEST, 0);
    Credential credential = Credential.Reader.createCredential(viewer, 0, node, 0);
    scenario
        .world
        .getNode(node)
        .receiveCall(new LedgerCall(0, true, read, credential), answers::add);
    return answers;
  }

  private Answer awaitAnswer(List<Answer> answers) {
    scenario.simulation.runUntil("the answer to a read", 3, () -> !answers.isEmpty());
    return answers.getFirst();
  }

  private static boolean isDenial(Answer answer) {
    return answer instanceof Answer.Problem problem && problem.code() == ProblemCode.UNAUTHORIZED;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, MEMBER})
  void keyReadsOnlyBetweenItsAdditionAndItsRemoval(int node) {
    scenario.simulation.runBlocks(0.5);
    assertThat(awaitAnswer(startRead(node))).matches(ReadAuthorizationScenariosTest::isDenial);
    completeAction(new Action.AddViewKey(viewer.getPublicKey()));
    assertThat(awaitAnswer(startRead(node))).isInstanceOf(Answer.WalletPage.class);
    completeAction(new Action.RemoveViewKey(viewer.getPublicKey()));
    assertThat(awaitAnswer(startRead(node))).matches(ReadAuthorizationScenariosTest::isDenial);
  }

  @Test
  void memberThatLacksTheAdditionOfAKeyDoesNotDenyIt() {
    scenario.simulation.runBlocks(0.5);
    scenario.dropMessages((_, recipient, _) -> recipient == MEMBER);
    completeAction(new Action.AddViewKey(viewer.getPublicKey()));

    List<Answer> answers = startRead(MEMBER);
    scenario.simulation.runBlocks(0.01);
    assertThat(answers).isEmpty();
    scenario.world.getNetwork().getDropFilters().clear();

    assertThat(awaitAnswer(answers)).isInstanceOf(Answer.WalletPage.class);
  }
}
