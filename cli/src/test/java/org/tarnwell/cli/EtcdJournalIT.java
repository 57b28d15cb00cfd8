package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.cli.ChainJournalIT.fetchText;
import static org.tarnwell.cli.ChainJournalIT.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.PortReservations;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.encoding.Json;

/** A network that {@code genesis --etcd-hosts} wrote, with three real etcd members over TLS. */
class EtcdJournalIT {
  private static final int OPERATOR_COUNT = 4;
  private static final int MEMBER_COUNT = 3;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final List<Process> processes = new ArrayList<>();
  private final Process[] members = new Process[MEMBER_COUNT];
  private Path genesis;
  private Path network;
  private Path payer;

  /** The chain's, the operators', the members' and a spare one. Two free ports follow each. */
  private List<Integer> ports;

  @BeforeEach
  void startNetworkWithoutChain() throws Exception {
    List<Integer> reserved = PortReservations.reservePorts(directory, 64);
    ports =
        reserved.stream()
            .filter(port -> port % 3 == 0 && reserved.containsAll(List.of(port + 1, port + 2)))
            .toList();
    List<String> hosts = ports.stream().map(port -> "127.0.0.1:" + port).toList();
    genesis = directory.resolve("genesis");
    network = genesis.resolve("network.json");
    payer = genesis.resolve("secrets/operator-0.key");
    CommandRun.runMain(
            "genesis",
            "--dir=" + genesis,
            "--chain-host=" + hosts.getFirst(),
            "--operator-hosts=" + String.join(",", hosts.subList(1, 1 + OPERATOR_COUNT)),
            "--etcd-hosts="
                + String.join(
                    ",", hosts.subList(1 + OPERATOR_COUNT, 1 + OPERATOR_COUNT + MEMBER_COUNT)),
            "--quorum-size=3",
            "--block-interval=1s")
        .requireSuccess();
    for (int index = 0; index < MEMBER_COUNT; index++) {
      startMember(index);
    }
    for (int index = 0; index < OPERATOR_COUNT; index++) {
      startServer("node", genesis.resolve("operator-" + index));
    }
  }

  @AfterEach
  void stopProcesses() {
    processes.forEach(EtcdJournalIT::killProcess);
  }

  @Test
  void replacementStartsFromEtcdWithoutADecision() throws Exception {
    Path firstHost = createChainHost("first");
    Process chain = startServer("chain", firstHost);
    withdrawAmount(200);
    requireMetricsOfAlerts();

    // The running chain outlives etcd's leader.
    int leader = killLeader();
    withdrawAmount(30);
    assertThat(chain.isAlive()).isTrue();
    startMember(leader);

    // The replacement has the key and the configuration, and no block. One node stays down.
    List<Block> published = listBlocks();
    destroyHost(chain, firstHost);
    killProcess(processes.get(MEMBER_COUNT + OPERATOR_COUNT - 1));
    Path secondHost = createChainHost("second");
    leader = killLeader();
    chain = startServer("chain", secondHost);
    requirePrefix(published);
    startServer("node", genesis.resolve("operator-" + (OPERATOR_COUNT - 1)));
    withdrawAmount(4);
    startMember(leader);

    // After a trim, the backup brings the older blocks and the credentials for etcd.
    Path config = secondHost.resolve("config.json");
    Path backup = directory.resolve("chain.zip");
    CommandRun.runMain("chain", "backup", "--config", config, "--output", backup).requireSuccess();
    withdrawAmount(5000);
    String backupHeight =
        CommandRun.runMain("chain", "trim-journal", "--json", "--config", config, backup)
            .requireSuccess()
            .getString("backup_height");
    assertThat(Long.parseLong(backupHeight)).isGreaterThan(published.size());
    published = listBlocks();
    destroyHost(chain, secondHost);
    Path thirdHost = directory.resolve("third");
    CommandRun.runMain("chain", "restore", "--config", thirdHost.resolve("config.json"), backup)
        .requireSuccess();
    startServer("chain", thirdHost);
    requirePrefix(published);
    withdrawAmount(1);
    requireCleanAudit();
  }

