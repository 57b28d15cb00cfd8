package org.tarnwell.cli.common;

/** A failure that the user can correct. The message names the cause and the fix. */
public final class CommandException extends RuntimeException {
  public CommandException(String message) {
    super(message);
  }

  public CommandException(String message, Throwable cause) {
    super(message, cause);
  }
}
