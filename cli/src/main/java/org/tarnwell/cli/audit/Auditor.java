package org.tarnwell.cli.audit;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.audit.AuditReport.Check;
import org.tarnwell.cli.audit.AuditReport.Finding;
import org.tarnwell.cli.audit.TransferBounds.Reading;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.RunningTotals;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.QuorumChecks;

/**
 * Audits a whole network (docs/audit.md). One instance runs one audit.
 *
 * <p>The order of reads makes it exact under load: the audited block first, so that every head has
 * booked what that block moved; then the heads; then the blocks that those heads may depend on.
 */
public final class Auditor {
  private static final int THREAD_COUNT = 16;
  private static final String NO_HEAD_DETAIL =
      "no node served a valid head certificate of at least this height";
  private static final String STALE_HEAD_DETAIL =
      "conservation between the ledgers cannot be decided now: this head is older than the other ledgers' heads, and has not advanced. Repeat the audit once the ledger serves";
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  /** How many comparisons may fail because a reading lacks its total of credits. */
  private static final int CONSERVATION_ROUNDS = 3;

  private record NodeHead(
      OperatorRecord node,
      QuorumProof.@Nullable Certificate certificate,
      RunningTotals.@Nullable Proof credits) {
    Reading createReading() {
      Header header = Objects.requireNonNull(certificate).header();
      return new Reading(
          header, credits != null && credits.isValidFor(header) ? credits.totals() : null);
    }
  }

  private final AuditSource source;
  private final Verifier verifier;
  private final Consumer<String> progress;
  private final ChainHistory chain;
  private final List<Finding> findings = Collections.synchronizedList(new ArrayList<>());
  private final Map<Integer, LedgerReplay.Outcome> outcomes = new ConcurrentSkipListMap<>();
  private final Map<Integer, AuditReport.LedgerSummary> summaries = new ConcurrentSkipListMap<>();
  private final AtomicLong updateCount = new AtomicLong();
  private long lastProgressNanos = System.nanoTime();

  /** The progress consumer gets one line at a time, about once a second. */
  public Auditor(
      AuditSource source, Verifier verifier, PublicKey chainKey, Consumer<String> progress) {
    this.source = source;
    this.verifier = verifier;
    this.progress = progress;
    chain = new ChainHistory(source, verifier, chainKey);
  }

  /**
   * Throws IOException only if the chain is unreachable; every other failure is a finding.
   *
   * @param replays whether to replay the histories, which needs an auditor's source
   */
  public AuditReport runAudit(boolean replays) throws IOException {
    ChainFact.Summary summary = source.fetchSummary();
    BalanceChecks checks = new BalanceChecks(findings);
    List<AuditReport.Exposure> exposures = List.of();
    try {
      chain.advanceTo(summary.chainHeight());
      exposures = Exposures.listExposures(chain);
      checks.checkSupply(summary, chain.listLedgers(), chain.getPoolBalance());
      if (replays) {
        replayLedgers(checks);
      } else {
        auditTotals(checks);
      }
    } catch (FindingException exception) {
      findings.add(exception.getFinding());
    }
    findings.sort(
        Comparator.comparing(Finding::ledger, Comparator.nullsFirst(Comparator.naturalOrder())));
    return new AuditReport(
        findings.isEmpty(),
        replays,
        summary.chainHeight(),
        summary.totalSupply(),
        checks.getChannelCount(),
        checks.getMovingChannelCount(),
        List.copyOf(findings),
        List.copyOf(summaries.values()),
        exposures);
  }

  private void auditTotals(BalanceChecks checks) throws IOException {
    long auditedHeight = chain.getHeight();
    List<LedgerRecord> ledgers = chain.listLedgers();
    progress.accept("verified " + auditedHeight + " blocks; reading " + ledgers.size() + " heads");
    Map<Integer, Reading> heads = readCertifiedHeads(ledgers);
    for (LedgerRecord ledger : ledgers) {
      Reading reading = heads.get(ledger.id());
      if (reading != null) {
        Header head = reading.header();
        checkReserves(
            checks,
            new AuditReport.LedgerSummary(
                ledger.id(), head.epoch(), head.height(), null, 0, head.totals()),
            ledger,
            head.chainHeight(),
            auditedHeight);
      }
    }
    checkConservation(heads, auditedHeight);
  }

