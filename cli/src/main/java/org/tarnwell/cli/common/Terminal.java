package org.tarnwell.cli.common;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.tarnwell.client.Texts;

/** The terminal of an interactive user. System.console() is null once any stream is redirected. */
public final class Terminal {
  private static final int STANDARD_INPUT = 0;
  private static final int STANDARD_ERROR = 2;

  private Terminal() {}

  public static boolean canPrompt() {
    return isTerminal(STANDARD_INPUT) && canShowProgress();
  }

  public static boolean canShowProgress() {
    return isTerminal(STANDARD_ERROR);
  }

  /** Reads a line without echo. The shell restores the echo even after Ctrl-C. */
  static byte[] readSecret(String prompt) {
    try {
      Process shell =
          new ProcessBuilder(
                  "bash",
                  "-c",
                  "IFS= read -rsp \"$0\" line && echo >&2 && printf %s \"$line\"",
                  Texts.escapeControls(prompt))
              .redirectInput(ProcessBuilder.Redirect.INHERIT)
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      byte[] line = shell.getInputStream().readAllBytes();
      if (shell.onExit().join().exitValue() != 0) {
        throw new CommandException("no passphrase was entered");
      }
      return line;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static boolean isTerminal(int descriptor) {
    try {
      String device = Files.readSymbolicLink(Path.of("/proc/self/fd/" + descriptor)).toString();
      return device.startsWith("/dev/pts/") || device.startsWith("/dev/tty");
    } catch (IOException closed) {
      return false;
    }
  }
}
