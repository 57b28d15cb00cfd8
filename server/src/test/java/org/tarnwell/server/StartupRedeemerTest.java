package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.server.testing.Polling.waitUntil;

import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.SignedFact;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.chain.SignedAccusation;
import org.tarnwell.protocol.chain.StakeRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.replication.host.NodeFactory;
import org.tarnwell.server.runtime.ConfigFiles;
import org.tarnwell.server.testing.LoopThread;

class StartupRedeemerTest {
  /** The factory blocks the start, as the conversion of a large store does. */
  @Test
  void nodeRedeemsASeizedStakeBeforeItsStartEnds(@TempDir Path directory) throws Exception {
    try (ServerFixture fixture = new ServerFixture(directory, 200)) {
      seizeStake(fixture, directory);

      NodeFactory factory =
          (settings, store, host) -> {
            waitUntil(
                "the stake is redeemed",
                () ->
                    getAccount(fixture).stakes().getFirst().status()
                        == StakeRecord.Status.REDEEMED);
            return new StubNode(settings, store, host);
          };
      try (LoopThread _ =
          new LoopThread(
              runLoop ->
                  new NodeServer(directory.resolve("node.json"), factory)
                      .serveNode(runLoop, LoopThread::rethrowFailure))) {
        assertThat(getAccount(fixture).stakes())
            .map(StakeRecord::status)
            .containsExactly(StakeRecord.Status.REDEEMED);
      }
    }
  }

  /** The node stays below the tip, as one with an empty store does on a long chain. */
  @Test
  void startedNodeRedeemsASeizedStakeBeforeItHasReadTheChain(@TempDir Path directory)
      throws Exception {
    try (ServerFixture fixture = new ServerFixture(directory, 1000)) {
      fixture.startNode();
      fixture.node.ignoresBlocks = true;
      seizeStake(fixture, directory);

      waitUntil(
          "the stake is redeemed",
          () ->
              getAccount(fixture).stakes().stream()
                  .anyMatch(stake -> stake.status() == StakeRecord.Status.REDEEMED));
      assertThat(fixture.node.blocks).isEmpty();
    }
  }

  /** The event blocks the loop, as a full write buffer does while the disk hangs. */
  @Test
  void nodeRedeemsASeizedStakeWhileItsLoopIsBlocked(@TempDir Path directory) throws Exception {
    try (ServerFixture fixture = new ServerFixture(directory, 1000)) {
      startChain(fixture, directory);
      fixture.startNode();
      waitUntil("the node has read the chain", () -> fixture.node.blocks.size() > 1);
      Semaphore disk = new Semaphore(0);
      fixture.node.callHandler = (_, _) -> disk.acquireUninterruptibly();
      try (Socket socket = ServerFixture.openSocket(fixture.apiPort)) {
        socket
            .getOutputStream()
            .write("GET /v1/ledgers/7/head HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
        waitUntil("the loop is blocked", disk::hasQueuedThreads);

        waitUntil(
            "the stake is redeemed", () -> accuseOperator(fixture) == StakeRecord.Status.REDEEMED);
      } finally {
        disk.release();
      }
    }
  }

  /** Only a new JVM reads a hosts file. The chain listens on 127.0.0.1. */
  @ParameterizedTest
  @ValueSource(strings = {"tarnwell_chain", "two-addresses"})
  void redeemerReachesTheChainByAHostName(String host, @TempDir Path directory) throws Exception {
    try (ServerFixture fixture = new ServerFixture(directory, 1000)) {
      Path hostsFile =
          Files.writeString(
              directory.resolve("hosts"),
              "127.0.0.2 two-addresses\n127.0.0.1 two-addresses tarnwell_chain\n");
      Path networkFile =
          Files.writeString(
              directory.resolve("named.json"),
              Files.readString(directory.resolve("network.json")).replace("127.0.0.1", host));
      Process redeemer =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Djdk.net.hosts.file=" + hostsFile,
                  "-cp",
                  System.getProperty("java.class.path"),
                  RedeemerMain.class.getName(),
                  networkFile.toString(),
                  directory.resolve("node.key").toString())
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("redeemer.log").toFile())
              .start();
      try {
        seizeStake(fixture, directory);
        waitUntil(
            "the stake is redeemed",
            () -> getAccount(fixture).stakes().getFirst().status() == StakeRecord.Status.REDEEMED);
      } finally {
        redeemer.destroyForcibly().waitFor();
      }
    }
  }

  /** Runs a redeemer for a network file and a key file until its standard input ends. */
  static final class RedeemerMain {
    private RedeemerMain() {}

    public static void main(String[] arguments) throws IOException {
      NetworkDescriptor network =
          ConfigFiles.readJson(NetworkDescriptor.class, Path.of(arguments[0]));
      Signer signer = ConfigFiles.readSigner(Path.of(arguments[1]), network.networkId());
      try (StartupRedeemer _ = new StartupRedeemer(network, signer)) {
        System.in.readAllBytes();
      }
    }
  }

  /** Starts the chain with the node's key as that of operator 0. */
  private static void startChain(ServerFixture fixture, Path directory) throws Exception {
    Path genesisFile = directory.resolve("genesis.json");
    Files.writeString(
        genesisFile,
        Files.readString(genesisFile)
            .replace(
                createSigner(0).getPublicKey().toString(),
                fixture.accountSigner.getPublicKey().toString()));
    fixture.startChain();
  }

  private static void seizeStake(ServerFixture fixture, Path directory) throws Exception {
    startChain(fixture, directory);
    waitUntil(
        "the stake is seized",
        () ->
            EnumSet.of(StakeRecord.Status.SEIZED, StakeRecord.Status.REDEEMED)
                .contains(accuseOperator(fixture)));
  }

  /** Returns the status of the operator's stake before the accusation. */
  private static StakeRecord.Status accuseOperator(ServerFixture fixture) {
    ChainFact.Account account = getAccount(fixture);
    List<SignedAccusation> accusations =
        IntStream.rangeClosed(1, 3)
            .mapToObj(
                member ->
                    new Accusation(
                        0, 1, member, 0, Accusation.Kind.SILENCE, account.chainHeight() + 2))
            .map(
                accusation ->
                    new SignedAccusation(
                        accusation, createSigner(accusation.accuser()).signRecord(accusation)))
            .toList();
    sendRequest(
        fixture,
        "POST",
        "/v1/transactions",
        Encoding.encodeValue(Transaction.class, new Transaction.Accuse(accusations)));
    return account.stakes().getFirst().status();
  }

  private static ChainFact.Account getAccount(ServerFixture fixture) {
    byte[] body =
        sendRequest(
            fixture, "GET", "/v1/accounts/" + fixture.accountSigner.getPublicKey(), new byte[0]);
    return (ChainFact.Account) Encoding.decodeValue(SignedFact.class, body).fact();
  }

  private static byte[] sendRequest(
      ServerFixture fixture, String method, String path, byte[] body) {
    try {
      return fixture
          .sendRequest(
              fixture.chainPort,
              method,
              path,
              body,
              "Accept",
              ServerFixture.BINARY,
              "Content-Type",
              ServerFixture.BINARY)
          .body();
    } catch (Exception exception) {
      throw new IllegalStateException(exception);
    }
  }

  private static Signer createSigner(int operator) {
    return new Signer(
        Ed25519.SCHEME, ServerFixture.NETWORK, Hashing.hashBytes(new byte[operator]).getArray());
  }
}
