package org.tarnwell.client;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.KeyFile.Role;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.wallet.Address;
import tools.jackson.core.JacksonException;

/**
 * Reads and writes key files (docs/client-formats.md). No error message quotes a file's content.
 */
public final class KeyFiles {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Pattern ERROR_PATH =
      Pattern.compile("invalid JSON at /([A-Za-z_/]{1,30}): ");

  /** What a key file shows without its passphrase. The fields are as in {@link KeyFile}. */
  public record PublicPart(
      @Nullable Integer ledger,
      @Nullable PublicKey walletKey,
      PublicKey publicKey,
      Role role,
      boolean encrypted,
      @Nullable UUID grantId) {
    public PublicPart(
        @Nullable Integer ledger,
        @Nullable PublicKey walletKey,
        PublicKey publicKey,
        Role role,
        boolean encrypted) {
      this(ledger, walletKey, publicKey, role, encrypted, null);
    }

    /** Returns the wallet's address, or null if the key names no ledger. */
    public @Nullable Address getAddress() {
      return ledger == null ? null : new Address(ledger, walletKey == null ? publicKey : walletKey);
    }
  }

  /** The JSON document. Version 1 has only a seed and a ledger. */
  record Document(
      int version,
      @Nullable Bytes seed,
      @Nullable Integer ledger,
      @Nullable PublicKey walletKey,
      @Nullable Role role,
      @Nullable PublicKey publicKey,
      PassphraseCipher.@Nullable Sealed encryptedSeed,
      @Nullable UUID grantId) {
    Document {
      boolean isValid =
          switch (version) {
            case 1 ->
                seed != null
                    && walletKey == null
                    && role == null
                    && publicKey == null
                    && encryptedSeed == null;
            case 2 ->
                role != null && publicKey != null && (seed == null) != (encryptedSeed == null);
            default -> false;
          };
      if (!isValid
          || (role == Role.GRANT) != (grantId != null)
          || (ledger != null && ledger < 0)
          || (seed != null && seed.getLength() != KeyFile.SEED_BYTES)) {
        throw new IllegalArgumentException("the fields do not match version=" + version);
      }
    }

    KeyFile createKey(Bytes plainSeed) {
      return new KeyFile(
          plainSeed, ledger, walletKey, Objects.requireNonNullElse(role, Role.SIGNING), grantId);
    }
  }

  private KeyFiles() {}

  public static byte[] generateSeed() {
    byte[] seed = new byte[KeyFile.SEED_BYTES];
    RANDOM.nextBytes(seed);
    return seed;
  }

  /** Returns where the recovery key of a new wallet's keyFile is written by default. */
  public static Path getRecoveryFile(Path keyFile) {
    return keyFile.resolveSibling(keyFile.getFileName() + ".recovery");
  }

  /** Writes a new wallet's signing key and recovery key, or neither, and returns the first. */
  public static KeyFile createWalletFiles(
      Path keyFile, Path recoveryFile, int ledger, char @Nullable [] passphrase)
      throws IOException {
    KeyFile key = writeKeyFile(keyFile, KeyFile.generateKey(ledger), passphrase);
    try {
      Address address = Objects.requireNonNull(key.getAddress());
      writeKeyFile(recoveryFile, KeyFile.generateKey(address, Role.RECOVERY), passphrase);
    } catch (IOException failure) {
      Files.delete(keyFile);
      throw failure;
    }
    return key;
  }

  /** Generates a signing key and writes it without encryption. */
  public static KeyFile createKeyFile(Path file, @Nullable Integer ledger) throws IOException {
    return writeKeyFile(file, KeyFile.generateKey(ledger), null);
  }

  /** Writes the signing key of seed without encryption. */
  public static KeyFile writeKeyFile(Path file, byte[] seed, @Nullable Integer ledger)
      throws IOException {
    return writeKeyFile(
        file, new KeyFile(Bytes.wrapArray(seed.clone()), ledger, null, Role.SIGNING), null);
  }

  /**
   * Durably creates file with mode 0600, encrypted unless passphrase is null.
   *
   * @throws java.nio.file.FileAlreadyExistsException if file exists; a key is never overwritten
   */
  public static KeyFile writeKeyFile(Path file, KeyFile key, char @Nullable [] passphrase)
      throws IOException {
    PrivateFiles.createFile(file, encodeKey(key, passphrase));
    return key;
  }

  /** Atomically changes the passphrase of file, which must hold key. */
  public static void replaceKeyFile(Path file, KeyFile key, char @Nullable [] passphrase)
      throws IOException {
    if (!readPublicPart(file).publicKey().equals(key.getPublicKey())) {
      throw new IllegalArgumentException(
          file + " holds another key, which must not be overwritten");
    }
    PrivateFiles.replaceFile(file.toRealPath(), encodeKey(key, passphrase));
  }

  /** Reads an unencrypted key file; an encrypted one throws {@link PassphraseException}. */
  public static KeyFile readKeyFile(Path file) throws IOException {
    return readKeyFile(
        file,
        () -> {
          throw new PassphraseException(file + " is encrypted and needs its passphrase");
        });
  }

