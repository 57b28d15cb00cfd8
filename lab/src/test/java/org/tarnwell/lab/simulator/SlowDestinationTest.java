package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.SignedRequest;

/** P2's deadline from the submission, at a load of half the destination's execution capacity. */
class SlowDestinationTest {
  private static final int DESTINATION = 6;
  private static final int SLOW_MEMBER = 8;
  private static final int STEPS_PER_BLOCK = 100;
  private static final long DEADLINE_MICROS = 3 * EventLoop.BLOCK_MICROS;

  @Test
  void quorumOfEqualMembersSustainsTheLoad() {
    Load load = new Load(1);
    load.runTransfers(2);

    assertThat(load.refusalCodes).isEmpty();
    assertThat(load.maxWaitMicros).isLessThan(1_000_000);
  }

  @Test
  void transfersEndInTimeAlthoughOneMemberOfTheDestinationRunsAtHalfSpeed() {
    Load load = new Load(2);
    load.runTransfers(9);
    assertThat(load.maxTransitMicros).isLessThan(EventLoop.BLOCK_MICROS);
    // Only a refusal with OVERLOADED restarts the deadline.
    assertThat(load.refusalCodes).doesNotContain(ProblemCode.OVERLOADED);
    assertThat(load.maxWaitMicros).isLessThanOrEqualTo(DEADLINE_MICROS);
  }

  /** Transfers from ledger 0, whose client repeats the refused ones oldest first, like the SDK. */
  private static final class Load {
    private static final long ENTRY_MICROS = 10_000;
    private static final int TRANSFERS_PER_STEP = 5;
    private static final int MAX_OUTSTANDING_COUNT = 16;

    final Scenario scenario = new Scenario(Topology.createTopology(12, 5).withEncoding(false), 1);
    final Set<ProblemCode> refusalCodes = EnumSet.noneOf(ProblemCode.class);

    /** The longest time from a submission to its credit. */
    long maxWaitMicros;

    /** The longest time from an attempt that was debited to its credit. */
    long maxTransitMicros;

    private final Address recipient = scenario.getWallet(DESTINATION);
    private final List<SignedRequest> requests = new ArrayList<>();
    private final NavigableSet<Integer> backlog = new TreeSet<>();
    private final Map<UUID, Long> submittedAtMicros = new HashMap<>();
    private final Map<UUID, Long> lastSentAtMicros = new HashMap<>();
    private int outstandingCount;
    private int creditCount;

    Load(double slowdownFactor) {
      scenario.world.removeWorkLimits();
      scenario.world.removeLatencyTail();
      CpuCosts costs = CpuCosts.TYPICAL.withEntryMicros(ENTRY_MICROS);
      for (int node : scenario.world.getChain().listParticipants(DESTINATION)) {
        scenario
            .world
            .getNode(node)
            .setCpuCosts(costs.multiplyCosts(node == SLOW_MEMBER ? slowdownFactor : 1));
      }
    }

    /** Submits transfers for blockCount blocks, and awaits their credits. */
    void runTransfers(int blockCount) {
      int stepCount = blockCount * STEPS_PER_BLOCK;
      for (int step = 0; creditCount < TRANSFERS_PER_STEP * stepCount; step++) {
        assertThat(step).as("steps until the last credit").isLessThan(5 * stepCount);
        for (int index = 0; step < stepCount && index < TRANSFERS_PER_STEP; index++) {
          addTransfer();
        }
        backlog.stream()
            .limit(MAX_OUTSTANDING_COUNT - outstandingCount)
            .toList()
            .forEach(this::sendTransfer);
        scenario.simulation.runBlocks(1.0 / STEPS_PER_BLOCK);
        recordCredits();
      }
    }

    private long getTimeMicros() {
      return scenario.world.getLoop().getTimeMicros();
    }

    private void addTransfer() {
      SignedRequest signed =
          scenario.wallets.signRequest(
              scenario.wallets.getAddress(0, requests.size() % Topology.WALLETS_PER_LEDGER),
              new Action.Transfer(recipient, 1, 10, ""),
              Limits.MAX_EXPIRY_BLOCKS / 2);
      submittedAtMicros.put(signed.request().id(), getTimeMicros());
      backlog.add(requests.size());
      requests.add(signed);
    }

    private void sendTransfer(int index) {
      SignedRequest signed = requests.get(index);
      lastSentAtMicros.put(signed.request().id(), getTimeMicros());
      backlog.remove(index);
      outstandingCount++;
      scenario
          .world
          .getNode(scenario.simulation.findLeader(0))
          .receiveCall(
              new LedgerCall(0, false, new Call.Submit(signed)),
              answer -> {
                outstandingCount--;
                if (answer instanceof Answer.Problem problem) {
                  refusalCodes.add(problem.code());
                  backlog.add(index);
                }
              });
    }

    private void recordCredits() {
      List<UUID> ids =
          scenario.simulation.getInvariants().getLinearHistory().listEntries(recipient).stream()
              .filter(entry -> entry.type() == EntryType.CREDIT)
              .map(Result.WalletEntry::id)
              .toList();
      for (UUID id : ids.subList(creditCount, ids.size())) {
        long nowMicros = getTimeMicros();
        maxWaitMicros = Math.max(maxWaitMicros, nowMicros - submittedAtMicros.getOrDefault(id, 0L));
        maxTransitMicros =
            Math.max(maxTransitMicros, nowMicros - lastSentAtMicros.getOrDefault(id, 0L));
      }
      creditCount = ids.size();
    }
  }
}
