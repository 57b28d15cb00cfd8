package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Address;

/** A destination finds the credential that the payer computes from its debit. */
class RefusedPaymentTest {
  private final Scenario scenario = new Scenario(5, 1);

  @Test
  void eachRefusalHasTheCredentialOfItsDebit() {
    Address unknown = new Address(0, scenario.getWallet(2).key());
    List<SimulatedRequest> payments = new ArrayList<>();
    for (int amount = 1; amount <= 6; amount++) {
      payments.add(scenario.wallets.sendPayment(scenario.getWallet(1), unknown, amount));
      scenario.simulation.runBlocks(amount % 3 == 0 ? 0.5 : 0);
    }
    scenario.faults.killNode(0, 0.1);
    scenario.simulation.runBlocks(2);

    PublicKey payer = scenario.getWallet(1).key();
    for (SimulatedRequest payment : payments) {
      Result.Posting debit =
          (Result.Posting)
              getProof(1, new Call.GetOutcome(payer, payment.getRequest().id())).result();
      ResultProof proof = getProof(0, new Call.GetCredit(1, debit.channelSequence()));
      List<Credential> found = new ArrayList<>();
      scenario
          .world
          .getNode(0)
          .postInput(
              node ->
                  found.add(
                      node.getQueries()
                          .findRefusedPayment(
                              proof.header().getHeader(), (Result.Refusal) proof.result())));
      assertThat(found).containsExactly(Credential.Payment.findCredential(1, debit));
    }
  }

  /** Asks the ledger's operator, which has the ledger's id. */
  private ResultProof getProof(int ledger, Call call) {
    List<Answer> answers = new ArrayList<>();
    scenario.world.getNode(ledger).receiveCall(new LedgerCall(ledger, false, call), answers::add);
    scenario.simulation.runUntil("an outcome", 0.1, () -> !answers.isEmpty());
    return ((Answer.Outcome) answers.getFirst()).proof();
  }
}
