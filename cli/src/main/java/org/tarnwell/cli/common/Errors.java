package org.tarnwell.cli.common;

import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.tarnwell.client.UnusualFeeException;

/** Turns exceptions into messages for users. */
public final class Errors {
  private Errors() {}

  /** Returns the exception inside the wrappers that futures and streams add. */
  public static Throwable unwrapCause(Throwable error) {
    boolean wrapper =
        error instanceof CompletionException
            || error instanceof ExecutionException
            || error instanceof UncheckedIOException;
    return wrapper && error.getCause() != null ? unwrapCause(error.getCause()) : error;
  }

  /** Returns a message without control characters other than line breaks. */
  public static String describeError(Throwable error) {
    return TextTable.escapeLines(getMessage(error));
  }

  private static String getMessage(Throwable error) {
    return switch (unwrapCause(error)) {
      case NoSuchFileException missing -> missing.getFile() + " does not exist. Check the path.";
      case FileAlreadyExistsException present ->
          present.getFile() + " already exists and is never overwritten. Choose another path.";
      case AccessDeniedException denied ->
          "access to " + denied.getFile() + " is denied. Check its owner and mode.";
      case UnusualFeeException unusual ->
          "%s, so nothing was sent. To accept that fee, add: --max-fee %d"
              .formatted(unusual.getMessage(), unusual.getFee());
      case Throwable other -> Objects.requireNonNullElse(other.getMessage(), other.toString());
    };
  }
}