  /**
   * Reads a key file, and calls passphrase only if it is encrypted.
   *
   * @throws IOException also if other users have any permission on file
   * @throws MalformedException if file is not a key file
   */
  public static KeyFile readKeyFile(Path file, Supplier<char[]> passphrase) throws IOException {
    if (readDocument(file).encryptedSeed == null) {
      return decryptKeyFile(file, passphrase);
    }
    char[] given = passphrase.get();
    try {
      return decryptKeyFile(file, () -> given);
    } catch (PassphraseException wrong) {
      String text = new String(given);
      for (String decoded : listDecodings(text.getBytes(StandardCharsets.UTF_8))) {
        try {
          if (!decoded.equals(text)) {
            return decryptKeyFile(file, decoded::toCharArray);
          }
        } catch (PassphraseException _) {
          // The next decoding may match.
        }
      }
      throw wrong;
    }
  }

  /** Release 0.2 decoded a passphrase by its locale, and as ASCII if that was not installed. */
  public static List<String> listDecodings(byte[] passphrase) {
    String localeCharset = System.getProperty("tarnwell.localeCharset", "UTF-8");
    return Stream.of(
            StandardCharsets.UTF_8,
            StandardCharsets.US_ASCII,
            StandardCharsets.ISO_8859_1,
            Charset.forName(localeCharset, StandardCharsets.UTF_8))
        .map(charset -> new String(passphrase, charset))
        .distinct()
        .toList();
  }

  /** As {@link #readKeyFile(Path, Supplier)}, without trying {@link #listDecodings}. */
  public static KeyFile decryptKeyFile(Path file, Supplier<char[]> passphrase) throws IOException {
    Document document = readDocument(file);
    PassphraseCipher.Sealed sealed = document.encryptedSeed;
    KeyFile key =
        document.createKey(
            sealed == null
                ? Objects.requireNonNull(document.seed)
                : Bytes.wrapArray(
                    PassphraseCipher.decryptBytes(
                        sealed, passphrase.get(), encodeAssociatedData(getPublicPart(document)))));
    if (document.publicKey != null && !document.publicKey.equals(key.getPublicKey())) {
      throw new MalformedException(file + " is damaged: its seed does not match its public_key");
    }
    return key;
  }

  public static PublicPart readPublicPart(Path file) throws IOException {
    Document document = readDocument(file);
    if (document.encryptedSeed == null) {
      readKeyFile(file); // Checks the seed against the public key.
    }
    return getPublicPart(document);
  }

  private static PublicPart getPublicPart(Document document) {
    return new PublicPart(
        document.ledger,
        document.walletKey,
        Objects.requireNonNullElseGet(
            document.publicKey,
            () -> document.createKey(Objects.requireNonNull(document.seed)).getPublicKey()),
        Objects.requireNonNullElse(document.role, Role.SIGNING),
        document.encryptedSeed != null,
        document.grantId);
  }

  private static Document readDocument(Path file) throws IOException {
    Document document;
    try {
      String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
      document = Json.readValue(Document.class, text.replaceFirst("^\uFEFF", ""));
    } catch (MalformedException exception) {
      throw new MalformedException(
          "%s is not a key file%s; expected JSON in UTF-8 of version 1 or 2, with a seed of 64 hexadecimal digits or an encrypted_seed"
              .formatted(file, describeLocation(exception)));
    }
    String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
    if (!mode.endsWith("------")) {
      throw new IOException(
          "key file %s has mode=%s, which gives other users access; run: chmod 600 %s"
              .formatted(file, mode, file));
    }
    return document;
  }

  /** Returns only a line or a property's name, since the parser's message may quote the secret. */
  private static String describeLocation(MalformedException exception) {
    if (exception.getCause() instanceof JacksonException syntax && syntax.getLocation() != null) {
      return ": line " + syntax.getLocation().getLineNr() + " is not valid JSON";
    }
    Matcher path = ERROR_PATH.matcher(String.valueOf(exception.getMessage()));
    return path.lookingAt() ? ": the property " + path.group(1) + " is unknown or invalid" : "";
  }

  private static byte[] encodeKey(KeyFile key, char @Nullable [] passphrase) {
    Document document;
    if (passphrase == null && key.walletKey() == null && key.role() == Role.SIGNING) {
      document = new Document(1, key.seed(), key.ledger(), null, null, null, null, null);
    } else {
      PublicPart part =
          new PublicPart(
              key.ledger(),
              key.walletKey(),
              key.getPublicKey(),
              key.role(),
              passphrase != null,
              key.grantId());
      document =
          new Document(
              2,
              passphrase == null ? key.seed() : null,
              part.ledger,
              part.walletKey,
              part.role,
              part.publicKey,
              passphrase == null
                  ? null
                  : PassphraseCipher.encryptBytes(
                      key.seed().getArray(), passphrase, encodeAssociatedData(part)),
              part.grantId);
    }
    return Json.writeIndented(document).getBytes(StandardCharsets.UTF_8);
  }

  private static byte[] encodeAssociatedData(PublicPart part) {
    return String.join(
            ":",
            "tarnwell-key/2",
            Objects.toString(part.ledger, ""),
            Objects.toString(part.walletKey, ""),
            part.role.name().toLowerCase(Locale.ROOT),
            part.publicKey + (part.grantId == null ? "" : ":" + part.grantId))
        .getBytes(StandardCharsets.US_ASCII);
  }
}
