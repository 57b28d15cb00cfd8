package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.CapacitySettings;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.LedgerCapacity;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.Load;
import org.tarnwell.protocol.chain.OperatorClass;
import org.tarnwell.protocol.chain.Removal;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.StakeRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;

/**
 * A tenth of the operators try for 1,000 blocks to seat a majority. On every ledger one honest
 * member signs whatever they ask, which is what a network fault can cause.
 */
class CoalitionTest {
  private static final int OPERATOR_COUNT = 200;
  private static final int BLOCK_COUNT = 1000;

  /** The probability that a fresh quorum of 5 has 3 or more of the coalition's members. */
  private static final double CAPTURE_PROBABILITY = 0.00856;

  private static final CapacityPolicy POLICY =
      new CapacityPolicy(
          List.of(new Load(1000, 1000), new Load(4000, 4000), new Load(16_000, 16_000)),
          CapacityPolicy.DEFAULT_MIN_POOL_SIZE,
          CapacityPolicy.DEFAULT_WINDOW_BLOCKS);

  private static final class Run {
    final TestNetwork network;
    final Random random;
    final Set<Integer> coalition = new HashSet<>();
    final Set<Integer> captured = new TreeSet<>();
    final Map<Integer, Integer> requiredClasses = new HashMap<>();
    final Map<Integer, Integer> seatClasses = new HashMap<>();
    final boolean provesPresence;
    final boolean inflatesLoads;
    int drawCount = OPERATOR_COUNT;
    int lostSeatCount;
    int relocationCount;

    Run(int seed, boolean provesPresence, boolean inflatesLoads) {
      this.inflatesLoads = inflatesLoads;
      this.provesPresence = provesPresence;
      network = new TestNetwork(OPERATOR_COUNT, 5, 50, seed);
      network.checksReplay = false;
      random = new Random(seed);
      while (coalition.size() < OPERATOR_COUNT / 10) {
        coalition.add(random.nextInt(OPERATOR_COUNT));
      }
      if (inflatesLoads) {
        defineClasses();
      }
      for (int index = 0; index < BLOCK_COUNT; index++) {
        runBlock();
      }
    }

    /** Three classes of 100, 50 and 50 operators, a tenth of each in the coalition. */
    private void defineClasses() {
      List<Integer> ids =
          IntStream.range(0, OPERATOR_COUNT)
              .boxed()
              .sorted(Comparator.comparing(coalition::contains))
              .toList();
      List<OperatorClass> classes =
          IntStream.range(0, OPERATOR_COUNT)
              .mapToObj(
                  index ->
                      new OperatorClass(network.getKey(ids.get(index)), Math.max(0, index % 4 - 1)))
              .toList();
      network.commitTransactions(
          network.chain.createCapacityChange(new CapacitySettings(POLICY, classes, List.of())));
    }

    /** Real traffic, which every member reports, makes the ledger need the next class. */
    private void inflateLoad(int ledger) {
      int next = Math.min(requiredClasses.getOrDefault(ledger, 0), 1);
      Load load = POLICY.classes().get(next);
      for (int member : network.listMembers(ledger)) {
        submitTransaction(CapacityTest.createReport(network, ledger, member, load));
      }
    }

    private void submitTransaction(Transaction transaction) {
      network.chain.submitTransaction(transaction);
    }

    private long countSeats(List<Integer> members) {
      return members.stream().filter(coalition::contains).count();
    }

    private void runBlock() {
      Map<Integer, List<Integer>> seatsBefore = new HashMap<>();
      int ledgerCount = network.chain.getSummary().ledgerCount();
      for (int ledger = 0; ledger < ledgerCount; ledger++) {
        seatsBefore.put(ledger, network.listSeats(ledger));
        if (countSeats(network.listSeats(ledger)) >= 3) {
          captured.add(ledger);
        }
        submitDuties(ledger);
        if (!captured.contains(ledger) && random.nextInt(5) == 0) {
          submitAttack(ledger);
        }
      }
      for (int operator = 0; operator < OPERATOR_COUNT; operator++) {
        if (network.getOperator(operator).absent()) {
          submitTransaction(network.createPresence(operator));
        }
      }
      Block block = network.createBlock();
      Set<Integer> relocated = new HashSet<>();
      for (LedgerCapacity record :
          block.capacity() == null ? List.<LedgerCapacity>of() : block.capacity().ledgers()) {
        requiredClasses.put(record.ledger(), POLICY.computeRequiredClass(record.peakLoad()));
        if (record.relocating()
            && record.seatClass() > seatClasses.getOrDefault(record.ledger(), 0)) {
          relocated.add(record.ledger());
          relocationCount++;
        }
        seatClasses.put(record.ledger(), record.seatClass());
      }
      for (LedgerRecord ledger : block.ledgers()) {
        List<Integer> seats = network.listSeats(ledger.id());
        List<Integer> before = seatsBefore.getOrDefault(ledger.id(), List.of());
        long lostCount =
            before.stream()
                .filter(member -> !coalition.contains(member) && !seats.contains(member))
                .count();
        boolean mayRedraw =
            block.outcomes().stream().anyMatch(outcome -> outcome.base().ledger() == ledger.id())
                || block.stakeEvents().stream()
                    .anyMatch(
                        event ->
                            event.ledger() == ledger.id()
                                && event.kind() == StakeEvent.Kind.RETURNED);
        if (before.isEmpty()
            || relocated.contains(ledger.id())
            || (mayRedraw && before.stream().filter(seats::contains).count() < 3)) {
          drawCount++;
        } else {
          lostSeatCount += (int) lostCount;
        }
      }
    }

