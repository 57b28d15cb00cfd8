package org.tarnwell.protocol.verification;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An answer or receipt that does not prove what it claims. */
public class VerificationException extends RuntimeException {
  public VerificationException(String message) {
    super(message);
  }

  /** Throws with the name and both values unless they are equal. */
  public static void requireEqual(String name, @Nullable Object expected, @Nullable Object actual) {
    if (!Objects.equals(expected, actual)) {
      throw new VerificationException(name + "=" + actual + "; expected " + expected);
    }
  }
}
