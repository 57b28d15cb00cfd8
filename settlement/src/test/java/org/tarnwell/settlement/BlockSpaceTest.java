package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Address;

/** No flood starves another kind of transaction, and every flood pays. */
class BlockSpaceTest {
  private static final int LEDGER_COUNT = 400;
  private static final int CREDITOR = 1;
  private static final int DEBTOR = 2;
  private static final int FLOODING_LEDGER = 6;

  /** One operator in byzantineInterval is Byzantine, so no ledger has two such participants. */
  @ParameterizedTest
  @ValueSource(ints = {10, 16})
  void paysADrawInEveryBlockWhileAMinorityRenews(int byzantineInterval) {
    TestNetwork network = new TestNetwork(LEDGER_COUNT, 5, 50, 1);
    network.checksReplay = false;
    network.commitTransactions(network.createAnchor(DEBTOR, 1, 5000, 0, 1000));

    for (int height = 1; height <= 30; height++) {
      for (int ledger = 0; ledger < LEDGER_COUNT; ledger++) {
        for (int participant : network.getCurrentEpoch(ledger).listParticipants()) {
          if (participant % byzantineInterval == 0) {
            network.chain.submitTransaction(
                network.createRequest(ledger, participant, EpochRequest.Kind.RENEW));
          }
        }
      }
      submitHandovers(network);
      network.submitValid(network.createAnchor(CREDITOR, height, 0, 100L * height, 0));
      network.createBlock();
      assertThat(network.getLedger(CREDITOR).vault().drawnFromPool()).isEqualTo(100L * height);
    }

    assertThat(network.getBalance(0)).isLessThan(TestNetwork.ACCOUNT_BALANCE);
    assertThat(network.getBalance(1)).isEqualTo(TestNetwork.ACCOUNT_BALANCE);
  }

