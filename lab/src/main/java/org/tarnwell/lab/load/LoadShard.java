package org.tarnwell.lab.load;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.lab.check.ChainAudit;
import org.tarnwell.lab.check.ChainChecker;
import org.tarnwell.lab.check.LedgerBooks;
import org.tarnwell.lab.fault.ChainFaultTransport;
import org.tarnwell.lab.fault.FaultImpact;
import org.tarnwell.lab.fault.FaultPlan;
import org.tarnwell.lab.fault.FaultState;
import org.tarnwell.lab.fault.ResolvedFault;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.network.SharedFiles;
import org.tarnwell.lab.network.WalletLayout;
import org.tarnwell.lab.record.ChainObserver;
import org.tarnwell.lab.record.ChainState;
import org.tarnwell.lab.record.ClientRecord;
import org.tarnwell.lab.record.ReadLog;
import org.tarnwell.lab.record.RunClock;
import org.tarnwell.lab.record.Shard;
import org.tarnwell.lab.record.Tasks;
import org.tarnwell.lab.record.TransferLog;
import org.tarnwell.lab.record.Violation;
import org.tarnwell.lab.record.ViolationCount;
import org.tarnwell.lab.record.Violations;
import org.tarnwell.lab.report.Latencies;
import org.tarnwell.lab.report.SampleCollector;
import org.tarnwell.lab.report.ShardReport;
import org.tarnwell.lab.trace.ClientTracer;
import org.tarnwell.lab.transport.BatchCaller;
import org.tarnwell.lab.transport.NettyTransport;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.lab.workload.Workload.Phase;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.verification.ProofVerifier;
import org.tarnwell.protocol.wallet.Address;

/** One load generator: sends its share of the traffic, drains, and checks its own record. */
public final class LoadShard implements AutoCloseable {
  private static final int DRAIN_BLOCKS = 40;

  /**
   * Signing dominates a generator thread, which sustains this many operations a second if the
   * senders' keys are cached.
   */
  private static final int OPERATIONS_PER_THREAD = 12_000;

  /**
   * With millions of wallets and hundreds of nodes, most transfers also derive a key and send a
   * batch. One thread then fell behind at 5,800 transfers a second (journal/commit-speed.md).
   */
  private static final int MIN_THREADS = 4;

  /**
   * These threads verify the answers. With hundreds of ledgers few answers share a certificate, so
   * 2,000 transfers a second can fill two cores.
   */
  private static final int MIN_IO_THREADS = 8;

  private static final Duration MIN_QUERY_TIMEOUT = Duration.ofSeconds(60);
  private static final int MIN_REPLICA_TIMEOUT_MS = 10_000;
  private static final int PROGRESS_INTERVAL_S = 5;

  /** The drained traffic's part of a report. */
  private record Traffic(
      RunClock clock,
      WalletDriver driver,
      List<ArrivalGenerator> generators,
      List<Double> phaseCpuS,
      Map<String, Long> errorCounts) {}

  /** The final check's part of a report. */
  private record Verdict(
      List<Violation> violations,
      List<ViolationCount> violationCounts,
      List<LedgerBooks> books,
      List<Integer> unavailableLedgers,
      ChainAudit chain,
      ShardReport.CheckCounts counts) {}

  private final Workload workload;
  private final SharedFiles shared;
  private final IntUnaryOperator maxInFlightByPhase;
  private final ChainObserver observer;
  private final ClientRecord record;
  private final TrafficModel model;
  private final SpendableBalances balances;
  private final Violations violations = new Violations();
  private final Map<Integer, LedgerTotals> openingTotals = new ConcurrentHashMap<>();
  private final OperatorKeys operatorKeys;
  private final int threadCount;
  private final @Nullable ClientTracer tracer;
  private final ChainFaultTransport transport;
  private final NetworkClient trafficClient;
  private final NettyTransport checkTransport;
  private final NetworkClient checkClient;

