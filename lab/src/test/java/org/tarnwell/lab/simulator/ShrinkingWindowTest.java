package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.SignedRequest;

/** The leader's commit window shrinks after a burst has filled its queue. */
class ShrinkingWindowTest {
  private final Scenario scenario =
      new Scenario(Topology.createTopology(6, 3).withEncoding(false), 1);

  /**
   * The first request reveals the execution cost, which limits the window to 120 items. The burst
   * arrives before that request commits, and would take 5 s to execute.
   */
  @Test
  void leaderRefusesTheNewestQueuedRequestsAndAcceptsTheirRetries() {
    scenario
        .world
        .getNodes()
        .forEach(node -> node.setCpuCosts(CpuCosts.TYPICAL.withEntryMicros(2_500)));
    scenario.simulation.runBlocks(0.1);
    scenario.faults.slowDisk(1, 300_000, 0.01);
    scenario.faults.slowDisk(2, 300_000, 0.01);
    submitRequest(signTransfer());
    scenario.simulation.runBlocks(0.005);
    List<SignedRequest> burst = Stream.generate(this::signTransfer).limit(2000).toList();
    List<CompletableFuture<Answer>> answers = burst.stream().map(this::submitRequest).toList();
    scenario.simulation.runBlocks(0.015);
    assertThat(answers).noneMatch(CompletableFuture::isDone);

    scenario.simulation.runBlocks(0.3);

    assertThat(answers.stream().filter(answer -> !answer.isDone()).count()).isZero();
    List<Answer> refusals =
        answers.stream()
            .map(CompletableFuture::join)
            .dropWhile(Answer.Outcome.class::isInstance)
            .toList();
    assertThat(refusals)
        .hasSizeBetween(1000, 1900)
        .allMatch(
            answer ->
                answer instanceof Answer.Problem problem
                    && problem.code() == ProblemCode.OVERLOADED);
    assertThat(scenario.getReplica(0).view()).isZero();
    long height = scenario.getReplica(0).headHeight();
    CompletableFuture<Answer> retry = submitRequest(burst.getLast());
    scenario.simulation.runBlocks(0.05);
    assertThat(retry)
        .isCompletedWithValueMatching(
            answer ->
                answer instanceof Answer.Outcome outcome
                    && outcome.proof().header().getHeader().height() > height);
  }

  private SignedRequest signTransfer() {
    return scenario.wallets.signRequest(
        scenario.getWallet(0),
        new Action.Transfer(scenario.wallets.getAddress(0, 1), 1, 10, ""),
        30);
  }

  private CompletableFuture<Answer> submitRequest(SignedRequest request) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    scenario
        .world
        .getNode(0)
        .receiveCall(new LedgerCall(0, false, new Call.Submit(request)), answer::complete);
    return answer;
  }
}
