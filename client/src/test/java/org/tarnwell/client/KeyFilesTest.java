package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.wallet.Address;

class KeyFilesTest {
  @TempDir Path directory;

  @Test
  void createsAPrivateFileAndNeverOverwrites() throws IOException {
    Path file = directory.resolve("wallet.key");
    KeyFile key = KeyFiles.createKeyFile(file, 3);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThatThrownBy(() -> KeyFiles.createKeyFile(file, 4))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThat(KeyFiles.readKeyFile(file)).isEqualTo(key);
    assertThat(key.toString()).doesNotContain(key.seed().toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"s\ufffd\ufffd", "s\u00c3\u00a9"})
  void readsAFileWhosePassphraseRelease02DecodedByItsLocale(String decoded) throws IOException {
    Path file = directory.resolve("wallet.key");
    KeyFile key = KeyFiles.writeKeyFile(file, KeyFile.generateKey(0), decoded.toCharArray());
    assertThat(KeyFiles.readKeyFile(file, "s\u00e9"::toCharArray)).isEqualTo(key);
    assertThatThrownBy(() -> KeyFiles.readKeyFile(file, "t\u00e9"::toCharArray))
        .isInstanceOf(PassphraseException.class);
  }

  @Test
  void readsAFileOfVersion1() throws IOException {
    Path file = directory.resolve("old.key");
    PrivateFiles.createFile(
        file,
        ("{\"version\": 1, \"seed\": \"" + "07".repeat(32) + "\", \"ledger\": 2}")
            .getBytes(StandardCharsets.UTF_8));
    KeyFile key = KeyFiles.readKeyFile(file);
    assertThat(key.seed().toString()).isEqualTo("07".repeat(32));
    assertThat(key.getAddress()).isEqualTo(new Address(2, key.getPublicKey()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"rw-r-----", "rw----r--", "rw--w----"})
  void refusesAFileThatOthersCanAccess(String mode) throws IOException {
    Path file = directory.resolve("wallet.key");
    KeyFiles.createKeyFile(file, 3);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(mode));
    assertThatThrownBy(() -> KeyFiles.readKeyFile(file)).hasMessageContaining("chmod 600");
  }

  @Test
  void encryptedFileNeedsItsPassphraseAndAuthenticatesItsAddress() throws IOException {
    Path file = directory.resolve("view.key");
    KeyFile key = KeyFile.generateKey(NetworkFixture.RECIPIENT, KeyFile.Role.VIEW);
    KeyFiles.writeKeyFile(file, key, "café".toCharArray());
    assertThat(Files.readString(file)).doesNotContain(key.seed().toString());
    assertThat(KeyFiles.readPublicPart(file).getAddress()).isEqualTo(NetworkFixture.RECIPIENT);
    assertThat(KeyFiles.readKeyFile(file, ("cafe" + (char) 0x301)::toCharArray)).isEqualTo(key);
    assertThatThrownBy(() -> KeyFiles.readKeyFile(file)).isInstanceOf(PassphraseException.class);
    assertThatThrownBy(() -> KeyFiles.readKeyFile(file, "cafe"::toCharArray))
        .isInstanceOf(PassphraseException.class);
    Files.writeString(file, Files.readString(file).replace("\"ledger\": 1", "\"ledger\": 2"));
    assertThatThrownBy(() -> KeyFiles.readKeyFile(file, "café"::toCharArray))
        .isInstanceOf(PassphraseException.class);
  }

  @Test
  void replacesAFileOnlyWithItsOwnKey() throws IOException {
    Path file = directory.resolve("wallet.key");
    KeyFile key = KeyFiles.createKeyFile(file, 3);
    assertThatThrownBy(() -> KeyFiles.replaceKeyFile(file, KeyFile.generateKey(3), null))
        .hasMessageContaining("another key");
    assertThatThrownBy(() -> KeyFiles.replaceKeyFile(file, key, new char[0]))
        .isInstanceOf(PassphraseException.class);
    KeyFiles.replaceKeyFile(file, key, "secret".toCharArray());
    assertThat(KeyFiles.readPublicPart(file).encrypted()).isTrue();
    assertThat(KeyFiles.readKeyFile(file, "secret"::toCharArray)).isEqualTo(key);
  }

  @Test
  void byteOrderMarkAndCarriageReturnsAreIgnored() throws IOException {
    Path file = directory.resolve("wallet.key");
    KeyFile key = KeyFiles.createKeyFile(file, 3);
    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));
    assertThat(KeyFiles.readKeyFile(file)).isEqualTo(key);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"ledger\": 3,|line 5",
        "// main|line 4",
        "\"name\": 1|property name",
        "\"role\": \"SIGNING\"|property role"
      })
  void errorNamesTheLineOrProperty(String lastLine, String expectedText) throws IOException {
    Path file = directory.resolve("wallet.key");
    Files.writeString(
        file, "{\n\"version\": 1,\n\"seed\": \"%s\",\n%s\n}".formatted("07".repeat(32), lastLine));
    assertThatThrownBy(() -> KeyFiles.readKeyFile(file))
        .hasMessageContaining(expectedText)
        .hasMessageNotContaining("070707");
  }

  @Test
  void walletFilesAreCreatedTogetherOrNotAtAll() throws IOException {
    Path file = directory.resolve("wallet.key");
    Path recoveryFile = KeyFiles.getRecoveryFile(file);
    KeyFile key = KeyFiles.createWalletFiles(file, recoveryFile, 3, null);
    KeyFile recoveryKey = KeyFiles.readKeyFile(recoveryFile);
    assertThat(recoveryKey.getAddress()).isEqualTo(key.getAddress());
    Files.delete(file);
    assertThatThrownBy(() -> KeyFiles.createWalletFiles(file, recoveryFile, 3, null))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThat(file).doesNotExist();
    assertThat(KeyFiles.readKeyFile(recoveryFile)).isEqualTo(recoveryKey);
  }

  @Test
  void errorDoesNotQuoteTheSecret() throws IOException {
    Path file = Files.writeString(directory.resolve("raw.key"), "abcdef0123456789");
    assertThatThrownBy(() -> KeyFiles.readKeyFile(file))
        .isInstanceOf(MalformedException.class)
        .hasMessageNotContaining("abcdef")
        .hasNoCause();
  }
}
