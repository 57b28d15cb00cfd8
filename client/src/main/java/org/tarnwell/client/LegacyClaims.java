package org.tarnwell.client;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;

/**
 * A batch's log of claims, in which a client without parts announces the rows that it may have in
 * flight (docs/client-formats.md, "Claims"). Each part appends a claim atomically, so that the
 * ledger orders parts and those clients' runs.
 */
final class LegacyClaims {
  /** Never exists, so a row to it is stored as a rejection, which costs nothing. */
  private static final int CLAIM_LEDGER = Integer.MAX_VALUE;

  private static final Pattern MEMO =
      Pattern.compile("(claim|release) ([0-9a-f]{12}) ([0-9]{1,9}) ([0-9a-f]{64})");

  private final UUID batchUuid;
  private final List<Payment> rows;
  private final Header firstHeader;
  private final Map<String, Long> conflictingExpiriesByNonce = new HashMap<>();
  private final Map<Integer, String> digestsByRowCount = new HashMap<>();
  private int recordCount;

  /** The run knows every payment up to firstHeader. */
  LegacyClaims(UUID batchUuid, List<Payment> rows, Header firstHeader) {
    this.batchUuid = batchUuid;
    this.rows = rows;
    this.firstHeader = firstHeader;
  }

  static boolean isClaim(Address recipient) {
    return recipient.ledger() == CLAIM_LEDGER;
  }

  int getRecordCount() {
    return recordCount;
  }

  UUID getNextId() {
    return RequestIds.deriveId(batchUuid, "claim:" + recordCount);
  }

  /** Returns the row that a part needs to take the next index. */
  Action.Row createClaimRow(Address payer, UUID nonce) {
    String memo =
        "claim %s %s %s"
            .formatted(nonce.toString().substring(24), rows.size(), getDigest(rows.size()));
    return new Action.Row(getNextId(), new Address(CLAIM_LEDGER, payer.key()), 1, memo);
  }

  /** Takes the claim of a part. Parts are ordered already, so it conflicts with nothing. */
  void addClaimRow(Action.Row row) {
    recordCount += row.id().equals(getNextId()) ? 1 : 0;
  }

  /** Takes the outcome of {@link #getNextId}. */
  void addRecord(ResultProof record) {
    recordCount++;
    if (record.result() instanceof Result.Rejection rejection
        && rejection.request().action() instanceof Action.Transfer transfer
        && !isClaim(transfer.recipient())) {
      Matcher memo = MEMO.matcher(transfer.memo());
      if (!memo.matches()) {
        return;
      }
      int rowCount = Integer.parseInt(memo.group(3));
      if (memo.group(1).equals("claim")) {
        if (rowCount > rows.size() || !getDigest(rowCount).equals(memo.group(4))) {
          conflictingExpiriesByNonce.merge(memo.group(2), rejection.request().expiry(), Math::max);
        }
      } else if (record.header().getHeader().height() <= firstHeader.height()) {
        conflictingExpiriesByNonce.remove(memo.group(2));
      }
    }
  }

  /** Throws if a run with other rows can have paid one since firstHeader, or still can. */
  void requireNoConflict() {
    long expiry = conflictingExpiriesByNonce.values().stream().reduce(-1L, Math::max);
    if (expiry >= firstHeader.chainHeight()) {
      throw new ClientException(
          ProblemCode.CONFLICT,
          "an earlier release has begun this batch with other rows, which may still be paid. Repeat it with those rows, or wait %d blocks"
              .formatted(expiry + 1 - firstHeader.chainHeight()));
    }
  }

  private String getDigest(int rowCount) {
    return digestsByRowCount.computeIfAbsent(rowCount, this::hashFirstRows);
  }

  private String hashFirstRows(int rowCount) {
    HexFormat hex = HexFormat.of();
    String text =
        rows.stream()
            .limit(rowCount)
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
