package org.tarnwell.server.http;

import java.util.UUID;
import java.util.function.Supplier;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.encoding.MalformedException;

/** Refuses a request. Any other exception from a handler is a bug and stops the process. */
public final class ApiException extends RuntimeException {
  private final ProblemCode code;
  private final int status;

  public ApiException(ProblemCode code, String detail) {
    this(code, code.getHttpStatus(), detail);
  }

  ApiException(ProblemCode code, int status, String detail) {
    super(detail, null, false, false);
    this.code = code;
    this.status = status;
  }

  /** Runs a parser or a validating constructor on client input. */
  public static <T> T parseInput(String name, Supplier<T> parser) {
    try {
      return parser.get();
    } catch (IllegalArgumentException | MalformedException exception) {
      throw new ApiException(
          ProblemCode.MALFORMED, "invalid " + name + ": " + exception.getMessage());
    }
  }

  /** {@link UUID#fromString} alone accepts abbreviated groups. */
  public static UUID parseUuid(String text) {
    UUID value = UUID.fromString(text);
    if (!value.toString().equalsIgnoreCase(text)) {
      throw new IllegalArgumentException("expected a UUID of 36 characters");
    }
    return value;
  }

  ProblemDocument toDocument() {
    return ProblemDocument.createDocument(
        Answer.Problem.createProblem(code, String.valueOf(getMessage())), status, null);
  }
}
