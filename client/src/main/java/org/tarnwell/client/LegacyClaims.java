package org.tarnwell.client;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;

/**
 * Interprets the records with which a client without parts has announced the rows that it may still
 * have in flight (docs/client.md, "Slots").
 */
final class LegacyClaims {
  private static final Pattern MEMO =
      Pattern.compile("(claim|release) ([0-9a-f]{12}) ([0-9]{1,9}) ([0-9a-f]{64})");

  private final List<Payment> rows;
  private final Map<String, Long> conflictingExpiriesByNonce = new HashMap<>();

  LegacyClaims(List<Payment> rows) {
    this.rows = rows;
  }

  /** Takes the records in order. */
  void addRecord(Result record) {
    if (record instanceof Result.Rejection rejection
        && rejection.request().action() instanceof Action.Transfer transfer) {
      Matcher memo = MEMO.matcher(transfer.memo());
      if (!memo.matches()) {
        return;
      }
      int rowCount = Integer.parseInt(memo.group(3));
      if (memo.group(1).equals("release")) {
        conflictingExpiriesByNonce.remove(memo.group(2));
      } else if (rowCount > rows.size() || !hashFirstRows(rowCount).equals(memo.group(4))) {
        conflictingExpiriesByNonce.merge(memo.group(2), rejection.request().expiry(), Math::max);
      }
    }
  }

  /** Returns the chain height from which no signature of other rows can apply. */
  long getEndHeight() {
    return conflictingExpiriesByNonce.values().stream().reduce(-1L, Math::max) + 1;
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
