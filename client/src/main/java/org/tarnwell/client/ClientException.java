package org.tarnwell.client;

import org.tarnwell.protocol.api.ProblemCode;

/** An operation that ended without a verified answer. The message has no control characters. */
public class ClientException extends RuntimeException {
  private final ProblemCode code;

  public ClientException(ProblemCode code, String message) {
    super(Texts.escapeControls(message));
    this.code = code;
  }

  /** Returns whether failure, as a future reports it, is a ClientException with code. */
  static boolean hasCode(Throwable failure, ProblemCode code) {
    return Scheduler.unwrapFailure(failure) instanceof ClientException exception
        && exception.code == code;
  }

  public ProblemCode getCode() {
    return code;
  }
}
