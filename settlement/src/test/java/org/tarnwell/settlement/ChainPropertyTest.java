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
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.ChainRecords;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.FraudVerdict;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.Takeover;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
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
    for (int seed = 0; seed < 30; seed++) {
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
        network
            .createBlock()
            .transactions()
            .forEach(transaction -> appliedTypes.add(transaction.getClass()));
        checkInvariants(network, seed);
      }
    }
    assertThat(appliedTypes).hasSize(11);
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
    long total = summary.accountBalances() + summary.stakeBalances() + summary.poolBalance();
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

  private static Transaction createTransaction(TestNetwork network, Random random) {
    int ledger = random.nextInt(network.chain.getSummary().ledgerCount());
    int operator = random.nextInt(OPERATOR_COUNT);
    LedgerRecord current = network.getLedger(ledger);
    EpochRecord epoch = network.getCurrentEpoch(ledger);
    long height = Objects.requireNonNull(epoch.start()).height() + 1 + random.nextInt(3);
    int member = epoch.members().get(random.nextInt(epoch.members().size())).operator();
    if (epoch.state() == EpochRecord.State.FORMING && random.nextBoolean()) {
      return new Transaction.AcceptSeat(
          Lottery.acceptSeat(network.getSigner(member), member, ledger, 1));
    }
    Takeover takeover = current.takeover();
    if (takeover != null && takeover.outcome() != null && !takeover.outcome().ranking().isEmpty()) {
      return network.createClaim(ledger, random.nextInt(takeover.outcome().ranking().size()));
    }
    Header header =
        network.createHeader(
            ledger, height, TestNetwork.IDLE_TOTALS, Hash.ZERO, current.pendingEpoch());
    long nonce = network.chain.getAccount(network.getKey(operator)).nonce() + random.nextInt(2);
    FraudVerdict verdict = new FraudVerdict(header.computeId());
    return switch (random.nextInt(150) == 0 ? 8 + random.nextInt(2) : random.nextInt(8)) {
      case 0 ->
          network.createAnchor(
              ledger, height, random.nextInt(3000), random.nextInt(3000), random.nextInt(3000));
      case 1 -> network.createWithdrawal(ledger, height, operator, 1 + random.nextInt(500));
      case 2, 3 ->
          new Transaction.Freeze(
              network.createReports(
                  ledger,
                  1 + random.nextInt(epoch.members().size()),
                  report ->
                      report
                          .withProof(random.nextBoolean() ? network.lockHeader(header) : null)
                          .withRecovered(random.nextInt(10) == 0)
                          .withVerdict(Verdict.values()[random.nextInt(2)])));
      case 4 -> new Transaction.AddCertificate(network.certifyHeader(header));
      case 5 ->
          new Transaction.Rotation(
              network.createConfiguration(
                  ledger, random.nextBoolean() ? operator : epoch.operator(), null));
      case 6 -> network.createRedeem(ledger, 1 + random.nextInt(epoch.epoch()));
      case 7 ->
          network.createOrder(
              operator,
              nonce,
              switch (random.nextInt(6)) {
                case 0 -> new AccountOrder.OpenLedger(1, 10, 3, 10);
                case 1 -> new AccountOrder.AddLiquidity(ledger, random.nextInt(5000));
                case 2 ->
                    new AccountOrder.Deposit(
                        new Address(ledger, network.getKey(50)), random.nextInt(5000));
                default -> new AccountOrder.Pay(network.getKey(member), random.nextInt(12_000));
              });
      case 8 -> network.createEquivocation(ledger, epoch.epoch(), member, Attestation.Kind.VOTE);
      default ->
          new Transaction.InvalidUpdate(
              verdict,
              network.signByMembers(epoch, epoch.getThresholds().majority(), verdict),
              List.of());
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