  @Test
  void oneOfTwoChainProcessesExitsAndNoneForks() throws Exception {
    Path firstHost = createChainHost("first");
    Process first = startServer("chain", firstHost);
    withdrawAmount(200);
    Path secondHost = createChainHost("second");
    replaceText(secondHost.resolve("config.json"), ":" + ports.getFirst(), ":" + ports.getLast());

    // Both run, until one of them loses an append.
    Process second = startServer("chain", secondHost);
    Process loser =
        (Process)
            CompletableFuture.anyOf(first.onExit(), second.onExit())
                .get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    requireLostAppend(loser, first.isAlive() ? secondHost : firstHost);
    if (!first.isAlive()) {
      killProcess(second);
      first = startServer("chain", firstHost);
    }
    withdrawAmount(30);

    // The first resumes with its memory intact after the second has appended.
    List<Block> published = listBlocks();
    sendSignal(first, "STOP");
    killLeader();
    Files.delete(secondHost.resolve("process.log"));
    second = startServer("chain", secondHost);
    waitUntil("the second process serves", () -> readLog(secondHost).contains("chain_serving"));
    Path secondNetwork = Files.copy(network, secondHost.resolve("own-network.json"));
    replaceText(secondNetwork, ":" + ports.getFirst(), ":" + ports.getLast());
    int height = listBlocks(secondNetwork).size();
    waitUntil("it appends", () -> listBlocks(secondNetwork).size() > height + 1);
    sendSignal(first, "CONT");
    requireLostAppend(first, firstHost);
    List<Block> continued = listBlocks(secondNetwork);
    assertThat(continued).startsWith(published.toArray(Block[]::new));

    killProcess(second);
    startServer("chain", firstHost);
    requirePrefix(continued);
    withdrawAmount(4);
    requireCleanAudit();
  }

  @Test
  void memberThatHasLostItsDataDoesNotStart() throws Exception {
    Path member = genesis.resolve("etcd-0");
    while (!Files.exists(member.resolve("data/member"))) {
      Thread.sleep(50);
    }
    killProcess(members[0]);
    FileTrees.deleteTree(member.resolve("data"));
    startMember(0);
    assertThat(members[0].waitFor()).isOne();
    assertThat(member.resolve("data")).doesNotExist();
    assertThat(member.resolve("etcd.yml")).content().contains("snapshot-count: 1000");
  }

  @Test
  void etcdRefusesTheCertificateOfAnOperator() throws Exception {
    Path host = createChainHost("impostor");
    for (String name : List.of("certificate.pem", "key.pem")) {
      Files.write(
          host.resolve("etcd-" + name),
          Files.readAllBytes(genesis.resolve("operator-0/tls-" + name)));
    }
    findLeader();

    assertThat(waitForExit(startServer("chain", host))).isEqualTo(70);
    assertThat(readLog(host)).contains("cannot read the tip of journal_etcd");
    assertThat(readLog(genesis.resolve("etcd-0"))).contains("rejected connection", "certificate");
  }

  private Path createChainHost(String name) throws IOException {
    Path host = Files.createDirectory(directory.resolve(name));
    try (Stream<Path> files = Files.list(genesis.resolve("chain"))) {
      for (Path file : files.toList()) {
        Files.copy(file, host.resolve(file.getFileName()));
      }
    }
    return host;
  }

  /** Also deletes the tip marker, which is in the host's memory. */
  private void destroyHost(Process chain, Path host) throws IOException {
    killProcess(chain);
    assertThat(host.resolve("journal")).doesNotExist();
    FileTrees.deleteTree(host);
    NetworkDescriptor descriptor =
        Json.readValue(NetworkDescriptor.class, Files.readAllBytes(network));
    Files.delete(
        Path.of(
            "/dev/shm/tarnwell-chain-"
                + Hashing.combineHashes(
                    descriptor.networkId(), Hashing.hashBytes(descriptor.chainKey().getArray()))));
  }

  private void startMember(int index) throws IOException {
    String unit = Files.readString(CommandRun.ROOT.resolve("deploy/tarnwell-etcd.service"));
    String command = unit.replaceAll("(?sm).*^ExecStart=([^\n]*).*", "$1");
    members[index] = startProcess(genesis.resolve("etcd-" + index), List.of(command.split(" ")));
  }