  @Test
  void chargesOnlyARepeatedRenewalAndRanksItBehindAnchors() {
    TestNetwork network = new TestNetwork(12, 5, 2, 1);
    network.commitTransactions(network.createRequest(0, 3, EpochRequest.Kind.RENEW));
    network.createBlocks(EpochRequests.RENEWAL_INTERVAL_BLOCKS);
    assertThat(network.getBalance(3)).isEqualTo(TestNetwork.ACCOUNT_BALANCE);

    Transaction repeat = network.createRequest(0, 3, EpochRequest.Kind.RENEW);
    assertThat(
            network
                .commitTransactions(
                    repeat,
                    network.createAnchor(1, 1, 5, 0, 1000),
                    network.createAnchor(2, 1, 5, 0, 1000))
                .transactions())
        .hasOnlyElementsOfType(Transaction.Anchor.class);
    assertThat(network.createBlock().transactions()).containsExactly(repeat);
    assertThat(network.getBalance(3)).isEqualTo(TestNetwork.ACCOUNT_BALANCE - 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheRankOfAFirstRenewalBesideAnotherSignersRepeat(boolean isRepeatEarlier) {
    TestNetwork network = new TestNetwork(12, 5, 2, 1);
    network.commitTransactions(network.createRequest(0, 3, EpochRequest.Kind.RENEW));
    network.createBlocks(EpochRequests.RENEWAL_INTERVAL_BLOCKS);
    Transaction first = network.createRequest(0, 4, EpochRequest.Kind.RENEW);
    Transaction repeat = network.createRequest(0, 3, EpochRequest.Kind.RENEW);

    assertThat(
            network
                .commitTransactions(
                    isRepeatEarlier ? repeat : first,
                    isRepeatEarlier ? first : repeat,
                    network.createAnchor(1, 1, 5, 0, 1000),
                    network.createAnchor(2, 1, 5, 0, 1000))
                .transactions())
        .contains(first);
  }

  /** Submits what honest nodes submit for each pending epoch. */
  private static void submitHandovers(TestNetwork network) {
    for (int ledger = 0; ledger < LEDGER_COUNT; ledger++) {
      if (network.getLedger(ledger).pendingEpoch() != 0) {
        network.submitValid(network.createHandover(ledger));
      }
    }
  }

  @Test
  void redeemsAStakeDuringAFloodOfWithdrawalsUnderWithheldCertificates() {
    TestNetwork network = TestNetwork.createNetwork(5);
    network.checksReplay = false;
    network.commitTransactions(network.createAccuse(0, 0, Accusation.Kind.SILENCE));
    long deadline = network.getHeight() + Stakes.HOLD_BLOCKS;
    network.reassignLedger(0);

    // The leader of FLOODING_LEDGER commits one update of withdrawals, and withholds the
    // certificates of the next 32. Its two accomplices do not report.
    List<Result> entries =
        IntStream.range(0, Limits.MAX_UPDATE_ENTRIES)
            .mapToObj(
                index ->
                    network.createWithdrawal(FLOODING_LEDGER, index + 1, 50, 1).proof().result())
            .toList();
    MerkleTree tree = new MerkleTree(entries.stream().map(Result::computeHash).toList());
    List<Header> headers = new ArrayList<>();
    headers.add(
        network.createHeader(FLOODING_LEDGER, 1, TestNetwork.IDLE_TOTALS, tree.getRoot(), 0));
    while (headers.size() <= Limits.MAX_UNCERTIFIED_UPDATES) {
      headers.add(createChild(headers.getLast()));
    }
    List<QuorumProof.Certificate> certificates =
        headers.stream().map(header -> certifyUnanimously(network, header)).toList();
    network.commitTransactions(
        new Transaction.Freeze(
            network.createReports(
                FLOODING_LEDGER,
                3,
                report ->
                    report
                        .withProof(certificates.getFirst())
                        .withVotes(headers.subList(1, headers.size())))));

    // Each withdrawal is replaced by one whose certificate raises the open window.
    for (int index = 0; index < entries.size(); index++) {
      int certificateIndex =
          Math.min(1 + index / network.genesis.blockCapacity(), Limits.MAX_UNCERTIFIED_UPDATES);
      for (int ancestorCount : List.of(0, certificateIndex)) {
        network.chain.submitTransaction(
            new Transaction.Withdrawal(
                new ResultProof(
                    entries.get(index),
                    tree.getPath(index),
                    new HeaderProof(
                        headers.subList(0, ancestorCount), certificates.get(ancestorCount)))));
      }
    }
    assertThat(network.chain.getSummary().mempoolSize())
        .isEqualTo(Mempool.MAX_ENTRIES_PER_PRIORITY + 1);

    Transaction redemption = network.createRedeem(0, 1);
    assertThat(network.commitTransactions(redemption).transactions().subList(0, 2))
        .containsExactly(new Transaction.AddCertificate(certificates.getLast()), redemption);
    network.submitValid(
        new Transaction.Freeze(List.of(), network.endorseBase(FLOODING_LEDGER, headers.getLast())));
    network.createBlocks((int) (deadline - network.getHeight()));

    assertThat(network.sumStakeEvents(StakeEvent.Kind.RETURNED, 0)).isEqualTo(TestNetwork.STAKE);
    assertThat(network.getOutcome(FLOODING_LEDGER).base()).isEqualTo(headers.getLast().computeId());
  }

  private static Header createChild(Header parent) {
    return new Header(
        parent.ledger(),
        parent.epoch(),
        parent.height() + 1,
        Hashing.hashRecord(parent),
        parent.chainHeight(),
        Hash.ZERO,
        Hash.ZERO,
        Hash.ZERO,
        Hash.ZERO,
        parent.totals(),
        0);
  }

  private static QuorumProof.Certificate certifyUnanimously(TestNetwork network, Header header) {
    EpochRecord epoch = network.getEpoch(header.ledger(), header.epoch());
    return new QuorumProof.Certificate(
        header,
        network.signByMembers(
            epoch,
            epoch.members().size(),
            new Attestation(Attestation.Kind.PREVOTE, header.computeId())));
  }

  @Test
  void paysALargerWithdrawalInTheNextBlockAndChargesTheFloodOfItsLedger() {
    TestNetwork network = TestNetwork.createNetwork(5);
    long height = 1;
    List<Hash> entryHashes = new ArrayList<>();
    for (int blockCount = 0; blockCount < 5; blockCount++) {
      while (network.chain.getSummary().mempoolSize() < Mempool.MAX_ENTRIES_PER_PRIORITY) {
        network.submitValid(network.createWithdrawal(0, ++height, 50, 1));
      }
      Transaction.Withdrawal withdrawal = network.createWithdrawal(0, ++height, 51, 7000);
      entryHashes.add(withdrawal.proof().result().computeHash());
      network.submitValid(withdrawal);
      network.submitValid(network.createWithdrawal(1, ++height, 52, 7000));
      network.createBlock();
    }

    // The usage exceeds the allowance after three blocks.
    assertThat(network.getBalance(50)).isEqualTo(3 * 48);
    assertThat(network.getBalance(51)).isEqualTo(5 * 7000 - 2);
    assertThat(network.getBalance(52)).isEqualTo(5 * 7000);
    assertThat(entryHashes)
        .extracting(hash -> network.chain.getPayoutStatus(0, hash).slotFee())
        .containsExactly(0L, 0L, 0L, 1L, 1L);
  }

  /** Two slots per block are the share of a busy chain, and stay within the free allowance. */
  @Test
  void paysASmallWithdrawalWhileLargerOnesKeepArriving() {
    TestNetwork network = new TestNetwork(12, 5, 2, 1);
    network.submitValid(network.createWithdrawal(0, 1, 51, 100));
    long height = 1;
    for (int blockCount = 0; blockCount < 10; blockCount++) {
      network.commitTransactions(
          network.createWithdrawal(0, ++height, 50, 500, network.getHeight()),
          network.createWithdrawal(0, ++height, 50, 500, network.getHeight()));
    }

    assertThat(network.getBalance(51)).isEqualTo(100);
  }

  @Test
  void chargesOrdersOnlyWhileAFloodExceedsTheAllowance() {
    TestNetwork network = TestNetwork.createNetwork(5);
    network.commitTransactions(
        network.createOrder(1, 0, new AccountOrder.Pay(network.getKey(50), 9)));
    for (int id = 0; id < 250; id++) {
      network.submitValid(network.createOrder(0, id, new AccountOrder.Pay(network.getKey(0), 1)));
    }
    network.createBlocks(5);
    assertThat(network.getBalance(0)).isEqualTo(TestNetwork.ACCOUNT_BALANCE - 100);

    assertThat(
            network.submitInvalid(
                network.createOrder(50, 0, new AccountOrder.Pay(network.getKey(51), 9))))
        .isEqualTo(ProblemCode.INVALID_TRANSACTION);
    network.commitTransactions(
        network.createOrder(
            50, 1, new AccountOrder.Deposit(new Address(0, network.getKey(50)), 9)));
    assertThat(network.getBalance(50)).isZero();

    network.createBlocks(50);
    network.commitTransactions(
        network.createOrder(0, -1, new AccountOrder.Pay(network.getKey(0), 1)));
    assertThat(network.chain.getSummary().burned()).isEqualTo(100);
  }
}
