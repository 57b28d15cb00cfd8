package org.tarnwell.client;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Action;

/**
 * One run's view of a batch's claim log (docs/client.md, "Claims"). No lookup shows a signature
 * that is still in flight, so a run first commits a claim with the digest of its rows, and signs
 * nothing that outlives that claim. Its methods block a virtual thread.
 */
final class BatchClaims {
  private static final Pattern MEMO =
      Pattern.compile("(claim|release) ([0-9a-f]{12}) ([0-9]{1,9}) ([0-9a-f]{64})");
  private static final int NONCE_DIGITS = 12;

  private final NetworkClient client;
  private final WalletReader wallet;
  private final RequestSender sender;
  private final UUID batchUuid;
  private final List<Payment> rows;
  private final String nonce =
      HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits(), NONCE_DIGITS);
  private final Map<Integer, String> digestsByRowCount = new HashMap<>();

  /** By nonce, the unreleased claims whose rows are not the first rows of this run. */
  private final Map<String, Long> conflictingExpiries = new HashMap<>();

  private int nextIndex;
  private long firstTimeMillis = Long.MAX_VALUE;
  private @Nullable Long ownExpiry;

  BatchClaims(
      NetworkClient client,
      WalletReader wallet,
      RequestSender sender,
      UUID batchUuid,
      List<Payment> rows) {
    this.client = client;
    this.wallet = wallet;
    this.sender = sender;
    this.batchUuid = batchUuid;
    this.rows = rows;
  }

  /** Reads the log. Returns the chain height from which no signature of other rows can apply. */
  long readClaims() throws InterruptedException {
    while (true) {
      Optional<Answer.Outcome> outcome =
          client
              .getRequestTracker()
              .findCurrentOutcome(wallet, deriveNextId(), client.computeDeadlineNs());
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
      if (appendRecord("claim")) {
        throw new ClientException(
            ProblemCode.CONFLICT,
            "another run has started to pay this batch with other rows, so this one sends no more");
      }
    }
    return Math.min(expiry, ownExpiry);
  }

  /** Call it only if no signature of this run can still apply. */
  void releaseClaim() throws InterruptedException {
    try {
      while (ownExpiry != null) {
        appendRecord("release");
      }
    } catch (ClientException _) {
      // The rows' results stand, and the claim expires.
    }
  }

  /** Makes one attempt. Returns true if a conflicting claim has taken the index. */
  private boolean appendRecord(String kind) throws InterruptedException {
    String memo = kind + " " + nonce + " " + rows.size() + " " + computeDigest(rows.size());
    // No balance covers this amount, and the rejection stores the request.
    Action action = new Action.Transfer(wallet.address(), Long.MAX_VALUE, 0, memo);
    try {
      RequestResult result =
          Scheduler.awaitResult(
              sender.sendIfAbsent(deriveNextId(), action, client.computeDeadlineNs()));
      ResultProof outcome = result.outcome();
      if (outcome == null) {
        throw new ClientException(ProblemCode.TIMEOUT, result.detail());
      }
      return recordOutcome(outcome);
    } catch (ConflictException conflict) {
      return recordOutcome(conflict.getProof());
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
    } else if (rowCount > rows.size() || !computeDigest(rowCount).equals(memo.group(4))) {
      conflictingExpiries.merge(memo.group(2), expiry, Math::max);
      return true;
    }
    return false;
  }

  private UUID deriveNextId() {
    return RequestIds.deriveId(batchUuid, "claim:" + nextIndex);
  }

  private String computeDigest(int rowCount) {
    return digestsByRowCount.computeIfAbsent(rowCount, _ -> hashRows(rows.subList(0, rowCount)));
  }

  /** Does not depend on the order of rows. */
  private static String hashRows(List<Payment> rows) {
    HexFormat hex = HexFormat.of();
    String text =
        rows.stream()
            .map(
                row ->
                    row.recipient()
                        + ":"
                        + row.amount()
                        + ":"
                        + hex.formatHex(row.memo().getBytes(StandardCharsets.UTF_8)))
            .sorted()
            .collect(Collectors.joining(","));
    return hex.formatHex(Hashing.hashBytes(text.getBytes(StandardCharsets.UTF_8)).getArray());
  }
}
