package org.tarnwell.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.network.WalletDirectory;
import org.tarnwell.lab.network.WalletLayout;
import org.tarnwell.lab.record.ClientRecord;
import org.tarnwell.lab.record.ReadLog;
import org.tarnwell.lab.record.Shard;
import org.tarnwell.lab.record.TransferLog;
import org.tarnwell.lab.record.TransferLog.Kind;
import org.tarnwell.lab.record.TransferLog.Side;
import org.tarnwell.lab.record.TransferLog.Status;
import org.tarnwell.lab.record.TransferLog.Transfer;
import org.tarnwell.lab.record.Violation;
import org.tarnwell.lab.record.Violations;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Result.WalletEntry;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.WalletState;

/**
 * Each test records an honest run, then alters the final histories. The hash chains and balances
 * are rebuilt afterwards, as a quorum that lies consistently would, so only the record exposes it.
 */
class RecordCheckerTest {
  private static final long INITIAL_BALANCE = 1000;
  private static final long FEE = 1;
  private static final long BLOCK_US = 1000;
  private static final WalletDirectory WALLETS =
      WalletDirectory.deriveKeys(new Seeds(1), new WalletLayout(2, 4, 0));

  private record Posting(
      EntryType type,
      UUID id,
      long amount,
      int counterparty,
      long chainHeight,
      long mintedAmount) {}

  private final ClientRecord record =
      new ClientRecord(
          new Shard(1, 0, 2),
          WALLETS,
          INITIAL_BALANCE,
          FEE,
          new TransferLog(100),
          new ReadLog(100));
  private final List<List<Posting>> postings =
      Stream.<List<Posting>>generate(ArrayList::new).limit(4).toList();
  private List<LedgerBooks.Flows> flows;
  private long nowUs;

  RecordCheckerTest() {
    completeTransfer(0, 2, 100, 1, 1);
    completeTransfer(1, 2, 50, 1, 1);
  }

  @Test
  void acceptsHonestRun() {
    int refunded = startTransfer(Kind.PAYABLE, 0, 3, 10);
    postEntry(refunded, EntryType.DEBIT, 1);
    postEntry(refunded, EntryType.REFUND, 2);
    record.transfers().recordStatus(refunded, Status.REFUNDED, 1);
    record.transfers().recordStatus(startTransfer(Kind.OVERDRAFT, 0, 3, 9999), Status.REJECTED, 1);
    recordRead(2, 2);
    assertThat(listViolations()).isEmpty();
    assertThat(flows)
        .containsExactly(new LedgerBooks.Flows(-152, 2), new LedgerBooks.Flows(150, 0));
  }

  @Test
  void detectsLostCredit() {
    postings.get(2).removeLast();
    assertViolation("P1", "acknowledged credit is missing");
    assertViolation("P2", "neither credited nor refunded");
  }

  @Test
  void detectsLostDebit() {
    postings.get(1).clear();
    assertViolation("P1", "acknowledged debit is missing");
    assertViolation("P2", "credited with debited=false");
  }

  @Test
  void detectsDoubleCredit() {
    postings.get(2).add(postings.get(2).getFirst());
    assertViolation("P2", "second CREDIT");
  }

  @Test
  void detectsCreditWithRefund() {
    postEntry(0, EntryType.REFUND, 2);
    assertViolation("P2", "refunded=true");
  }

  @Test
  void detectsReorderedHistory() {
    Collections.reverse(postings.get(2));
    assertViolation("P3", "was acknowledged with another hash");
  }

  @Test
  void detectsMintedUnitInBalance() {
    int row = startTransfer(Kind.PAYABLE, 0, 3, 10);
    postings.get(3).add(new Posting(EntryType.CREDIT, record.shard().createId(row), 10, 0, 1, 1));
    assertViolation("P4", "expected balance=1010");
  }

  @Test
  void detectsMintedUnitInAmount() {
    postings.get(2).set(1, new Posting(EntryType.CREDIT, record.shard().createId(1), 51, 1, 1, 0));
    assertViolation("P4", "does not match the signed");
  }

  @Test
  void detectsCreditThatNoClientRequested() {
    postings.get(3).add(new Posting(EntryType.CREDIT, new UUID(5, 5), 1, 0, 1, 0));
    assertViolation("P4", "no client requested");
  }

