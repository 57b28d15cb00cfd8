package org.tarnwell.client;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Action;

/**
 * One run's view of a claim log (docs/client.md, "Claims"). No lookup shows a signature that is
 * still in flight, so a run first commits a claim with the digest of its rows, and signs nothing
 * that outlives that claim. Its methods block a virtual thread.
 */
final class BatchClaims {
  private static final Pattern MEMO =
      Pattern.compile(
          "(claim|release) ([0-9a-f]{12}) ([0-9]{1,9}) ([0-9a-f]{64})(?: ([0-9]{1,9}) (\\S*))?");
  private static final int NONCE_DIGITS = 12;

  /** In the row log, a digest has this many digits for the batch, and as many for the rows. */
  private static final int BATCH_DIGITS = 32;

  private static final int MAX_CONCURRENT_LOOKUPS = 256;

  private record OpenClaim(int index, long expiry) {}

  private final NetworkClient client;
  private final WalletReader wallet;
  private final RequestSender sender;
  private final UUID logUuid;
  private final int ownRowCount;
  private final IntFunction<String> hashFirstRows;
  private final String conflictMessage;

  /** Null in the log of a batch. */
  private final @Nullable RowFingerprints fingerprints;

  /** In the row log, this run's view of its batch's log, where it has the same nonce. */
  private final @Nullable BatchClaims batchLog;

  private final String nonce;
  private final Map<Integer, String> digestsByRowCount = new HashMap<>();

  /** By nonce, the unreleased claims that conflict with this run. */
  private final Map<String, Long> conflictingExpiries = new HashMap<>();

  /** By nonce, the other unreleased claims of runs that have no row beyond this run's. */
  private final Map<String, Long> compatibleExpiries = new HashMap<>();

  /** By nonce, the unreleased claims of all runs. */
  private final Map<String, OpenClaim> openClaims = new HashMap<>();

  /** A chain height that the wallet's ledger has committed. */
  private long ledgerChainHeight;

  private boolean hasStoredFingerprints;
  private int nextIndex;
  private long firstTimeMillis = Long.MAX_VALUE;
  private @Nullable Long ownExpiry;

