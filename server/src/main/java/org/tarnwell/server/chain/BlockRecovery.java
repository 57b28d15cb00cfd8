package org.tarnwell.server.chain;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.HttpClientConnection;
import org.tarnwell.server.http.HttpConnector;
import org.tarnwell.server.http.Liveness;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Log;

/**
 * Fetches from the nodes every block above the log's newest, before the chain signs another. One
 * round asks all participants for their heights, and then downloads from those that are ahead
 * (journal/chain-recovery.md). Confined to the core loop.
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

  /** A running node that has moved, or that the log does not name yet, answers within this time. */
  private static final int SIGNED_ANSWER_TIMEOUT_MS = 5000;

  private static final int MAX_CLOCK_SKEW_MINUTES = 5;
  private static final int RETRY_DELAY_MS = 250;
  private static final int TICK_MS = 250;

  private record SignedHeight(long height, long latestTimeMs, long clockOffsetMs) {}

  private final CoreLoop loop;
  private final HttpConnector connector;
  private final BlockLog log;
  private final Path skipFile;
  private final Runnable onRecovered;
  private final Verifier verifier;
  private final boolean isNewNetwork;

  /** What remains of SIGNED_ANSWER_TIMEOUT_MS. A pause of the process counts as one tick. */
  private int remainingAnswerTimeMs;

  /** An answer from an earlier start may lack the blocks that were signed since. */
  private UUID nonce = UUID.randomUUID();

  /**
   * Whether the stores that were moved aside count. They may hold the discarded branch of a fork,
   * so they only extend the log after the live stores have supplied all their blocks.
   */
  private boolean includesQuarantinedStores;

  /** Sent with every query about those stores, which each participant must answer. */
  private @Nullable FencingToken fencingToken;

  /** The log's height when the chain last began to ask every node about those stores. */
  private long quarantineQueryHeight = -1;

  /** The operators that must show those stores, and whose nodes cannot. */
  private final Set<Integer> legacyOperators = new TreeSet<>();

  /** The operators that cannot tell whether the chain has started on another host. */
  private final Set<Integer> lostTokenOperators = new TreeSet<>();

  /** The operators that have signed an answer since this start. */
  private final Set<Integer> signedOperators = new TreeSet<>();

  /** The height that each operator has signed. It counts if its address does not answer. */
  private final Map<Integer, SignedHeight> signedHeights = new HashMap<>();

  /** The height that each operator last reported. */
  private final Map<Integer, Long> heights = new HashMap<>();

  /** The operators among those whose clocks differ from this host's. */
  private final Set<Integer> differingClocks = new TreeSet<>();

  /** The operators whose hosts refused the last connection. */
  private final Set<Integer> unreachable = new TreeSet<>();

  /** The operators for which a query has timed out. */
  private final Set<Integer> slowOperators = new TreeSet<>();

  /** The operators that status names as missing. */
  private List<Integer> reportedOperators = List.of();

  /** The modification time of skipFile as of the previous round. */
  private long lastSkipTimeMs;

  /** The operators for which the chain was waiting when skipFile was written. */
  private final Set<Integer> skippedOperators = new TreeSet<>();

  private boolean isWaitingForClocks;
  private boolean skipsClocks;

  private final ArrayDeque<OperatorRecord> downloads = new ArrayDeque<>();
  private long provenHeight;
  private long roundStartHeight = -1;
  private int pendingCount;
  private String status = "the chain is asking the nodes for newer blocks";

  BlockRecovery(
      CoreLoop loop,
      HttpConnector connector,
      BlockLog log,
      Verifier verifier,
      Path skipFile,
      Runnable onRecovered)
      throws IOException {
    this.loop = loop;
    this.connector = connector;
    this.log = log;
    this.verifier = verifier;
    this.skipFile = skipFile;
    this.onRecovered = onRecovered;
    this.isNewNetwork =
        Files.isReadable(skipFile)
            && Arrays.equals(
                Files.readAllBytes(skipFile),
                ChainRuntime.NEW_NETWORK_MARKER.getBytes(StandardCharsets.UTF_8));
  }

  /** New blocks can name a participant whose answers were refused until now. */
  private void restartAnswerTimeout() {
    if (isNewNetwork) {
      return;
    }
    if (remainingAnswerTimeMs == 0) {
      scheduleTick();
    }
    remainingAnswerTimeMs = SIGNED_ANSWER_TIMEOUT_MS;
  }

  private void scheduleTick() {
    loop.runAfter(
        TICK_MS,
        TimeUnit.MILLISECONDS,
        () -> {
          remainingAnswerTimeMs -= TICK_MS;
          if (remainingAnswerTimeMs > 0) {
            scheduleTick();
          }
        });
  }

  /** Returns what the recovery waits for. */
  String getStatus() {
    return status;
  }

  RecoveryChallenge createChallenge() {
    return new RecoveryChallenge(
        nonce,
        log.getHeight(),
        includesQuarantinedStores ? log.getTipHash() : null,
        log.getTipTimestampMs(),
        fencingToken);
  }

  /**
   * Takes the block from any sender, since this chain has signed it. Then throws {@link
   * ApiException} unless a participant has signed answer since this start.
   */
  void recordAnswer(RecoveryAnswer answer) {
    log.observeFencingToken(answer.fencingToken());
    byte[] block = answer.nextBlock().getArray();
    if (block.length > 0) {
      applyBlocks(
          List.of(
              ApiException.parseInput(
                  "next_block", () -> Encoding.decodeValue(SignedBlock.class, block))));
    }
    RecoveryAnswer.Tip tip = answer.tip();
    OperatorRecord operator =
        listWitnesses().stream()
            .filter(witness -> witness.key().equals(tip.nodeKey()))
            .findFirst()
            .orElseThrow(
                () ->
                    new ApiException(
                        ProblemCode.NOT_FOUND,
                        "node_key=" + tip.nodeKey() + " holds no stake and no seat"));
    if (!tip.nonce().equals(nonce)
        || !verifier.verifySignature(operator.key(), tip, answer.signature())) {
      throw new ApiException(
          ProblemCode.BAD_SIGNATURE,
          "operator=" + operator.id() + " has not signed the tip with nonce=" + nonce);
    }
    signedOperators.add(operator.id());
    if (FencingToken.LOST.equals(answer.fencingToken())) {
      lostTokenOperators.add(operator.id());
    }
    SignedHeight previous = signedHeights.getOrDefault(operator.id(), new SignedHeight(0, 0, 0));
    // Removing a quarantined store lowers a node's height. A delayed or replayed answer must not.
    boolean canLowerHeight = includesQuarantinedStores && tip.timeMs() > previous.latestTimeMs();
    signedHeights.put(
        operator.id(),
        new SignedHeight(
            canLowerHeight ? tip.chainHeight() : Math.max(tip.chainHeight(), previous.height()),
            Math.max(tip.timeMs(), previous.latestTimeMs()),
            tip.timeMs() - System.currentTimeMillis()));
  }

  private @Nullable Liveness findSignedHealth(int operator) {
    SignedHeight signed = signedHeights.get(operator);
    return signed == null
        ? null
        : new Liveness(signed.height(), System.currentTimeMillis() + signed.clockOffsetMs());
  }

  void startRound() {
    if (log.getHeight() > roundStartHeight) {
      restartAnswerTimeout();
    }
    roundStartHeight = log.getHeight();
    List<OperatorRecord> queried = isClockConfirmed() ? listUnsettled() : listWitnesses();
    String querySuffix =
        includesQuarantinedStores
            ? "&" + createBlockQuery() + "&max_timestamp_ms=" + log.getTipTimestampMs()
            : "";
    if (fencingToken != null) {
      querySuffix += "&" + FencingToken.QUERY_PARAMETER + "=" + fencingToken.formatHex();
    }
    pendingCount = queried.size() + 1;
    for (OperatorRecord operator : queried) {
      heights.remove(operator.id());
      differingClocks.remove(operator.id());
      boolean isSlow =
          slowOperators.contains(operator.id()) && !skippedOperators.contains(operator.id());
      connector
          .createConnection(operator.apiUrl(), MAX_HEALTH_BYTES)
          .sendGetAndClose(
              "/health?network_id="
                  + log.getNetworkId()
                  + "&node_key="
                  + operator.key()
                  + querySuffix,
              isSlow ? RETRY_HEIGHT_TIMEOUT_MS : HEIGHT_TIMEOUT_MS,
              response -> recordResponse(operator, response));
    }
    finishQuery();
  }

  private void recordResponse(OperatorRecord operator, HttpClientConnection.Response response) {
    unreachable.remove(operator.id());
    if (response.isConnectionRefused()) {
      unreachable.add(operator.id());
    } else if (response.isTimeout()) {
      slowOperators.add(operator.id());
    }
    Liveness health = response.findValue(Liveness.class);
    FencingToken token = findFencingToken(response);
    log.observeFencingToken(token);
    if (FencingToken.LOST.equals(token)) {
      lostTokenOperators.add(operator.id());
    }
    // A node of release 0.3.0 answers for any key, and only for its live store.
    boolean isLegacy =
        health != null
            && !response
                .headers()
                .contains(Liveness.NODE_KEY_HEADER, operator.key().toString(), false);
    Liveness signed = findSignedHealth(operator.id());
    legacyOperators.remove(operator.id());
    if (signed != null && (health == null || isLegacy)) {
      health = signed;
    } else if (isLegacy && includesQuarantinedStores) {
      legacyOperators.add(operator.id());
    }
    if (health != null) {
      heights.put(operator.id(), health.chainHeight());
      downloads.add(operator);
      recordClock(operator.id(), health.timeMs());
    }
    finishQuery();
  }

  private static @Nullable FencingToken findFencingToken(HttpClientConnection.Response response) {
    String text = response.headers().get(FencingToken.HEADER);
    try {
      return text == null ? null : FencingToken.parseHex(text);
    } catch (IllegalArgumentException | MalformedException _) {
      return null;
    }
  }

  private String createBlockQuery() {
    return "from="
        + (log.getHeight() + 1)
        + (includesQuarantinedStores ? "&parent=" + log.getTipHash() : "");
  }

  /** Discards the answers, which covered only the live stores, or referred to a shorter log. */
  private void includeQuarantinedStores() {
    quarantineQueryHeight = log.getHeight();
    includesQuarantinedStores = true;
    fencingToken = log.issueFencingToken();
    nonce = UUID.randomUUID();
    signedHeights.clear();
    heights.clear();
    startRound();
  }

  /** Returns the participants that may hold a block which the log lacks. */
  private List<OperatorRecord> listUnsettled() {
    return listWitnesses().stream()
        .filter(
            operator ->
                heights.getOrDefault(operator.id(), Long.MAX_VALUE) > log.getHeight()
                    || legacyOperators.contains(operator.id()))
        .toList();
  }

  private List<OperatorRecord> listWitnesses() {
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
    return differingClocks.isEmpty() || 2 * differingClocks.size() < heights.size();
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
            "/v1/blocks?" + createBlockQuery(),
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
          log.markOutdated();
          provenHeight = Math.max(provenHeight, signed.block().height());
        }
        return;
      }
    }
  }

  /** The chain's own stores come last, because they may end with a block that no node received. */
  private void recoverQuarantinedBlocks() {
    if (log.recoverQuarantinedPage()) {
      loop.runAfter(1, TimeUnit.MILLISECONDS, this::recoverQuarantinedBlocks);
    } else {
      finishRound();
    }
  }

  private void finishRound() {
    if (log.getHeight() > roundStartHeight) {
      // The blocks can name further participants, and new addresses.
      Log.logWarning(
          "blocks_recovered", "from=" + (roundStartHeight + 1) + " to=" + log.getHeight());
      startRound();
      return;
    }
    List<Integer> unsettled = listUnsettled().stream().map(OperatorRecord::id).toList();
    boolean hasGap = provenHeight > log.getHeight();
    long skipTimeMs = skipFile.toFile().lastModified();
    boolean isTouched = skipTimeMs != lastSkipTimeMs && skipTimeMs != 0;
    if (isTouched) {
      skippedOperators.addAll(reportedOperators);
    }
    boolean skipsNodes = canSkipNodes(unsettled);
    skipsClocks |= isTouched && isWaitingForClocks;
    isWaitingForClocks = false;
    lastSkipTimeMs = skipTimeMs;
    if (hasGap && (Files.exists(skipFile) || heights.keySet().containsAll(unsettled))) {
      String reason =
          ("the data directory ends at height=%d, but a node holds the signed block of"
                  + " height=%d and none supplied the child of this directory's last block;"
                  + " restore a newer backup with `tarnwell chain restore`")
              .formatted(log.getHeight(), provenHeight);
      loop.reportFailure(new UncheckedIOException(reason, new IOException(reason)));
    } else if (includesQuarantinedStores
        && (skipsNodes || heights.keySet().containsAll(unsettled))
        && log.recoverQuarantinedPage()) {
      recoverQuarantinedBlocks();
    } else if (!skipsNodes && !log.isCurrent() && !unsettled.isEmpty()) {
      waitForOperators(
          "the host has rebooted, the chain has started on another host, or the data directory is empty or older than the last block"
              + " that this host published",
          "all",
          unsettled);
    } else if (!skipsNodes
        && !unsettled.isEmpty()
        && 2 * countAnswersWithoutLostToken() < listWitnesses().size()) {
      waitForOperators(
          lostTokenOperators.isEmpty()
              ? "under half of the participants have answered"
              : lostTokenOperators
                  + " have lost their fencing tokens, and do not count toward half",
          "enough",
          unsettled);
    } else if (!log.isCurrent() && quarantineQueryHeight != log.getHeight()) {
      includeQuarantinedStores();
    } else if (includesQuarantinedStores && log.mayHaveLaterQuarantinedBlock()) {
      reportedOperators = List.of();
      waitForNodes(
          ("a before-restore-* of the chain is unreadable, or holds a block that was signed later"
                  + " than the block of height=%d; repair it or, if the nodes hold every block to"
                  + " keep, move it out of the data directory, and restart the chain; if that height"
                  + " is on a discarded branch, move that branch's stores out of every data directory,"
                  + " and restore the chain again")
              .formatted(log.getHeight()));
    } else if (!skipsClocks && !isClockConfirmed()) {
      isWaitingForClocks = true;
      reportedOperators = List.of();
      waitForNodes(
          ("the clocks of operators=%s differ from this host's by over %d minutes, and this host's"
                  + " clock is %d hours ahead of the newest block; every ledger takes its time from"
                  + " the blocks, so the chain signs nothing until most nodes show the same time;"
                  + " correct the clocks, or, if this host's is right, create or touch the file %s in the data"
                  + " directory")
              .formatted(
                  differingClocks,
                  MAX_CLOCK_SKEW_MINUTES,
                  TimeUnit.MILLISECONDS.toHours(log.getClockStepMillis()),
                  ChainRuntime.SKIP_FILE));
    } else if (!log.isCurrent() && remainingAnswerTimeMs > 0) {
      waitForNodes("the chain waits 5 s for blocks from operators that may have joined later");
    } else {
      onRecovered.run();
    }
  }

  private long countAnswersWithoutLostToken() {
    return heights.keySet().stream().filter(id -> !lostTokenOperators.contains(id)).count();
  }

  /**
   * A node may be running unless its host refuses the connection. Only a file that was written
   * while the chain waited for that node refers to it.
   */
  private boolean canSkipNodes(List<Integer> unsettled) {
    return Files.exists(skipFile)
        && unsettled.stream()
            .allMatch(
                id ->
                    (remainingAnswerTimeMs == 0
                            && unreachable.contains(id)
                            && !signedOperators.contains(id))
                        || skippedOperators.contains(id));
  }

  private void waitForOperators(String cause, String quantity, List<Integer> operators) {
    reportedOperators = operators;
    // The most specific parts come first, because /ready truncates the text.
    String reason =
        "the chain signs nothing above height=%d until %s nodes of operators=%s have shown their newest blocks"
            .formatted(log.getHeight(), quantity, operators);
    if (!legacyOperators.isEmpty()) {
      reason +=
          "; "
              + legacyOperators
              + " run release 0.3.0, which hides replaced stores, so upgrade them";
    }
    List<Integer> ahead =
        operators.stream().filter(id -> heights.getOrDefault(id, 0L) > log.getHeight()).toList();
    if (!ahead.isEmpty()) {
      reason +=
          "; "
              + ahead
              + " report later blocks but supply none, as for a replaced store that is damaged or of another branch";
    }
    reason +=
        "; start them, or, if they are gone for good or no block after that height was signed,"
            + " create or touch the file "
            + ChainRuntime.SKIP_FILE
            + " in the data directory";
    if (lastSkipTimeMs != 0) {
      reason += "; the file predates this report, so touch it again";
    }
    waitForNodes(reason + "; " + cause);
  }

  private void waitForNodes(String next) {
    loop.runAfter(RETRY_DELAY_MS, TimeUnit.MILLISECONDS, this::startRound);
    if (!next.equals(status)) {
      status = next;
      Log.logWarning("chain_waiting_for_nodes", status);
    }
  }
}
