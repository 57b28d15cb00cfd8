package org.tarnwell.lab.simulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Predicate;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * Open-loop transfers over links with a round trip of 40 ms. The quorum of ledger 0 executes {@link
 * #CAPACITY} entries a second, and shares no node with the ledgers from {@link #FIRST_SOURCE}.
 */
final class DestinationLoad {
  static final int CAPACITY = 1000;
  static final int FIRST_SOURCE = 4;
  static final int SOURCE_COUNT = 6;

  private static final int OPERATOR_COUNT = FIRST_SOURCE + SOURCE_COUNT + 3;
  private static final long STEP_MICROS = 10_000;
  private static final long BACKOFF_MICROS = 50_000;

  /** creditedAtMicros is Long.MAX_VALUE while the transfer is open. */
  static final class Transfer {
    final Flow flow;
    final long submittedAtMicros;
    long debitedAtMicros = Long.MAX_VALUE;
    long creditedAtMicros = Long.MAX_VALUE;

    Transfer(Flow flow, long submittedAtMicros) {
      this.flow = flow;
      this.submittedAtMicros = submittedAtMicros;
    }
  }

  /** The client of one channel. Like the SDK, it adapts a window, and sends the oldest first. */
  final class Flow {
    final int source;
    final Address recipient;
    double rate;
    int refusalCount;

    private final List<Transfer> transfers = new ArrayList<>();
    private final Map<Integer, SignedRequest> requests = new HashMap<>();
    private final Queue<Integer> backlog = new PriorityQueue<>();
    private double limit = Double.MAX_VALUE;
    private int outstandingCount;
    private int decreaseCount;

    private Flow(int source, int destination, double rate) {
      this.source = source;
      this.recipient = scenario.getWallet(destination);
      this.rate = rate;
    }

    private void runStep() {
      for (double time = random.nextExponential();
          time < rate * STEP_MICROS / 1e6;
          time += random.nextExponential()) {
        backlog.add(transfers.size());
        transfers.add(new Transfer(this, getTimeMicros()));
      }
      while (!backlog.isEmpty() && outstandingCount < limit) {
        sendTransfer(backlog.remove());
      }
    }

    private SignedRequest signTransfer(int index) {
      SignedRequest signed =
          scenario.wallets.signRequest(
              scenario.wallets.getAddress(source, index % Topology.WALLETS_PER_LEDGER),
              new Action.Transfer(recipient, 1, 10, ""),
              Limits.MAX_EXPIRY_BLOCKS / 2);
      transfersById.put(signed.request().id(), transfers.get(index));
      return signed;
    }

    private void sendTransfer(int index) {
      int decreaseCountAtSend = decreaseCount;
      outstandingCount++;
      Call call = new Call.Submit(requests.computeIfAbsent(index, this::signTransfer));
      scenario
          .world
          .getNode(scenario.simulation.findLeader(source))
          .receiveCall(
              new LedgerCall(source, false, call),
              answer -> {
                if (answer instanceof Answer.Problem) {
                  onRefused(index, decreaseCountAtSend);
                } else {
                  transfers.get(index).debitedAtMicros = getTimeMicros();
                  outstandingCount--;
                  limit += 0.125;
                }
              });
    }

    private void onRefused(int index, int decreaseCountAtSend) {
      refusalCount++;
      if (decreaseCountAtSend == decreaseCount) {
        decreaseCount++;
        limit = Math.max(64, 0.75 * Math.min(limit, outstandingCount));
      }
      scenario
          .world
          .getLoop()
          .scheduleTask(
              BACKOFF_MICROS,
              () -> {
                outstandingCount--;
                backlog.add(index);
              });
    }
  }

  /** The transfers of one call of {@link #runSeconds}. */
  final class Phase {
    private final long startMicros;
    private final long endMicros;

    private Phase(long startMicros, long endMicros) {
      this.startMicros = startMicros;
      this.endMicros = endMicros;
    }

    private List<Transfer> listTransfers(Flow[] selected, Predicate<Transfer> filter) {
      return Arrays.stream(selected)
          .flatMap(flow -> flow.transfers.stream())
          .filter(filter)
          .toList();
    }

    private boolean containsTime(long micros) {
      return micros >= startMicros && micros < endMicros;
    }

    double computeCreditRate(Flow... selected) {
      return computeRate(selected, transfer -> containsTime(transfer.creditedAtMicros));
    }

    double computeDebitRate(Flow... selected) {
      return computeRate(selected, transfer -> containsTime(transfer.debitedAtMicros));
    }

    private double computeRate(Flow[] selected, Predicate<Transfer> filter) {
      return listTransfers(selected, filter).size() * 1e6 / (endMicros - startMicros);
    }

    /** From the submission to the credit. An open transfer has waited until now. */
    long computeMaxWaitMillis(Flow... selected) {
      return listTransfers(selected, transfer -> containsTime(transfer.submittedAtMicros)).stream()
          .mapToLong(transfer -> computeWaitMillis(transfer, transfer.submittedAtMicros))
          .max()
          .orElseThrow();
    }

    /** From the debit to the credit. */
    long computeMaxTransitMillis(Flow... selected) {
      return listTransfers(selected, transfer -> containsTime(transfer.debitedAtMicros)).stream()
          .mapToLong(transfer -> computeWaitMillis(transfer, transfer.debitedAtMicros))
          .max()
          .orElseThrow();
    }

    private long computeWaitMillis(Transfer transfer, long sinceMicros) {
      return (Math.min(transfer.creditedAtMicros, getTimeMicros()) - sinceMicros) / 1000;
    }
  }

  final Scenario scenario =
      new Scenario(Topology.createTopology(OPERATOR_COUNT, 3).withEncoding(false), 1);

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Flow> flows = new ArrayList<>();
  private final Map<UUID, Transfer> transfersById = new HashMap<>();
  private final Map<Address, Integer> scannedEntryCounts = new HashMap<>();

  DestinationLoad() {
    scenario.world.removeWorkLimits();
    LatencyNetwork.delayLinks(scenario.world);
    for (int node = 0; node < FIRST_SOURCE; node++) {
      setSlowdown(node, 1);
    }
  }

  /** Makes a participant of ledger 0 take factor times as long per entry. */
  void setSlowdown(int node, double factor) {
    scenario
        .world
        .getNode(node)
        .setCpuCosts(CpuCosts.TYPICAL.withEntryMicros((long) (factor * 1e6 / CAPACITY)));
  }

  Flow addFlow(int source, int destination, double rate) {
    flows.add(new Flow(source, destination, rate));
    return flows.getLast();
  }

  /** Adds a flow to ledger 0 from each source, with rates inversely proportional to their rank. */
  Flow[] addSkewedFlows(double totalRate) {
    double weightSum = 0;
    for (int rank = 1; rank <= SOURCE_COUNT; rank++) {
      weightSum += 1.0 / rank;
    }
    Flow[] added = new Flow[SOURCE_COUNT];
    for (int index = 0; index < SOURCE_COUNT; index++) {
      added[index] = addFlow(FIRST_SOURCE + index, 0, totalRate / weightSum / (index + 1));
    }
    return added;
  }

  Phase runSeconds(double seconds) {
    long startMicros = getTimeMicros();
    while (getTimeMicros() < startMicros + (long) (seconds * 1e6)) {
      flows.forEach(Flow::runStep);
      scenario.simulation.runBlocks((double) STEP_MICROS / EventLoop.BLOCK_MICROS);
      flows.forEach(flow -> recordCredits(flow.recipient));
    }
    return new Phase(startMicros, getTimeMicros());
  }

  private void recordCredits(Address recipient) {
    List<Result.WalletEntry> entries =
        scenario.simulation.getInvariants().getLinearHistory().listEntries(recipient);
    for (Result.WalletEntry entry :
        entries.subList(scannedEntryCounts.getOrDefault(recipient, 0), entries.size())) {
      Transfer transfer = transfersById.get(entry.id());
      if (transfer != null && entry.type() == EntryType.CREDIT) {
        transfer.creditedAtMicros = getTimeMicros();
      }
    }
    scannedEntryCounts.put(recipient, entries.size());
  }

  private long getTimeMicros() {
    return scenario.world.getLoop().getTimeMicros();
  }
}
