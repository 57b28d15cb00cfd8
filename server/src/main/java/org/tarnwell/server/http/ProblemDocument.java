package org.tarnwell.server.http;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;

/**
 * An RFC 9457 error response.
 *
 * @param outcome with CONFLICT, the saved outcome of the id
 */
public record ProblemDocument(
    String type,
    String title,
    int status,
    String detail,
    ProblemCode code,
    boolean retryable,
    @Nullable String operatorUrl,
    Answer.@Nullable Outcome outcome) {
  public static final String MEDIA_TYPE = "application/problem+json";

  /** A detail may quote the request. */
  private static final int MAX_DETAIL_CODE_POINTS = 500;

  public static ProblemDocument createDocument(
      Answer.Problem problem, int status, Answer.@Nullable Outcome outcome) {
    String name = problem.code().name().toLowerCase(Locale.ROOT);
    StringBuilder detail = new StringBuilder();
    problem.detail().codePoints().limit(MAX_DETAIL_CODE_POINTS).forEach(detail::appendCodePoint);
    return new ProblemDocument(
        "urn:tarnwell:problem:" + name,
        name.replace('_', ' '),
        status,
        detail.toString(),
        problem.code(),
        problem.code().isRetryable(),
        problem.operatorUrl(),
        outcome);
  }
}
