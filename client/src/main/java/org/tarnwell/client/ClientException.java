package org.tarnwell.client;

import org.tarnwell.protocol.api.ProblemCode;

/** An operation that ended without a verified answer. The message has no control characters. */
public class ClientException extends RuntimeException {
  private final ProblemCode code;

  public ClientException(ProblemCode code, String message) {
    super(Texts.escapeControls(message));
    this.code = code;
  }

  public ProblemCode getCode() {
    return code;
  }
}
