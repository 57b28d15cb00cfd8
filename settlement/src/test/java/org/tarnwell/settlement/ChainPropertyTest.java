package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.settlement.TestNetwork.STAKE;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.BaseDeclaration;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.CapacitySettings;
import org.tarnwell.protocol.chain.ChainRecords;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.FraudVerdict;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.LiquidityTopUp;
import org.tarnwell.protocol.chain.Load;
import org.tarnwell.protocol.chain.OperatorClass;
import org.tarnwell.protocol.chain.OrderRequest;
import org.tarnwell.protocol.chain.Recovery;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.chain.VoidHead;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Address;

/** Random valid, stale and corrupted transactions. TestNetwork checks the replay of each block. */
class ChainPropertyTest {
  private static final int OPERATOR_COUNT = 10;

  @Test
  void keepsItsInvariantsUnderRandomTransactions() {
    Set<Class<?>> appliedTypes = new HashSet<>();
    for (int seed = 0; seed < 48; seed++) {
      Random random = new Random(seed);
      TestNetwork network =
          new TestNetwork(OPERATOR_COUNT, 3 + 2 * (seed % 3), 1 + random.nextInt(8), seed);
      List<Transaction> submitted = new ArrayList<>();
      for (int blockIndex = 0; blockIndex < 60; blockIndex++) {
        for (int index = 0; index < 8; index++) {
          submitted.add(createTransaction(network, random));
          network.chain.submitTransaction(submitted.getLast());
          network.chain.submitTransaction(submitted.get(random.nextInt(submitted.size())));
          submitCorrupted(network, submitted.getLast(), random);
        }
        if (seed >= 30) {
          submitted.add(
              seed < 36 ? createRecovery(network, random) : createCapacityChange(network, random));
          network.chain.submitTransaction(submitted.getLast());
          submitCorrupted(network, submitted.getLast(), random);
        }
        network
            .createBlock()
            .transactions()
            .forEach(transaction -> appliedTypes.add(transaction.getClass()));
        checkInvariants(network, seed);
      }
    }
    appliedTypes.addAll(
        List.of(
            Transaction.Order.class,
            Transaction.Claim.class,
            Transaction.Rotation.class,
            Transaction.AcceptSeat.class));
    assertThat(appliedTypes).containsExactlyInAnyOrder(Transaction.class.getPermittedSubclasses());
  }

  /** Repeats of old orders, payouts and epochs' transactions must meet the archived records. */
  @Test
  void archivingChainAnswersAndSignsAsOneThatKeepsEverythingInMemory() {
    for (int seed = 0; seed < 6; seed++) {
      Random random = new Random(seed);
      TestNetwork network = new TestNetwork(OPERATOR_COUNT, 3 + 2 * (seed % 3), 50, seed);
      network.checksReplay = false;
      Verifier verifier = new Verifier(network.scheme, network.networkId);
      ChainArchive archive = ChainArchive.createInMemory();
      byte[] snapshot = network.chain.createSnapshot();
      List<Transaction> submitted = new ArrayList<>();
      for (int blockIndex = 0; blockIndex < 60; blockIndex++) {
        network.chain = network.restoreChain();
        Chain archiving = Chain.restoreChain(snapshot, archive, network.chainSigner, verifier);
        for (int index = 0; index < 8; index++) {
          submitted.add(createTransaction(network, random));
          for (Transaction transaction :
              List.of(submitted.getLast(), submitted.get(random.nextInt(submitted.size())))) {
            assertThat(archiving.submitTransaction(transaction))
                .isEqualTo(network.chain.submitTransaction(transaction));
          }
        }
        assertThat(archiving.createBlock(0).block()).isEqualTo(network.createBlock());
        archiving.archiveRecords();
        snapshot = archiving.createSnapshot();
        for (Transaction transaction : submitted) {
          assertThat(queryEffect(archiving, transaction))
              .isEqualTo(queryEffect(network.chain, transaction));
        }
      }
      byte[] lastSnapshot = snapshot;
      assertThat(lastSnapshot.length).isLessThan(network.chain.createSnapshot().length);
      assertThatThrownBy(() -> Chain.restoreChain(lastSnapshot, network.chainSigner, verifier))
          .hasMessageContaining("needs the archive");
    }
  }

  /** Returns new classes for all operators, or the load reports of one ledger's members. */
  private static Transaction createCapacityChange(TestNetwork network, Random random) {
    if (random.nextInt(4) == 0) {
      return network.chain.createCapacityChange(
          new CapacitySettings(
              new CapacityPolicy(List.of(new Load(100, 100), new Load(1000, 1000)), 2, 1),
              IntStream.range(0, OPERATOR_COUNT)
                  .mapToObj(
                      id -> new OperatorClass(network.getKey(id), Math.min(1, random.nextInt(5))))
                  .toList(),
              List.of()));
    }
    int ledger = random.nextInt(OPERATOR_COUNT);
    return new Transaction.ReportLoad(
        network.listMembers(ledger).stream()
            .map(
                member ->
                    CapacityTest.createReport(
                        network, ledger, member, new Load(random.nextInt(100), 0)))
            .map(transaction -> transaction.reports().getFirst())
            .toList());
  }