  public LoadShard(
      Workload workload,
      SharedFiles shared,
      Shard shard,
      IntUnaryOperator maxInFlightByPhase,
      ChainObserver observer) {
    this.workload = workload;
    this.shared = shared;
    this.maxInFlightByPhase = maxInFlightByPhase;
    this.observer = observer;
    operatorKeys = OperatorKeys.deriveKeys(workload);
    Workload.NetworkSpec network = workload.network();
    model = new TrafficModel(workload, shared.wallets().getLayout());
    record =
        new ClientRecord(
            shard,
            shared.wallets(),
            network.initialBalance(),
            network.fee(),
            new TransferLog(computeCapacity(phase -> 1 + phase.mix().doubleSpendFraction())),
            new ReadLog(computeCapacity(phase -> phase.mix().readsPerTransfer())));
    balances =
        new SpendableBalances(network.wallets(), shard.run() == 0 ? network.initialBalance() : 0);

    double peakRate =
        workload.phases().stream()
            .mapToDouble(phase -> phase.rate() * (1 + phase.mix().readsPerTransfer()))
            .max()
            .orElseThrow();
    int coreCount = Runtime.getRuntime().availableProcessors();
    threadCount =
        Math.min(
            coreCount,
            Math.max(
                MIN_THREADS, (int) Math.ceil(peakRate / shard.count() / OPERATIONS_PER_THREAD)));
    int ioThreadCount = Math.min(coreCount, Math.max(MIN_IO_THREADS, threadCount));
    NetworkDescriptor descriptor = shared.cluster().getNetwork();
    transport =
        new ChainFaultTransport(
            new NettyTransport(ioThreadCount, Duration.ZERO),
            descriptor,
            FaultState.computeState(network, List.of(), ResolvedFault.CHAIN, 0));
    ClientOptions options =
        ClientOptions.DEFAULTS.withTimeout(
            Collections.max(
                List.of(
                    MIN_QUERY_TIMEOUT,
                    Duration.ofMillis((long) DRAIN_BLOCKS * network.blockIntervalMs()))));
    tracer = ClientTracer.createIfEnabled(shard.index());
    trafficClient =
        new NetworkClient(
            descriptor,
            (tracer == null ? options : options.withListener(tracer)).withTransport(transport));
    checkTransport = new NettyTransport(ioThreadCount, Duration.ZERO);
    checkClient = new NetworkClient(descriptor, options.withTransport(checkTransport));
  }

  static double getDrainEndS(Workload workload) {
    return workload.getDurationS() + DRAIN_BLOCKS * workload.network().blockIntervalMs() / 1000.0;
  }

  /** Returns a row count that a Poisson total exceeds with negligible probability. */
  private int computeCapacity(ToDoubleFunction<Phase> rowsPerTransfer) {
    double mean =
        workload.phases().stream()
            .mapToDouble(
                phase -> phase.rate() * phase.durationS() * rowsPerTransfer.applyAsDouble(phase))
            .sum();
    return (int) Math.min(Integer.MAX_VALUE, mean + 20 * Math.sqrt(mean) + 100);
  }

  /** Reads each ledger's total, and after an earlier run the balances of this shard's senders. */
  public void readOpeningState() throws IOException, InterruptedException {
    WalletLayout layout = shared.wallets().getLayout();
    CompletableFuture.allOf(trafficClient.prefetchRoutes(), checkClient.prefetchRoutes()).join();
    AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
    ChainState state = operatorKeys.authorizeClient(trafficClient, observer.replayState());
    Predicate<Address> needsHistory =
        LedgerTotals.findCheaterParties(trafficClient, state, _ -> true);
    QuerySweep.runQueries(
        IntStream.range(0, layout.getLedgerCount()),
        ledger ->
            LedgerTotals.readTotals(trafficClient, state, ledger, needsHistory)
                .thenAccept(totals -> openingTotals.put(ledger, totals)),
        (_, failure) -> firstFailure.compareAndSet(null, failure));
    if (record.shard().run() > 0) {
      new WalletSweep(layout, workload.network().blockIntervalMs(), WalletSweep.Pacing.OPERATOR)
          .runJobs(
              wallet ->
                  record.shard().ownsWallet(wallet)
                      && !model.isOffline(wallet)
                      && firstFailure.get() == null,
              wallet ->
                  _ -> new WalletSweep.Step(WalletSweep.READ_COST, readOpeningBalance(wallet)),
              (_, failure) -> firstFailure.compareAndSet(null, failure));
    }
    if (firstFailure.get() != null) {
      throw new IOException(
          "cannot read the opening balances: " + firstFailure.get(), firstFailure.get());
    }
  }

  private CompletableFuture<Boolean> readOpeningBalance(int wallet) {
    return trafficClient
        .getWallet(
            shared.wallets().getLayout().getLedger(wallet),
            new Seeds(workload.seed()).deriveWalletSeed(wallet))
        .getBalance()
        .thenAccept(view -> balances.addAmount(wallet, view.getBalance()))
        .thenApply(_ -> true);
  }

