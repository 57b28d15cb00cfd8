package org.tarnwell.settlement;

import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;

/** A transaction that the chain cannot apply. It is thrown before any state changes. */
final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ProblemCode code;

  RefusedException(ProblemCode code, String detail) {
    super(detail, null, false, false);
    this.code = code;
  }

  RefusedException(String detail) {
    this(ProblemCode.INVALID_TRANSACTION, detail);
  }

  Answer.Problem toProblem() {
    return Answer.Problem.createProblem(code, String.valueOf(getMessage()));
  }
}
