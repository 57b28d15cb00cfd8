package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.cli.cluster.PortReservations;
import org.tarnwell.cli.cluster.ProcessFiles;
import org.tarnwell.cli.common.AdminClient;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.OrderRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.server.runtime.ConfigFiles;

/**
 * The operator's commands after a change of a key or an address. Each test has its own operator.
 */
class OperatorRepeatIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static TestCluster cluster;

  private static TestCluster startCluster(Path parent) throws Exception {
    return TestCluster.startCluster(parent, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(2000));
  }

  /** With 5 operators, a quorum of 3 remains after a resignation. */
  private static TestCluster startLargerCluster(Path parent) throws Exception {
    return TestCluster.startCluster(parent, ClusterSpec.createSpec(5, 3).withBlockIntervalMs(2000));
  }

  @BeforeAll
  static void startSharedCluster() throws Exception {
    cluster = startCluster(directory);
  }

  @AfterAll
  static void stopSharedCluster() throws Exception {
    cluster.close();
  }

  private static Path getNodeKey(int operator) {
    return cluster.processes.getNode(operator).getFiles().getKeyFile();
  }

  private static CommandRun runOperator(int operator, String command, Object... options)
      throws Exception {
    return runOperator(cluster, operator, command, options);
  }

  private static CommandRun runOperator(
      TestCluster target, int operator, String command, Object... options) throws Exception {
    List<Object> arguments = new ArrayList<>(List.of(("operator " + command).split(" ")));
    arguments.addAll(
        List.of("--json", "--dir", target.processes.getNode(operator).getFiles().directory()));
    return target.runJoined(arguments, options);
  }

  private static String getAccountBalance(Path keyFile) throws Exception {
    return cluster.runWallet("account", keyFile).requireSuccess().getString("balance");
  }

  @Test
  void liquidityIdsApplyOnceAcrossAChangeOfTheAccount() throws Exception {
    Object[] options = {"--amount", 700, "--id", new UUID(1, 1)};
    runOperator(0, "liquidity add", options).requireSuccess();
    runOperator(0, "liquidity release", options).requireSuccess();
    String walletBalance = cluster.getBalance(getNodeKey(0));
    String accountBalance = getAccountBalance(getNodeKey(0));
    Path accountKey = getNodeKey(0).resolveSibling("account.key");
    assertThat(
            runOperator(0, "separate-key", "--account-key", accountKey)
                .requireSuccess()
                .getString("moved_amount"))
        .isEqualTo(accountBalance);

    runOperator(0, "liquidity add", options).requireSuccess();
    assertThat(getAccountBalance(accountKey)).isEqualTo(accountBalance);
    runOperator(0, "liquidity release", options).requireSuccess();
    assertThat(cluster.getBalance(getNodeKey(0))).isEqualTo(walletBalance);
    runOperator(0, "liquidity add", "--amount", 1, "--id", new UUID(1, 1))
        .requireFailure("a different order");
    // An unused id goes to the new account's wallet, which has posted nothing.
    runOperator(0, "liquidity release", "--amount", 1, "--id", new UUID(1, 2));
    assertThat(cluster.getBalance(getNodeKey(0))).isEqualTo(walletBalance);
    runOperator(0, "join", "--liquidity", 1).requireSuccess();
  }

  @Test
  void liquidityIdsApplyOnceAcrossAChangeOfTheLedger(@TempDir Path parent) throws Exception {
    try (TestCluster resigned = startLargerCluster(parent)) {
      Path key = resigned.processes.getNode(1).getFiles().getKeyFile();
      Object[] options = {"--amount", 700, "--id", new UUID(2, 1)};
      Object firstHeight =
          runOperator(resigned, 1, "liquidity add", options)
              .requireSuccess()
              .getValue("chain_height");
      runOperator(resigned, 1, "liquidity release", options).requireSuccess();
      runOperator(resigned, 1, "resign").requireSuccess();

      runOperator(resigned, 1, "liquidity add", options).requireSuccess();
      runOperator(resigned, 1, "liquidity release", options).requireSuccess();
      runOperator(resigned, 1, "liquidity add --ledger 1", options).requireSuccess();
      runOperator(resigned, 1, "liquidity add --ledger 2", options)
          .requireFailure("a different order");
      runOperator(resigned, 1, "liquidity add --ledger 1", "--amount", 1, "--id", new UUID(2, 2))
          .requireFailure("not by this one");

      runOperator(resigned, 1, "join", "--liquidity", 5_000_000, "--quorum-size", 3)
          .requireSuccess();
      assertThat(
              runOperator(resigned, 1, "liquidity add", options)
                  .requireSuccess()
                  .getValue("chain_height"))
          .isEqualTo(firstHeight);
      runOperator(resigned, 1, "liquidity release", options).requireFailure("--ledger");
      runOperator(resigned, 1, "liquidity release --ledger 1", options).requireSuccess();
      runOperator(
              resigned, 1, "liquidity release --ledger 1", "--amount", 1, "--id", new UUID(2, 1))
          .requireFailure("different");
      runOperator(
              resigned, 1, "liquidity release --ledger 5", "--amount", 30, "--id", new UUID(2, 3))
          .requireSuccess();
      assertThat(resigned.runWallet("balance", key, "--ledger", 5).getString("balance"))
          .isEqualTo("30");

      // The node's key can no longer read the outcomes on ledger 1.
      resigned
          .runWallet("rotate-key", key, "--ledger", 1, "--output", parent.resolve("rotated.key"))
          .requireSuccess();
      runOperator(resigned, 1, "liquidity release", options).requireFailure("--ledger");
      runOperator(
              resigned, 1, "liquidity release --ledger 5", "--amount", 1, "--id", new UUID(2, 4))
          .requireSuccess();
      assertThat(resigned.runWallet("balance", key, "--ledger", 5).getString("balance"))
          .isEqualTo("31");
    }
  }

  @Test
  void addedLiquidityIsReportedOnlyOnceTheLedgerHasBookedIt(@TempDir Path parent) throws Exception {
    try (TestCluster paused = startCluster(parent)) {
      Path accountKey =
          paused.processes.getNode(0).getFiles().getKeyFile().resolveSibling("account.key");
      // The new account has posted nothing, so it can release only what it adds.
      runOperator(paused, 0, "separate-key", "--account-key", accountKey).requireSuccess();
      Object[] options = {"--amount", 700, "--id", new UUID(4, 1)};
      for (int node = 0; node < 4; node++) {
        paused.processes.getNode(node).pauseProcess();
      }
      CommandRun unbooked = runOperator(paused, 0, "liquidity add --timeout 6s", options);
      for (int node = 0; node < 4; node++) {
        paused.processes.getNode(node).resumeProcess();
      }

      assertThat(unbooked.getString("status")).isEqualTo("unknown");
      runOperator(paused, 0, "liquidity add", options).requireSuccess();
      runOperator(paused, 0, "liquidity release --ledger 0", options).requireSuccess();
    }
  }

  @Test
  void releaseIdAppliesOnceAfterAKeyRotationOnALaterLedger(@TempDir Path parent) throws Exception {
    try (TestCluster rejoined = startLargerCluster(parent)) {
      Path accountKey =
          rejoined.processes.getNode(1).getFiles().getKeyFile().resolveSibling("account.key");
      Path rotatedKey = parent.resolve("rotated.key");
      Object[] options = {"--amount", 700, "--id", new UUID(3, 1)};
      runOperator(rejoined, 1, "separate-key", "--account-key", accountKey).requireSuccess();
      runOperator(rejoined, 1, "liquidity add", options).requireSuccess();
      runOperator(rejoined, 1, "liquidity release", options).requireSuccess();
      runOperator(rejoined, 1, "resign").requireSuccess();
      runOperator(rejoined, 1, "join", "--liquidity", 5_000_000, "--quorum-size", 3)
          .requireSuccess();
      runOperator(rejoined, 1, "liquidity release", "--amount", 30).requireSuccess();
      runOperator(rejoined, 1, "liquidity release", options).requireFailure("--ledger");
      rejoined
          .runWallet("rotate-key", accountKey, "--ledger", 5, "--output", rotatedKey)
          .requireSuccess();
      // With the ledger and the key of the first run, the repeat still finds it.
      runOperator(rejoined, 1, "liquidity release --ledger 1", options).requireSuccess();
      assertThat(rejoined.runWallet("balance", accountKey, "--ledger", 1).getString("balance"))
          .isEqualTo("700");
      assertThat(rejoined.getBalance(rotatedKey)).isEqualTo("30");

      runOperator(
              rejoined,
              1,
              "liquidity release",
              "--amount",
              700,
              "--id",
              new UUID(3, 1),
              "--account-key",
              rotatedKey)
          .requireFailure("--ledger");

      assertThat(rejoined.getBalance(rotatedKey)).isEqualTo("30");
    }
  }

  /** A ledger stores at most 32,768 rejections at once, so a file of more such rows cannot end. */
  @Test
  void successorSkipsAnImportedRow(@TempDir Path parent) throws Exception {
    try (TestCluster resigned = startLargerCluster(parent);
        NetworkClient client = resigned.openClient()) {
      Address customer = KeyFile.generateKey(1).getAddress();
      Path file =
          Files.writeString(parent.resolve("rows.csv"), "address,balance\n" + customer + ",30\n");
      runOperator(resigned, 1, "import", file).requireSuccess();
      int successor =
          (Integer) runOperator(resigned, 1, "resign").requireSuccess().getValue("operator");
      Path key = resigned.processes.getNode(successor).getFiles().getKeyFile();
      resigned.runWallet("deposit", key, "--ledger", 1, "--amount", 100).requireSuccess();

      assertThat(
              runOperator(resigned, successor, "import", file, "--ledger", 1)
                  .requireSuccess()
                  .getValue("already_imported"))
          .isEqualTo(1);

      Signer signer = ConfigFiles.readSigner(key, client.getNetwork().networkId());
      UUID id =
          UUID.nameUUIDFromBytes(
              ("enroll/" + customer.key() + "/0").getBytes(StandardCharsets.UTF_8));
      Optional<Result> outcome =
          client.findConfirmedOutcome(client.getWallet(1, signer).getAddress(), id).join();
      // This is the rejection that uses no quota.
      assertThat(outcome.orElseThrow())
          .isInstanceOfSatisfying(
              Result.Rejection.class,
              rejection -> assertThat(rejection.reason()).isEqualTo(Reason.ALREADY_OPEN));
    }
  }

  @Test
  void separateKeyMovesNothingToAKeyThatCannotBeRegistered() throws Exception {
    String balance = getAccountBalance(getNodeKey(1));
    for (int owner : List.of(3, 1)) {
      CommandRun run = runOperator(1, "separate-key", "--account-key", getNodeKey(owner));
      assertThat(getAccountBalance(getNodeKey(1))).isEqualTo(balance);
      run.requireFailure("is a key of operator=" + owner);
    }
  }

  @Test
  void importAcceptsARawKeyOnlyForAnOpenWallet() throws Exception {
    Path customer = directory.resolve("raw-customer.key");
    String key = cluster.runWallet("create", customer, "--ledger", 1).getString("public_key");
    String rows = "public_key,balance\n" + key + ",30\n";
    Path file =
        Files.writeString(
            directory.resolve("raw.csv"), rows + KeyFile.generateKey(1).getPublicKey() + ",40\n");
    runOperator(1, "import", file).requireFailure("raw.csv:3: public_key names no open wallet");
    assertThat(cluster.getBalance(customer)).isEqualTo("0");
    runOperator(1, "import", Files.writeString(file, rows)).requireSuccess();
    assertThat(cluster.getBalance(customer)).isEqualTo("30");
  }

  @Test
  void importAppliesNothingIfAHoldReservesItsFunds() throws Exception {
    Path hold = directory.resolve("operator-hold.key");
    Address customer = KeyFile.generateKey(1).getAddress();
    long balance = Long.parseLong(cluster.getBalance(getNodeKey(1)));
    Object[] terms = {
      "--to",
      cluster.runWallet("address", getNodeKey(1), "--ledger", 1).getString("address"),
      "--amount",
      10,
      "--expires-in",
      "1d",
      "--output",
      hold,
      "--ledger",
      1
    };
    cluster.runWallet("hold create", getNodeKey(1), terms).requireSuccess();
    Path file =
        Files.writeString(
            directory.resolve("held.csv"), "address,balance\n%s,%d\n".formatted(customer, balance));
    runOperator(1, "import", file, "--dry-run").requireFailure("nothing was imported");
    cluster.runWallet("hold release", hold).requireSuccess();
    runOperator(1, "import", file, "--dry-run").requireSuccess();
  }

  @Test
  void commandsWorkAfterARotationOfTheOperatorsWallet() throws Exception {
    Path rotatedKey = directory.resolve("rotated.key");
    cluster.runWallet("rotate-key", getNodeKey(2), "--output", rotatedKey).requireSuccess();
    long balance = Long.parseLong(cluster.getBalance(rotatedKey));
    Path customers =
        Files.writeString(
            directory.resolve("customers.csv"),
            "address,balance\n" + KeyFile.generateKey(2).getAddress() + ",30\n");

    runOperator(2, "liquidity release", "--amount", 100, "--account-key", rotatedKey)
        .requireSuccess();
    runOperator(2, "import", customers, "--account-key", rotatedKey).requireSuccess();
    assertThat(cluster.getBalance(rotatedKey)).isEqualTo(Long.toString(balance + 100 - 30));
    runOperator(2, "liquidity release", "--amount", 1).requireFailure("current signing key");
    runOperator(2, "import", customers).requireFailure("current signing key");
    runOperator(2, "import", customers, "--account-key", getNodeKey(3))
        .requireFailure("not a key of the operator's wallet");
    runOperator(2, "join", "--liquidity", 1).requireSuccess();
    cluster.runCluster("up").requireSuccess();
  }

  @Test
  void addressOverridesTheQueuedOrderOfAnInterruptedCommand() throws Exception {
    try (NetworkClient client = cluster.openClient()) {
      Signer account = ConfigFiles.readSigner(getNodeKey(1), client.getNetwork().networkId());
      OperatorRecord published =
          client.getChain().getAccount(account.getPublicKey()).join().operator();
      AccountOrder.Instruction mistyped =
          new AccountOrder.RegisterOperator(
              published.peerAddress(), cluster.processes.getNode(0).getUrl());
      UUID id = queueOrder(client, account, mistyped);

      runOperator(1, "address", "--api-url", published.apiUrl()).requireSuccess();

      client.getChain().sendOrder(id, account, mistyped, TestCluster.TIMEOUT).join();
      assertThat(client.getChain().getAccount(account.getPublicKey()).join().operator().apiUrl())
          .isEqualTo(published.apiUrl());
    }
  }

  /** Submits an order just after a block, and returns its id without waiting for the next. */
  private static UUID queueOrder(
      NetworkClient client, Signer account, AccountOrder.Instruction instruction) {
    long height = client.getChain().getAccount(account.getPublicKey()).join().chainHeight();
    client.getChain().getBlocks(height + 1, true).join();
    OrderRequest order =
        new OrderRequest(account.getPublicKey(), UUID.randomUUID(), height + 30, instruction);
    client
        .getChain()
        .submitTransaction(new Transaction.SubmitOrder(order, account.signRecord(order)))
        .join();
    return order.id();
  }

  @Test
  void clusterUpFollowsAChangedListener() throws Exception {
    ManagedProcess node = cluster.processes.getNode(3);
    String address = "127.0.0.1:" + PortReservations.reservePorts(directory, 1).getFirst();
    Path config = node.getFiles().getConfigFile();
    Files.writeString(
        config, Files.readString(config).replace(node.getUrl().replace("http://", ""), address));
    runOperator(3, "address", "--api-url", "http://" + address).requireSuccess();
    node.stopProcess();

    assertThat(
            cluster
                .runCluster("up", "--timeout", "2m")
                .requireSuccess()
                .getString("operators", 3, "url"))
        .isEqualTo("http://" + address);
  }

  @Test
  void joinRefusesAnInvalidQuorumSizeWithTheUsageCode() throws Exception {
    assertThat(
            runOperator(1, "join", "--liquidity", 1, "--quorum-size", 4)
                .requireFailure("3, 5 or 7")
                .exitCode())
        .isEqualTo(2);
  }

  @Test
  void separateKeySucceedsAfterTheQueuedOrderOfAnInterruptedRun(@TempDir Path parent)
      throws Exception {
    try (TestCluster separated = startCluster(parent);
        NetworkClient client = separated.openClient()) {
      ProcessFiles files = separated.processes.getNode(0).getFiles();
      Path accountKey = parent.resolve("account.key");
      List<Object> separation =
          List.of(
              "operator", "separate-key", "--dir", files.directory(), "--account-key", accountKey);
      separated.runJoined(separation).requireSuccess();
      Signer node = ConfigFiles.readSigner(files.getKeyFile(), client.getNetwork().networkId());
      Signer account = ConfigFiles.readSigner(accountKey, client.getNetwork().networkId());
      client
          .getChain()
          .sendOrder(account, new AccountOrder.Pay(node.getPublicKey(), 500), TestCluster.TIMEOUT)
          .join();
      queueOrder(client, node, new AccountOrder.Pay(account.getPublicKey(), 500));

      separated.runJoined(separation).requireSuccess();

      assertThat(client.getChain().getAccount(node.getPublicKey()).join().balance()).isZero();
    }
  }

  @Test
  void importRefusesAnEditedBalanceAfterSeparateKey(@TempDir Path parent) throws Exception {
    try (TestCluster separated = startCluster(parent)) {
      Path operator = separated.processes.getNode(0).getFiles().directory();
      Path accountKey = operator.resolve("account.key");
      String rowPrefix = "address,balance\n" + KeyFile.generateKey(0).getAddress();
      Path customers = Files.writeString(parent.resolve("customers.csv"), rowPrefix + ",30\n");
      List<Object> command = List.of("operator", "import", "--json", "--dir", operator, customers);
      separated.runJoined(command).requireSuccess();
      separated
          .runJoined(
              List.of("operator", "separate-key", "--dir", operator, "--account-key", accountKey))
          .requireSuccess();
      separated.runWallet("deposit", accountKey, "--ledger", 0, "--amount", 100).requireSuccess();
      // The account's wallet imports from the next epoch on, which a member's lost disk causes.
      ManagedProcess member = separated.processes.getNode(1);
      member.stopProcess();
      FileTrees.deleteTree(member.getFiles().getDataDirectory());
      member.startProcess();
      assertThat(
              TestCluster.waitUntil(() -> separated.runJoined(command), run -> run.exitCode() == 0)
                  .getValue("already_imported"))
          .isEqualTo(1);

      Files.writeString(customers, rowPrefix + ",31\n");

      separated.runJoined(command).requireFailure("imported with balance=30, not 31");
    }
  }

  @Test
  void joinFailsWhileTheLedgerIsVacated(@TempDir Path parent) throws Exception {
    try (TestCluster vacated = startCluster(parent);
        NetworkClient client = vacated.openClient()) {
      // Without a stake in its account, no member can succeed the operator.
      for (ManagedProcess member : vacated.processes.getNodes().subList(1, 4)) {
        Path key = member.getFiles().getKeyFile();
        vacated
            .runWallet(
                "deposit", key, "--amount", vacated.runWallet("account", key).getString("balance"))
            .requireSuccess();
      }
      ManagedProcess node = vacated.processes.getNode(0);
      AdminClient.findClient(node.getFiles().getDataDirectory()).requestResignation(0);
      TestCluster.waitUntil(
          () -> vacated.runCluster("status"),
          _ -> client.getChain().getRoute(0).join().ledger().vacancy() != null);

      vacated
          .runJoined(
              List.of("operator", "join", "--dir", node.getFiles().directory(), "--liquidity", 1))
          .requireFailure("ledger=0 is vacated");
    }
  }

  @Test
  void statusFailsWhileALedgerIsForming(@TempDir Path parent) throws Exception {
    try (TestCluster forming = startCluster(parent);
        NetworkClient client = forming.openClient()) {
      forming.processes.getNode(2).killProcess();
      forming.processes.getNode(3).killProcess();
      ManagedProcess node = forming.processes.getNode(0);
      Signer account =
          ConfigFiles.readSigner(node.getFiles().getKeyFile(), client.getNetwork().networkId());
      client
          .getChain()
          .sendOrder(account, new AccountOrder.OpenLedger(0, 0, 3, 0), TestCluster.TIMEOUT)
          .join();

      forming
          .runJoined(List.of("operator", "status", "--dir", node.getFiles().directory()))
          .requireFailure("ledger=4 is forming");
    }
  }
}