  @Test
  void leavesOtherShardsEntriesToTheLedgerSums() {
    postings.get(3).add(new Posting(EntryType.CREDIT, new Shard(1, 1, 2).createId(0), 7, 1, 1, 0));
    assertThat(listViolations()).isEmpty();
    assertThat(checkSums(2157, 0)).isEmpty();
    assertThat(checkSums(2156, 0)).hasSize(1);
    assertThat(checkSums(2158, 0)).hasSize(1);
    assertThat(checkSums(2157, 1)).hasSize(1);
  }

  @Test
  void detectsDoubleSpend() {
    completeTransfer(3, 0, INITIAL_BALANCE - FEE, 1, 1);
    completeTransfer(3, 1, INITIAL_BALANCE - FEE, 1, 1);
    assertViolation("P4", "expected balance=-1000");
  }

  @Test
  void detectsStaleRead() {
    recordRead(2, 3);
    assertViolation("P3", "older than an acknowledged one");
  }

  @Test
  void detectsReadOfDroppedEntry() {
    postings.get(3).add(new Posting(EntryType.CREDIT, new Shard(0, 0, 1).createId(0), 7, 1, 1, 0));
    recordRead(3, 0);
    postings.get(3).clear();
    assertViolation("P1", "a read saw sequence=1");
    postings.get(3).add(new Posting(EntryType.CREDIT, new Shard(0, 0, 1).createId(1), 7, 1, 1, 0));
    assertViolation("P3", "not a prefix of the final history");
  }

  @Test
  void detectsFalseAndMissingAnswers() {
    record.transfers().recordStatus(0, Status.EXPIRED, 1);
    record.transfers().recordStatus(startTransfer(Kind.PAYABLE, 0, 3, 10), Status.REJECTED, 1);
    startTransfer(Kind.PAYABLE, 0, 3, 10);
    assertViolation("P5", "status EXPIRED");
    assertViolation("P5", "sufficient balance");
    assertViolation("P5", "status UNRESOLVED");
  }

  @Test
  void detectsLateCreditOnlyWhileBothLedgersAreLive() {
    completeTransfer(0, 3, 10, 1, 5);
    assertThat(listViolations()).isEmpty();
    for (long chainHeight = 2; chainHeight <= 4; chainHeight++) {
      completeTransfer(1, 2, 1, chainHeight, chainHeight);
    }
    assertViolation("P2", "ended at 5");
  }

  @Test
  void timesTransferFromSubmission() {
    nowUs = BLOCK_US;
    int row = startTransfer(Kind.PAYABLE, 0, 3, 10);
    for (long chainHeight = 2; chainHeight <= 4; chainHeight++) {
      completeTransfer(1, 2, 1, chainHeight, chainHeight);
    }
    finishTransfer(row, 5, 5);
    assertViolation("P2", "submitted at chain height 1 and ended at 5");
  }

  @Test
  void detectsTransferOrderedBeforeOneThatWasAlreadyAcknowledged() {
    int earlier = startTransfer(Kind.PAYABLE, 0, 3, 10);
    completeTransfer(1, 3, 10, 2, 2);
    finishTransfer(earlier, 2, 2);
    assertThat(listViolations()).isEmpty();
    record.transfers().recordStatus(earlier, Status.COMPLETED, 2 * BLOCK_US - 1);
    assertViolation("P3", "sent when it was already acknowledged");
  }

  @Test
  void detectsReadThatOmitsAcknowledgedTransfer() {
    nowUs = 3 * BLOCK_US;
    recordRead(3, 0);
    completeTransfer(0, 3, 10, 2, 2);
    assertViolation("P3", "sent when it was already acknowledged");
  }

  @Test
  void detectsTransferOrderedBeforeStateThatWasAlreadyRead() {
    finishTransfer(
        record
            .transfers()
            .appendTransfer(new Transfer(Kind.PAYABLE, 0, 0, 3, 10, nowUs), nowUs, 0, 1),
        1,
        1);
    assertViolation("P3", "was read before it was signed");
  }

  @Test
  void headersThatWereCommittedLateDoNotCountAsLive() {
    completeTransfer(0, 3, 10, 1, 5);
    for (long chainHeight = 2; chainHeight <= 4; chainHeight++) {
      completeTransfer(1, 2, 1, chainHeight, chainHeight);
      record
          .transfers()
          .recordStatus(record.transfers().getRowCount() - 1, Status.COMPLETED, 5 * BLOCK_US);
    }
    assertThat(listViolations()).isEmpty();
  }

