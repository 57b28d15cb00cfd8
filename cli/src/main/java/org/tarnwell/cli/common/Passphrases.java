package org.tarnwell.cli.common;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.PassphraseException;

/**
 * Obtains the passphrases of key files from the environment, or else at the terminal. They are read
 * as bytes and decoded as UTF-8, because the JVM would decode them by the locale.
 */
public final class Passphrases {
  private static final String VARIABLE = "TARNWELL_PASSPHRASE";
  private static final String NEW_VARIABLE = "TARNWELL_NEW_PASSPHRASE";

  private Passphrases() {}

  public static KeyFile readKeyFile(Path file) throws IOException {
    return readKeyFile(file, file);
  }

  /** Reads file with the passphrase of container, such as the backup that held it. */
  public static KeyFile readKeyFile(Path file, Path container) throws IOException {
    return readKeyFile(file, container, findVariable(VARIABLE));
  }

  /** Reads a file that {@link #writeKeyFile} wrote in this environment. */
  public static KeyFile readNewKeyFile(Path file) throws IOException {
    return readKeyFile(file, file, findConfiguredPassphrase());
  }

  private static KeyFile readKeyFile(Path file, Path container, byte @Nullable [] configured)
      throws IOException {
    if (!KeyFiles.readPublicPart(file).encrypted()) {
      return KeyFiles.readKeyFile(file);
    }
    if (configured == null && !Terminal.canPrompt()) {
      throw new CommandException(
          container + " is encrypted. Set " + VARIABLE + ", or run the command at a terminal.");
    }
    byte[] bytes =
        configured != null ? configured : Terminal.readSecret("Passphrase of " + container + ": ");
    PassphraseException failure = null;
    for (String passphrase : KeyFiles.listDecodings(bytes)) {
      try {
        KeyFile key = KeyFiles.decryptKeyFile(file, passphrase::toCharArray);
        if (passphrase.contains("\uFFFD")) {
          System.err.println(
              TextTable.escapeLines(
                  "tarnwell: an earlier release encrypted %s without the passphrase's non-ASCII characters. Encrypt it again with wallet passphrase, or make a new backup."
                      .formatted(container)));
        }
        return key;
      } catch (PassphraseException wrong) {
        failure = wrong;
      }
    }
    throw Objects.requireNonNull(failure);
  }

  /** Returns whether {@link #choosePassphrase} has anyone to ask. */
  public static boolean canChoosePassphrase() {
    return findConfiguredPassphrase() != null || Terminal.canPrompt();
  }

  /** Returns the passphrase for a new file, or null to leave it unencrypted. */
  public static char @Nullable [] choosePassphrase(Path file) {
    byte[] bytes = findConfiguredPassphrase();
    if (bytes == null && Terminal.canPrompt()) {
      bytes = Terminal.readSecret("New passphrase for " + file + " (empty for none): ");
      if (bytes.length > 0 && !Arrays.equals(bytes, Terminal.readSecret("Repeat it: "))) {
        throw new CommandException("the two passphrases differ. Nothing was written.");
      }
    }
    if (bytes == null || bytes.length == 0) {
      return null;
    }
    String passphrase = new String(bytes, StandardCharsets.UTF_8);
    if (passphrase.contains("\uFFFD")) {
      throw new CommandException("the new passphrase is not valid UTF-8. Nothing was written.");
    }
    return passphrase.toCharArray();
  }

  /** Writes a new key file with a chosen passphrase. An existing file is never overwritten. */
  public static void writeKeyFile(Path file, KeyFile key) throws IOException {
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    KeyFiles.writeKeyFile(file, key, choosePassphrase(file));
  }

  private static byte @Nullable [] findConfiguredPassphrase() {
    byte[] passphrase = findVariable(NEW_VARIABLE);
    return passphrase != null ? passphrase : findVariable(VARIABLE);
  }

  private static byte @Nullable [] findVariable(String name) {
    if (System.getenv(name) == null) {
      return null;
    }
    try {
      // ISO 8859-1 maps each byte to one character and back.
      String environment =
          Files.readString(Path.of("/proc/self/environ"), StandardCharsets.ISO_8859_1);
      return Arrays.stream(environment.split("\0"))
          .filter(entry -> entry.startsWith(name + "="))
          .findFirst()
          .orElseThrow()
          .substring(name.length() + 1)
          .getBytes(StandardCharsets.ISO_8859_1);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
