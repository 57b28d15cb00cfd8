package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.protocol.encoding.MalformedException;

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

  @Test
  void errorDoesNotQuoteTheSecret() throws IOException {
    Path file = Files.writeString(directory.resolve("raw.key"), "abcdef0123456789");
    assertThatThrownBy(() -> KeyFiles.readKeyFile(file))
        .isInstanceOf(MalformedException.class)
        .hasMessageNotContaining("abcdef")
        .hasNoCause();
  }
}
