package org.tarnwell.server.chain;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.HttpClientConnection;
import org.tarnwell.server.http.HttpConnector;
import org.tarnwell.server.http.Liveness;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Log;

/**
 * The start of the chain (docs/chain-journal.md). A round replays the journal, asks the
 * participants for their heights and clocks, and downloads from those that are ahead. Confined to
 * the core loop.
 */
final class BlockRecovery {
  private static final int MAX_HEALTH_BYTES = 1024;
  private static final int HEIGHT_TIMEOUT_MS = 2000;

  /** Exceeds the timeout of {@link NodeProbe}, so a node that it shows as reachable can answer. */
  private static final int RETRY_HEIGHT_TIMEOUT_MS = 5000;

  private static final int PAGE_TIMEOUT_MS = 10_000;

  /**
   * A node is asked for further pages for this long per round, so a slow one cannot keep the turn.
   */
  private static final long TURN_NS = TimeUnit.SECONDS.toNanos(2);

  private static final int MAX_CLOCK_SKEW_MINUTES = 5;
  private static final int RETRY_DELAY_MS = 250;

  private final CoreLoop loop;
  private final HttpConnector connector;
  private final BlockLog log;
  private final JournalReplay replay;
  private final boolean isNewNetwork;
  private final Runnable onRecovered;

  /** The height that each operator last reported. */
  private final Map<Integer, Long> heights = new HashMap<>();

  /** The operators among those whose clocks differ from this host's. */
  private final Set<Integer> differingClocks = new TreeSet<>();

  /** The operators among those that may have lost blocks above that height with their stores. */
  private final Set<Integer> unknownHistories = new TreeSet<>();

  /** The operators for which a query has timed out. */
  private final Set<Integer> slowOperators = new TreeSet<>();

  /** The operators that status names as missing. */
  private List<Integer> awaitedOperators = List.of();

  private final Set<Integer> skippedOperators = new TreeSet<>();
  private boolean servesRoutes;
  private boolean isWaitingForClocks;
  private boolean skipsClocks;

  private final ArrayDeque<OperatorRecord> downloads = new ArrayDeque<>();

  /** The highest block with the chain's signature that a node has shown. */
  private long provenHeight;

  /** The height at which {@link #waitForOtherChain} last began. */
  private long observedHeight;

  private long roundStartHeight;
  private int pendingCount;
  private String status = "the chain is reading its journal and asking the nodes for newer blocks";

  BlockRecovery(
      CoreLoop loop,
      HttpConnector connector,
      BlockLog log,
      JournalReplay replay,
      boolean isNewNetwork,
      Runnable onRecovered) {
    this.loop = loop;
    this.connector = connector;
    this.log = log;
    this.replay = replay;
    this.isNewNetwork = isNewNetwork;
    this.onRecovered = onRecovered;
  }

  /** Returns what the recovery waits for. */
  String getStatus() {
    return status;
  }

  /**
   * Returns whether wallets may read the ledgers' routes, as of a height that a majority has
   * confirmed. Such a route is as good as the cached one with which a wallet pays in any outage.
   */
  boolean servesRoutes() {
    return servesRoutes && log.getHeight() == roundStartHeight;
  }

  /** Throws {@link ApiException} unless status names all that this call skips. */
  void skipWait(List<Integer> operators, boolean includesClocks) {
    if (!awaitedOperators.containsAll(operators) || (includesClocks && !isWaitingForClocks)) {
      throw new ApiException(
          ProblemCode.NOT_FOUND,
          "nothing was skipped, because the chain waits for operators=%s and clocks=%b"
              .formatted(awaitedOperators, isWaitingForClocks));
    }
    skippedOperators.addAll(operators);
    skipsClocks |= includesClocks;
    Log.logWarning("chain_wait_skipped", "operators=" + operators + " clocks=" + includesClocks);
  }

  void startRound() {
    if (replay.replayPage() == JournalReplay.Position.REPLAYING) {
      loop.runAfter(1, TimeUnit.MILLISECONDS, this::startRound);
      return;
    }
    roundStartHeight = log.getHeight();
    List<OperatorRecord> queried =
        isClockConfirmed() && unknownHistories.isEmpty() ? listUnsettled() : listParticipants();
    pendingCount = queried.size() + 1;
    for (OperatorRecord operator : queried) {
      heights.remove(operator.id());
      differingClocks.remove(operator.id());
      unknownHistories.remove(operator.id());
      connector
          .createConnection(operator.apiUrl(), MAX_HEALTH_BYTES)
          .sendGetAndClose(
              "/health?network_id=" + log.getNetworkId() + "&node_key=" + operator.key(),
              slowOperators.contains(operator.id()) ? RETRY_HEIGHT_TIMEOUT_MS : HEIGHT_TIMEOUT_MS,
              response -> recordResponse(operator, response));
    }
    finishQuery();
  }

