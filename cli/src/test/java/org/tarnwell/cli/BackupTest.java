package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.cli.CommandRun.runMain;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterGenesis;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.PortReservations;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.admin.AdminEndpoint;
import org.tarnwell.server.config.NodeConfig;
import org.tarnwell.server.storage.DirectoryLock;

/** Backups of a stopped node. OperatorIT covers a running one. */
class BackupTest {
  @TempDir Path directory;
  private Path operator;
  private Path archive;
  private Path storeFile;
  private int adminPort;

  @BeforeEach
  void createBackup() throws IOException {
    operator = initOperator("operator");
    TestStores.createStore(operator.resolve("data/store"), 0);
    storeFile = operator.resolve("data/store/000001.sst");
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
    adminPort = Integer.parseInt(addresses.get(2).replace("127.0.0.1:", ""));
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
    runMain("operator", "restore", "--dir", operator, archive).requireFailure("--discard");
    assertThat(storeFile).hasContent("new content");
    String previous =
        runMain("operator", "restore", "--discard", "--dir", operator, archive, "--json")
            .requireSuccess()
            .getString("previous_data");
    assertThat(storeFile).hasContent("old content");
    assertThat(Path.of(previous, "store/000001.sst")).hasContent("new content");
    assertThat(operator.resolve("data/restored")).exists();
  }

