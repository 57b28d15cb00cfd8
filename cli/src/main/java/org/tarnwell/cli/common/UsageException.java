package org.tarnwell.cli.common;

/** Invalid arguments, which a command has found before it changed anything. The exit code is 2. */
public final class UsageException extends IllegalArgumentException {
  public UsageException(String message) {
    super(message);
  }

  public UsageException(String message, Throwable cause) {
    super(message, cause);
  }
}