  private void recordResponse(OperatorRecord operator, HttpClientConnection.Response response) {
    if (response.isTimeout()) {
      slowOperators.add(operator.id());
    }
    Liveness health = response.findValue(Liveness.class);
    if (health != null
        && response
            .headers()
            .contains(Liveness.NODE_KEY_HEADER, operator.key().toString(), false)) {
      heights.put(operator.id(), health.chainHeight());
      // Before block 1, a node without genesis files is new, and has lost nothing.
      if (health.isHistoryUnknown() && log.getHeight() > 0) {
        unknownHistories.add(operator.id());
      }
      downloads.add(operator);
      recordClock(operator.id(), health.timeMs());
    }
    finishQuery();
  }

  /** Returns the participants that may hold a block which the log lacks, and are not skipped. */
  private List<OperatorRecord> listUnsettled() {
    return listParticipants().stream()
        .filter(operator -> heights.getOrDefault(operator.id(), Long.MAX_VALUE) > log.getHeight())
        .filter(operator -> !skippedOperators.contains(operator.id()))
        .toList();
  }

  /**
   * Returns the ids that keep an untrusted journal from being the chain's end. A node without its
   * history cannot show that no later block was published.
   */
  private List<Integer> addUnknownHistories(List<Integer> unsettled) {
    return listParticipants().stream()
        .map(OperatorRecord::id)
        .filter(id -> unsettled.contains(id) || unknownHistories.contains(id))
        .filter(id -> !skippedOperators.contains(id))
        .toList();
  }

  private List<OperatorRecord> listParticipants() {
    return log.listParticipants().stream().filter(operator -> !operator.convicted()).toList();
  }

  private void recordClock(int operator, long timeMs) {
    long nowMs = System.currentTimeMillis();
    long maxSkewMs = TimeUnit.MINUTES.toMillis(MAX_CLOCK_SKEW_MINUTES);
    if (timeMs < nowMs - maxSkewMs || timeMs > nowMs + maxSkewMs) {
      differingClocks.add(operator);
    }
  }

  /** Only other hosts can tell a long outage from a clock that is ahead, or the reverse. */
  private boolean isClockConfirmed() {
    return skipsClocks || differingClocks.isEmpty() || 2 * differingClocks.size() < heights.size();
  }

  private void finishQuery() {
    if (--pendingCount == 0) {
      startTurn();
    }
  }

  private void startTurn() {
    downloads.removeIf(operator -> heights.getOrDefault(operator.id(), 0L) <= log.getHeight());
    if (downloads.isEmpty()) {
      finishRound();
    } else {
      downloadPage(downloads.remove(), System.nanoTime() + TURN_NS);
    }
  }

  private void downloadPage(OperatorRecord operator, long turnEndNs) {
    long heightBefore = log.getHeight();
    connector
        .createConnection(operator.apiUrl(), HttpClientConnection.MAX_PAGE_BYTES)
        .sendGetAndClose(
            "/v1/blocks?from=" + (heightBefore + 1),
            PAGE_TIMEOUT_MS,
            response -> {
              BlockPage page = response.findValue(BlockPage.class);
              if (page != null) {
                applyBlocks(page.blocks());
              }
              if (log.getHeight() > heightBefore
                  && log.getHeight() < heights.getOrDefault(operator.id(), 0L)
                  && System.nanoTime() - turnEndNs < 0) {
                downloadPage(operator, turnEndNs);
              } else {
                startTurn();
              }
            });
  }

  private void applyBlocks(List<SignedBlock> blocks) {
    for (SignedBlock signed : blocks) {
      if (!log.recoverBlock(signed)) {
        if (signed.block().height() > log.getHeight() && log.isSignedByChain(signed)) {
          provenHeight = Math.max(provenHeight, signed.block().height());
        }
        return;
      }
    }
  }

