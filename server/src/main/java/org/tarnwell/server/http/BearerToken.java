package org.tarnwell.server.http;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tarnwell.protocol.api.ProblemCode;

/** A secret that every request of a listener must carry. */
public final class BearerToken {
  private static final Pattern HEADER = Pattern.compile("(?i)Bearer +(.*)");

  private final byte[] expectedToken;
  private final String description;

  /** description tells a refused client which token is expected. */
  public BearerToken(String token, String description) {
    this.expectedToken = token.getBytes(StandardCharsets.UTF_8);
    this.description = description;
  }

  public void requireToken(Exchange exchange) {
    Matcher header =
        HEADER.matcher(Objects.requireNonNullElse(exchange.findHeader("authorization"), ""));
    if (!header.matches()
        || !MessageDigest.isEqual(
            header.group(1).getBytes(StandardCharsets.UTF_8), expectedToken)) {
      throw new ApiException(
          ProblemCode.UNAUTHORIZED, "expected header Authorization: Bearer with " + description);
    }
  }
}
