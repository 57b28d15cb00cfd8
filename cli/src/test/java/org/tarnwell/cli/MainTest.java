package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.cli.CommandRun.runMain;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.cli.cluster.ClusterGenesis;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.wallet.Address;

/** Argument errors, which need no network. */
class MainTest {
  private static final String ADDRESS =
      new Address(0, PublicKey.parseHex("1a".repeat(32))).toString();

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "--amount=0, at least 1",
    "--amount=-5, whole number",
    "--amount=1.5, whole number",
    "--amount=1e3, whole number",
    "--amount=٣, whole number",
    "--amount=9223372036854775808, exceeds the maximum",
    "--id=1-2-3-4-5, not a UUID",
    "--timeout=10, not a duration",
    "--timeout=0s, not a duration",
    "--memo=text, --to and --amount",
    "--request=https://shop.invalid, tarnwell:ADDRESS"
  })
  void refusesInvalidValue(String option, String expectedMessage) {
    CommandRun run =
        runMain("wallet", "pay", "--network", "n", "--key", "k", "--to", ADDRESS, option)
            .requireFailure(expectedMessage);
    assertThat(run.exitCode()).isEqualTo(2);
    assertThat(run.output()).isEmpty();
  }

  @Test
  void namesTheOptionForAPaymentRequestGivenAsAnAddress() {
    runMain("wallet", "pay", "--network", "n", "--key", "k", "--to", "tarnwell:" + ADDRESS)
        .requireFailure("Give it as --request");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "demo",
        "audit",
        "node",
        "chain",
        "chain backup",
        "chain restore",
        "genesis",
        "receipt verify",
        "cluster up",
        "cluster status",
        "cluster fund",
        "cluster down",
        "wallet create",
        "wallet open",
        "wallet address",
        "wallet pay",
        "wallet status",
        "wallet balance",
        "wallet history",
        "wallet account",
        "wallet deposit",
        "wallet withdraw",
        "wallet pay-batch",
        "wallet request",
        "wallet wait",
        "wallet refund",
        "wallet keys",
        "wallet view-key add",
        "wallet view-key revoke",
        "wallet recovery-key",
        "wallet rotate-key",
        "wallet passphrase",
        "wallet token",
        "ledgers list",
        "operator init",
        "operator join",
        "operator status",
        "operator import",
        "operator liquidity add",
        "operator liquidity release",
        "operator address",
        "operator separate-key",
        "operator backup",
        "operator restore",
        "operator salvage",
        "chain status",
        "chain declare-lost",
        "chain declare-base",
        "chain approve-repair",
        "chain waive-repair",
        "operator resign"
      })
  void everyCommandHasHelpAndJsonAndIsDocumented(String command) throws IOException {
    assertThat(runMain((Object[]) (command + " --help").split(" ")).requireSuccess().output())
        .contains("tarnwell " + command, "--json");
    assertThat(Files.readString(CommandRun.ROOT.resolve("docs/cli.md"))).contains("`" + command);
  }

  @Test
  void clusterUpLeavesOtherDirectoriesAlone() throws IOException {
    Path file = Files.writeString(directory.resolve("notes.txt"), "text");
    runMain("cluster", "up", "--dir", directory.toString()).requireFailure("neither empty");
    runMain("cluster", "up", "--dir", directory.resolve("new").toString(), "--operators", "5")
        .requireFailure("--operators 5");
    runMain("cluster", "status", "--dir", directory.toString()).requireFailure("holds no cluster");
    assertThat(FileTrees.listTree(directory)).containsExactly(directory, file);
  }

  @ParameterizedTest
  @CsvSource({
    "0.0.0.0:7400, http://node.invalid, wildcard",
    "[::]:7400, http://node.invalid, wildcard",
    "node.invalid:7400, http://0.0.0.0:7401, wildcard",
    "node.invalid:7400, https://node.invalid, go together",
    "node.invalid, http://node.invalid, HOST:PORT",
    "node.invalid:7400, http://node.invalid/path, HOST[:PORT]"
  })
  void initRefusesAddressThatNobodyCanReach(
      String peerAddress, String apiUrl, String expectedMessage) throws IOException {
    assertThat(runInit(peerAddress, apiUrl).requireFailure(expectedMessage).exitCode())
        .isEqualTo(2);
    assertThat(directory.resolve("operator")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "operator address --api-url=node.invalid | HOST[:PORT]",
        "operator join --liquidity=1 --peer-address=0.0.0.0:1 | wildcard",
        "operator address --api-url=https://node.invalid:6000 | browsers",
        "genesis --chain-host=c.invalid:10080 --operator-hosts=a.invalid | browsers",
        "genesis --chain-host=c.invalid --operator-hosts=a.invalid:5999 | browsers",
        "cluster up --quorum-size=4 | 3, 5 or 7",
        "genesis --chain-host=c.invalid --operator-hosts=a.invalid | must be within",
        "genesis --chain-host=c.invalid --operator-hosts=a.invalid,a.invalid | shares a port",
        "genesis --chain-host=c.invalid --operator-hosts=a.invalid.,a.invalid | shares a port",
        "genesis --chain-host=c_1.invalid --operator-hosts=a.invalid | underscore"
      })
  void invalidOperatorArgumentsExitWithTheUsageCode(String command, String expectedMessage) {
    CommandRun run =
        runMain(
            Stream.concat(Stream.of(command.split(" ")), Stream.of("--dir", directory)).toArray());
    assertThat(run.requireFailure(expectedMessage).exitCode()).isEqualTo(2);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void initAcceptsHostWithUnderscore() throws IOException {
    runInit("node_1.invalid:7400", "http://node_1.invalid:7401").requireSuccess();
    assertThat(directory.resolve("operator/config.json"))
        .content()
        .contains("127.0.0.1:7400", "127.0.0.1:7401");
  }

  private CommandRun runInit(String peerAddress, String apiUrl) throws IOException {
    Path network =
        Files.write(
            directory.resolve("network.json"),
            Json.writeValue(
                ClusterGenesis.createGenesis(ClusterSpec.createSpec(4, 3), Ed25519.SCHEME)
                    .network()));
    return runMain(
        "operator",
        "init",
        "--dir",
        directory.resolve("operator"),
        "--network",
        network,
        "--peer-address",
        peerAddress,
        "--api-url",
        apiUrl);
  }

  @ParameterizedTest
  @CsvSource({
    "--account=8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c, no checksum",
    "--account=twa1qz9g3c7awsylr90a2tdj6096t4ev5ecfhuweggsm7d6gsqd5pah4cqqqqqq, --account",
    "--raw-account=0000000000000000000000000000000000000000000000000000000000000000, --raw-account",
    "--raw-account=0200000000000000000000000000000000000000000000000000000000000000, --raw-account"
  })
  void withdrawRefusesAccountThatMayBeMistyped(String option, String expectedMessage) {
    CommandRun run = runMain("wallet", "withdraw", "--network=n", "--key=k", "--amount=1", option);
    assertThat(run.requireFailure(expectedMessage).exitCode()).isEqualTo(2);
  }

  @Test
  void errorsHaveNoControlCharacters() {
    String text = "a\u001b\u009b\u202e";
    assertThat(runMain("wallet", "pay", "--amount", text).errors())
        .contains("a\\u001b\\u009b\\u202e");
    assertThat(runMain("wallet", "balance", "--network=n", "--key", "a\u001b").errors())
        .contains("a\\u001b");
  }

  @Test
  void namesMissingFile() {
    Path key = directory.resolve("absent.key");
    runMain("wallet", "balance", "--network", "n", "--key", key.toString())
        .requireFailure(key + " does not exist");
  }
}
