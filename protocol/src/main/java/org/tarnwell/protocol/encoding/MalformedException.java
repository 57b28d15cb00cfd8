package org.tarnwell.protocol.encoding;

/** Input that is not a valid binary or JSON encoding of the requested type. */
public final class MalformedException extends RuntimeException {
  public MalformedException(String message) {
    super(message);
  }

  public MalformedException(String message, Throwable cause) {
    super(message, cause);
  }
}