  private List<Violation> checkSums(long customerBalances, long operatorBalances) {
    LedgerBooks.Holdings start = new LedgerBooks.Holdings(1, 2000, 0, 0);
    Violations violations = new Violations();
    LedgerBooks.checkConservation(
        List.of(
            new LedgerBooks(1, start, new LedgerBooks.Holdings(8, 2150, 0, 0), flows.get(1)),
            new LedgerBooks(
                1,
                start,
                new LedgerBooks.Holdings(9, customerBalances, operatorBalances, 0),
                new LedgerBooks.Flows(7, 0))),
        violations);
    return violations.listViolations();
  }

  private int startTransfer(Kind kind, int sender, int receiver, long amount) {
    return record
        .transfers()
        .appendTransfer(new Transfer(kind, 0, sender, receiver, amount, nowUs), nowUs, 0, 0);
  }

  private void completeTransfer(
      int sender, int receiver, long amount, long debitHeight, long creditHeight) {
    nowUs = debitHeight * BLOCK_US;
    finishTransfer(
        startTransfer(Kind.PAYABLE, sender, receiver, amount), debitHeight, creditHeight);
  }

  private void finishTransfer(int row, long debitHeight, long creditHeight) {
    Transfer transfer = record.transfers().getTransfer(row);
    postEntry(row, EntryType.DEBIT, debitHeight);
    postEntry(row, EntryType.CREDIT, creditHeight);
    for (Side side : Side.values()) {
      WalletEntry entry =
          buildHistory(side == Side.DEBIT ? transfer.sender() : transfer.receiver()).getLast();
      record.transfers().recordEntry(row, side, TransferLog.computeDigest(entry.computeHash()));
    }
    record.transfers().recordStatus(row, Status.COMPLETED, creditHeight * BLOCK_US + 1);
  }

  private void postEntry(int row, EntryType type, long chainHeight) {
    Transfer transfer = record.transfers().getTransfer(row);
    boolean credit = type == EntryType.CREDIT;
    postings
        .get(credit ? transfer.receiver() : transfer.sender())
        .add(
            new Posting(
                type,
                record.shard().createId(row),
                transfer.amount(),
                credit ? transfer.sender() : transfer.receiver(),
                chainHeight,
                0));
  }

  private void recordRead(int wallet, long floor) {
    record
        .reads()
        .recordAnswer(
            record.reads().appendRead(0, wallet, 0, nowUs, floor),
            getState(wallet, buildHistory(wallet)),
            1);
  }

  private List<WalletEntry> buildHistory(int wallet) {
    List<WalletEntry> history = new ArrayList<>();
    for (Posting posting : postings.get(wallet)) {
      WalletState state = getState(wallet, history);
      long fee = posting.type() == EntryType.CREDIT ? 0 : FEE;
      long change =
          (posting.type().isOutflow() ? -1 : 1) * (posting.amount() + fee) + posting.mintedAmount();
      history.add(
          new WalletEntry(
              state.key(),
              state.sequence() + 1,
              state.head(),
              posting.chainHeight(),
              posting.type(),
              posting.amount(),
              fee,
              state.balance() + change,
              posting.id(),
              WALLETS.getAddress(posting.counterparty()),
              0,
              ""));
    }
    return history;
  }

  private static WalletState getState(int wallet, List<WalletEntry> history) {
    return history.isEmpty()
        ? new WalletState(WALLETS.getKey(wallet), INITIAL_BALANCE, 0, Hash.ZERO)
        : new WalletState(
            WALLETS.getKey(wallet),
            history.getLast().balance(),
            history.size(),
            history.getLast().computeLinkHash());
  }

  private List<Violation> listViolations() {
    Violations violations = new Violations();
    NavigableMap<Long, Long> heightsByStartUs = new TreeMap<>();
    for (long height = 1; height <= 10; height++) {
      heightsByStartUs.put(height * BLOCK_US, height);
    }
    RecordChecker checker = new RecordChecker(record, heightsByStartUs, violations);
    for (int wallet = 0; wallet < postings.size(); wallet++) {
      WalletAudit audit = checker.beginAudit(wallet);
      List<WalletEntry> history = buildHistory(wallet);
      history.forEach(audit::addEntry);
      audit.finishAudit(getState(wallet, history));
    }
    flows = checker.checkTransfers(_ -> true);
    return violations.listViolations();
  }

  private void assertViolation(String promise, String detail) {
    assertThat(listViolations())
        .anyMatch(
            violation ->
                violation.promise().equals(promise) && violation.detail().contains(detail));
  }
}
