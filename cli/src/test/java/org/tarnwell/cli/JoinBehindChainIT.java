package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.PortReservations;
import org.tarnwell.cli.common.AdminClient;
import org.tarnwell.cli.common.JsonFiles;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.AccountAddress;

/** {@code operator join} with a node that has not read the chain. */
class JoinBehindChainIT {
  private static final long BALANCE = 5_000_000_000L;

  @Test
  void joinPostsNothingUntilTheNodeHasReadTheChain(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path parent) throws Exception {
    try (TestCluster cluster =
            TestCluster.startCluster(
                parent, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(2000));
        NetworkClient client = cluster.openClient()) {
      Path directory = parent.resolve("operator");
      List<String> addresses =
          PortReservations.reservePorts(parent, 3).stream()
              .map(port -> "127.0.0.1:" + port)
              .toList();
      cluster
          .runJoined(
              List.of("operator", "init", "--dir", directory),
              "--network=" + cluster.processes.getNetworkFile(),
              "--peer-address=" + addresses.get(0),
              "--api-url=http://" + addresses.get(1))
          .requireSuccess();
      Path accountKey = directory.resolve("account.key");
      PublicKey account = KeyFiles.readPublicPart(accountKey).publicKey();
      cluster
          .runCluster("fund", "--account", new AccountAddress(account), "--amount", BALANCE)
          .requireSuccess();
      List<Object> join =
          List.of(
              "operator",
              "join",
              "--dir=" + directory,
              "--account-key=" + accountKey,
              "--liquidity=5000000",
              "--quorum-size=3");

      // Only the node reads the chain_url of a closed port, so it stays at height 0.
      Path networkFile = directory.resolve("network.json");
      String network = Files.readString(networkFile);
      Files.writeString(
          networkFile,
          network.replace(
              JsonFiles.readNetwork(networkFile).chainUrl(), "http://" + addresses.get(2)));
      Process node = startNode(directory);
      try {
        waitForNode(directory);
        Files.writeString(networkFile, network);
        CommandRun refused = cluster.runJoined(join, "--timeout=10s");
        assertThat(client.getChain().getAccount(account).join().balance()).isEqualTo(BALANCE);
        refused.requireFailure("has read the chain to height=0");

        node.destroyForcibly().waitFor();
        node = startNode(directory);
        waitForNode(directory);
        cluster.runJoined(join).requireSuccess();
      } finally {
        node.destroyForcibly().waitFor();
      }
    }
  }

  private static Process startNode(Path directory) throws Exception {
    return CommandRun.createBuilder(Map.of(), "node", "--config", directory.resolve("config.json"))
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("process.log").toFile())
        .start();
  }

  private static void waitForNode(Path directory) throws Exception {
    Instant deadline = Instant.now().plus(TestCluster.TIMEOUT);
    while (AdminClient.findClient(directory.resolve("data")) == null) {
      assertThat(Instant.now()).as("the node's start").isBefore(deadline);
      Thread.sleep(100);
    }
  }
}
