package org.tarnwell.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.encoding.MalformedException;

/** Reads and writes key files. */
public final class KeyFiles {
  private static final SecureRandom RANDOM = new SecureRandom();

  private KeyFiles() {}

  public static byte[] generateSeed() {
    byte[] seed = new byte[KeyFile.SEED_BYTES];
    RANDOM.nextBytes(seed);
    return seed;
  }

  /** Generates a key and writes it as {@link #writeKeyFile} does. */
  public static KeyFile createKeyFile(Path file, @Nullable Integer ledger) throws IOException {
    return writeKeyFile(file, generateSeed(), ledger);
  }

  /**
   * Durably creates file with mode 0600.
   *
   * @throws java.nio.file.FileAlreadyExistsException if file exists; a key is never overwritten
   */
  public static KeyFile writeKeyFile(Path file, byte[] seed, @Nullable Integer ledger)
      throws IOException {
    KeyFile key = new KeyFile(KeyFile.VERSION, Bytes.wrapArray(seed.clone()), ledger);
    ByteBuffer content = StandardCharsets.UTF_8.encode(Json.writeIndented(key));
    try (FileChannel channel =
        FileChannel.open(
            file,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
      while (content.hasRemaining()) {
        channel.write(content);
      }
      channel.force(true);
    }
    try (FileChannel directory = FileChannel.open(file.toAbsolutePath().resolveSibling("."))) {
      directory.force(true);
    }
    return key;
  }

  /**
   * Reads a key file, or throws {@link MalformedException} with a message that omits its content.
   */
  public static KeyFile readKeyFile(Path file) throws IOException {
    try {
      return Json.readValue(KeyFile.class, Files.readAllBytes(file));
    } catch (MalformedException exception) {
      // The parser's message may quote the secret.
      throw new MalformedException(
          file
              + " is not a key file; expected JSON with version=1, a seed of 64 hexadecimal digits and an optional ledger");
    }
  }
}
