package org.tarnwell.client;

import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Hashing;

/**
 * 48 bits of the hash of each row's recipient and amount, by which runs of different batches detect
 * a shared row (docs/client.md, "Claims"). Does no I/O.
 */
final class RowFingerprints {
  /** More fingerprints are not stored, which bounds a run's use of the quota of rejections. */
  static final int MAX_STORED_COUNT = 65_536;

  /** The fingerprints that fit in the memo of a claim. */
  private static final int MAX_INLINE_COUNT = 4;

  private static final int FINGERPRINT_LENGTH = 8;
  private static final int COUNT_PER_RECORD = Limits.MAX_MEMO_BYTES / FINGERPRINT_LENGTH;

  private final SortedSet<String> fingerprints = new TreeSet<>();

  RowFingerprints(List<Payment> rows) {
    for (Payment row : rows) {
      byte[] text = (row.recipient() + ":" + row.amount()).getBytes(StandardCharsets.UTF_8);
      fingerprints.add(
          Base64.getEncoder()
              .encodeToString(Hashing.hashBytes(text).getArray())
              .substring(0, FINGERPRINT_LENGTH));
    }
  }

  int getCount() {
    return fingerprints.size();
  }

  String joinFingerprints() {
    return String.join("", fingerprints);
  }

  /** Returns the end of a claim's memo. */
  String formatInlineText() {
    return getCount() <= MAX_INLINE_COUNT ? joinFingerprints() : "";
  }

  /** Returns the memos of the records that precede a claim. */
  List<String> listRecordMemos() {
    String text = joinFingerprints();
    int length = COUNT_PER_RECORD * FINGERPRINT_LENGTH;
    return IntStream.range(0, countRecords(getCount()))
        .mapToObj(
            index -> text.substring(index * length, Math.min(text.length(), (index + 1) * length)))
        .toList();
  }

  /** Returns whether text, which is inline or a record's memo, has one of these fingerprints. */
  boolean hasSharedFingerprint(String text) {
    return IntStream.range(0, text.length() / FINGERPRINT_LENGTH)
        .map(index -> index * FINGERPRINT_LENGTH)
        .anyMatch(
            start -> fingerprints.contains(text.substring(start, start + FINGERPRINT_LENGTH)));
  }

  static int countRecords(int fingerprintCount) {
    return fingerprintCount <= MAX_INLINE_COUNT || fingerprintCount > MAX_STORED_COUNT
        ? 0
        : Math.ceilDiv(fingerprintCount, COUNT_PER_RECORD);
  }

  static UUID deriveRecordId(String nonce, int index) {
    return RequestIds.deriveId(BatchIds.BATCH_NAMESPACE, "fingerprints:" + nonce + ":" + index);
  }
}
