package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.server.admin.AdminEndpoint;
import org.tarnwell.server.storage.DirectoryLock;

/** A node whose data directory has a damaged, missing or foreign file beside the store. */
class NodeDataDirectoryTest {
  @TempDir Path directory;
  private Path data;
  private ServerFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new ServerFixture(directory, 100);
    data = directory.resolve("data");
    GenesisFiles.writeUpdates(data, 7, List.of());
  }

  @AfterEach
  void closeFixture() throws Exception {
    fixture.close();
  }

  @Test
  void startsEmptyAndKeepsADamagedGenesisFile() throws Exception {
    Files.writeString(data.resolve("genesis/ledger-0000000007.bin"), "x");
    fixture.startNode();
    assertThat(fixture.node.genesis).isEmpty();
    assertThat(data.resolve("genesis")).doesNotExist();
    try (Stream<Path> files = Files.walk(data)) {
      assertThat(files.map(Path::toString))
          .anyMatch(file -> file.matches(".*/store-corrupt-.*/ledger-0000000007.bin"));
    }
  }

  @Test
  void deletesNoForeignFileWithTheGenesis() throws Exception {
    fixture.startNode().close();
    Path keyFile = Files.createDirectories(data.resolve("genesis")).resolve("account.key");
    Files.writeString(keyFile, "key");
    fixture.startNode();
    assertThat(keyFile).hasContent("key");
  }

  @Test
  void deletedLockFileAdmitsNoSecondProcess() throws Exception {
    fixture.startNode();
    Files.delete(data.resolve("lock"));
    assertThatThrownBy(() -> new DirectoryLock(data).close())
        .hasMessageContaining("in use by another process");
    assertThat(AdminEndpoint.findEndpoint(data)).isNotNull();
  }
}
