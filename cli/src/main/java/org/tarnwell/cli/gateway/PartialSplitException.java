package org.tarnwell.cli.gateway;

import java.util.List;
import java.util.UUID;
import org.tarnwell.cli.gateway.Messages.PaymentOutcome;
import org.tarnwell.protocol.api.ProblemCode;

/**
 * A split with both completed and failed payments. It is no success, and status 402 would tell the
 * caller to send the whole split again under a new key.
 */
final class PartialSplitException extends RuntimeException {
  private final transient Messages.Problem problem;

  PartialSplitException(UUID id, List<PaymentOutcome> payments) {
    super(
        "the split has applied in part, and is final. Do not send it again under a new Idempotency-Key: pay only the payments whose status is not completed");
    problem =
        new Messages.Problem(
            "urn:tarnwell:problem:partial_split",
            "partial split",
            409,
            "" + getMessage(),
            ProblemCode.CONFLICT,
            false,
            id,
            payments);
  }

  Messages.Problem getProblem() {
    return problem;
  }
}
