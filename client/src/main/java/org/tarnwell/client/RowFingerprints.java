package org.tarnwell.client;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;

/** Stores 48 bits of each row's recipient and amount in rejections, for other runs to compare. */
final class RowFingerprints {
  private static final int FINGERPRINT_LENGTH = 8;
  private static final int MEMO_LENGTH = 128;

  private final NetworkClient client;
  private final WalletReader wallet;
  private final RequestSender sender;
  private final Set<String> fingerprints = new HashSet<>();

  RowFingerprints(
      NetworkClient client, WalletReader wallet, RequestSender sender, List<Payment> rows) {
    this.client = client;
    this.wallet = wallet;
    this.sender = sender;
    for (Payment row : rows) {
      byte[] text = (row.recipient() + ":" + row.amount()).getBytes(StandardCharsets.UTF_8);
      fingerprints.add(
          Base64.getEncoder()
              .encodeToString(Hashing.hashBytes(text).getArray())
              .substring(0, FINGERPRINT_LENGTH));
    }
  }

  int getRecordCount() {
    return Math.ceilDiv(fingerprints.size() * FINGERPRINT_LENGTH, MEMO_LENGTH);
  }

  void commitRecords(String nonce) throws InterruptedException {
    String text = String.join("", fingerprints);
    List<CompletableFuture<RequestResult>> results = new ArrayList<>();
    for (int index = 0; index < getRecordCount(); index++) {
      String memo =
          text.substring(index * MEMO_LENGTH, Math.min(text.length(), (index + 1) * MEMO_LENGTH));
      Action action = new Action.Transfer(wallet.address(), Long.MAX_VALUE, 0, memo);
      results.add(
          sender.sendIfAbsent(deriveRecordId(nonce, index), action, client.computeDeadlineNs()));
    }
    for (var result : results) {
      if (Scheduler.awaitResult(result).outcome() == null) {
        throw new ClientException(ProblemCode.TIMEOUT, result.join().detail());
      }
    }
  }

  boolean sharesRow(String nonce, int recordCount) throws InterruptedException {
    for (int index = 0; index < recordCount; index++) {
      var outcome =
          client
              .getRequestTracker()
              .findCurrentOutcome(wallet, deriveRecordId(nonce, index), client.computeDeadlineNs());
      Result.Rejection rejection = (Result.Rejection) outcome.orElseThrow().proof().result();
      String memo = ((Action.Transfer) rejection.request().action()).memo();
      for (int start = 0; start < memo.length(); start += FINGERPRINT_LENGTH) {
        if (fingerprints.contains(memo.substring(start, start + FINGERPRINT_LENGTH))) {
          return true;
        }
      }
    }
    return false;
  }

  private static UUID deriveRecordId(String nonce, int index) {
    return RequestIds.deriveId(BatchIds.BATCH_NAMESPACE, "rows:" + nonce + ":" + index);
  }
}
