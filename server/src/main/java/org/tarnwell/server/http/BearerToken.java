package org.tarnwell.server.http;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Objects;
import org.tarnwell.protocol.api.ProblemCode;

/** A secret that every request of a listener must carry. */
public final class BearerToken {
  private final byte[] expectedHeader;
  private final String description;

  /** description tells a refused client which token is expected. */
  public BearerToken(String token, String description) {
    this.expectedHeader = ("Bearer " + token).getBytes(StandardCharsets.UTF_8);
    this.description = description;
  }

  public void requireToken(Exchange exchange) {
    String header = Objects.requireNonNullElse(exchange.findHeader("authorization"), "");
    if (!MessageDigest.isEqual(header.getBytes(StandardCharsets.UTF_8), expectedHeader)) {
      throw new ApiException(
          ProblemCode.UNAUTHORIZED, "expected header Authorization: Bearer with " + description);
    }
  }
}
