package org.tarnwell.client;

import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.verification.VerificationException;

/**
 * Observes every attempt. Methods run concurrently on I/O threads and must neither block nor throw.
 */
public interface CallListener {
  default void onSend(String nodeUrl, LedgerCall call) {}

  /** The answer is not yet verified. A connection failure appears as an UNAVAILABLE problem. */
  default void onAnswer(String nodeUrl, LedgerCall call, Answer answer) {}

  default void onInvalidAnswer(
      String nodeUrl, Call call, Answer answer, VerificationException cause) {}
}