  @Test
  void restoreOnANewHostListsNoLostOperator() throws IOException {
    Path config = operator.resolve("config.json");
    Files.writeString(
        config, Files.readString(config).replaceFirst("\\{", "{\"lost_operators\": [1],"));
    Path second = directory.resolve("second.zip");
    runMain("operator", "backup", "--dir", operator, "--output", second).requireSuccess();

    Path restored = directory.resolve("restored");
    runMain("operator", "restore", "--dir", restored, second).requireSuccess();

    assertThat(
            Json.readValue(NodeConfig.class, Files.readAllBytes(restored.resolve("config.json")))
                .lostOperators())
        .isNull();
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
      runMain("operator", "restore", "--discard", "--dir", operator, archive)
          .requireFailure("not an intact backup");
    }
    assertThat(storeFile).hasContent("new content");
    assertThat(operator.resolve("data/restored")).doesNotExist();
  }

  @Test
  void backupOfStoppedNodeIgnoresAnotherListenerOnItsAdminPort() throws IOException {
    List<String> requests = new CopyOnWriteArrayList<>();
    HttpServer mock = startAdminMock(requests);
    try {
      writeEndpointFile();
      runMain("operator", "backup", "--dir", operator, "--output", operator.resolve("second.zip"))
          .requireSuccess();
    } finally {
      mock.stop(0);
    }
    assertThat(requests).isEmpty();
    assertThat(operator.resolve("key.json")).exists();
    assertThat(operator.resolve("second.zip")).exists();
  }

  @Test
  void nodeThatStartsDuringTheBackupOfItsStoppedStoreCancelsTheBackup() throws Exception {
    // The backup blocks in its copy of this pipe until the test closes the other end.
    Path pipe = operator.resolve("data/store/pipe");
    CommandRun.runProcess(new ProcessBuilder("mkfifo", pipe.toString())).requireSuccess();
    Path second = directory.resolve("second.zip");
    CompletableFuture<CommandRun> backup =
        CompletableFuture.supplyAsync(
            () -> runMain("operator", "backup", "--dir", operator, "--output", second));
    try (OutputStream _ = Files.newOutputStream(pipe);
        DirectoryLock _ = new DirectoryLock(operator.resolve("data"))) {
      Files.writeString(storeFile, "next content");
    }
    backup.join().requireFailure("changed during the backup");
    assertThat(second).doesNotExist();
  }

  @Test
  void backupOfAStartingNodeAdvisesARepeat() throws IOException {
    Path second = directory.resolve("second.zip");
    try (DirectoryLock _ = new DirectoryLock(operator.resolve("data"))) {
      CommandRun run = runMain("operator", "backup", "--dir", operator, "--output", second);
      assertThat(run.requireFailure("Repeat the command").errors()).doesNotContain("stop that");
    }
    assertThat(second).doesNotExist();
  }

  @Test
  void backupDeletesNothingThatIsNotACheckpoint() throws IOException {
    List<String> requests = new CopyOnWriteArrayList<>();
    HttpServer mock = startAdminMock(requests);
    try (DirectoryLock _ = new DirectoryLock(operator.resolve("data"))) {
      writeEndpointFile();
      runMain("operator", "backup", "--dir", operator, "--output", operator.resolve("second.zip"))
          .requireFailure("named no checkpoint");
    } finally {
      mock.stop(0);
    }
    assertThat(requests).hasSize(1);
    assertThat(operator.resolve("key.json")).exists();
    assertThat(storeFile).hasContent("new content");
  }

  /** The mock names the operator's whole directory as the checkpoint. */
  private HttpServer startAdminMock(List<String> requests) throws IOException {
    HttpServer mock =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), adminPort), 1);
    mock.createContext(
        "/",
        exchange -> {
          requests.add(exchange.getRequestURI().toString());
          byte[] body = Json.writeValue(Map.of("directory", operator.toString()));
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    mock.start();
    return mock;
  }

  private void writeEndpointFile() throws IOException {
    Files.write(
        operator.resolve("data/admin.json"),
        Json.writeValue(new AdminEndpoint("http://127.0.0.1:" + adminPort, "token")));
  }

  @Test
  void passphraseEncryptsTheKeysOfABackup() throws Exception {
    Path encrypted = directory.resolve("encrypted.zip");
    Path restored = directory.resolve("restored");
    KeyFile key = KeyFiles.readKeyFile(operator.resolve("key.json"));
    runWithPassphrase("right", "operator", "backup", "--dir", operator, "--output", encrypted)
        .requireSuccess();
    try (FileSystem zip = FileSystems.newFileSystem(encrypted)) {
      for (Path file : FileTrees.listTree(zip.getPath("/"))) {
        if (Files.isRegularFile(file)) {
          assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
              .doesNotContain("\"seed\"");
        }
      }
    }
    runMain("operator", "restore", "--dir", restored, encrypted)
        .requireFailure("TARNWELL_PASSPHRASE");
    runWithPassphrase("wrong", "operator", "restore", "--dir", restored, encrypted)
        .requireFailure("passphrase is wrong");
    runWithPassphrase("right", "operator", "restore", "--dir", restored, encrypted)
        .requireSuccess();
    assertThat(KeyFiles.readKeyFile(restored.resolve("key.json"))).isEqualTo(key);
    assertThat(restored.resolve("data/store/000001.sst")).hasContent("new content");
  }

  private static CommandRun runWithPassphrase(String passphrase, Object... arguments)
      throws Exception {
    return CommandRun.runProcess(
        CommandRun.createBuilder(Map.of("TARNWELL_PASSPHRASE", passphrase), arguments));
  }

  @Test
  void backupOfANodeIsNotRestoredAsTheChain() {
    runMain("chain", "restore", "--config", directory.resolve("chain/config.json"), archive)
        .requireFailure("not the backup of a chain");
  }

  @Test
  void backupOfAnotherOperatorIsRefused() throws IOException {
    Path other = initOperator("other");
    runMain("operator", "restore", "--dir", other, archive).requireFailure("belongs to key=");
    assertThat(other.resolve("data/store")).doesNotExist();
  }

  @Test
  void restoreWithoutAConfigurationKeepsAnIntactStore() throws IOException {
    Files.delete(operator.resolve("config.json"));

    runMain("operator", "restore", "--dir", operator, archive).requireFailure("--discard");

    assertThat(storeFile).hasContent("new content");
  }

  @Test
  void restoreOmitsAnArchiveDirectoryThatTheHostLacks() throws IOException {
    Path config = operator.resolve("config.json");
    Files.writeString(
        config,
        Files.readString(config).replaceFirst("\\{", "{\"archive_directory\": \"absent\","));
    Path backup = directory.resolve("with-archive.zip");
    runMain("operator", "backup", "--dir", operator, "--output", backup).requireSuccess();

    runMain("operator", "restore", "--dir", directory.resolve("new"), backup).requireSuccess();

    assertThat(directory.resolve("new/config.json")).content().doesNotContain("archive_directory");
  }
}
