package org.tarnwell.settlement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.api.CapacityStatus;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.CapacityChange;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.CapacitySettings;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.LedgerLoad;
import org.tarnwell.protocol.chain.Load;
import org.tarnwell.protocol.chain.LoadReport;
import org.tarnwell.protocol.chain.OperatorClass;
import org.tarnwell.protocol.chain.SignedLoadReport;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Attestation;

/** Ledger i starts with operator i and the next five as its members. */
class CapacityTest {
  private static final int OPERATOR_COUNT = 40;
  private static final int MIN_POOL_SIZE = 8;
  private static final CapacityPolicy POLICY =
      new CapacityPolicy(
          List.of(new Load(400, 4000), new Load(4000, 40_000), new Load(40_000, 400_000)),
          MIN_POOL_SIZE,
          30);
  private static final Load MEDIUM_LOAD = new Load(101, 0);
  private static final Load LARGE_LOAD = new Load(1001, 0);

  private TestNetwork network = new TestNetwork(OPERATOR_COUNT, 5, 50, 1);

  static Transaction.ReportLoad createReport(
      TestNetwork network, int ledger, int member, Load load) {
    LoadReport report =
        new LoadReport(
            ledger, network.getLedger(ledger).currentEpoch(), member, network.getHeight(), load);
    return new Transaction.ReportLoad(
        List.of(new SignedLoadReport(report, network.getSigner(member).signRecord(report))));
  }

  private Transaction createChange(List<OperatorClass> operators, List<LedgerLoad> ledgers) {
    return network.chain.createCapacityChange(new CapacitySettings(POLICY, operators, ledgers));
  }

  /** Gives capacityClass to the operators from firstId to lastId. */
  private void setClass(int capacityClass, int firstId, int lastId) {
    network.commitTransactions(
        createChange(
            IntStream.rangeClosed(firstId, lastId)
                .mapToObj(id -> new OperatorClass(network.getKey(id), capacityClass))
                .toList(),
            List.of()));
  }

  private void setLoad(int ledger, Load load) {
    network.commitTransactions(createChange(List.of(), List.of(new LedgerLoad(ledger, load))));
  }

  private Block reportLoad(int ledger, Load load) {
    network.listMembers(ledger).stream()
        .limit(3)
        .forEach(member -> network.submitValid(createReport(network, ledger, member, load)));
    return network.createBlock();
  }

  private CapacityStatus.LedgerDemand getDemand(int ledger) {
    return network.chain.getCapacityStatus().ledgers().stream()
        .filter(demand -> demand.id() == ledger)
        .findFirst()
        .orElseThrow();
  }

  /** Returns who gets the seat of a convicted member of ledger, once per seed. */
  private List<Integer> listReplacements(int ledger, int seedCount, Runnable prepare) {
    List<Integer> replacements = new ArrayList<>();
    for (int seed = 0; seed < seedCount; seed++) {
      network = new TestNetwork(OPERATOR_COUNT, 5, 50, seed);
      network.checksReplay = false;
      prepare.run();
      List<Integer> members = network.listSeats(ledger);
      network.commitTransactions(
          network.createEquivocation(ledger, 1, members.getFirst(), Attestation.Kind.VOTE));
      network.listSeats(ledger).stream()
          .filter(member -> !members.contains(member))
          .forEach(replacements::add);
    }
    assertThat(replacements).hasSize(seedCount);
    return replacements;
  }

  @Test
  void networkWithoutClassesPublishesNothingAndIgnoresReports() {
    assertThat(reportLoad(0, LARGE_LOAD).transactions()).isEmpty();
    assertThat(network.follower.blocks).allMatch(block -> block.capacity() == null);
  }

  @Test
  void classesChangeNoFactThatClientsRead() {
    TestNetwork plain = new TestNetwork(OPERATOR_COUNT, 5, 50, 1);
    setClass(2, 0, 19);
    setLoad(0, LARGE_LOAD);
    plain.createBlocks(2);
    assertThat(network.chain.getSummary()).isEqualTo(plain.chain.getSummary());
    assertThat(network.chain.findRoute(0)).isEqualTo(plain.chain.findRoute(0));
    assertThat(network.chain.getAccount(network.getKey(1)))
        .isEqualTo(plain.chain.getAccount(network.getKey(1)));
  }

  @Test
  void genesisPublishesItsClassesInBlockOneAlsoAfterARestart() {
    Genesis plain = network.genesis;
    CapacitySettings settings =
        new CapacitySettings(
            POLICY,
            List.of(new OperatorClass(network.getKey(7), 1)),
            List.of(new LedgerLoad(3, MEDIUM_LOAD)));
    network.chain =
        Chain.createChain(
            new Genesis(
                plain.version(),
                plain.networkId(),
                plain.blockIntervalMs(),
                plain.blockCapacity(),
                plain.stakeAmount(),
                plain.operators(),
                plain.accounts(),
                plain.ledgers(),
                null,
                settings),
            network.chainSigner,
            new Verifier(network.scheme, network.networkId));
    Block restored = network.restoreChain().createBlock(0).block();
    assertThat(requireNonNull(restored.capacity()).operators()).isEqualTo(settings.operators());
    assertThat(restored.capacity()).isEqualTo(network.chain.createBlock(0).block().capacity());
    assertThat(network.chain.createBlock(0).block().capacity()).isNull();
  }

