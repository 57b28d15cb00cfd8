package org.tarnwell.client;

import com.sun.management.ThreadMXBean;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.tarnwell.client.transport.JdkTransport;
import org.tarnwell.client.transport.Transport;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Batch;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;

/**
 * Measures the SDK's CPU time and allocation per cross-ledger payment, without sockets and without
 * the garbage collector (journal/client-cost.md). Arguments: wallet count, payments per second.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class ClientBenchmark implements Transport {
  private static final int ROUND_COUNT = 8;
  private static final long ROUND_NS = 2_000_000_000L;
  private static final long UPDATE_INTERVAL_NS = 22_000_000;
  private static final WireFormat FORMAT = WireFormat.BINARY;
  private static final Address RECIPIENT = new Address(1, createSigner(-1).getPublicKey());
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record PendingBatch(byte[] body, ResponseHandler handler) {}

  private final FakeNetwork network = new FakeNetwork();
  private final Transport chainTransport = new JdkTransport();
  private final Queue<PendingBatch> batches = new ConcurrentLinkedQueue<>();
  private final ExecutorService ioThreads =
      Executors.newFixedThreadPool(2, Thread.ofPlatform().daemon().factory());
  private final Map<Long, ResultProof> creditsBySequence = new HashMap<>();
  private final Thread serverThread = Thread.ofPlatform().name("server").unstarted(this::runServer);
  private long channelSequence;

  private ClientBenchmark() throws IOException {}

  public static void main(String[] arguments) throws IOException {
    try (ClientBenchmark benchmark = new ClientBenchmark()) {
      benchmark.runRounds(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
    }
  }

  private void runRounds(int walletCount, int rate) {
    serverThread.start();
    try (NetworkClient client =
        network.openClient(10_000, ClientOptions.DEFAULTS.withTransport(this))) {
      List<Wallet> wallets =
          IntStream.range(0, walletCount)
              .mapToObj(index -> client.getWallet(0, createSigner(index)))
              .toList();
      Action transfer = new Action.Transfer(RECIPIENT, 5, 1, "");
      SplittableRandom random = new SplittableRandom(1);
      AtomicLong completedCount = new AtomicLong();
      for (int round = 0; round < ROUND_COUNT; round++) {
        long[] before = measureClientThreads();
        long startNs = System.nanoTime();
        for (long sentCount = 0; System.nanoTime() - startNs < ROUND_NS; ) {
          for (; sentCount < (System.nanoTime() - startNs) * rate / 1_000_000_000; sentCount++) {
            sendPayment(client, wallets.get(random.nextInt(walletCount)), transfer)
                .thenAccept(result -> completedCount.addAndGet(result.decision() == null ? 0 : 1));
          }
          LockSupport.parkNanos(1_000_000);
        }
        long[] after = measureClientThreads();
        double count = completedCount.getAndSet(0);
        System.out.printf(
            "payments=%.0f cpu_us=%.1f allocated_bytes=%.0f%n",
            count, (after[0] - before[0]) / count / 1000, (after[1] - before[1]) / count);
      }
    }
  }

  private static CompletableFuture<RequestResult> sendPayment(
      NetworkClient client, Wallet wallet, Action transfer) {
    return wallet
        .prepareNewRequest(RequestIds.createId(), transfer, ClientOptions.DEFAULTS.timeout())
        .thenCompose(client::sendRequest);
  }

  private static Signer createSigner(int index) {
    Hash seed = Hashing.hashBytes(ByteBuffer.allocate(Integer.BYTES).putInt(index).array());
    return new Signer(Ed25519.SCHEME, FakeLedger.NETWORK_ID, seed.getArray());
  }

  /** Returns the CPU nanoseconds and the allocated bytes of all threads but the server's. */
  private long[] measureClientThreads() {
    long[] totals = new long[2];
    for (long id : THREADS.getAllThreadIds()) {
      if (id != serverThread.threadId()) {
        totals[0] += THREADS.getThreadCpuTime(id);
        totals[1] += THREADS.getThreadAllocatedBytes(id);
      }
    }
    return totals;
  }

  @Override
  public void sendExchange(Exchange exchange, ResponseHandler handler) {
    if (exchange.uri().getPath().equals("/v1/batch")) {
      batches.add(new PendingBatch(exchange.body(), handler));
    } else {
      chainTransport.sendExchange(exchange, handler);
    }
  }

  private void runServer() {
    while (!Thread.interrupted()) {
      LockSupport.parkNanos(UPDATE_INTERVAL_NS);
      Map<ResponseHandler, List<LedgerCall>> callsByHandler = new HashMap<>();
      for (PendingBatch batch = batches.poll(); batch != null; batch = batches.poll()) {
        callsByHandler.put(batch.handler, Encoding.decodeValue(Batch.class, batch.body).calls());
      }
      Map<Request, ResultProof> debits =
          commitTransfers(
              callsByHandler.values().stream()
                  .flatMap(List::stream)
                  .filter(call -> call.call() instanceof Call.Submit)
                  .map(call -> ((Call.Submit) call.call()).request().request())
                  .toList());
      callsByHandler.forEach((handler, calls) -> answerBatch(handler, calls, debits));
    }
  }

  /** Saves one update on each ledger, and returns the debits. */
  private Map<Request, ResultProof> commitTransfers(List<Request> requests) {
    FakeLedger source = network.ledgers.getFirst();
    FakeLedger destination = network.ledgers.getLast();
    List<Result> debits = new ArrayList<>();
    List<Result> credits = new ArrayList<>();
    for (Request request : requests) {
      Address sender = request.wallet();
      long sequence = ++channelSequence;
      debits.add(
          source
              .createEntry(sender.key(), EntryType.DEBIT, 5, request.id(), RECIPIENT, sequence, "")
              .redact());
      credits.add(
          destination
              .createEntry(RECIPIENT.key(), EntryType.CREDIT, 5, request.id(), sender, sequence, "")
              .redact());
    }
    for (ResultProof credit : saveUpdate(destination, credits)) {
      creditsBySequence.put(((Result.Posting) credit.result()).channelSequence(), credit);
    }
    Map<Request, ResultProof> proofs = new HashMap<>();
    List<ResultProof> savedDebits = saveUpdate(source, debits);
    for (int index = 0; index < requests.size(); index++) {
      proofs.put(requests.get(index), savedDebits.get(index));
    }
    return proofs;
  }

  private static List<ResultProof> saveUpdate(FakeLedger ledger, List<Result> results) {
    MerkleTree tree = new MerkleTree(results.stream().map(Result::computeHash).toList());
    HeaderProof header = ledger.saveHeader(tree.getRoot(), Hash.ZERO, Hash.ZERO);
    return IntStream.range(0, results.size())
        .mapToObj(index -> new ResultProof(results.get(index), tree.getPath(index), header))
        .toList();
  }

  private void answerBatch(
      ResponseHandler handler, List<LedgerCall> calls, Map<Request, ResultProof> debits) {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (int index = 0; index < calls.size(); index++) {
      Answer answer =
          switch (calls.get(index).call()) {
            case Call.Submit submit ->
                new Answer.Outcome(debits.get(submit.request().request()), null);
            case Call.GetCredit get ->
                new Answer.Outcome(creditsBySequence.remove(get.channelSequence()), null);
            default -> network.answerHonestly(calls.get(index));
          };
      body.writeBytes(FakeNetwork.encodeItem(FORMAT, new Batch.Item(index, answer)));
    }
    ByteBuffer data = ByteBuffer.wrap(body.toByteArray());
    ioThreads.execute(
        () -> {
          handler.onStatus(200);
          handler.onData(data);
          handler.onComplete();
        });
  }

  @Override
  public void close() {
    serverThread.interrupt();
    chainTransport.close();
    network.close();
  }
}
