import org.tarnwell.cli.Main;
import org.tarnwell.cli.cluster.ClusterAddresses;
import org.tarnwell.cli.cluster.ClusterBuilder;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.LaunchOptions;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.client.KeyFiles;

/*
 * Writes network.tar.xz, the input of MigrationIT. Run it on the jars of commit 22cc4dc4:
 *
 *   java --enable-native-access=ALL-UNNAMED -cp 'CHECKOUT/build/lib/*' WriteFixture.java network.tar.xz
 */

/** Addresses are signed into the chain, so they are fixed, on a host that no other test uses. */
static final String HOST = "127.77.0.4";

static final int FIRST_PORT = 9840;
static final int OPERATOR_COUNT = 7;
static final int BLOCK_INTERVAL_MS = 3000;
static final int SILENCE_BLOCKS = 4;
static final Duration TIMEOUT = Duration.ofMinutes(2);
static final int EXIT_NOT_APPLIED = 3;
static final int EXIT_UNKNOWN = 4;

Path root;
LocalCluster cluster;

void main(String[] arguments) throws Exception {
  root = Files.createTempDirectory("tarnwell-fixture-");
  List<ClusterAddresses.NodeAddresses> nodes = new ArrayList<>();
  for (int port = FIRST_PORT + 1; nodes.size() < OPERATOR_COUNT; port += 3) {
    nodes.add(
        new ClusterAddresses.NodeAddresses(
            HOST + ":" + port, HOST + ":" + (port + 1), HOST + ":" + (port + 2)));
  }
  cluster =
      new ClusterBuilder(
              ClusterSpec.createSpec(OPERATOR_COUNT, 5)
                  .withBlockIntervalMs(BLOCK_INTERVAL_MS)
                  .withSilenceBlocks(SILENCE_BLOCKS))
          .setAddresses(new ClusterAddresses(HOST + ":" + FIRST_PORT, nodes, null))
          .setLaunchOptions(
              new LaunchOptions(
                  LaunchOptions.DEFAULT.nodeMainClass(), null, List.of("-XX:TieredStopAtLevel=1")))
          .buildCluster(root.resolve("cluster"));
  try {
    cluster.startAll(TIMEOUT);
    cluster.waitUntilServing(TIMEOUT);
    writeEveryEntryType();
    writeBusinessPayments();
    writeGrants();
    runTakeover();
    leaveRequestsUnfinished();
  } finally {
    cluster.killAll();
  }
  new ProcessBuilder(
          "tar", "--create", "--use-compress-program=xz -9", "--owner=0", "--group=0", "--exclude=process.*",
          "--exclude=LOG*", "--exclude=*.so", "--file", Path.of(arguments[0]).toAbsolutePath().toString(),
          "--directory", root.toString(), ".")
      .inheritIO()
      .start()
      .waitFor();
  FileTrees.deleteTree(root);
}

void writeEveryEntryType() throws IOException {
  List<String> names = List.of("alice", "bob", "carol");
  for (String name : names) {
    runWallet(0, "create", name, "--ledger", names.indexOf(name));
    runCommand(0, "cluster", "fund", "--dir", cluster.getDirectory(), "--to", getAddress(name), "--amount", 10_000);
  }
  KeyFiles.createKeyFile(root.resolve("dave.key"), 0);
  Path customers =
      Files.writeString(root.resolve("customers.csv"), "address,balance\n%s,500\n".formatted(getAddress("dave")));
  runCommand(0, "operator", "import", "--dir", getOperatorDirectory(0), customers);
  sendPayment(0, "alice", "bob", 1, 1000, "--memo", "42 façade", "--receipt", root.resolve("first-epoch.receipt"));
  sendPayment(0, "alice", "dave", 2, 200, "--receipt", root.resolve("same-ledger.receipt"));
  sendPayment(EXIT_NOT_APPLIED, "alice", "bob", 3, 1_000_000);
  KeyFiles.createKeyFile(root.resolve("unopened.key"), 3);
  sendPayment(EXIT_NOT_APPLIED, "alice", "unopened", 4, 50);
  runWallet(0, "withdraw", "bob", "--amount", 600, "--id", createId(5));
  runWallet(0, "deposit", "bob", "--amount", 100);
  runCommand(0, "operator", "liquidity", "add", "--dir", getOperatorDirectory(0), "--amount", 5000);
  runCommand(0, "operator", "liquidity", "release", "--dir", getOperatorDirectory(0), "--amount", 2000);
  runCommand(0, "operator", "backup", "--dir", getOperatorDirectory(0), "--output", root.resolve("operator-0.zip"));
}

