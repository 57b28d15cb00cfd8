package org.tarnwell.cli;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.cli.CommandRun.runMain;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.common.JsonFiles;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.server.GenesisFiles;
import org.tarnwell.server.config.NodeConfig;
import org.tarnwell.server.config.TlsConfig;

/** A backup that succeeds is complete and intact, and a restore displaces nothing but the store. */
class BackupIntegrityTest {
  @TempDir Path directory;
  private Path operator;
  private Path chain;
  private Path archive;
  private Path restored;

  @BeforeEach
  void createNetwork() {
    Path network = directory.resolve("network");
    runMain(
            "genesis",
            "--dir",
            network,
            "--chain-host",
            "localhost:7443",
            "--quorum-size",
            3,
            "--operator-hosts",
            "localhost:7400,localhost:7402,localhost:7404,localhost:7406")
        .requireSuccess();
    operator = network.resolve("operator-0");
    chain = network.resolve("chain");
    archive = directory.resolve("backup.zip");
    restored = directory.resolve("restored");
  }

  private CommandRun backUpOperator() {
    return runMain("operator", "backup", "--dir", operator, "--output", archive);
  }

  private CommandRun backUpChain() {
    return runMain(
        "chain", "backup", "--config", chain.resolve("config.json"), "--output", archive);
  }

  private CommandRun restoreOperator(Path target) {
    return runMain("operator", "restore", "--discard", "--dir", target, archive);
  }

  private void replaceInConfig(String text, String replacement) throws IOException {
    Path config = operator.resolve("config.json");
    assertThat(config).content().contains(text);
    Files.writeString(config, Files.readString(config).replace(text, replacement));
  }

  private static Map<Path, Hash> hashFiles(Path root) throws IOException {
    Map<Path, Hash> hashes = new TreeMap<>();
    for (Path file : FileTrees.listTree(root)) {
      if (Files.isRegularFile(file)) {
        hashes.put(root.relativize(file), Hashing.hashBytes(Files.readAllBytes(file)));
      }
    }
    return hashes;
  }

