package org.tarnwell.lab.load;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.OverloadedException;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.record.ClientRecord;
import org.tarnwell.lab.record.RunClock;
import org.tarnwell.lab.record.TransferLog;
import org.tarnwell.lab.record.TransferLog.Kind;
import org.tarnwell.lab.record.TransferLog.Side;
import org.tarnwell.lab.record.TransferLog.Status;
import org.tarnwell.lab.record.TransferLog.Transfer;
import org.tarnwell.lab.record.Violations;
import org.tarnwell.lab.report.ShardReport.EpochService;
import org.tarnwell.lab.trace.ClientTracer;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Performs operations through the SDK, and writes what was sent and verified to the record. */
@SuppressWarnings(
    "FutureReturnValueIgnored") // Every outcome, failures included, goes to the record.
final class WalletDriver {

  private static final int HISTORY_PAGE_ENTRIES = 20;
  private static final int MAX_ERROR_KINDS = 20;

  private record ServiceKey(int ledger, int epoch, Side side) {}

  private final NetworkClient client;
  private final ClientRecord record;
  private final Seeds seeds;
  private final SpendableBalances balances;
  private final Violations violations;
  private final RunClock clock;
  private final long drainEndUs;
  private final IntUnaryOperator maxInFlightByPhase;
  private final @Nullable ClientTracer tracer;
  private final AtomicInteger inFlightCount = new AtomicInteger();

  /** Each wallet's highest sequence in any read. A receipt shows no sequence. */
  private final AtomicIntegerArray readSequences;

  private final AtomicIntegerArray verifiedEntryCounts;

  private final AtomicReferenceArray<@Nullable Wallet> wallets;

  private final Map<ServiceKey, Long> firstServiceTimesMs = new ConcurrentHashMap<>();
  private final Map<String, Long> errorCounts = new ConcurrentHashMap<>();
  private volatile int lastPayer = -1;

  WalletDriver(
      NetworkClient client,
      ClientRecord record,
      Workload workload,
      SpendableBalances balances,
      Violations violations,
      RunClock clock,
      IntUnaryOperator maxInFlightByPhase,
      @Nullable ClientTracer tracer) {
    this.tracer = tracer;
    this.client = client;
    this.record = record;
    this.seeds = new Seeds(workload.seed());
    this.balances = balances;
    this.violations = violations;
    this.clock = clock;
    this.drainEndUs = Math.round(LoadShard.getDrainEndS(workload) * 1e6);
    this.maxInFlightByPhase = maxInFlightByPhase;
    wallets = new AtomicReferenceArray<>(workload.network().wallets());
    readSequences = new AtomicIntegerArray(workload.network().wallets());
    verifiedEntryCounts = new AtomicIntegerArray(workload.network().wallets());
  }

  /** Returns the sender of the transfer that completed last, or -1. */
  int getLastPayer() {
    return lastPayer;
  }

  /** Returns a lower bound of the length of the wallet's history. */
  int getKnownSequence(int wallet) {
    return Math.max(readSequences.get(wallet), verifiedEntryCounts.get(wallet));
  }

  int appendTransfer(Transfer transfer) {
    return record
        .transfers()
        .appendTransfer(
            transfer,
            clock.getTimeUs(),
            readSequences.get(transfer.sender()),
            readSequences.get(transfer.receiver()));
  }

  /** Signs and sends an appended transfer; if duplicated, twice at once. */
  void sendTransfer(int row, Transfer transfer, boolean duplicated) {
    if (inFlightCount.get() >= maxInFlightByPhase.applyAsInt(transfer.phase())) {
      recordStatus(row, transfer, Status.NOT_SENT);
      return;
    }
    inFlightCount.incrementAndGet();
    Wallet wallet = loadWallet(transfer.sender());
    Action action =
        new Action.Transfer(
            record.wallets().getAddress(transfer.receiver()), transfer.amount(), record.fee(), "");
    UUID id = record.shard().createId(row);
    CompletableFuture<?> sent =
        duplicated
            ? sendTwice(row, transfer, wallet.prepareNewRequest(id, action, getRemainingTime()))
            : wallet
                .submitAction(id, action)
                .thenAccept(result -> recordResult(row, transfer, result));
    sent.whenComplete(
        (_, failure) -> {
          boolean isOverloaded =
              failure != null && failure.getCause() instanceof OverloadedException;
          if (isOverloaded) {
            recordStatus(row, transfer, Status.EXPIRED);
          }
          finishOperation(isOverloaded ? null : failure);
        });
  }

  private CompletableFuture<?> sendTwice(
      int row, Transfer transfer, CompletableFuture<SignedRequest> prepared) {
    return prepared.thenCompose(
        request -> {
          Duration timeout = getRemainingTime();
          CompletableFuture<RequestResult> first = client.sendRequest(request, timeout);
          CompletableFuture<RequestResult> second = client.sendRequest(request, timeout);
          return first
              .acceptEither(second, result -> recordResult(row, transfer, result))
              .thenCompose(_ -> first.thenAcceptBoth(second, this::compareDuplicates));
        });
  }

  private Duration getRemainingTime() {
    return Duration.ofNanos(Math.max(1, drainEndUs - clock.getTimeUs()) * 1000);
  }