  /**
   * Returns after the traffic, the fault schedule, the drain and the check.
   *
   * @param onDrained gets a report before the check, with the violation {@link Violation#UNCHECKED}
   */
  public ShardReport runLoad(FaultPlan plan, RunClock clock, Consumer<ShardReport> onDrained)
      throws InterruptedException {
    WalletDriver driver =
        new WalletDriver(
            trafficClient,
            record,
            workload,
            balances,
            violations,
            clock,
            maxInFlightByPhase,
            tracer);
    List<ArrivalGenerator> generators =
        IntStream.range(0, threadCount)
            .mapToObj(
                thread -> new ArrivalGenerator(workload, model, record, balances, driver, thread))
            .toList();
    double[] phaseCpuS = new double[workload.phases().size()];
    List<Tasks.Step> steps = new ArrayList<>();
    generators.forEach(
        generator -> steps.add(() -> generator.generateArrivals(clock, threadCount)));
    steps.add(() -> monitorPhases(clock, driver, phaseCpuS));
    steps.add(() -> followFaults(plan, clock));
    Tasks.runAll(steps);
    for (int poll = 1;
        driver.getInFlightCount() > 0 && clock.getTimeS() < getDrainEndS(workload) + 1;
        poll++) {
      Thread.sleep(100);
      if (poll % (PROGRESS_INTERVAL_S * 10) == 0) {
        printProgress(clock, driver);
      }
    }
    Traffic traffic =
        new Traffic(
            clock,
            driver,
            generators,
            Arrays.stream(phaseCpuS).boxed().toList(),
            driver.getErrorCounts());
    trafficClient.close();

    FaultImpact impact =
        new FaultImpact(
            plan.resolveFaults(clock.getTimeS()),
            workload.network().silenceBlocks() * workload.network().blockIntervalMs() / 1000.0);
    List<Violation> uncheckedViolations = new ArrayList<>(violations.listViolations());
    uncheckedViolations.add(
        new Violation(
            Violation.UNCHECKED,
            "shard " + record.shard().index() + " has not finished its final check"));
    onDrained.accept(
        createReport(
            traffic,
            impact,
            new Verdict(
                uncheckedViolations,
                ViolationCount.mergeCounts(
                    Stream.concat(
                        violations.listCounts().stream(),
                        Stream.of(new ViolationCount(Violation.UNCHECKED, 1, Map.of())))),
                List.of(),
                List.of(),
                new ChainChecker(
                        observer.listBlocks(), impact, clock.getStartAtMs(), new Violations())
                    .auditBlocks(),
                new ShardReport.CheckCounts(0, 0, 0, 0, 0))));
    return createReport(traffic, impact, checkRecord(driver, impact, clock));
  }

