package org.tarnwell.lab.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import org.tarnwell.client.WalletView;
import org.tarnwell.lab.check.LedgerBooks;
import org.tarnwell.lab.check.RecordChecker;
import org.tarnwell.lab.check.WalletAudit;
import org.tarnwell.lab.fault.FaultImpact;
import org.tarnwell.lab.load.WalletSweep.Pacing;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.network.WalletLayout;
import org.tarnwell.lab.record.ChainState;
import org.tarnwell.lab.record.ClientRecord;
import org.tarnwell.lab.record.Violations;
import org.tarnwell.lab.report.ShardReport.CheckCounts;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.wallet.Address;

/** Fetches the final state through the public API, and passes it to the checkers. */
final class FinalCheck {
  private static final int UNTOUCHED_SAMPLE_SIZE = 10_000;

  /** How long a ledger that is beyond recovery is waited for. */
  private static final int GRACE_BLOCKS = 3;

  private final Workload workload;
  private final NetworkClient client;
  private final ReplicaPageReader replicas;
  private final ClientRecord record;
  private final Violations violations;
  private final WalletLayout layout;
  private final RecordChecker checker;

  /** The newest totals of each ledger that has answered every query. */
  private final Map<Integer, LedgerTotals> totals = new ConcurrentHashMap<>();

  private final Map<Integer, WalletAudit> openAudits = new ConcurrentHashMap<>();
  private final Set<Integer> finishedWallets = ConcurrentHashMap.newKeySet();
  private final LongAdder entryCount = new LongAdder();
  private final AtomicInteger recoveredCount = new AtomicInteger();
  private final long startNs = System.nanoTime();
  private volatile int selectedCount;

  /**
   * client must not have carried the traffic, so that offline wallets start with no cached state.
   */
  FinalCheck(
      Workload workload,
      NetworkClient client,
      ReplicaPageReader replicas,
      ClientRecord record,
      NavigableMap<Long, Long> heightsByStartUs,
      Violations violations) {
    this.workload = workload;
    this.client = client;
    this.replicas = replicas;
    this.record = record;
    this.violations = violations;
    layout = record.wallets().getLayout();
    checker = new RecordChecker(record, heightsByStartUs, violations);
  }

  /** Finds the ledgers that answer. It is a violation if one within the fault model does not. */
  void probeLedgers(ChainState state, FaultImpact impact) throws InterruptedException {
    long graceMs = (long) GRACE_BLOCKS * workload.network().blockIntervalMs();
    IntPredicate beyondRecovery = ledger -> impact.isBeyondRecovery(state.getCurrentEpoch(ledger));
    QuerySweep.runQueries(
        IntStream.range(0, layout.getLedgerCount()),
        ledger -> {
          // closeBooks replaces these totals, so they need no operator's history.
          CompletableFuture<LedgerTotals> answer =
              LedgerTotals.readTotals(client, state, ledger, _ -> false);
          return (beyondRecovery.test(ledger)
                  ? answer.orTimeout(graceMs, TimeUnit.MILLISECONDS)
                  : answer)
              .thenAccept(result -> totals.put(ledger, result));
        },
        (ledger, failure) -> {
          if (!beyondRecovery.test(ledger)) {
            reportUnavailable(ledger, failure);
          }
        });
  }

  /** Audits the touched wallets, the offline ones and a sample of the rest. */
  void auditWallets(TrafficModel model, IntUnaryOperator knownSequences)
      throws InterruptedException {
    BitSet selected = checker.listTouchedWallets();
    Seeds seeds = new Seeds(workload.seed());
    IntPredicate ownOffline =
        wallet -> model.isOffline(wallet) && record.shard().ownsWallet(wallet);
    int[] order =
        seeds.createPermutation("audit/" + record.shard().getIdPrefix(), layout.getWalletCount());
    Arrays.stream(order)
        .filter(wallet -> !selected.get(wallet))
        .limit(UNTOUCHED_SAMPLE_SIZE)
        .forEachOrdered(selected::set);
    IntStream.range(0, layout.getWalletCount()).filter(ownOffline).forEach(selected::set);
    selectedCount = selected.cardinality();
    // Other shards have added entries that this one has not seen.
    IntUnaryOperator expectedSequences =
        wallet -> knownSequences.applyAsInt(wallet) + record.shard().count();
    createSweep(Pacing.REPLICAS)
        .runJobs(
            wallet -> selected.get(wallet) && isAvailable(wallet) && !ownOffline.test(wallet),
            wallet -> createReplicaJob(wallet, expectedSequences.applyAsInt(wallet)),
            (_, _) -> {});
    // Offline wallets, and whatever stale or failed replicas have left, are read through the SDK.
    createSweep(Pacing.OPERATOR)
        .runJobs(
            wallet ->
                selected.get(wallet) && isAvailable(wallet) && !finishedWallets.contains(wallet),
            wallet ->
                createLinearizableJob(
                    wallet, expectedSequences.applyAsInt(wallet), ownOffline.test(wallet)),
            this::reportUnavailable);
  }

