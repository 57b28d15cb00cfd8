package org.tarnwell.client;

import java.util.concurrent.CompletionException;
import org.tarnwell.protocol.api.ProblemCode;

/**
 * The ledgers had no capacity for a payment before its deadline. Nothing that the call has signed
 * can apply. It says nothing about an earlier call with the id, so repeat with the same id. The
 * repeat pays, or returns the id's outcome, which is {@code EXPIRED} if this call's cancellation
 * has committed since.
 */
public final class OverloadedException extends ClientException {
  /**
   * A backlog fails thousands of payments at once, so they share one exception. A future would wrap
   * any other type, with a stack trace for each payment.
   */
  @SuppressWarnings("StaticAssignmentOfThrowable")
  static final CompletionException FAILURE = new CompletionException(new OverloadedException());

  private OverloadedException() {
    super(
        ProblemCode.OVERLOADED,
        "the ledgers had no capacity for the payment before its deadline; this attempt has paid nothing and never will. To pay, repeat it with the same id");
  }
}