  private void checkConservation(Map<Integer, Reading> firstHeads, long auditedHeight)
      throws IOException {
    Map<Integer, Reading> heads = firstHeads;
    for (int round = 1; !hasUnavailableLedger(); round++) {
      Map<Integer, Reading> laterHeads = readCertifiedHeads(chain.listLedgers());
      try {
        compareReadings(heads, new HashMap<>(laterHeads), auditedHeight);
        return;
      } catch (FindingException exception) {
        if (round == CONSERVATION_ROUNDS) {
          throw exception;
        }
      }
      heads = laterHeads;
    }
  }

  private boolean hasUnavailableLedger() {
    return findings.stream().anyMatch(finding -> finding.check() == Check.UNAVAILABLE);
  }

  /**
   * An excess is certain only once no head in laterHeads is stale. It reads only the stale ones
   * again, since further payments of the others would widen the bounds.
   */
  private void compareReadings(
      Map<Integer, Reading> heads, Map<Integer, Reading> laterHeads, long auditedHeight)
      throws IOException {
    long startNanos = System.nanoTime();
    while (!hasUnavailableLedger()) {
      long excess = TransferBounds.computeExcess(heads, laterHeads);
      if (excess == 0) {
        return;
      }
      Map<Integer, Reading> staleHeads = TransferBounds.findStaleReadings(heads, laterHeads);
      if (staleHeads.isEmpty()) {
        String detail = "the ledgers' credits differ from their debits by at least " + excess;
        findings.add(new Finding(Check.CONSERVATION, null, auditedHeight, detail));
        return;
      }
      if (source.waitForNewerHeads(Duration.ofNanos(System.nanoTime() - startNanos))) {
        laterHeads.putAll(
            readCertifiedHeads(
                chain.listLedgers().stream()
                    .filter(ledger -> staleHeads.containsKey(ledger.id()))
                    .toList()));
      } else {
        staleHeads.forEach(
            (id, head) ->
                findings.add(
                    new Finding(Check.UNAVAILABLE, id, head.header().height(), STALE_HEAD_DETAIL)));
      }
    }
  }

  /**
   * Returns each ledger's highest certified header, preferably one with its credits, or a node
   * could stop the audit by withholding them. A ledger that is still forming has none. The header
   * may precede the start of the current epoch, which has no certificate until that epoch commits.
   */
  private Map<Integer, Reading> readCertifiedHeads(List<LedgerRecord> ledgers) throws IOException {
    Map<Integer, Long> minimumHeights = collectHeights(ledgers, chain::getSettledHeight);
    Map<Integer, List<NodeHead>> nodeHeads = fetchHeads(ledgers, new Call.GetTotals());
    Map<Integer, Reading> heads = new ConcurrentSkipListMap<>();
    forEachLedger(
        ledgers,
        id -> {
          long minimumHeight = Objects.requireNonNull(minimumHeights.get(id));
          Reading highest =
              Objects.requireNonNull(nodeHeads.get(id)).stream()
                  .filter(head -> verifyHead(id, head).height() >= Math.max(1, minimumHeight))
                  .map(NodeHead::createReading)
                  .max(
                      Comparator.comparing((Reading reading) -> reading.credits() != null)
                          .thenComparingLong(reading -> reading.header().height()))
                  .orElse(null);
          if (highest != null) {
            heads.put(id, highest);
          } else if (chain.getCurrentEpoch(id).state() != EpochRecord.State.FORMING) {
            throw new FindingException(
                Check.UNAVAILABLE, id, Math.max(1, minimumHeight), NO_HEAD_DETAIL);
          }
        });
    return heads;
  }