  void sendRead(int phase, int wallet, long scheduledUs, boolean withHistory) {
    int row =
        record
            .reads()
            .appendRead(phase, wallet, scheduledUs, clock.getTimeUs(), readSequences.get(wallet));
    if (inFlightCount.get() >= maxInFlightByPhase.applyAsInt(phase)) {
      return;
    }
    inFlightCount.incrementAndGet();
    loadWallet(wallet)
        .getHistory(Call.Read.LATEST, withHistory ? HISTORY_PAGE_ENTRIES : 0)
        .thenAccept(
            view -> {
              record.reads().recordAnswer(row, view.state(), clock.getTimeUs());
              readSequences.accumulateAndGet(
                  wallet, Math.toIntExact(view.state().sequence()), Math::max);
              checkSolvency(view.header());
            })
        .whenComplete((_, failure) -> finishOperation(failure));
  }

  /** Reading the count also makes the finished operations' writes to the record visible. */
  int getInFlightCount() {
    return inFlightCount.get();
  }

  Map<String, Long> getErrorCounts() {
    return new TreeMap<>(errorCounts);
  }

  List<EpochService> listEpochServices() {
    return firstServiceTimesMs.keySet().stream()
        .map(
            key ->
                new EpochService(
                    key.ledger(),
                    key.epoch(),
                    firstServiceTimesMs.get(new ServiceKey(key.ledger(), key.epoch(), Side.DEBIT)),
                    firstServiceTimesMs.get(
                        new ServiceKey(key.ledger(), key.epoch(), Side.CREDIT))))
        .distinct()
        .toList();
  }

  private Wallet loadWallet(int index) {
    Wallet wallet = wallets.get(index);
    if (wallet == null) {
      wallet =
          client.getWallet(
              record.wallets().getLayout().getLedger(index), seeds.deriveWalletSeed(index));
      wallets.set(index, wallet);
    }
    return wallet;
  }

  private void recordResult(int row, Transfer transfer, RequestResult result) {
    recordProof(row, Side.DEBIT, transfer.sender(), result.outcome());
    recordProof(row, Side.CREDIT, transfer.receiver(), result.decision());
    switch (result.status()) {
      case COMPLETED -> recordStatus(row, transfer, Status.COMPLETED);
      case REJECTED -> recordStatus(row, transfer, Status.REJECTED);
      case REFUNDED -> recordStatus(row, transfer, Status.REFUNDED);
      case EXPIRED -> recordStatus(row, transfer, Status.EXPIRED);
      case UNKNOWN -> countError(result.detail());
    }
  }

  private void recordStatus(int row, Transfer transfer, Status status) {
    record.transfers().recordStatus(row, status, clock.getTimeUs());
    long cost = transfer.amount() + record.fee();
    if (transfer.kind() == Kind.PAYABLE || transfer.kind() == Kind.DOUBLE_SPEND) {
      balances.releaseReservation(transfer.sender(), status == Status.COMPLETED ? 0 : cost);
    }
    if (status == Status.COMPLETED) {
      balances.addAmount(transfer.receiver(), transfer.amount());
      lastPayer = transfer.sender();
      if (tracer != null) {
        tracer.traceCompletion(
            record.shard().createId(row),
            transfer.phase(),
            clock.getTimeUs() - transfer.scheduledUs());
      }
    }
  }

  private void recordProof(int row, Side side, int wallet, @Nullable ResultProof proof) {
    if (proof == null || !(proof.result() instanceof Result.Posting entry)) {
      return;
    }
    record.transfers().recordEntry(row, side, TransferLog.computeDigest(entry.computeHash()));
    verifiedEntryCounts.incrementAndGet(wallet);
    Header header = proof.header().getHeader();
    checkSolvency(header);
    if (header.epoch() > 1) {
      firstServiceTimesMs.computeIfAbsent(
          new ServiceKey(header.ledger(), header.epoch(), side),
          _ -> clock.getStartAtMs() + clock.getTimeUs() / 1000);
    }
  }

  private void checkSolvency(Header header) {
    if (header.totals().getHeadroom() < 0) {
      violations.addViolation(
          "P4", "a saved header has balances above its reserves: " + header, header.ledger());
    }
  }

  private void compareDuplicates(RequestResult first, RequestResult second) {
    if (first.status() != RequestResult.Status.UNKNOWN
        && second.status() != RequestResult.Status.UNKNOWN
        && (first.status() != second.status()
            || !Objects.equals(first.getEntry(), second.getEntry()))) {
      violations.addViolation(
          "P5",
          "two submissions of %s ended as %s with %s and as %s with %s"
              .formatted(
                  first.id(),
                  first.status(),
                  first.getEntry(),
                  second.status(),
                  second.getEntry()));
    }
  }

  private void finishOperation(@Nullable Throwable failure) {
    if (failure != null) {
      countError(Objects.requireNonNullElse(failure.getCause(), failure).toString());
    }
    inFlightCount.decrementAndGet();
  }

  private void countError(String message) {
    String pattern = message.replaceAll("[0-9a-f-]{16,}|[0-9]+", "N");
    errorCounts.merge(
        errorCounts.size() < MAX_ERROR_KINDS || errorCounts.containsKey(pattern)
            ? pattern
            : "other",
        1L,
        Long::sum);
  }
}
