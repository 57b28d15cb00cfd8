package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;

/** Runs interruptions.json of test-vectors. */
@Timeout(300)
class InterruptionTest {
  private static final int CONCURRENT_SCENARIO_COUNT = 12;

  /** For a call that cannot end otherwise, so that an early timeout changes no expected status. */
  private static final Duration STALLED_CALL_TIMEOUT = Duration.ofMillis(400);

  record Step(String fault, String status) {}

  record Table(
      String description,
      List<String> operations,
      Map<String, String> faults,
      Map<String, String> interruptions,
      List<List<Step>> histories) {}

  /** interruption follows the call at stepIndex. */
  record Scenario(String operation, List<Step> history, String interruption, int stepIndex) {}

  private static Table readTable() throws IOException {
    return Json.readValue(
        Table.class,
        Files.readAllBytes(
            Path.of(System.getProperty("tarnwell.root"), "test-vectors", "interruptions.json")));
  }

  static Stream<String> listOperations() throws IOException {
    return readTable().operations().stream();
  }

  @ParameterizedTest
  @MethodSource("listOperations")
  void everyHistoryPaysOnce(String operation) throws IOException {
    Table table = readTable();
    List<Scenario> scenarios = new ArrayList<>();
    for (List<Step> history : table.histories()) {
      scenarios.add(new Scenario(operation, history, "none", -1));
      for (String interruption : table.interruptions().keySet()) {
        for (int stepIndex = 0; stepIndex < history.size() - 1; stepIndex++) {
          scenarios.add(new Scenario(operation, history, interruption, stepIndex));
        }
      }
    }
    List<Scenario> passed =
        scenarios.stream()
            .gather(
                Gatherers.mapConcurrent(CONCURRENT_SCENARIO_COUNT, InterruptionTest::runScenario))
            .toList();
    assertThat(passed).isNotEmpty();
  }

  private static Scenario runScenario(Scenario scenario) {
    Run run = new Run(scenario);
    try {
      run.startNetwork();
      run.runSteps();
      return scenario;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } catch (CompletionException failure) {
      throw new AssertionError(scenario.toString(), failure);
    } finally {
      run.stopNetwork();
    }
  }

  private static final class Run extends NetworkFixture {
    private static final Address LOCAL = new Address(0, FakeLedger.createSigner(12).getPublicKey());
    private static final List<Payment> ROWS =
        List.of(
            new Payment(RECIPIENT, 500, "first"),
            new Payment(RECIPIENT, 7, "second"),
            new Payment(LOCAL, 9, "local"));

    private final Scenario scenario;
    private final Queue<LedgerCall> delayedCalls = new ConcurrentLinkedQueue<>();
    private volatile String fault = "none";
    private int keyIndex = 10;
    private Duration timeout = Duration.ZERO;
    private Result.Posting credit;
    private PaymentRequest request;

    Run(Scenario scenario) {
      this.scenario = scenario;
    }

    void runSteps() {
      selectClient(ClientOptions.DEFAULTS.timeout());
      client.getWallet(1, RECIPIENT_KEY).sendPayment(ID, wallet.getAddress(), 500, "").join();
      credit = wallet.findCredit(ID, RECIPIENT).join();
      request = network.createRequest(RECIPIENT, 500);
      for (int node = 0; node < FakeLedger.NODES.size(); node++) {
        int nodeId = node;
        network.behaviors.put(node, call -> answerCall(nodeId, call));
      }
      for (int index = 0; index < scenario.history.size(); index++) {
        Step step = scenario.history.get(index);
        assertThat(runCall(step)).as("call %d of %s", index, scenario).isEqualTo(step.status);
        if (index == scenario.stepIndex) {
          applyInterruption();
        }
      }
      deliverDelayedCalls();
      boolean hasRows = List.of("split", "batch").contains(scenario.operation);
      assertThat(listPayments())
          .as("%s", scenario)
          .extracting(Payment::amount)
          .containsExactlyInAnyOrderElementsOf(hasRows ? List.of(500L, 7L, 9L) : List.of(500L));
    }

    private Answer answerCall(int node, LedgerCall call) {
      if (fault.equals("delay") && call.call() instanceof Call.Submit) {
        delayedCalls.add(call);
        return null;
      }
      return fault.equals("silence") && call.call() instanceof Call.GetCredit
          ? null
          : network.answerByRole(node, call);
    }

    private String runCall(Step step) {
      fault = step.fault;
      source.isRejecting = fault.equals("rejection");
      network.ledgers.get(1).isRefusing = fault.equals("refusal");
      boolean isStalled = step.status.equals("unknown");
      selectClient(isStalled ? STALLED_CALL_TIMEOUT : ClientOptions.DEFAULTS.timeout());
      CompletableFuture<RequestResult> result =
          switch (scenario.operation) {
            case "split" -> wallet.sendSplit(ID, ROWS).thenApply(List::getFirst);
            case "batch" -> wallet.sendBatch("March", ROWS, (_, _) -> {}).thenApply(List::getFirst);
            case "refund" -> wallet.refundPayment(credit, 500);
            case "payment_request" -> wallet.payRequest(request);
            default -> throw new IllegalArgumentException("operation=" + scenario.operation);
          };
      return Scheduler.mapFailure(result, ProblemCode.TIMEOUT)
          .join()
          .map(found -> found.status().name().toLowerCase(Locale.ROOT))
          .orElse("unknown");
    }

    private void selectClient(Duration newTimeout) {
      if (!newTimeout.equals(timeout)) {
        timeout = newTimeout;
        restartClient();
      }
    }

    private void restartClient() {
      openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(timeout));
      wallet = client.getWallet(wallet.getAddress(), FakeLedger.createSigner(keyIndex));
    }

    private void applyInterruption() {
      switch (scenario.interruption) {
        case "restart" -> {
          deliverDelayedCalls();
          restartClient();
        }
        case "key_rotation" -> {
          keyIndex = 13;
          restartClient();
          delayedCalls.clear();
        }
        case "repair" -> {
          synchronized (network) {
            source.repairChannels();
          }
        }
        default -> throw new IllegalArgumentException("interruption=" + scenario.interruption);
      }
    }

    private void deliverDelayedCalls() {
      for (LedgerCall call; (call = delayedCalls.poll()) != null; ) {
        network.answerHonestly(call);
      }
    }
  }
}