  private static Map<Integer, Long> collectHeights(
      List<LedgerRecord> ledgers, Function<Integer, Long> getHeight) {
    return ledgers.stream().map(LedgerRecord::id).collect(Collectors.toMap(id -> id, getHeight));
  }

  /** Afterwards reads the blocks that the heads may depend on. */
  private Map<Integer, List<NodeHead>> fetchHeads(List<LedgerRecord> ledgers, Call call)
      throws IOException {
    Map<Integer, List<NodeHead>> heads = new ConcurrentSkipListMap<>();
    forEachLedger(
        ledgers,
        id ->
            heads.put(
                id, chain.listNodes(id).stream().map(node -> fetchHead(node, id, call)).toList()));
    chain.advanceTo(source.fetchSummary().chainHeight());
    return heads;
  }

  private void checkReserves(
      BalanceChecks checks,
      AuditReport.LedgerSummary summary,
      LedgerRecord ledger,
      long bookedHeight,
      long auditedHeight) {
    summaries.put(ledger.id(), summary);
    checks.checkReserves(
        summary,
        ledger.vault(),
        chain.sumInflows(ledger.id(), auditedHeight) - chain.sumInflows(ledger.id(), bookedHeight));
  }

  private void replayLedgers(BalanceChecks checks) throws IOException {
    long auditedHeight = chain.getHeight();
    List<LedgerRecord> ledgers = chain.listLedgers();
    progress.accept("verified " + auditedHeight + " blocks; reading " + ledgers.size() + " heads");
    Map<Integer, Long> minimumHeights = collectHeights(ledgers, chain::getCheckpointHeight);
    Map<Integer, List<NodeHead>> heads = fetchHeads(ledgers, new Call.GetHead());
    long cutMillis = findOldestHeadMillis(heads);
    forEachLedger(
        ledgers,
        id ->
            replayLedger(
                id,
                cutMillis,
                Objects.requireNonNull(heads.get(id)),
                Objects.requireNonNull(minimumHeights.get(id))));
    forEachLedger(ledgers, this::checkDeliveredProofs);
    progress.accept("replayed " + updateCount + " updates of " + outcomes.size() + " ledgers");
    for (LedgerRecord ledger : ledgers) {
      LedgerReplay.Outcome outcome = outcomes.get(ledger.id());
      if (outcome == null) {
        continue;
      }
      checkReserves(checks, outcome.summary(), ledger, outcome.chainHeight(), auditedHeight);
      checks.checkNetPosition(outcome);
      for (LedgerReplay.Outcome peer : outcomes.values()) {
        if (outcome.channels().containsKey(peer.summary().id())
            || peer.channels().containsKey(ledger.id())) {
          checks.checkChannel(outcome, peer);
        }
      }
    }
  }

  /** Returns a time that every ledger's highest certified head has reached. */
  private long findOldestHeadMillis(Map<Integer, List<NodeHead>> heads) {
    return heads.entrySet().parallelStream()
        .flatMapToLong(
            ledger ->
                ledger.getValue().stream()
                    .filter(head -> verifyHead(ledger.getKey(), head).height() > 0)
                    .mapToLong(
                        head -> Objects.requireNonNull(head.certificate()).header().timeMillis())
                    .max()
                    .stream())
        .min()
        .orElse(0);
  }