/** A paid payment request, a batch and key changes, on wallets of their own. */
void writeBusinessPayments() throws IOException {
  runWallet(0, "create", "erin", "--ledger", 1);
  runWallet(0, "create", "frank", "--ledger", 2);
  runCommand(0, "cluster", "fund", "--dir", cluster.getDirectory(), "--to", getAddress("frank"), "--amount", 5000);
  String uri = runWallet(0, "request", "erin", "--amount", 450, "--reference", "17 café").strip();
  Files.writeString(root.resolve("paid-request.uri"), uri);
  runWallet(0, "pay", "frank", "--request", uri, "--receipt", root.resolve("paid-request.receipt"));
  Path payroll =
      Files.writeString(root.resolve("payroll.csv"), "address,amount,memo\n%s,30,May\n%1$s,20,June\n".formatted(getAddress("erin")));
  runWallet(0, "pay-batch", "frank", payroll, "--id", "payroll");
  runCommand(0, "wallet", "view-key", "add", "--network", cluster.getNetworkFile(), "--key", root.resolve("erin.key"), "--output", root.resolve("erin-view.key"));
  saveHistory("erin");
}

/** A grant and two holds, of which one is fully captured, on wallets of their own. */
void writeGrants() throws IOException {
  runWallet(0, "create", "grace", "--ledger", 3);
  runWallet(0, "create", "heidi", "--ledger", 4);
  runCommand(0, "cluster", "fund", "--dir", cluster.getDirectory(), "--to", getAddress("grace"), "--amount", 3000);
  String payee = getAddress("heidi");
  runWallet(0, "grant create", "grace", "--limit", 100, "--output", root.resolve("mandate.key"));
  runWallet(0, "pay", "mandate", "--to", payee, "--amount", 60);
  for (String name : List.of("open-hold", "captured-hold")) {
    // The longest lifetime: a test that runs later finds the holds expired.
    runWallet(0, "hold create", "grace", "--to", payee, "--amount", 500, "--expires-in", "30d", "--output", root.resolve(name + ".key"));
  }
  runWallet(0, "hold capture", "open-hold", "--amount", 200);
  runWallet(0, "hold capture", "captured-hold", "--amount", 500);
  saveHistory("grace");
}

void runTakeover() throws Exception {
  cluster.getNode(1).killProcess();
  while (!getStatus().matches("(?s).*\"id\":1,\"epoch\":\\d+,\"operator\":[^1].*")) {
    Thread.sleep(500);
  }
  // The deposed operator returns and redeems its stake.
  cluster.startAll(TIMEOUT);
  Thread.sleep(4L * BLOCK_INTERVAL_MS);
  cluster.waitUntilServing(TIMEOUT);
  sendPayment(0, "carol", "bob", 6, 300, "--receipt", root.resolve("second-epoch.receipt"));
  Files.writeString(root.resolve("status.json"), getStatus().replace(root.toString(), "."));
}

String getStatus() {
  return runCommand(0, "cluster", "status", "--dir", cluster.getDirectory(), "--json");
}

/** Leaves an unpaid withdrawal, a debit without its credit, and a request that is only signed. */
void leaveRequestsUnfinished() throws Exception {
  saveHistory("bob");
  saveHistory("carol");
  saveHistory("dave");
  cluster.getChain().killProcess();
  runWallet(EXIT_UNKNOWN, "withdraw", "alice", "--amount", 700, "--id", createId(7), "--timeout", "2s");
  saveHistory("alice");
  // The payment ends before the members suspect the paused leader.
  cluster.getNode(2).pauseProcess();
  sendPayment(EXIT_UNKNOWN, "alice", "carol", 8, 80, "--timeout", "300ms");
  for (int index = 0; index < OPERATOR_COUNT; index++) {
    cluster.getNode(index).pauseProcess();
  }
  sendPayment(EXIT_UNKNOWN, "carol", "dave", 9, 90, "--timeout", "500ms");
}

void saveHistory(String name) throws IOException {
  Files.writeString(root.resolve(name + ".history.json"), runWallet(0, "history", name, "--json"));
}

void sendPayment(int expectedExitCode, String payer, String payee, int number, long amount, Object... options) {
  Stream<Object> payment = Stream.of("--to", getAddress(payee), "--id", createId(number), "--amount", amount);
  runWallet(expectedExitCode, "pay", payer, Stream.concat(payment, Stream.of(options)).toArray());
}

UUID createId(int number) {
  return UUID.fromString("00000000-0000-4000-8000-%012d".formatted(number));
}

String getAddress(String name) {
  return runWallet(0, "address", name).strip();
}

Path getOperatorDirectory(int index) {
  return cluster.getNode(index).getFiles().directory();
}

String runWallet(int expectedExitCode, String command, String name, Object... options) {
  Stream<Object> prefix = Stream.concat(Stream.of(("wallet " + command).split(" ")), Stream.of("--network", cluster.getNetworkFile(), "--key", root.resolve(name + ".key")));
  return runCommand(expectedExitCode, Stream.concat(prefix, Stream.of(options)).toArray());
}

String runCommand(int expectedExitCode, Object... values) {
  String[] arguments = Stream.of(values).map(Object::toString).toArray(String[]::new);
  StringWriter output = new StringWriter();
  int exitCode = Main.executeCommand(new PrintWriter(output), new PrintWriter(System.err), arguments);
  if (exitCode != expectedExitCode) {
    throw new IllegalStateException(
        "%s has exitCode=%d, expected %d".formatted(List.of(arguments), exitCode, expectedExitCode));
  }
  return output.toString();
}