  private BatchClaims(
      NetworkClient client,
      WalletReader wallet,
      RequestSender sender,
      UUID logUuid,
      int ownRowCount,
      IntFunction<String> hashFirstRows,
      String conflictMessage,
      @Nullable RowFingerprints fingerprints,
      @Nullable BatchClaims batchLog) {
    this.client = client;
    this.wallet = wallet;
    this.sender = sender;
    this.logUuid = logUuid;
    this.ownRowCount = ownRowCount;
    this.hashFirstRows = hashFirstRows;
    this.conflictMessage = conflictMessage;
    this.fingerprints = fingerprints;
    this.batchLog = batchLog;
    this.nonce =
        batchLog != null
            ? batchLog.nonce
            : HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits(), NONCE_DIGITS);
  }

  /** Returns the log of a batch, in which runs with other rows conflict. */
  static BatchClaims createBatchLog(
      NetworkClient client,
      WalletReader wallet,
      RequestSender sender,
      UUID batchUuid,
      List<Payment> rows) {
    return new BatchClaims(
        client,
        wallet,
        sender,
        batchUuid,
        rows.size(),
        rowCount -> hashRows(rows.subList(0, rowCount)),
        "another run has started to pay this batch with other rows, so this one sends no more",
        null,
        null);
  }

  /**
   * Returns the log of all batches of the wallet, in which runs conflict that have another
   * batchUuid, and the recipient and amount of one of openRows, the rows that this run may still
   * sign.
   */
  BatchClaims createRowLog(UUID batchUuid, List<Payment> rows, List<Payment> openRows) {
    RowFingerprints rowFingerprints = new RowFingerprints(openRows);
    String digest =
        hashText(batchUuid.toString()).substring(0, BATCH_DIGITS)
            + hashText(new RowFingerprints(rows).joinFingerprints()).substring(0, BATCH_DIGITS);
    return new BatchClaims(
        client,
        wallet,
        sender,
        RequestIds.deriveId(BatchIds.BATCH_NAMESPACE, "rows"),
        rowFingerprints.getCount(),
        _ -> digest,
        "a batch with another id has started to pay the recipient and amount of a row, so this one sends no more",
        rowFingerprints,
        this);
  }

  /**
   * Finds the row log's last record by an exponential search, and reads the log from the index that
   * it names. All earlier claims are released or expired.
   *
   * @param chainHeight that of a linearizable read of the wallet
   */
  void readRecentRecords(long chainHeight) throws InterruptedException {
    ledgerChainHeight = chainHeight;
    int endIndex = 0;
    boolean isGrowing = true;
    for (int step = 1; step > 0; step = isGrowing ? step * 2 : step / 2) {
      Optional<Answer.Outcome> outcome = findRecord(endIndex + step - 1);
      isGrowing &= outcome.isPresent();
      if (outcome.isPresent()) {
        endIndex += step;
        Matcher memo = MEMO.matcher(findMemo(outcome.get().proof()).orElse(""));
        if (memo.matches() && memo.group(5) != null) {
          nextIndex = Integer.parseInt(memo.group(5));
        }
      }
    }
    List<UUID> ids = IntStream.range(nextIndex, endIndex).mapToObj(this::deriveRecordId).toList();
    for (Optional<Answer.Outcome> outcome : findOutcomes(ids)) {
      if (outcome.isEmpty()) {
        return;
      }
      recordOutcome(outcome.get().proof());
    }
  }

  private Optional<Answer.Outcome> findRecord(int index) throws InterruptedException {
    return findOutcome(deriveRecordId(index));
  }

  private Optional<Answer.Outcome> findOutcome(UUID id) throws InterruptedException {
    return client.getRequestTracker().findCurrentOutcome(wallet, id, client.computeDeadlineNs());
  }

  private List<Optional<Answer.Outcome>> findOutcomes(List<UUID> ids) throws InterruptedException {
    List<Optional<Answer.Outcome>> outcomes = new ArrayList<>();
    for (int start = 0; start < ids.size(); start += MAX_CONCURRENT_LOOKUPS) {
      List<CompletableFuture<Optional<Answer.Outcome>>> lookups =
          ids.subList(start, Math.min(ids.size(), start + MAX_CONCURRENT_LOOKUPS)).stream()
              .map(id -> client.getScheduler().runBlocking(() -> findOutcome(id)))
              .toList();
      for (CompletableFuture<Optional<Answer.Outcome>> lookup : lookups) {
        outcomes.add(Scheduler.awaitResult(lookup));
      }
    }
    return outcomes;
  }

  /** Reads the log. Returns the chain height from which no signature of other rows can apply. */
  long readClaims() throws InterruptedException {
    long deadlineNs = client.computeDeadlineNs();
    while (true) {
      checkRowLogDeadline(deadlineNs);
      Optional<Answer.Outcome> outcome = findRecord(nextIndex);
      if (outcome.isEmpty()) {
        return conflictingExpiries.values().stream().mapToLong(Long::longValue).max().orElse(-1)
            + 1;
      }
      recordOutcome(outcome.get().proof());
    }
  }

  /** Other batches can append to the row log faster than this run reads it, without an end. */
  private void checkRowLogDeadline(long deadlineNs) {
    if (fingerprints != null && System.nanoTime() - deadlineNs >= 0) {
      throw new ClientException(
          ProblemCode.TIMEOUT,
          "timed out at index=%d of the wallet's row log, to which its other batches keep appending"
              .formatted(nextIndex));
    }
  }

  /** Returns the ledger time of the log's first record, or Long.MAX_VALUE if it has none. */
  long getFirstTimeMillis() {
    return firstTimeMillis;
  }

  /** Returns the expiry for a row's signature, at most expiry, after any claim that it needs. */
  long limitExpiry(long expiry) throws InterruptedException {
    if (ownExpiry != null && expiry - ownExpiry > client.getOptions().expiryBlocks() / 3) {
      ownExpiry = null;
    }
    if (fingerprints != null && !hasStoredFingerprints) {
      storeFingerprints(fingerprints.listRecordMemos());
      hasStoredFingerprints = true;
    }
    long deadlineNs = client.computeDeadlineNs();
    while (ownExpiry == null) {
      checkRowLogDeadline(deadlineNs);
      if (appendRecord("claim", nonce)) {
        throw new ClientException(ProblemCode.CONFLICT, conflictMessage);
      }
    }
    return Math.min(expiry, ownExpiry);
  }

  private void storeFingerprints(List<String> memos) throws InterruptedException {
    long deadlineNs = client.computeDeadlineNs();
    List<CompletableFuture<RequestResult>> results = new ArrayList<>();
    for (String memo : memos) {
      UUID id = RowFingerprints.deriveRecordId(nonce, results.size());
      results.add(sender.sendNew(id, createRecordAction(memo), false, deadlineNs));
    }
    for (CompletableFuture<RequestResult> result : results) {
      requireOutcome(Scheduler.awaitResult(result));
    }
  }

  /** Call it only if no signature of this run can still apply. */
  void releaseClaim() throws InterruptedException {
    try {
      long deadlineNs = client.computeDeadlineNs();
      while (ownExpiry != null) {
        checkRowLogDeadline(deadlineNs);
        appendRecord("release", nonce);
      }
    } catch (ClientException _) {
      // The rows' results stand, and the claim expires.
    }
  }

  /** Returns the other runs whose claims are in force at chainHeight, and do not conflict. */
  List<String> listCompatibleNonces(long chainHeight) {
    return compatibleExpiries.entrySet().stream()
        .filter(claim -> claim.getValue() >= chainHeight)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Call it only if the runs with these nonces can pay nothing more. */
  void releaseOtherClaims(List<String> nonces) throws InterruptedException {
    long deadlineNs = client.computeDeadlineNs();
    for (String runNonce : nonces) {
      while (compatibleExpiries.containsKey(runNonce)) {
        checkRowLogDeadline(deadlineNs);
        appendRecord("release", runNonce);
      }
    }
  }

  /** Gives an empty log a record, so that its time is that of a run that pays nothing. */
  void recordRefusal() throws InterruptedException {
    try {
      if (nextIndex == 0) {
        appendRecord("release", nonce);
      }
    } catch (ClientException _) {
      // The caller needs the reason for the refusal.
    }
  }

  /** Makes one attempt. Returns true if a conflicting claim has taken the index. */
  private boolean appendRecord(String kind, String runNonce) throws InterruptedException {
    String memo = kind + " " + runNonce + " " + ownRowCount + " " + computeDigest(ownRowCount);
    if (fingerprints != null) {
      memo +=
          kind.equals("claim")
              ? " " + findFirstOpenIndex(null) + " " + fingerprints.formatInlineText()
              : " " + findFirstOpenIndex(runNonce) + " ";
    }
    return recordOutcome(commitRecord(deriveRecordId(nextIndex), memo));
  }

  /** Returns the index of the first claim that is in force after a record at nextIndex. */
  private int findFirstOpenIndex(@Nullable String releasedNonce) {
    openClaims.values().removeIf(claim -> claim.expiry < ledgerChainHeight);
    return openClaims.entrySet().stream()
        .filter(claim -> !claim.getKey().equals(releasedNonce))
        .mapToInt(claim -> claim.getValue().index)
        .min()
        .orElse(nextIndex);
  }

  /** Records that rowId, which has the form of a payment request's id, is that of a row. */
  void commitMarker(UUID rowId) throws InterruptedException {
    commitRecord(DerivedIds.deriveMarkerId(rowId), "marker");
  }

  /** Returns the outcome of id, which may be that of another run's record. */
  private ResultProof commitRecord(UUID id, String memo) throws InterruptedException {
    try {
      return requireOutcome(
          Scheduler.awaitResult(
              sender.sendIfAbsent(id, createRecordAction(memo), client.computeDeadlineNs())));
    } catch (ConflictException conflict) {
      return conflict.getProof();
    }
  }

  /** No balance covers this amount, and the rejection stores the request. */
  private Action createRecordAction(String memo) {
    return new Action.Transfer(wallet.address(), Long.MAX_VALUE, 0, memo);
  }

  private static ResultProof requireOutcome(RequestResult result) {
    ResultProof outcome = result.outcome();
    if (outcome == null) {
      throw new ClientException(ProblemCode.TIMEOUT, result.detail());
    }
    return outcome;
  }

  private static Optional<String> findMemo(ResultProof outcome) {
    return outcome.result() instanceof Result.Rejection rejection
            && rejection.request().action() instanceof Action.Transfer transfer
        ? Optional.of(transfer.memo())
        : Optional.empty();
  }

  /** Takes the outcome at nextIndex. Returns whether it is a conflicting claim. */
  private boolean recordOutcome(ResultProof outcome) throws InterruptedException {
    Matcher memo = MEMO.matcher(findMemo(outcome).orElse(""));
    // If this throws, nextIndex must still name the record.
    boolean isConflict =
        memo.matches() && isConflictingClaim(memo, outcome.header().getHeader().chainHeight());
    int index = nextIndex++;
    firstTimeMillis = Math.min(firstTimeMillis, outcome.header().getHeader().timeMillis());
    ledgerChainHeight = Math.max(ledgerChainHeight, outcome.header().getHeader().chainHeight());
    if (!memo.matches()) {
      return false;
    }
    boolean isClaim = memo.group(1).equals("claim");
    String runNonce = memo.group(2);
    long expiry = ((Result.Rejection) outcome.result()).request().expiry();
    if (isClaim) {
      openClaims.merge(
          runNonce,
          new OpenClaim(index, expiry),
          (earlier, later) -> earlier.expiry > later.expiry ? earlier : later);
    } else {
      openClaims.remove(runNonce);
    }
    if (runNonce.equals(nonce)) {
      ownExpiry = isClaim ? expiry : null;
    } else if (!isClaim) {
      conflictingExpiries.remove(runNonce);
      compatibleExpiries.remove(runNonce);
    } else if (isConflict) {
      conflictingExpiries.merge(runNonce, expiry, Math::max);
    } else if (batchLog == null
        || batchLog.compatibleExpiries.containsKey(runNonce)
        || computeDigest(ownRowCount).equals(memo.group(4))) {
      compatibleExpiries.put(runNonce, expiry);
    }
    return isConflict;
  }

  private boolean isConflictingClaim(Matcher memo, long commitChainHeight)
      throws InterruptedException {
    if (!memo.group(1).equals("claim")) {
      return false;
    }
    int count = Integer.parseInt(memo.group(3));
    RowFingerprints own = fingerprints;
    if (own == null) {
      return count > ownRowCount || !computeDigest(count).equals(memo.group(4));
    }
    if (memo.group(4).regionMatches(0, computeDigest(ownRowCount), 0, BATCH_DIGITS)) {
      return false;
    }
    if (count > RowFingerprints.MAX_STORED_COUNT) {
      // That run has compared its rows with each claim that was in force when it committed its own.
      OpenClaim ownClaim = openClaims.get(nonce);
      return ownClaim == null || ownClaim.expiry < commitChainHeight;
    }
    List<UUID> ids =
        IntStream.range(0, RowFingerprints.countRecords(count))
            .mapToObj(index -> RowFingerprints.deriveRecordId(memo.group(2), index))
            .toList();
    // A fingerprint that cannot be read may be that of any row.
    return own.hasSharedFingerprint(Objects.requireNonNullElse(memo.group(6), ""))
        || findOutcomes(ids).stream()
            .map(outcome -> outcome.flatMap(found -> findMemo(found.proof())))
            .anyMatch(text -> text.map(own::hasSharedFingerprint).orElse(true));
  }

  private UUID deriveRecordId(int index) {
    return RequestIds.deriveId(logUuid, "claim:" + index);
  }

  private String computeDigest(int rowCount) {
    return digestsByRowCount.computeIfAbsent(rowCount, hashFirstRows::apply);
  }

  /** Does not depend on the order of rows. */
  private static String hashRows(List<Payment> rows) {
    return hashText(
        rows.stream()
            .map(
                row ->
                    row.recipient()
                        + ":"
                        + row.amount()
                        + ":"
                        + HexFormat.of().formatHex(row.memo().getBytes(StandardCharsets.UTF_8)))
            .sorted()
            .collect(Collectors.joining(",")));
  }

  private static String hashText(String text) {
    return HexFormat.of()
        .formatHex(Hashing.hashBytes(text.getBytes(StandardCharsets.UTF_8)).getArray());
  }
}