  private Verdict checkRecord(WalletDriver driver, FaultImpact impact, RunClock clock)
      throws InterruptedException {
    NavigableMap<Long, Long> heightsByStartUs = new TreeMap<>();
    observer
        .listBlocks()
        .forEach(
            block ->
                heightsByStartUs.put(
                    (block.timestampMs() - clock.getStartAtMs()) * 1000, block.height()));
    FinalCheck check =
        new FinalCheck(
            workload,
            checkClient,
            createReplicaReader(impact),
            record,
            heightsByStartUs,
            violations);
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          timer.scheduleAtFixedRate(
              () ->
                  System.err.printf(
                      "%6.1f s  checking: %s%n", clock.getTimeS(), check.describeProgress()),
              0,
              PROGRESS_INTERVAL_S,
              TimeUnit.SECONDS);
      check.probeLedgers(operatorKeys.authorizeClient(checkClient, observer.replayState()), impact);
      check.auditWallets(model, driver::getKnownSequence);
      List<LedgerBooks> books =
          check.closeBooks(
              operatorKeys.authorizeClient(checkClient, observer.replayState()), openingTotals);
      ChainAudit chainAudit = checkChain(impact, clock, check.listHeaders());
      return new Verdict(
          violations.listViolations(),
          violations.listCounts(),
          books,
          check.listUnavailableLedgers(),
          chainAudit,
          check.getCounts());
    }
  }

  private ReplicaPageReader createReplicaReader(FaultImpact impact) {
    ChainState state = observer.replayState();
    Duration timeout =
        Duration.ofMillis(Math.max(MIN_REPLICA_TIMEOUT_MS, workload.network().blockIntervalMs()));
    BatchCaller caller = new BatchCaller(checkTransport, timeout);
    return new ReplicaPageReader(
        (node, call) -> caller.sendCall(shared.cluster().getNode(node).getUrl(), call),
        new ProofVerifier(
            state::findEpoch, new Verifier(Ed25519.SCHEME, checkClient.getNetwork().networkId())),
        ledger ->
            state.getCurrentEpoch(ledger).listParticipants().stream()
                .filter(node -> node < workload.network().operators())
                .filter(node -> !impact.hasLastingFault(node))
                .toList());
  }

  private ShardReport createReport(Traffic traffic, FaultImpact impact, Verdict verdict) {
    BitSet affectedLedgers = impact.listAffectedLedgers(observer.replayState());
    SampleCollector collector = new SampleCollector(record);
    List<ShardReport.PhaseSamples> phases =
        IntStream.range(0, workload.phases().size())
            .mapToObj(
                index ->
                    collector.collectPhase(
                        index,
                        workload.phases().get(index),
                        affectedLedgers,
                        Latencies.mergeAll(
                            traffic.generators().stream()
                                .map(generator -> generator.getSendLag(index).encodeLatencies())),
                        traffic.phaseCpuS().get(index)))
            .toList();
    return new ShardReport(
        ShardReport.VERSION,
        workload.name(),
        record.shard(),
        traffic.clock().getStartAtMs(),
        workload.network().blockIntervalMs(),
        verdict.violations(),
        verdict.violationCounts(),
        collector.countStatuses(),
        phases,
        collector.collectTimeline(workload.getDurationS()),
        collector.listLongestWaits(workload.phases()),
        verdict.chain().takeovers().stream()
            .map(takeover -> collector.findTakeoverWait(takeover, traffic.clock().getStartAtMs()))
            .toList(),
        verdict.books(),
        verdict.unavailableLedgers(),
        verdict.chain(),
        traffic.driver().listEpochServices(),
        verdict.counts(),
        traffic.errorCounts());
  }

  private ChainAudit checkChain(FaultImpact impact, RunClock clock, List<Header> headers)
      throws InterruptedException {
    boolean chainGone = impact.hasLastingFault(ResolvedFault.CHAIN);
    ChainFact.Summary summary = chainGone ? null : observer.catchUp(MIN_QUERY_TIMEOUT);
    List<Block> blocks = observer.listBlocks();
    ChainChecker checker = new ChainChecker(blocks, impact, clock.getStartAtMs(), violations);
    if (summary != null) {
      checker.checkSupply(summary, shared.genesisSupply());
    } else if (!chainGone) {
      violations.addViolation(Violation.CRASH, "the chain does not answer");
    }
    ChainState state = ChainState.replayBlocks(blocks);
    headers.forEach(
        header ->
            ChainChecker.checkReserves(
                header, state.getLedger(header.ledger()).vault(), violations));
    checker.checkPayouts(
        ledger -> headers.stream().anyMatch(header -> header.ledger() == ledger),
        wallet -> LedgerTotals.readHistory(checkClient, wallet).join());
    return checker.auditBlocks();
  }

  private void followFaults(FaultPlan plan, RunClock clock) throws InterruptedException {
    for (double timeS : FaultPlan.listEventTimes(workload)) {
      clock.sleepUntil(timeS);
      transport.setState(
          FaultState.computeState(
              workload.network(), plan.resolveFaults(timeS), ResolvedFault.CHAIN, timeS));
    }
  }

  private void monitorPhases(RunClock clock, WalletDriver driver, double[] phaseCpuS)
      throws InterruptedException {
    clock.sleepUntil(0);
    for (int index = 0; index < phaseCpuS.length; index++) {
      Phase phase = workload.phases().get(index);
      double startCpuS = getProcessCpuS();
      for (double timeS = phase.startS(); timeS < phase.getEndS(); timeS += PROGRESS_INTERVAL_S) {
        clock.sleepUntil(Math.min(timeS + PROGRESS_INTERVAL_S, phase.getEndS()));
        printProgress(clock, driver);
      }
      phaseCpuS[index] = getProcessCpuS() - startCpuS;
    }
  }

  private void printProgress(RunClock clock, WalletDriver driver) {
    System.err.printf(
        "%6.1f s  %d transfers offered, %d operations in flight%n",
        clock.getTimeS(), record.transfers().getRowCount(), driver.getInFlightCount());
  }

  private static double getProcessCpuS() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
  }

  @Override
  public void close() {
    trafficClient.close();
    checkClient.close();
  }
}
