package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.cli.CommandRun.runMain;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterGenesis;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.PortReservations;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.encoding.Json;

/** Backups of a stopped node. OperatorIT covers a running one. */
class BackupTest {
  @TempDir Path directory;
  private Path operator;
  private Path archive;
  private Path storeFile;

  @BeforeEach
  void createBackup() throws IOException {
    operator = initOperator("operator");
    storeFile = Files.createDirectories(operator.resolve("data/store")).resolve("000001.sst");
    archive = directory.resolve("backup.zip");
    Files.writeString(storeFile, "old content");
    runMain("operator", "backup", "--dir", operator, "--output", archive).requireSuccess();
    Files.writeString(storeFile, "new content");
  }

  private Path initOperator(String name) throws IOException {
    Path network = directory.resolve("network.json");
    Files.write(
        network,
        Json.writeValue(
            ClusterGenesis.createGenesis(ClusterSpec.createSpec(4, 3).withSeed(1), Ed25519.SCHEME)
                .network()));
    List<String> addresses =
        PortReservations.reservePorts(directory, 3).stream()
            .map(port -> "127.0.0.1:" + port)
            .toList();
    Path created = directory.resolve(name);
    runMain(
            "operator",
            "init",
            "--dir",
            created,
            "--network",
            network,
            "--peer-address",
            addresses.get(0),
            "--api-url",
            "http://" + addresses.get(1),
            "--admin-listen",
            addresses.get(2))
        .requireSuccess();
    return created;
  }

  @Test
  void restoreMarksTheDataAsOldAndKeepsThePreviousData() throws IOException {
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(archive)))
        .isEqualTo("rw-------");
    runMain("operator", "backup", "--dir", operator, "--output", archive)
        .requireFailure("never overwritten");
    String previous =
        runMain("operator", "restore", "--dir", operator, archive, "--json")
            .requireSuccess()
            .getString("previous_data");
    assertThat(storeFile).hasContent("old content");
    assertThat(Path.of(previous, "store/000001.sst")).hasContent("new content");
    assertThat(operator.resolve("data/restored")).exists();
  }

  @Test
  void damagedBackupChangesNothing() throws IOException {
    String content = Files.readString(archive, StandardCharsets.ISO_8859_1);
    for (String damaged :
        List.of(
            content.replace("old content", "bad content"),
            content.substring(0, content.length() / 2),
            "")) {
      Files.writeString(archive, damaged, StandardCharsets.ISO_8859_1);
      runMain("operator", "restore", "--dir", operator, archive)
          .requireFailure("not an intact backup");
    }
    assertThat(storeFile).hasContent("new content");
    assertThat(operator.resolve("data/restored")).doesNotExist();
  }

  @Test
  void backupOfAnotherOperatorIsRefused() throws IOException {
    Path other = initOperator("other");
    runMain("operator", "restore", "--dir", other, archive).requireFailure("belongs to key=");
    assertThat(other.resolve("data/store")).doesNotExist();
  }
}