  @Test
  void onlyTheChainsKeySetsCapacitiesAndNoReplayRevertsThem() {
    Transaction first = createChange(List.of(new OperatorClass(network.getKey(1), 2)), List.of());
    CapacityChange change = ((Transaction.SetCapacity) first).change();
    network.submitInvalid(
        new Transaction.SetCapacity(change, network.getSigner(1).signRecord(change)));
    network.commitTransactions(first);
    setClass(1, 1, 1);
    assertThat(network.submitInvalid(first)).isEqualTo(ProblemCode.CONFLICT);
    assertThat(network.chain.getCapacityStatus().operators().get(1).capacityClass()).isOne();
  }

  @Test
  void refusesUnknownClassesAndLedgers() {
    List<OperatorClass> operators = List.of(new OperatorClass(network.getKey(1), 3));
    assertThat(
            List.of(
                createChange(operators, List.of()),
                createChange(List.of(), List.of(new LedgerLoad(OPERATOR_COUNT, LARGE_LOAD))),
                network.chain.createCapacityChange(
                    new CapacitySettings(null, List.of(), List.of()))))
        .allSatisfy(
            change ->
                assertThat(network.submitInvalid(change))
                    .isEqualTo(ProblemCode.INVALID_TRANSACTION));
  }

  @Test
  void minorityNeitherInflatesNorSuppressesALoad() {
    setClass(2, 20, 39);
    Load inflated = new Load(Load.MAX_VALUE, Load.MAX_VALUE);
    assertThat(
            network
                .commitTransactions(
                    createReport(network, 0, 1, inflated), createReport(network, 0, 2, inflated))
                .transactions())
        .isEmpty();
    network.commitTransactions(createReport(network, 0, 3, new Load(50, 200)));
    assertThat(getDemand(0).peakLoad()).isEqualTo(new Load(50, 200));

    network.commitTransactions(
        createReport(network, 0, 3, new Load(90, 200)),
        createReport(network, 0, 1, Load.ZERO),
        createReport(network, 0, 4, new Load(91, 200)),
        createReport(network, 0, 2, Load.ZERO),
        createReport(network, 0, 5, new Load(92, 200)));
    assertThat(getDemand(0).peakLoad()).isEqualTo(new Load(90, 200));
  }

  @Test
  void refusesReportsThatAreForeignRepeatedForgedOrExpired() {
    setClass(2, 20, 39);
    SignedLoadReport valid = createReport(network, 0, 1, LARGE_LOAD).reports().getFirst();
    SignedLoadReport other = createReport(network, 0, 2, LARGE_LOAD).reports().getFirst();
    network.submitInvalid(createReport(network, 0, 6, LARGE_LOAD));
    network.submitInvalid(new Transaction.ReportLoad(List.of()));
    network.submitInvalid(new Transaction.ReportLoad(List.of(valid, valid, valid)));
    network.submitInvalid(
        new Transaction.ReportLoad(
            List.of(new SignedLoadReport(valid.report(), other.signature()))));
    network.submitInvalid(
        new Transaction.ReportLoad(
            List.of(valid, createReport(network, 1, 2, LARGE_LOAD).reports().getFirst())));
    network.createBlocks(CapacityChanges.REPORT_EXPIRY_BLOCKS + 1);
    network.submitInvalid(new Transaction.ReportLoad(List.of(valid)));
  }

  @Test
  void outgrownQuorumIsRedrawnWhollyAndOnlyOncePerClass() {
    setClass(2, 1, 2);
    setClass(2, 12, 39);
    reportLoad(0, new Load(100, 1000));
    assertThat(network.getLedger(0).pendingEpoch()).isZero();

    reportLoad(0, new Load(0, 1001));
    assertThat(getDemand(0).relocating()).isTrue();
    List<Integer> drawn = network.listSeats(0);
    assertThat(drawn).allMatch(member -> member >= 12 || member <= 2);
    assertThat(drawn.containsAll(List.of(1, 2))).as("the large members keep both seats").isFalse();
    network.commitTransactions(network.createHandover(0));
    assertThat(getDemand(0).relocating()).isFalse();

    assertThat(reportLoad(0, Load.ZERO).transactions()).isEmpty();
    reportLoad(0, new Load(30_000, 0));
    assertThat(getDemand(0).peakLoad()).isEqualTo(new Load(30_000, 1001));
    assertThat(network.listSeats(0)).isEqualTo(drawn);
  }

  @Test
  void quorumMovesOnlyOnceItsClassHasAWholePool() {
    setClass(2, 20, 20 + 5 + MIN_POOL_SIZE - 2);
    reportLoad(0, LARGE_LOAD);
    assertThat(network.getLedger(0).pendingEpoch()).isZero();
    assertThat(getDemand(0).availableClass()).isZero();
    setClass(2, 39, 39);
    assertThat(network.listSeats(0)).allMatch(member -> member >= 20);
  }