  private static void damageLargestFile(Path store, String suffix) throws IOException {
    Path file =
        FileTrees.listTree(store).stream()
            .filter(path -> path.toString().endsWith(suffix))
            .max(Comparator.comparingLong(path -> path.toFile().length()))
            .orElseThrow();
    byte[] content = Files.readAllBytes(file);
    content[content.length / 4] ^= 1;
    Files.write(file, content);
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", ".archive", ".bulk", "CURRENT"})
  void refusesToBackUpADamagedStore(String suffix) throws IOException {
    TestStores.createStore(chain.resolve("data/store"), 19);
    damageLargestFile(chain.resolve("data/store"), suffix);
    backUpChain().requireFailure("is corrupt");
    assertThat(archive).doesNotExist();
  }

  @Test
  void refusesToBackUpAStoreThatLacksLogRecords() throws IOException {
    TestStores.createStore(chain.resolve("data/store"), 0);
    for (String name : List.of("000001.wal", "000002.wal")) {
      Files.delete(chain.resolve("data/store").resolve(name));
    }
    backUpChain().requireFailure("was synced");
  }

  @Test
  void refusesToReplaceTheChainsStoreWithADamagedOne() throws IOException {
    TestStores.createStore(chain.resolve("data/store"), 0);
    backUpChain().requireSuccess();
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      Files.delete(zip.getPath("store/CURRENT"));
    }
    Map<Path, Hash> before = hashFiles(chain);
    runMain("chain", "restore", "--config", chain.resolve("config.json"), archive)
        .requireFailure("not an intact backup");
    assertThat(hashFiles(chain)).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void verifiesAnEarlierFormatWithoutConvertingIt(int format) throws Exception {
    Path fixture =
        CommandRun.ROOT.resolve(
            "cli/src/test/resources/format-%d/network.tar.xz".formatted(format));
    CommandRun.runProcess(
            new ProcessBuilder("tar", "-xf", fixture.toString(), "-C", directory.toString()))
        .requireSuccess();
    chain = directory.resolve("cluster/chain");
    Map<Path, Hash> before = hashFiles(chain.resolve("data/store"));
    backUpChain().requireSuccess();
    assertThat(hashFiles(chain.resolve("data/store"))).isEqualTo(before);
    Files.delete(archive);
    damageLargestFile(chain.resolve("data/store"), ".log");
    backUpChain().requireFailure("is corrupt");
  }

  @Test
  void refusesToBackUpALostStore() throws IOException {
    FileTrees.deleteTree(operator.resolve("data"));
    backUpOperator().requireFailure("has no store");
    FileTrees.deleteTree(chain.resolve("data"));
    backUpChain().requireFailure("has no store");
  }

  @Test
  void restoresProcessesThatHaveNeverStarted() throws IOException {
    backUpOperator().requireSuccess();
    restoreOperator(restored).requireSuccess();
    assertThat(GenesisFiles.readUpdates(restored.resolve("data")))
        .isNotEmpty()
        .isEqualTo(GenesisFiles.readUpdates(operator.resolve("data")));
    assertThat(restored.resolve("data/restored")).exists();
    Files.delete(archive);
    // Only this file, which genesis does not write, tells a new chain from one without its disk.
    backUpChain().requireFailure("start the process first");
    Files.createFile(chain.resolve("data/new-network"));
    backUpChain().requireSuccess();
    runMain("chain", "restore", "--config", chain.resolve("config.json"), archive).requireSuccess();
    assertThat(chain.resolve("data/new-network")).doesNotExist();
    assertThat(chain.resolve("data/restored")).exists();
  }

  @Test
  void restoreMovesOnlyTheStoreOutOfASharedDirectory() throws IOException {
    replaceInConfig("\"data\"", "\".\"");
    TestStores.createStore(operator.resolve("store"), 0);
    backUpOperator().requireSuccess();
    KeyFiles.createKeyFile(operator.resolve("account.key"), null);
    Map<Path, Hash> before = hashFiles(operator);
    restoreOperator(operator).requireSuccess();
    assertThat(hashFiles(operator)).containsAllEntriesOf(before);
  }

  @Test
  void restoreExplainsAMissingKey() throws IOException {
    backUpOperator().requireSuccess();
    Files.delete(operator.resolve("key.json"));
    restoreOperator(operator).requireFailure("Restore into a new directory");
  }

  /** Moves the TLS files to target, and configures their absolute paths as operator init does. */
  private void moveTlsFiles(Path target) throws IOException {
    for (String name : List.of("tls-certificate.pem", "tls-key.pem")) {
      Path file = Files.createDirectories(target).resolve(name);
      Files.move(operator.resolve(name), file);
      replaceInConfig(name, file.toString());
    }
  }

  private static List<Path> listTlsFiles(Path owner) throws IOException {
    TlsConfig tls =
        JsonFiles.readFile(NodeConfig.class, owner.resolve("config.json"), "a configuration")
            .apiTls();
    return List.of(owner.resolve(tls.certificateFile()), owner.resolve(tls.privateKeyFile()));
  }

  @ParameterizedTest
  @ValueSource(strings = {".", "tls", "../elsewhere"})
  void restoresTlsFilesAfterTheLossOfTheHost(String location) throws IOException {
    String certificate = Files.readString(operator.resolve("tls-certificate.pem"));
    String key = Files.readString(operator.resolve("tls-key.pem"));
    moveTlsFiles(operator.resolve(location).normalize());
    backUpOperator().requireSuccess();
    FileTrees.deleteTree(directory.resolve("network"));
    restoreOperator(restored).requireSuccess();
    assertThat(listTlsFiles(restored).getFirst()).startsWith(restored).hasContent(certificate);
    assertThat(listTlsFiles(restored).getLast()).startsWith(restored).hasContent(key);
  }

  @Test
  void restoreKeepsUsingExternalTlsFilesThatExist() throws IOException {
    moveTlsFiles(directory.resolve("renewed"));
    backUpOperator().requireSuccess();
    restoreOperator(restored).requireSuccess();
    assertThat(listTlsFiles(restored)).isEqualTo(listTlsFiles(operator));
  }

  @ParameterizedTest
  @ValueSource(strings = {"tls-key.pem", "key.json"})
  void restoreOverwritesNoOtherKey(String name) throws IOException {
    backUpOperator().requireSuccess();
    Path keyFile = Files.createDirectories(restored).resolve(name);
    KeyFiles.createKeyFile(keyFile, null);
    String key = Files.readString(keyFile);
    restoreOperator(restored).requireFailure("never overwritten");
    assertThat(keyFile).hasContent(key);
  }

  @Test
  void repeatsARestoreThatEndedBeforeTheConfiguration() throws IOException {
    backUpOperator().requireSuccess();
    restoreOperator(restored).requireSuccess();
    Map<Path, Hash> complete = hashFiles(restored);
    Files.delete(restored.resolve("config.json"));
    Files.createDirectory(restored.resolve("data/partial-restore-1"));
    Files.writeString(restored.resolve("data/partial-restore-1/key.json"), "a copy");
    restoreOperator(restored).requireSuccess();
    assertThat(hashFiles(restored)).isEqualTo(complete);
  }

  @Test
  void deletesOnlyTheLeftoversOfKilledBackups() throws IOException {
    Path abandoned = createCheckpoint();
    Files.writeString(abandoned.resolve("backup.lock"), "1");
    Path requestedByUser = createCheckpoint();
    Path abandonedArchive = Files.writeString(directory.resolve("backup1.partial"), "1");
    Path activeArchive = Files.writeString(directory.resolve("backup2.partial"), "1");
    try (FileChannel channel = FileChannel.open(activeArchive, WRITE);
        FileLock _ = channel.lock()) {
      backUpOperator().requireSuccess();
    }
    assertThat(abandoned).doesNotExist();
    assertThat(abandonedArchive).doesNotExist();
    assertThat(requestedByUser).exists();
    assertThat(activeArchive).exists();
  }

  private Path createCheckpoint() throws IOException {
    return Files.createDirectory(operator.resolve("data/checkpoint-" + UUID.randomUUID()));
  }
}
