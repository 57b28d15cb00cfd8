package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Address;

/**
 * Measures one replica's execution time and heap, without signature checks
 * (journal/ledger-state.md). Arguments: wallet count, transfers per update.
 */
public final class LedgerBenchmark {
  private static final int TRANSFERS_PER_ROUND = 200_000;
  private static final int ROUND_COUNT = 5;

  private LedgerBenchmark() {}

  public static void main(String[] arguments) {
    int walletCount = Integer.parseInt(arguments[0]);
    int batchSize = Integer.parseInt(arguments[1]);
    TestChain chain = new TestChain();
    TestLedger source = new TestLedger(0, chain, walletCount, 1L << 30, 0);
    TestLedger destination = new TestLedger(1, chain, walletCount, 0, 1L << 40);
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < ROUND_COUNT; round++) {
      long debitNanos = 0;
      long creditNanos = 0;
      for (int sent = 0; sent < TRANSFERS_PER_ROUND; sent += batchSize) {
        List<Entry> requests = new ArrayList<>();
        for (int count = 0; count < batchSize; count++) {
          Address recipient = destination.getAddress(random.nextInt(walletCount));
          requests.add(source.createTransfer(random.nextInt(walletCount), recipient, 1));
        }
        long startNanos = System.nanoTime();
        Execution debits = executeEntries(source, requests);
        long middleNanos = System.nanoTime();
        deliverMessages(source, debits, destination);
        creditNanos += System.nanoTime() - middleNanos;
        debitNanos += middleNanos - startNanos;
        if (!destination.operator.listDueAcknowledgements(1).isEmpty()) {
          Execution answer = executeEntries(destination, List.of(new Entry.Acknowledge(0)));
          deliverMessages(destination, answer, source);
        }
      }
      System.out.printf(
          "debit %.2f us, credit %.2f us%n",
          debitNanos / 1e3 / TRANSFERS_PER_ROUND, creditNanos / 1e3 / TRANSFERS_PER_ROUND);
    }
    measureSnapshot(destination.operator);
    measureSnapshot(source.operator);
  }

  private static void measureSnapshot(Ledger ledger) {
    long startNanos = System.nanoTime();
    List<Bytes> chunks = ledger.createSnapshot();
    long snapshotNanos = System.nanoTime() - startNanos;
    long baselineBytes = measureHeapBytes();
    startNanos = System.nanoTime();
    Ledger restored = Ledger.restoreLedger(ledger.getHead(), chunks);
    long restoreNanos = System.nanoTime() - startNanos;
    System.out.printf(
        "heap %.1f MB, %d wallets, %d fingerprints: snapshot %d ms, restore %d ms, %d chunks%n",
        (measureHeapBytes() - baselineBytes) / 1e6,
        restored.getWalletCount(),
        restored.getState().replayWindow.getFingerprintCount(),
        snapshotNanos / 1_000_000,
        restoreNanos / 1_000_000,
        chunks.size());
  }

  private static long measureHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static void deliverMessages(TestLedger source, Execution execution, TestLedger target) {
    ResultProof proof = TestLedger.createProof(execution, execution.results().size() - 1);
    executeEntries(target, List.of(source.createDelivery(target, proof)));
  }

  private static Execution executeEntries(TestLedger ledger, List<Entry> entries) {
    UpdateBuilder builder = ledger.beginUpdate();
    for (Entry entry : entries) {
      Admission admission = builder.addEntry(entry);
      if (admission != Admission.APPLIED) {
        throw new IllegalStateException("expected APPLIED, actual " + admission);
      }
    }
    return builder.finishUpdate(List.of(), 0);
  }
}
