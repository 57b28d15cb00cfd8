package org.tarnwell.client;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.verification.VerificationException;

/** Interprets the answers to one call. */
@FunctionalInterface
interface AnswerHandler<T> {
  /**
   * Returns the call's result. Throws {@link VerificationException} for an invalid answer, and
   * {@link ClientException} for a valid one that does not suffice, which is retried. answer is
   * never a problem.
   */
  T verifyAnswer(Answer answer);

  /** Decides what a problem, which proves nothing, means for the call. */
  default Disposition classifyProblem(Answer.Problem problem) {
    return Disposition.RETRY;
  }

  /** Returns the submitted request if a session may sign the next attempt at the leader. */
  default SessionSigner.@Nullable DelegatedRequest findDelegatedRequest() {
    return null;
  }

  /** Returns the deadline of the submitted payment, which observes the call's attempts. */
  default @Nullable PaymentDeadline findPaymentDeadline() {
    return null;
  }

  enum Disposition {
    RETRY,
    FAIL,
    /** Escalates at once, and fails when a majority of the members gives such a problem. */
    FAIL_IF_CONFIRMED
  }

  static <A extends Answer> A requireType(Class<A> type, Answer answer) {
    VerificationException.requireEqual("answer type", type, answer.getClass());
    return type.cast(answer);
  }

  /** Returns a handler that treats the given codes as disposition, and retries on others. */
  default AnswerHandler<T> withDisposition(Disposition disposition, ProblemCode... codes) {
    AnswerHandler<T> delegate = this;
    return new AnswerHandler<>() {
      @Override
      public T verifyAnswer(Answer answer) {
        return delegate.verifyAnswer(answer);
      }

      @Override
      public Disposition classifyProblem(Answer.Problem problem) {
        return Arrays.asList(codes).contains(problem.code())
            ? disposition
            : delegate.classifyProblem(problem);
      }
    };
  }
}