  @Test
  void drawIsUniformAmongAllThatQualify() {
    List<Integer> replacements =
        listReplacements(
            0,
            300,
            () -> {
              setClass(1, 0, 15);
              setClass(2, 16, 20);
              setLoad(0, MEDIUM_LOAD);
            });
    assertThat(replacements).allMatch(id -> id >= 6 && id <= 20);
    for (int id = 6; id <= 20; id++) {
      assertThat(Collections.frequency(replacements, id)).as("operator=%d", id).isBetween(8, 34);
    }
  }

  @Test
  void fewQualifiedOperatorsGetOnlyTheirShareOfAPaddedPool() {
    List<Integer> replacements =
        listReplacements(
            0,
            300,
            () -> {
              setClass(1, 0, 29);
              setClass(2, 38, 39);
              setLoad(0, LARGE_LOAD);
            });
    assertThat(replacements).allMatch(id -> id < 30 || id >= 38);
    assertThat(replacements.stream().filter(id -> id >= 38).count())
        .isBetween(300L * 2 / MIN_POOL_SIZE - 25, 300L * 2 / MIN_POOL_SIZE + 25);
  }

  /** 34 operators are candidates, and the six participants of ledger 20 have no room. */
  @Test
  void drawSkipsOverloadedOperatorsButOnlyAnEighthOfThePool() {
    Runnable prepare =
        () -> {
          setClass(2, 0, 39);
          setLoad(0, LARGE_LOAD);
          setLoad(20, new Load(39_500, 0));
        };
    List<Integer> replacements = listReplacements(0, 600, prepare);
    // Each of the six is among the four skipped in two of three draws.
    assertThat(replacements.stream().filter(id -> id >= 20 && id <= 25).count())
        .isBetween(600L * 2 / 30 - 18, 600L * 2 / 30 + 18);
    assertThat(Set.copyOf(replacements)).hasSize(34);
  }

  @Test
  void demotedMembersAreReplacedOneAtATime() {
    setClass(2, 0, 29);
    setLoad(0, LARGE_LOAD);
    setClass(0, 1, 2);
    assertThat(network.listSeats(0)).contains(2, 3, 4, 5).doesNotContain(1);
    network.createBlocks(3);
    assertThat(network.listSeats(0)).contains(2);
    network.commitTransactions(network.createHandover(0));
    assertThat(network.listSeats(0)).contains(3, 4, 5).allMatch(id -> id > 2 && id < 30);
  }

  @Test
  void demotionOfOneMemberVacatesOnlyItsSeat() {
    setClass(2, 0, 29);
    setLoad(0, LARGE_LOAD);
    setClass(0, 3, 3);
    assertThat(network.listSeats(0)).contains(1, 2, 4, 5).doesNotContain(3);
  }

  @Test
  void faultEndsTheWaitForHistory() {
    setClass(2, 20, 39);
    reportLoad(0, LARGE_LOAD);
    network.createBlocks(20);
    assertThat(getDemand(0).relocating()).isTrue();
    network.commitTransactions(network.createDeclaration(List.of(3), false, false));
    assertThat(getDemand(0).relocating()).isFalse();
    assertThat(network.listSeats(0)).allMatch(member -> member >= 20);
  }

  @Test
  void busiestLedgersRelocateFirstAndAFewAtATime() {
    setClass(2, 20, 39);
    network.commitTransactions(
        createChange(
            List.of(),
            IntStream.range(0, 6)
                .mapToObj(ledger -> new LedgerLoad(ledger, new Load(1001 + ledger, 0)))
                .toList()));
    assertThat(network.chain.getCapacityStatus().ledgers())
        .filteredOn(CapacityStatus.LedgerDemand::relocating)
        .extracting(CapacityStatus.LedgerDemand::id)
        .containsExactly(2, 3, 4, 5);
    network.commitTransactions(network.createHandover(5));
    assertThat(getDemand(1).relocating()).isTrue();
    assertThat(getDemand(0).relocating()).isFalse();
  }

  /** Returns the winners of the lottery of a busy ledger 0, whose first members are large. */
  private Set<Integer> listWinners(int largeMemberCount) {
    Set<Integer> winners = new TreeSet<>();
    for (int seed = 0; seed < 40; seed++) {
      network = new TestNetwork(12, 5, 50, seed);
      setClass(2, 1, largeMemberCount);
      setLoad(0, LARGE_LOAD);
      network.commitTransactions(network.createRequest(0, 0, EpochRequest.Kind.RESIGN));
      network.drawRanking(0);
      assertThat(network.getVacancy(0).ranking()).hasSize(5);
      winners.add(network.getVacancy(0).ranking().getFirst());
    }
    return winners;
  }

  @Test
  void lotteryPrefersLargeMembersOnlyIfTheyAreAMajority() {
    assertThat(listWinners(3)).containsExactly(1, 2, 3);
    assertThat(listWinners(2)).containsExactly(1, 2, 3, 4, 5);
  }
}
