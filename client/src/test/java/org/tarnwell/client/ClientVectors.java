package org.tarnwell.client;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Receipt;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * The content of test-vectors/client.json. Each case is checked against epochs unless it has its
 * own.
 */
record ClientVectors(
    int version,
    Hash networkId,
    List<EpochRecord> epochs,
    List<RequestCase> requests,
    List<OutcomeCase> outcomes,
    List<ReceiptCase> receipts,
    List<PageCase> pages) {
  record RequestCase(
      String description,
      Bytes seed,
      SignedRequest signed,
      Bytes encoding,
      Hash hash,
      boolean valid) {}

  /** verdict is "valid", "conflict" or "invalid". */
  record OutcomeCase(String description, Request request, Answer.Outcome outcome, String verdict) {}

  record ReceiptCase(
      String description, @Nullable List<EpochRecord> epochs, Receipt receipt, boolean valid) {}

  record PageCase(
      String description, int ledger, Call.Read read, Answer.WalletPage page, boolean valid) {}
}