  private static @Nullable ChainFact queryEffect(Chain chain, Transaction transaction) {
    return switch (transaction) {
      case Transaction.SubmitOrder(OrderRequest order, _) ->
          order.instruction() instanceof AccountOrder.Deposit deposit
              ? chain.getDepositStatus(deposit.wallet(), order.id())
              : chain.getOrderStatus(order.account(), order.id());
      case Transaction.ApprovePayout payout ->
          chain.getPayout(payout.ledger(), payout.entry().computeHash());
      case Transaction.Freeze freeze -> chain.findEpochFact(freeze.getLedger(), freeze.getEpoch());
      default -> null;
    };
  }

  private static void submitCorrupted(TestNetwork network, Transaction transaction, Random random) {
    byte[] bytes = Encoding.encodeValue(Transaction.class, transaction);
    bytes[random.nextInt(random.nextBoolean() ? bytes.length : Math.min(bytes.length, 32))] ^=
        (byte) (1 << random.nextInt(8));
    Transaction corrupted;
    try {
      corrupted = Encoding.decodeValue(Transaction.class, bytes);
    } catch (MalformedException undecodable) {
      return;
    }
    network.chain.submitTransaction(corrupted);
  }

  private static void checkInvariants(TestNetwork network, int seed) {
    ChainRecords reader = network.chain.getReader();
    ChainFact.Summary summary = network.chain.getSummary();
    long total =
        summary.accountBalances()
            + summary.stakeBalances()
            + summary.poolBalance()
            + summary.burned();
    long poolBalance = 0;
    for (int id = 0; id < summary.ledgerCount(); id++) {
      LedgerRecord ledger = network.getLedger(id);
      assertThat(ledger).as("seed=%d", seed).isEqualTo(reader.findLedger(id));
      assertThat(network.follower.listVaultEvents(id, 0, reader.getHeight()))
          .filteredOn(event -> event.kind() == VaultEvent.Kind.DRAW)
          .extracting(VaultEvent::amount)
          .satisfies(
              amounts ->
                  assertThat(amounts.stream().mapToLong(Long::longValue).sum())
                      .isEqualTo(ledger.vault().drawnFromPool()));
      assertThat(ledger.stake()).isBetween(0L, STAKE);
      assertThat(network.listSeats(id))
          .doesNotHaveDuplicates()
          .isSorted()
          .matches(seats -> SeatDraw.isValidQuorumSize(seats.size()));
      total += ledger.vault().balance();
      poolBalance += ledger.vault().paidToPool() - ledger.vault().drawnFromPool();
      UpdateId previousEnd = UpdateId.createOrigin(id);
      for (int number = 1; number < ledger.nextEpoch(); number++) {
        EpochRecord epoch = network.getEpoch(id, number);
        assertThat(epoch).isEqualTo(reader.findEpoch(id, number));
        if (epoch.start() != null) {
          assertThat(epoch.start()).as("seed=%d", seed).isEqualTo(previousEnd);
          previousEnd = epoch.end();
        }
      }
    }
    assertThat(total)
        .isEqualTo(
            OPERATOR_COUNT
                * (TestNetwork.ACCOUNT_BALANCE
                    + STAKE
                    + TestNetwork.ALLOCATED
                    + TestNetwork.LIQUIDITY));
    assertThat(poolBalance).isEqualTo(summary.poolBalance());
    IntStream.range(0, OPERATOR_COUNT)
        .forEach(id -> assertThat(network.getOperator(id)).isEqualTo(reader.findOperator(id)));
  }

  /** Returns the approval of a repair, or a declaration of a past epoch's start as the base. */
  private static Transaction createRecovery(TestNetwork network, Random random) {
    LedgerRecord ledger = network.getLedger(random.nextInt(OPERATOR_COUNT));
    UpdateId base =
        network.getEpoch(ledger.id(), 1 + random.nextInt(ledger.currentEpoch())).start();
    if (base == null || ledger.currentEpoch() == 1) {
      return network.chain.createRepairApproval(
          ledger.id(), new VoidHead(random.nextInt(OPERATOR_COUNT), Hash.ZERO));
    }
    BaseDeclaration declaration =
        new BaseDeclaration(
            Objects.requireNonNull(network.getCurrentEpoch(ledger.id()).start()),
            base,
            List.of(),
            ledger.vault().withdrawn(),
            network.getHeight());
    return new Transaction.DeclareBase(
        declaration,
        null,
        network.chainSigner.signRecord(declaration),
        network.selectBase(network.getCurrentEpoch(ledger.id()), base, network.getHeight()));
  }