  private Process startServer(String command, Path host) throws IOException {
    return startProcess(
        host,
        List.of(
            "env",
            "TARNWELL_JAVA_OPTS=-XX:TieredStopAtLevel=1 -Xms128m -XX:-AlwaysPreTouch",
            CommandRun.ROOT.resolve("bin/tarnwell").toString(),
            command,
            "--config",
            host.resolve("config.json").toString()));
  }

  private Process startProcess(Path host, List<String> command) throws IOException {
    processes.add(
        new ProcessBuilder(command)
            .directory(host.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(host.resolve("process.log").toFile()))
            .start());
    return processes.getLast();
  }

  private static void killProcess(Process process) {
    process.destroyForcibly().onExit().join();
  }

  private static void sendSignal(Process process, String signal) throws Exception {
    assertThat(
            waitForExit(
                new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid()).start()))
        .isZero();
  }

  private static int waitForExit(Process process) throws InterruptedException {
    assertThat(process.waitFor(TestCluster.TIMEOUT)).as("the process has exited").isTrue();
    return process.exitValue();
  }

  private static void requireLostAppend(Process process, Path host) throws Exception {
    assertThat(waitForExit(process)).isEqualTo(70);
    assertThat(readLog(host)).contains("a second chain process may be running");
  }

  private static String readLog(Path host) throws IOException {
    return Files.readString(host.resolve("process.log"));
  }

  private static void replaceText(Path file, String previous, String next) throws IOException {
    assertThat(file).content().contains(previous + "\"");
    Files.writeString(file, Files.readString(file).replace(previous + "\"", next + "\""));
  }

  private String readMemberMetrics(int index) throws InterruptedException {
    return fetchText(
        "http://127.0.0.1:" + (ports.get(1 + OPERATOR_COUNT + index) + 2) + "/metrics");
  }

  /** Waits until every member knows the leader, so that killing it leaves a majority. */
  private int findLeader() throws Exception {
    List<Integer> leaders = new ArrayList<>();
    waitUntil(
        "etcd's leader",
        () -> {
          leaders.clear();
          for (int index = 0; index < MEMBER_COUNT; index++) {
            String metrics = readMemberMetrics(index);
            if (!metrics.contains("\netcd_server_has_leader 1")) {
              return false;
            } else if (metrics.contains("\netcd_server_is_leader 1")) {
              leaders.add(index);
            }
          }
          return leaders.size() == 1;
        });
    return leaders.getFirst();
  }

  private int killLeader() throws Exception {
    int leader = findLeader();
    killProcess(members[leader]);
    return leader;
  }

  private void requireMetricsOfAlerts() throws Exception {
    String rules = Files.readString(CommandRun.ROOT.resolve("deploy/alerts.yml"));
    assertThat(readMemberMetrics(0))
        .contains(
            Pattern.compile("etcd_\\w+").matcher(rules).results().map(MatchResult::group).toList());
  }

  /** Requires that the payout reaches the chain account exactly once. */
  private void withdrawAmount(long amount) throws Exception {
    long before = waitForAccountBalance();
    runWallet("withdraw", "--amount=" + amount).requireSuccess();
    assertThat(waitForAccountBalance()).isEqualTo(before + amount);
  }

  private long waitForAccountBalance() throws Exception {
    return Long.parseLong(
        TestCluster.waitUntil(() -> runWallet("account"), run -> run.exitCode() == 0)
            .getString("balance"));
  }

  private CommandRun runWallet(String command, Object... options) {
    Stream<Object> prefix =
        Stream.of(
            "wallet", command, "--network", network, "--key", payer, "--json", "--timeout=2m");
    return CommandRun.runMain(Stream.concat(prefix, Stream.of(options)).toArray());
  }

  private List<Block> listBlocks() throws IOException {
    return listBlocks(network);
  }

  private static List<Block> listBlocks(Path networkFile) throws IOException {
    try (NetworkClient client =
        NetworkClient.openNetwork(
            networkFile, ClientOptions.DEFAULTS.withTimeout(TestCluster.TIMEOUT))) {
      return TestCluster.listBlocks(client);
    }
  }

  private void requirePrefix(List<Block> expected) throws Exception {
    waitForAccountBalance();
    assertThat(listBlocks()).startsWith(expected.toArray(Block[]::new));
  }

  private void requireCleanAudit() {
    CommandRun.runMain(
            "audit", "--network", network, "--key", genesis.resolve("secrets/auditor.key"))
        .requireSuccess();
  }
}