    /** What every node does, except that the coalition withholds and passes at random. */
    private void submitDuties(int id) {
      LedgerRecord ledger = network.getLedger(id);
      EpochRecord epoch = network.getCurrentEpoch(id);
      epoch.members().stream()
          .filter(seat -> !seat.hasCommitment())
          .forEach(
              seat ->
                  submitTransaction(network.createAcceptance(id, epoch.epoch(), seat.operator())));
      ledger.removals().stream()
          .map(Removal::member)
          .filter(member -> provesPresence || coalition.contains(member))
          .forEach(member -> submitTransaction(network.createPresence(member)));
      ledger.heldStakes().stream()
          .filter(stake -> stake.status() == StakeRecord.Status.SEIZED)
          .forEach(stake -> submitTransaction(network.createRedeem(id, stake.epoch())));
      if (ledger.pendingEpoch() != 0 && ledger.takeover() == null) {
        submitTransaction(network.createHandover(id));
      }
      if (ledger.takeover() != null) {
        submitTransaction(new Transaction.Freeze(List.of(), network.endorseBase(id, null)));
      }
      Vacancy vacancy = ledger.vacancy();
      if (vacancy != null && vacancy.rankedAt() == 0) {
        epoch.listMembers().stream()
            .filter(member -> !coalition.contains(member) || random.nextBoolean())
            .forEach(member -> submitTransaction(network.createReveal(id, member)));
      } else if (vacancy != null) {
        for (int rank = 0; rank < vacancy.ranking().size(); rank++) {
          submitTransaction(
              network.createSucceed(
                  id,
                  rank,
                  !coalition.contains(vacancy.ranking().get(rank)) || random.nextBoolean()));
        }
      }
    }

    private void submitAttack(int ledger) {
      EpochRecord epoch = network.getCurrentEpoch(ledger);
      List<Integer> honest =
          epoch.listMembers().stream().filter(member -> !coalition.contains(member)).toList();
      if (coalition.contains(epoch.operator()) && random.nextInt(100) == 0) {
        submitTransaction(
            network.createOrder(
                epoch.operator(), network.getHeight(), new AccountOrder.OpenLedger(0, 0, 5, 0)));
        submitTransaction(
            network.createRequest(ledger, epoch.operator(), EpochRequest.Kind.RESIGN));
      }
      // Where it holds one seat fewer than a majority, any free draw of a single seat would pay.
      if (inflatesLoads && (honest.size() == 3 || random.nextInt(100) == 0)) {
        inflateLoad(ledger);
      }
      if (honest.size() != 3) {
        return;
      }
      List<Integer> signers =
          epoch.listMembers().stream()
              .filter(member -> !honest.subList(1, 3).contains(member))
              .toList();
      // Freezes and takeovers end in a redraw, so half of the ledgers see only the other attacks.
      switch (random.nextInt(ledger % 2 == 0 ? 3 : 5)) {
        case 0 ->
            submitAccusations(
                ledger, signers, honest.get(1 + random.nextInt(2)), Accusation.Kind.ABSENCE);
        case 1 ->
            submitAccusations(ledger, signers, epoch.operator(), Accusation.Kind.MISSING_VOTES);
        case 2 ->
            submitTransaction(
                network.createRequest(ledger, signers.getFirst(), EpochRequest.Kind.RENEW));
        case 3 -> submitAccusations(ledger, signers, epoch.operator(), Accusation.Kind.SILENCE);
        default ->
            submitTransaction(
                new Transaction.Freeze(
                    signers.stream()
                        .map(
                            member ->
                                network
                                    .beginReport(ledger, member)
                                    .withRecovered(
                                        coalition.contains(member) && random.nextBoolean())
                                    .signReport())
                        .toList()));
      }
    }

    private void submitAccusations(
        int ledger, List<Integer> signers, int accused, Accusation.Kind kind) {
      submitTransaction(
          new Transaction.Accuse(
              signers.stream()
                  .map(
                      member ->
                          network.createAccusation(
                              ledger, member, accused, kind, network.getHeight() + 3))
                  .toList()));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void capturesNoMoreQuorumsThanFreshDraws(boolean inflatesLoads) {
    int drawCount = 0;
    int capturedCount = 0;
    for (int seed = 0; seed < 5; seed++) {
      Run run = new Run(seed, true, inflatesLoads);
      assertThat(run.relocationCount > OPERATOR_COUNT / 2).isEqualTo(inflatesLoads);
      assertThat(run.lostSeatCount).as("seed=%d", seed).isZero();
      drawCount += run.drawCount;
      capturedCount += run.captured.size();
    }
    double expectedCount = drawCount * CAPTURE_PROBABILITY;
    System.out.printf(
        "coalition: inflatesLoads=%b drawCount=%d capturedCount=%d expectedCount=%.1f%n",
        inflatesLoads, drawCount, capturedCount, expectedCount);
    assertThat((double) capturedCount).isLessThan(expectedCount + 2 * Math.sqrt(expectedCount));
  }

  /** The control: the same attacks succeed against members that do not defend their seats. */
  @Test
  void capturesFarMoreIfMembersProveNoPresence() {
    Run run = new Run(0, false, false);
    System.out.printf(
        "control: drawCount=%d capturedCount=%d%n", run.drawCount, run.captured.size());
    assertThat((double) run.captured.size()).isGreaterThan(4 * run.drawCount * CAPTURE_PROBABILITY);
  }
}
