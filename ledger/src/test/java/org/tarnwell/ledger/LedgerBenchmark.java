package org.tarnwell.ledger;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.wallet.Address;

/**
 * Measures one replica's execution time and heap, without signature checks
 * (journal/ledger-state.md). Arguments: wallet count, transfers per update, threads, and optionally
 * "zipf" for wallets that follow Zipf 1.0 instead of a uniform distribution. They have a recovery
 * key.
 */
public final class LedgerBenchmark {
  private static final int TRANSFERS_PER_ROUND = 200_000;
  private static final int ROUND_COUNT = 8;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** The cost of one stage in a round. Wall time includes the waits for workers. */
  private static final class Stage {
    private long wallNanos;
    private long cpuNanos;
    private long allocatedBytes;

    <T> T measureCall(Supplier<T> call) {
      allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
      cpuNanos -= THREADS.getCurrentThreadCpuTime();
      wallNanos -= System.nanoTime();
      T value = call.get();
      wallNanos += System.nanoTime();
      cpuNanos += THREADS.getCurrentThreadCpuTime();
      allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
      return value;
    }

    @Override
    public String toString() {
      return "%.2f/%.2f/%d"
          .formatted(
              wallNanos / 1e3 / TRANSFERS_PER_ROUND,
              cpuNanos / 1e3 / TRANSFERS_PER_ROUND,
              allocatedBytes / TRANSFERS_PER_ROUND);
    }
  }

  /** A leader that proposes and encodes each update, and a member that decodes and executes it. */
  private record Replicas(TestLedger ledger, Stage leader, Stage member) {
    Replicas(TestLedger ledger) {
      this(ledger, new Stage(), new Stage());
    }

    Execution executeEntries(List<Entry> entries) {
      Execution execution = leader.measureCall(() -> proposeUpdate(ledger, entries));
      Update proposal = new Update(execution.header(), TestLedger.NO_SIGNATURE, execution.body());
      byte[] bytes = leader.measureCall(() -> Encoding.encodeValue(Update.class, proposal));
      member.measureCall(
          () -> {
            Update update = Encoding.decodeValue(Update.class, bytes);
            if (!update.hasMatchingBody()) {
              throw new IllegalStateException("the body does not match header=" + update.header());
            }
            return ledger.member.executeUpdate(update, ledger.chain);
          });
      return execution;
    }

    void deliverMessages(Replicas source, Execution execution) {
      ResultProof proof = TestLedger.createProof(execution, execution.results().size() - 1);
      Entry.Delivery delivery = source.ledger.createDelivery(ledger, proof);
      leader.measureCall(() -> ledger.operator.isDeliverable(delivery, ledger.chain));
      executeEntries(List.of(delivery));
    }
  }

  private LedgerBenchmark() {}

  public static void main(String[] arguments) {
    int walletCount = Integer.parseInt(arguments[0]);
    int batchSize = Integer.parseInt(arguments[1]);
    boolean isZipf = arguments.length > 3 && arguments[3].equals("zipf");
    TestChain chain = new TestChain();
    PublicKey recoveryKey = TestChain.createKey("recovery");
    TestLedger source = new TestLedger(0, chain, walletCount, 1L << 30, 0, recoveryKey);
    TestLedger destination = new TestLedger(1, chain, walletCount, 0, 1L << 40, recoveryKey);
    for (Ledger ledger :
        List.of(source.operator, source.member, destination.operator, destination.member)) {
      ledger.setWorkers(new ParallelWorkers(Integer.parseInt(arguments[2]), 128));
    }
    SplittableRandom random = new SplittableRandom(1);
    System.out.println("per transfer: wall us/the caller's CPU us/its allocated bytes");
    for (int round = 0; round < ROUND_COUNT; round++) {
      Replicas debits = new Replicas(source);
      Replicas credits = new Replicas(destination);
      for (int sent = 0; sent < TRANSFERS_PER_ROUND; sent += batchSize) {
        List<Entry> requests = new ArrayList<>();
        for (int count = 0; count < batchSize; count++) {
          Address recipient = destination.getAddress(drawWallet(random, walletCount, isZipf));
          requests.add(
              source.createTransfer(drawWallet(random, walletCount, isZipf), recipient, 1));
        }
        credits.deliverMessages(debits, debits.executeEntries(requests));
        if (!destination.operator.listDueAcknowledgements(1).isEmpty()) {
          debits.deliverMessages(
              credits, credits.executeEntries(List.of(new Entry.Acknowledge(0))));
        }
      }
      System.out.printf(
          "debit: leader %s, member %s; credit: leader %s, member %s%n",
          debits.leader, debits.member, credits.leader, credits.member);
    }
    measureSnapshot(destination.operator);
    measureSnapshot(source.operator);
  }

  /** The multiplication by a prime scatters the ranks over the wallet table. */
  private static int drawWallet(SplittableRandom random, int walletCount, boolean isZipf) {
    return isZipf
        ? (int) ((long) Math.pow(walletCount, random.nextDouble()) * 1_000_003 % walletCount)
        : random.nextInt(walletCount);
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

  private static Execution proposeUpdate(TestLedger ledger, List<Entry> entries) {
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
