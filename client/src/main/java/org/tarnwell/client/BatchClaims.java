package org.tarnwell.client;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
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
      Pattern.compile("(claim|release) ([0-9a-f]{12}) ([0-9]{1,9}) ([0-9a-f]{64})");
  private static final int NONCE_DIGITS = 12;

  private final NetworkClient client;
  private final WalletReader wallet;
  private final RequestSender sender;
  private final UUID logUuid;
  private final int ownRowCount;
  private final IntFunction<String> hashFirstRows;
  private final String conflictMessage;
  private final String nonce =
      HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits(), NONCE_DIGITS);
  private final Map<Integer, String> digestsByRowCount = new HashMap<>();

  /** By nonce, the unreleased claims whose rows are not the first rows of this run. */
  private final Map<String, Long> conflictingExpiries = new HashMap<>();

  /** By nonce, the other unreleased claims of other runs. */
  private final Map<String, Long> compatibleExpiries = new HashMap<>();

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
      String conflictMessage) {
    this.client = client;
    this.wallet = wallet;
    this.sender = sender;
    this.logUuid = logUuid;
    this.ownRowCount = ownRowCount;
    this.hashFirstRows = hashFirstRows;
    this.conflictMessage = conflictMessage;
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
        rowCount -> hashRows(rows.subList(0, rowCount), true),
        "another run has started to pay this batch with other rows, so this one sends no more");
  }

  /**
   * Returns the log of all batches with the recipients and amounts of rows, in which runs with
   * another batchUuid conflict.
   */
  BatchClaims createRowLog(UUID batchUuid, List<Payment> rows) {
    return new BatchClaims(
        client,
        wallet,
        sender,
        RequestIds.deriveId(BatchIds.BATCH_NAMESPACE, "rows:" + hashRows(rows, false)),
        0,
        _ -> hashText(batchUuid.toString()),
        "a batch with another id has started to pay the same rows, so this one sends no more");
  }

  /**
   * Skips the records that had expired before chainHeight, by an exponential search. A row log
   * grows with each payment of its rows, and its records are in the order of their commits.
   */
  void skipExpiredRecords(long chainHeight) throws InterruptedException {
    int step = 1;
    for (; isExpired(nextIndex + step - 1, chainHeight); step *= 2) {
      nextIndex += step;
    }
    for (step /= 2; step > 0; step /= 2) {
      if (isExpired(nextIndex + step - 1, chainHeight)) {
        nextIndex += step;
      }
    }
  }

  private boolean isExpired(int index, long chainHeight) throws InterruptedException {
    return findRecord(index)
        .map(outcome -> outcome.proof().header().getHeader().chainHeight())
        .filter(commitHeight -> commitHeight + Limits.MAX_EXPIRY_BLOCKS < chainHeight)
        .isPresent();
  }

  private Optional<Answer.Outcome> findRecord(int index) throws InterruptedException {
    return client
        .getRequestTracker()
        .findCurrentOutcome(wallet, deriveRecordId(index), client.computeDeadlineNs());
  }

  /** Reads the log. Returns the chain height from which no signature of other rows can apply. */
  long readClaims() throws InterruptedException {
    while (true) {
      Optional<Answer.Outcome> outcome = findRecord(nextIndex);
      if (outcome.isEmpty()) {
        return conflictingExpiries.values().stream().mapToLong(Long::longValue).max().orElse(-1)
            + 1;
      }
      recordOutcome(outcome.get().proof());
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
    while (ownExpiry == null) {
      if (appendRecord("claim", nonce)) {
        throw new ClientException(ProblemCode.CONFLICT, conflictMessage);
      }
    }
    return Math.min(expiry, ownExpiry);
  }

  /** Call it only if no signature of this run can still apply. */
  void releaseClaim() throws InterruptedException {
    try {
      while (ownExpiry != null) {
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
    for (String runNonce : nonces) {
      while (compatibleExpiries.containsKey(runNonce)) {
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
    return recordOutcome(commitRecord(deriveRecordId(nextIndex), memo));
  }

  /** Records that rowId, which has the form of a payment request's id, is that of a row. */
  void commitMarker(UUID rowId) throws InterruptedException {
    commitRecord(DerivedIds.deriveMarkerId(rowId), "marker");
  }

  /** Returns the outcome of id, which may be that of another run's record. */
  private ResultProof commitRecord(UUID id, String memo) throws InterruptedException {
    // No balance covers this amount, and the rejection stores the request.
    Action action = new Action.Transfer(wallet.address(), Long.MAX_VALUE, 0, memo);
    try {
      RequestResult result =
          Scheduler.awaitResult(sender.sendIfAbsent(id, action, client.computeDeadlineNs()));
      ResultProof outcome = result.outcome();
      if (outcome == null) {
        throw new ClientException(ProblemCode.TIMEOUT, result.detail());
      }
      return outcome;
    } catch (ConflictException conflict) {
      return conflict.getProof();
    }
  }

  /** Takes the outcome at nextIndex. Returns whether it is a conflicting claim. */
  private boolean recordOutcome(ResultProof outcome) {
    nextIndex++;
    firstTimeMillis = Math.min(firstTimeMillis, outcome.header().getHeader().timeMillis());
    if (!(outcome.result() instanceof Result.Rejection rejection
        && rejection.request().action() instanceof Action.Transfer transfer)) {
      return false;
    }
    Matcher memo = MEMO.matcher(transfer.memo());
    if (!memo.matches()) {
      return false;
    }
    boolean isClaim = memo.group(1).equals("claim");
    long expiry = rejection.request().expiry();
    int rowCount = Integer.parseInt(memo.group(3));
    if (memo.group(2).equals(nonce)) {
      ownExpiry = isClaim ? expiry : null;
    } else if (!isClaim) {
      conflictingExpiries.remove(memo.group(2));
      compatibleExpiries.remove(memo.group(2));
    } else if (rowCount > ownRowCount || !computeDigest(rowCount).equals(memo.group(4))) {
      conflictingExpiries.merge(memo.group(2), expiry, Math::max);
      return true;
    } else {
      compatibleExpiries.put(memo.group(2), expiry);
    }
    return false;
  }

  private UUID deriveRecordId(int index) {
    return RequestIds.deriveId(logUuid, "claim:" + index);
  }

  private String computeDigest(int rowCount) {
    return digestsByRowCount.computeIfAbsent(rowCount, hashFirstRows::apply);
  }

  /** Does not depend on the order of rows. */
  private static String hashRows(List<Payment> rows, boolean includesMemos) {
    return hashText(
        rows.stream()
            .map(
                row ->
                    row.recipient()
                        + ":"
                        + row.amount()
                        + ":"
                        + (includesMemos
                            ? HexFormat.of().formatHex(row.memo().getBytes(StandardCharsets.UTF_8))
                            : ""))
            .sorted()
            .collect(Collectors.joining(",")));
  }

  private static String hashText(String text) {
    return HexFormat.of()
        .formatHex(Hashing.hashBytes(text.getBytes(StandardCharsets.UTF_8)).getArray());
  }
}
