package org.tarnwell.cli.common;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;

/** Obtains the passphrases of key files from the environment, or else at the terminal. */
public final class Passphrases {
  private static final String VARIABLE = "TARNWELL_PASSPHRASE";
  private static final String NEW_VARIABLE = "TARNWELL_NEW_PASSPHRASE";

  private Passphrases() {}

  public static KeyFile readKeyFile(Path file) throws IOException {
    return KeyFiles.readKeyFile(file, () -> readPassphrase(file));
  }

  /** Returns the passphrase of an encrypted file. */
  public static char[] readPassphrase(Path file) {
    String passphrase = System.getenv(VARIABLE);
    if (passphrase == null && !Terminal.canPrompt()) {
      throw new CommandException(
          file + " is encrypted. Set " + VARIABLE + ", or run the command at a terminal.");
    }
    return (passphrase != null ? passphrase : Terminal.readSecret("Passphrase of " + file + ": "))
        .toCharArray();
  }

  /** Returns whether {@link #choosePassphrase} has anyone to ask. */
  public static boolean canChoosePassphrase() {
    return findConfiguredPassphrase() != null || Terminal.canPrompt();
  }

  /** Returns the passphrase for a new file, or null to leave it unencrypted. */
  public static char @Nullable [] choosePassphrase(Path file) {
    String passphrase = findConfiguredPassphrase();
    if (passphrase == null && Terminal.canPrompt()) {
      passphrase = Terminal.readSecret("New passphrase for " + file + " (empty for none): ");
      if (!passphrase.isEmpty() && !passphrase.equals(Terminal.readSecret("Repeat it: "))) {
        throw new CommandException("the two passphrases differ. Nothing was written.");
      }
    }
    return passphrase == null || passphrase.isEmpty() ? null : passphrase.toCharArray();
  }

  /** Writes a new key file with a chosen passphrase. An existing file is never overwritten. */
  public static void writeKeyFile(Path file, KeyFile key) throws IOException {
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    KeyFiles.writeKeyFile(file, key, choosePassphrase(file));
  }

  private static @Nullable String findConfiguredPassphrase() {
    String passphrase = System.getenv(NEW_VARIABLE);
    return passphrase != null ? passphrase : System.getenv(VARIABLE);
  }
}
