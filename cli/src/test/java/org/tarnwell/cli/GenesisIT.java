package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.cli.cluster.PortReservations;
import org.tarnwell.cli.cluster.ProcessFiles;
import org.tarnwell.server.runtime.Sockets;

/** A network that {@code tarnwell genesis} wrote, run from its moved directories over TLS. */
class GenesisIT {
  private static final int OPERATOR_COUNT = 4;
  private static final String CERTIFICATE_FILE = "tls-certificate.pem";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final List<ManagedProcess> processes = new ArrayList<>();
  private Path network;

  @AfterEach
  void stopProcesses() throws Exception {
    for (ManagedProcess process : processes) {
      process.killProcess();
    }
  }

  @Test
  void networkPaysOverTlsAndSurvivesTheLossOfTheChainsDisk() throws Exception {
    Path genesis = writeGenesis();
    network = genesis.resolve("network.json");
    ManagedProcess chain =
        startProcess("chain", Files.move(genesis.resolve("chain"), directory.resolve("chain")));
    for (int index = 0; index < OPERATOR_COUNT; index++) {
      String name = "operator-" + index;
      startProcess("node", Files.move(genesis.resolve(name), directory.resolve(name)));
    }
    Path payer = genesis.resolve("secrets/operator-0.key");
    Path payee = directory.resolve("payee.key");
    runWallet("balance", payer).requireSuccess();
    String address =
        runWallet("create", payee, "--ledger", 1).requireSuccess().getString("address");
    runWallet("pay", payer, "--to", address, "--amount", 500).requireSuccess();
    assertThat(runWallet("balance", payer).getString("balance")).isEqualTo("9497");

    Path spareFiles = directory.resolve("operator-3");
    renewCertificate(directory.resolve("operator-0"), "api_listen", spareFiles);
    Path chainFiles = Files.createDirectory(directory.resolve("chain-tls"));
    copyTlsFiles(directory.resolve("chain"), chainFiles);
    renewCertificate(directory.resolve("chain"), "listen", spareFiles);
    // Only the chain's own certificate names its host.
    renewCertificate(directory.resolve("chain"), "listen", chainFiles);
    assertThat(runWallet("balance", payer).getString("balance")).isEqualTo("9497");

    Path backup = directory.resolve("chain.zip");
    CommandRun.runMain(
            "chain", "backup", "--config", chain.getFiles().getConfigFile(), "--output", backup)
        .requireSuccess();
    // The backup lacks this payout, which the restored chain must neither forget nor repeat.
    runWallet("withdraw", payee, "--amount", 200).requireSuccess();
    runWallet("deposit", payee, "--amount", 50).requireSuccess();
    chain.killProcess();
    Path newHost = directory.resolve("new-chain");
    CommandRun.runMain("chain", "restore", "--config", newHost.resolve("config.json"), backup)
        .requireSuccess();
    startProcess("chain", newHost);
    runWallet("withdraw", payee, "--amount", 1).requireSuccess();
    assertThat(runWallet("account", payee).requireSuccess().getString("balance")).isEqualTo("151");
    CommandRun.runMain(
            "audit", "--network", network, "--key", genesis.resolve("secrets/auditor.key"))
        .requireSuccess();
  }

  /** Gives a running process the certificate of source first, and its key later. */
  private void renewCertificate(Path processDirectory, String listenField, Path source)
      throws Exception {
    ProcessFiles files = new ProcessFiles(processDirectory);
    String address =
        new CommandRun(List.of(), 0, Files.readString(files.getConfigFile()), "")
            .getString(listenField);
    int port = Sockets.parseAddress(address).getPort();
    String authority = Files.readString(network.resolveSibling("ca.pem"));
    try (TlsConnection earlier = new TlsConnection(authority, port)) {
      Certificate former = earlier.fetchCertificate();
      int logLength = Files.readString(files.getLogFile()).length();
      copyFile(source, processDirectory, CERTIFICATE_FILE);
      waitForLog(files, logLength, "is not the key of the first certificate");
      try (TlsConnection during = new TlsConnection(authority, port)) {
        assertThat(during.fetchCertificate()).isEqualTo(former);
      }

      copyTlsFiles(source, processDirectory);
      waitForLog(files, logLength, "certificate_reloaded");
      try (TlsConnection later = new TlsConnection(authority, port);
          InputStream pem = Files.newInputStream(source.resolve(CERTIFICATE_FILE))) {
        assertThat(later.fetchCertificate())
            .isNotEqualTo(former)
            .isEqualTo(CertificateFactory.getInstance("X.509").generateCertificate(pem));
      }
      assertThat(earlier.fetchCertificate()).isEqualTo(former);
    }
  }

  private static void copyTlsFiles(Path source, Path target) throws IOException {
    copyFile(source, target, CERTIFICATE_FILE);
    copyFile(source, target, "tls-key.pem");
  }

  private static void copyFile(Path source, Path target, String name) throws IOException {
    Files.write(target.resolve(name), Files.readAllBytes(source.resolve(name)));
  }

  private static void waitForLog(ProcessFiles files, int offset, String text) throws Exception {
    TestCluster.waitUntil(
        () -> new CommandRun(List.of(), 0, Files.readString(files.getLogFile()), ""),
        log -> log.output().indexOf(text, offset) >= 0);
  }

  private Path writeGenesis() throws IOException {
    List<Integer> ports = PortReservations.reservePorts(directory, 32);
    List<String> hosts =
        ports.stream()
            .filter(port -> port % 2 == 0 && ports.contains(port + 1))
            .map(port -> "localhost:" + port)
            .toList();
    Path genesis = directory.resolve("genesis");
    Object[] command = {
      "genesis",
      "--dir",
      genesis,
      "--chain-host",
      hosts.getFirst().replace("localhost", "127.0.0.1"),
      "--operator-hosts",
      String.join(",", hosts.subList(1, 1 + OPERATOR_COUNT)),
      "--quorum-size=3",
      "--block-interval=2s",
      "--operator-balance=10000",
      "--fee=3"
    };
    CommandRun.runMain(command).requireSuccess();
    CommandRun.runMain(command).requireFailure("never overwritten");
    // A second copy of the directory must not sign block 1 again, and no outsider is admitted.
    assertThat(genesis.resolve("chain/data/new-network")).doesNotExist();
    assertThat(genesis.resolve("chain/data/admitted")).doesNotExist();
    assertThat(genesis.resolve("network.json")).content().contains("https://127.0.0.1:");
    return genesis;
  }

  private ManagedProcess startProcess(String command, Path processDirectory) throws IOException {
    ProcessFiles files = new ProcessFiles(processDirectory);
    ManagedProcess process =
        new ManagedProcess(
            command,
            files,
            "",
            List.of(
                "env",
                "TARNWELL_JAVA_OPTS=-XX:TieredStopAtLevel=1 -Xms128m -XX:-AlwaysPreTouch",
                CommandRun.ROOT.resolve("bin/tarnwell").toString(),
                command,
                "--config",
                files.getConfigFile().toString()));
    processes.add(process);
    process.startProcess();
    return process;
  }

  private CommandRun runWallet(String command, Path keyFile, Object... options) {
    Stream<Object> prefix =
        Stream.of(
            "wallet", command, "--network", network, "--key", keyFile, "--json", "--timeout=2m");
    return CommandRun.runMain(Stream.concat(prefix, Stream.of(options)).toArray());
  }
}