  private void finishRound() {
    if (log.getHeight() > roundStartHeight) {
      Log.logWarning(
          "blocks_recovered", "from=" + (roundStartHeight + 1) + " to=" + log.getHeight());
    }
    // Read after the answers, because another process may have appended what a node has shown.
    JournalReplay.Position position = replay.replayPage();
    if (log.getHeight() > roundStartHeight) {
      // The blocks can name further participants, and new addresses.
      startRound();
      return;
    }
    List<Integer> unsettled = listUnsettled().stream().map(OperatorRecord::id).toList();
    int participantCount = listParticipants().size();
    int settledCount = participantCount - unsettled.size();
    long knownHeight =
        Math.max(Math.max(provenHeight, log.getPublishedHeight()), replay.getJournalHeight());
    servesRoutes = false;
    isWaitingForClocks = false;
    if (knownHeight > log.getHeight()) {
      handleGap(unsettled, knownHeight);
    } else if (isNewNetwork && log.getHeight() == 0) {
      List<Integer> ahead = unsettled.stream().filter(heights::containsKey).toList();
      finishUnlessAwaited(ahead, "all", "a new network must have no block");
    } else if (position == JournalReplay.Position.UNCONFIRMED || log.lacksPublishedBlock()) {
      List<Integer> awaited = addUnknownHistories(unsettled);
      if (awaited.isEmpty() && observedHeight != log.getHeight()) {
        waitForOtherChain();
      } else {
        finishUnlessAwaited(
            awaited, "all", "the journal is new, damaged, or older than a published block");
      }
    } else if (replay.mayBeRolledBack()) {
      servesRoutes = 2 * settledCount > participantCount;
      finishUnlessAwaited(
          addUnknownHistories(unsettled),
          "all",
          "the host has rebooted, which looks like a rollback");
    } else if (2 * settledCount < participantCount + (log.isCurrent() ? 0 : 1)) {
      finishUnlessAwaited(unsettled, "enough", "too few participants have answered");
    } else {
      finishUnlessClocksDiffer();
    }
  }

  /** A process on another journal loses no append, so only its next block can reveal it. */
  private void waitForOtherChain() {
    observedHeight = log.getHeight();
    awaitedOperators = List.of();
    heights.clear();
    differingClocks.clear();
    waitForNodes(
        "the chain seeds its journal once the nodes have received no block for 2 block intervals;"
            + " stop any other chain process",
        2L * log.getBlockIntervalMs() + RETRY_DELAY_MS);
  }

  /** No override applies, because the next block is known to exist. */
  private void handleGap(List<Integer> unsettled, long knownHeight) {
    String reason =
        ("the data directory ends at height=%d, and the block of height=%d exists, but neither the"
                + " journal nor a node has supplied the next one; restore a newer backup with"
                + " `tarnwell chain restore`")
            .formatted(log.getHeight(), knownHeight);
    awaitedOperators = List.of();
    if (heights.keySet().containsAll(unsettled)) {
      if (Math.max(provenHeight, replay.getJournalHeight()) <= log.getHeight()) {
        reason +=
            ". Only file=%s shows that block; delete it to abandon the published blocks with their payments"
                .formatted(log.getTipMarkerFile());
      }
      loop.reportFailure(new UncheckedIOException(reason, new IOException(reason)));
    } else {
      waitForNodes(reason + ", or start the nodes of operators=" + unsettled);
    }
  }

  private void finishUnlessAwaited(List<Integer> operators, String quantity, String cause) {
    if (operators.isEmpty()) {
      finishUnlessClocksDiffer();
      return;
    }
    awaitedOperators = operators;
    // The most specific parts come first, because /ready truncates the text.
    String reason =
        "the chain signs nothing above height=%d until %s nodes of operators=%s have shown their newest blocks"
            .formatted(log.getHeight(), quantity, operators);
    List<Integer> emptied = operators.stream().filter(unknownHistories::contains).toList();
    if (!emptied.isEmpty()) {
      reason += "; " + emptied + " have lost their stores: return those, or skip them";
    }
    List<Integer> ahead =
        operators.stream().filter(id -> heights.getOrDefault(id, 0L) > log.getHeight()).toList();
    if (!ahead.isEmpty()) {
      reason += "; " + ahead + " report later blocks but supply none";
    }
    waitForNodes(
        "%s; %s; start them, or, if they are gone for good, run `tarnwell chain skip-wait`"
            .formatted(reason, cause));
  }

  private void finishUnlessClocksDiffer() {
    awaitedOperators = List.of();
    if (isClockConfirmed()) {
      replay.seedJournal();
      onRecovered.run();
      return;
    }
    isWaitingForClocks = true;
    waitForNodes(
        ("the clocks of operators=%s differ from this host's by over %d minutes, and this host's"
                + " clock is %d hours ahead of the newest block; every ledger takes its time from"
                + " the blocks, so the chain signs nothing until most nodes show the same time;"
                + " correct the clocks, or, if this host's is right, run `tarnwell chain skip-wait"
                + " --clocks`")
            .formatted(
                differingClocks,
                MAX_CLOCK_SKEW_MINUTES,
                TimeUnit.MILLISECONDS.toHours(log.getClockStepMillis())));
  }

  private void waitForNodes(String next) {
    waitForNodes(next, RETRY_DELAY_MS);
  }

  private void waitForNodes(String next, long delayMs) {
    loop.runAfter(delayMs, TimeUnit.MILLISECONDS, this::startRound);
    if (!next.equals(status)) {
      status = next;
      Log.logWarning("chain_waiting_for_nodes", status);
    }
  }
}