  /** Checks the transfers, and returns each available ledger's books. Call it after the audits. */
  List<LedgerBooks> closeBooks(ChainState state, Map<Integer, LedgerTotals> openingTotals)
      throws InterruptedException {
    List<LedgerBooks.Flows> flows = checker.checkTransfers(this::isAvailable);
    Predicate<Address> needsHistory =
        LedgerTotals.findCheaterParties(client, state, totals::containsKey);
    QuerySweep.runQueries(
        IntStream.range(0, layout.getLedgerCount()).filter(totals::containsKey),
        ledger ->
            LedgerTotals.readTotals(client, state, ledger, needsHistory)
                .thenAccept(result -> totals.put(ledger, result)),
        this::reportUnavailable);
    List<LedgerBooks> books = new ArrayList<>();
    totals.forEach(
        (ledger, end) ->
            books.add(
                new LedgerBooks(
                    ledger,
                    Objects.requireNonNull(openingTotals.get(ledger)).getHoldings(),
                    end.getHoldings(),
                    flows.get(ledger))));
    return books;
  }

  List<Header> listHeaders() {
    return totals.values().stream().map(LedgerTotals::header).toList();
  }

  List<Integer> listUnavailableLedgers() {
    return IntStream.range(0, layout.getLedgerCount())
        .filter(ledger -> !totals.containsKey(ledger))
        .boxed()
        .toList();
  }

  CheckCounts getCounts() {
    return new CheckCounts(
        finishedWallets.size(),
        entryCount.sum(),
        record.reads().getRowCount(),
        recoveredCount.get(),
        Duration.ofNanos(System.nanoTime() - startNs).toMillis() / 1000.0);
  }

  /** Thread-safe. */
  String describeProgress() {
    return "%d of %d ledgers answer; %d of %d wallets and %d entries audited; %d replicas failed; %d violations"
        .formatted(
            totals.size(),
            layout.getLedgerCount(),
            finishedWallets.size(),
            selectedCount,
            entryCount.sum(),
            replicas.countFailedReplicas(),
            violations.listViolations().size());
  }

  private boolean isAvailable(int wallet) {
    return totals.containsKey(layout.getLedger(wallet));
  }

  private WalletSweep createSweep(Pacing pacing) {
    return new WalletSweep(layout, workload.network().blockIntervalMs(), pacing);
  }

  private HistoryJob createReplicaJob(int wallet, long expectedSequence) {
    Address address = record.wallets().getAddress(wallet);
    Header probed = Objects.requireNonNull(totals.get(address.ledger())).header();
    WalletAudit audit = openAudits.computeIfAbsent(wallet, checker::beginAudit);
    Signer signer = createSigner(wallet);
    IntFunction<Credential> credentials =
        node ->
            Credential.Reader.createCredential(
                signer, address.ledger(), node, probed.chainHeight());
    return new HistoryJob(
        after -> replicas.readPage(address, credentials, after),
        0,
        expectedSequence,
        page -> {
          auditPage(audit, page);
          if (HistoryJob.isLastPage(page) && isAtOrAfter(page.header(), probed)) {
            finishAudit(wallet, audit, page);
          }
        });
  }

  /**
   * The probe was a linearizable read after the drain, so a saved header at or after the probe's
   * includes everything that this shard verified.
   */
  static boolean isAtOrAfter(Header header, Header probed) {
    return header.epoch() >= probed.epoch() && header.height() >= probed.height();
  }

  private HistoryJob createLinearizableJob(int wallet, long expectedSequence, boolean isRecovery) {
    // This uses only what the key file holds: the secret seed and the ledger.
    Wallet reader = client.getWallet(layout.getLedger(wallet), createSigner(wallet));
    client.removeWallet(reader.getAddress());
    WalletAudit audit = openAudits.computeIfAbsent(wallet, checker::beginAudit);
    return new HistoryJob(
        after -> reader.getHistory(after, HistoryJob.PAGE_ENTRIES),
        audit.getSequence(),
        expectedSequence,
        page -> {
          auditPage(audit, page);
          if (HistoryJob.isLastPage(page) && finishAudit(wallet, audit, page) && isRecovery) {
            recoveredCount.incrementAndGet();
          }
        });
  }

  private void auditPage(WalletAudit audit, WalletView page) {
    page.entries().forEach(audit::addEntry);
    entryCount.add(page.entries().size());
  }

  private boolean finishAudit(int wallet, WalletAudit audit, WalletView lastPage) {
    boolean consistent = audit.finishAudit(lastPage.state());
    openAudits.remove(wallet);
    finishedWallets.add(wallet);
    return consistent;
  }

  private Signer createSigner(int wallet) {
    return new Signer(
        Ed25519.SCHEME,
        client.getNetwork().networkId(),
        new Seeds(workload.seed()).deriveWalletSeed(wallet));
  }

  private void reportUnavailable(int ledger, Throwable failure) {
    totals.remove(ledger);
    violations.addViolation(
        "P3", "ledger " + ledger + " does not serve its wallets: " + failure, ledger);
  }
}