  private static Transaction createTransaction(TestNetwork network, Random random) {
    int ledger = random.nextInt(network.chain.getSummary().ledgerCount());
    int operator = random.nextInt(OPERATOR_COUNT);
    LedgerRecord current = network.getLedger(ledger);
    EpochRecord epoch = network.getCurrentEpoch(ledger);
    Recovery recovery = network.findRecovery(ledger);
    if (recovery != null && random.nextBoolean()) {
      return network.createSelection(ledger, recovery.floor());
    }
    long height = Objects.requireNonNull(epoch.start()).height() + 1 + random.nextInt(3);
    int member = epoch.members().get(random.nextInt(epoch.members().size())).operator();
    Vacancy vacancy = current.vacancy();
    if (vacancy != null && !vacancy.hasSuccessor() && random.nextBoolean()) {
      return vacancy.ranking().isEmpty()
          ? network.createReveal(ledger, member)
          : network.createSucceed(
              ledger, random.nextInt(vacancy.ranking().size()), random.nextInt(4) != 0);
    }
    Header header =
        network.createHeader(
            ledger, height, TestNetwork.IDLE_TOTALS, Hash.ZERO, current.pendingEpoch());
    long id = random.nextInt(1000);
    FraudVerdict verdict = new FraudVerdict(header.computeId());
    return switch (random.nextInt(100) == 0 ? 16 + random.nextInt(3) : random.nextInt(16)) {
      case 0 ->
          network.createAnchor(
              ledger, height, random.nextInt(3000), random.nextInt(3000), random.nextInt(3000));
      case 1 -> network.createWithdrawal(ledger, height, operator, 1 + random.nextInt(500));
      case 2 ->
          new Transaction.Freeze(
              network.createReports(
                  ledger,
                  1 + random.nextInt(epoch.members().size()),
                  report ->
                      report
                          .withProof(random.nextBoolean() ? network.lockHeader(header) : null)
                          .withRecovered(random.nextInt(10) == 0)
                          .withVerdict(Verdict.values()[random.nextInt(3) / 2])),
              random.nextBoolean()
                  ? null
                  : network.endorseBase(ledger, random.nextBoolean() ? null : header));
      case 3, 4 -> new Transaction.AddCertificate(network.certifyHeader(header));
      case 5 ->
          network.createRequest(
              ledger, epoch.operator(), EpochRequest.Kind.values()[random.nextInt(2)]);
      case 6 -> network.createRedeem(ledger, 1 + random.nextInt(epoch.epoch()));
      case 7 ->
          network.createOrder(
              operator,
              id,
              switch (random.nextInt(6)) {
                case 0 -> new AccountOrder.OpenLedger(1, 10, 3, 10);
                case 1 -> new AccountOrder.AddLiquidity(ledger, random.nextInt(5000));
                case 2 ->
                    new AccountOrder.Deposit(
                        new Address(ledger, network.getKey(50)), random.nextInt(5000));
                default -> new AccountOrder.Pay(network.getKey(member), random.nextInt(12_000));
              });
      case 8, 9 -> network.createAcceptance(ledger, epoch.epoch(), member);
      case 10 ->
          random.nextInt(4) == 0
              ? network.createAccuse(ledger, epoch.operator(), Accusation.Kind.SILENCE)
              : network.createAccuse(ledger, member, Accusation.Kind.ABSENCE);
      case 11, 12, 13 -> network.createPresence(operator);
      case 14 -> {
        Transaction.Withdrawal withdrawal =
            network.createWithdrawal(ledger, height, operator, 1 + random.nextInt(500));
        yield epoch.listMembers().stream()
            .limit(1 + random.nextInt(5))
            .<Transaction>map(signer -> network.createApproval(ledger, withdrawal, signer))
            .reduce(Deduplication::mergeTransactions)
            .orElseThrow();
      }
      case 15 -> {
        LiquidityTopUp topUp =
            new LiquidityTopUp(ledger, epoch.epoch(), random.nextInt(500), network.getHeight());
        yield new Transaction.TopUp(topUp, network.getSigner(epoch.operator()).signRecord(topUp));
      }
      case 16 -> network.createEquivocation(ledger, epoch.epoch(), member, Attestation.Kind.VOTE);
      case 17 ->
          network.createDeclaration(
              epoch.listMembers().subList(0, 1 + random.nextInt(3)),
              random.nextInt(4) == 0,
              random.nextBoolean());
      default -> network.createVerdict(verdict, epoch.operator(), member);
    };
  }

  @Test
  void refusesABlockThatIsNotItsNextOne() {
    TestNetwork network = TestNetwork.createNetwork(3);
    Chain replica = network.restoreChain();
    SignedBlock second = network.chain.createBlock(0);
    SignedBlock third = network.chain.createBlock(0);
    assertThatThrownBy(() -> replica.replayBlock(third))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(
            () -> replica.replayBlock(new SignedBlock(second.block(), third.signature())))
        .isInstanceOf(IllegalArgumentException.class);
    replica.replayBlock(second);
    assertThat(replica.getSummary().chainHeight()).isEqualTo(2);
  }
}