  private void forEachLedger(List<LedgerRecord> ledgers, IntConsumer action) {
    Consumer<LedgerRecord> task =
        ledger -> {
          try {
            action.accept(ledger.id());
          } catch (FindingException exception) {
            findings.add(exception.getFinding());
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      ledgers.stream()
          .map(ledger -> CompletableFuture.runAsync(() -> task.accept(ledger), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private NodeHead fetchHead(OperatorRecord node, int ledger, Call call) {
    try {
      return switch (source.callNode(node, ledger, call)) {
        case Answer.Head head -> new NodeHead(node, head.certificate(), null);
        case Answer.ProvenTotals totals ->
            new NodeHead(node, totals.certificate(), totals.running());
        default -> new NodeHead(node, null, null);
      };
    } catch (IOException _) {
      return new NodeHead(node, null, null);
    }
  }

  /** Returns the id of the node's head if its certificate is valid, and else the origin. */
  private UpdateId verifyHead(int ledger, NodeHead head) {
    QuorumProof.Certificate certificate = head.certificate();
    if (certificate != null) {
      EpochRecord epoch = chain.findEpoch(ledger, certificate.header().epoch());
      if (epoch != null && QuorumChecks.isValid(certificate, epoch, verifier)) {
        return certificate.header().computeId();
      }
    }
    return UpdateId.createOrigin(ledger);
  }

  /**
   * One node may serve a false history, so a ledger fails only if the history of every node does.
   */
  private void replayLedger(int ledger, long cutMillis, List<NodeHead> heads, long minimumHeight) {
    Map<OperatorRecord, UpdateId> headIds = new LinkedHashMap<>();
    heads.forEach(head -> headIds.put(head.node(), verifyHead(ledger, head)));
    Set<UpdateId> checkpoints = new HashSet<>(chain.getCheckpoints(ledger));
    checkpoints.addAll(headIds.values());
    long headHeight = headIds.values().stream().mapToLong(UpdateId::height).max().orElse(0);
    if (headHeight == 0 && chain.getCurrentEpoch(ledger).state() != EpochRecord.State.FORMING) {
      throw new FindingException(
          Check.UNAVAILABLE, ledger, minimumHeight, "no node served a valid head certificate");
    }
    long targetHeight = Math.max(headHeight, minimumHeight);
    List<FindingException> failures = new ArrayList<>();
    Comparator<Map.Entry<OperatorRecord, UpdateId>> highestFirst =
        Comparator.comparingLong(head -> -head.getValue().height());
    for (Map.Entry<OperatorRecord, UpdateId> head :
        headIds.entrySet().stream().sorted(highestFirst).toList()) {
      LedgerReplay replay = new LedgerReplay(ledger, cutMillis, chain, verifier);
      try {
        HeaderChain headers = new HeaderChain(source, ledger, head.getKey());
        outcomes.put(
            ledger, replay.replayHistory(headers, targetHeight, checkpoints, this::reportProgress));
        return;
      } catch (FindingException exception) {
        failures.add(exception);
      }
    }
    throw failures.stream()
        .filter(failure -> failure.getFinding().check() != Check.UNAVAILABLE)
        .findFirst()
        .orElse(failures.getFirst());
  }

  /**
   * Requires the certificates that other ledgers accepted from sourceId to be in its history. Those
   * past its audited head need only the headers in between.
   */
  private void checkDeliveredProofs(int sourceId) {
    LedgerReplay.Outcome outcome = outcomes.get(sourceId);
    if (outcome == null) {
      return;
    }
    for (LedgerReplay.Outcome destination : outcomes.values()) {
      ChannelTally tally = destination.channels().get(sourceId);
      UpdateId proof = tally == null ? null : tally.lastProof;
      if (proof == null) {
        continue;
      }
      outcome.headers().extendTo(proof.height(), _ -> {});
      if (!outcome.headers().containsUpdate(proof)) {
        String detail =
            "ledger %d accepted messages under hash=%s, which is not in this history"
                .formatted(destination.summary().id(), proof.hash());
        findings.add(new Finding(Check.CHANNEL, sourceId, proof.height(), detail));
      }
    }
  }

  private synchronized void reportProgress(int pageUpdateCount) {
    updateCount.addAndGet(pageUpdateCount);
    if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL.toNanos()) {
      lastProgressNanos = System.nanoTime();
      progress.accept("replayed " + updateCount + " updates; " + outcomes.size() + " ledgers done");
    }
  }
}
