package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.wallet.AccountAddress;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.Suspicion;
import org.tarnwell.replication.message.ViewCertificate;
import org.tarnwell.server.peer.PeerTransport;
import org.tarnwell.server.runtime.CoreLoop;

/** Keys without stake send invalid signatures to the operator of ledger 0. */
class PeerFloodIT {
  private static final int KEY_COUNT = 32;
  private static final int FLOOD_BLOCKS = 8;

  /** Shorter than the flood, so that an operator that it silences is deposed within the test. */
  private static final int SILENCE_BLOCKS = 4;

  private static final int MESSAGES_PER_BURST = 100;
  private static final int BURST_INTERVAL_MS = 20;

  private static final PeerTransport.Listener IGNORING_LISTENER =
      new PeerTransport.Listener() {
        @Override
        public void onPeerMessage(int peer, PeerMessage message) {}

        @Override
        public void onPeerReset(int peer) {}
      };

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final CompletableFuture<Void> floodStart = new CompletableFuture<>();
  private volatile boolean stopping;

  @Test
  void floodFromUnstakedKeysDeposesNobody() throws Exception {
    try (TestCluster cluster =
            TestCluster.startCluster(
                directory,
                ClusterSpec.createSpec(4, 3)
                    .withBlockIntervalMs(3000)
                    .withSilenceBlocks(SILENCE_BLOCKS));
        NetworkClient client = cluster.openClient();
        PaymentLoad load = new PaymentLoad(cluster);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      List<Signer> signers = registerKeys(cluster, client);
      ChainFact.Route route = client.getChain().getRoute(0).join();
      PeerMessage message = createForgedAnnouncement(signers.getFirst(), route.epochs().getFirst());
      Verifier verifier = new Verifier(Ed25519.SCHEME, client.getNetwork().networkId());
      CompletableFuture<Integer> flood =
          CompletableFuture.supplyAsync(
              () -> runFlood(signers, verifier, route.operators().getFirst(), message), executor);
      try {
        // Creating the transports takes CPU time, which must not shorten the flood.
        CompletableFuture.anyOf(floodStart, flood).join();
        long startHeight = client.getChain().getRoute(0).join().chainHeight();
        for (int index = 1; index <= FLOOD_BLOCKS; index++) {
          client.getChain().getBlocks(startHeight + index, true).join();
        }
      } finally {
        stopping = true;
      }
      assertThat(flood.get()).as("keys that connected").isEqualTo(KEY_COUNT);
      assertThat(TestCluster.listBlocks(client))
          .flatMap(Block::stakeEvents)
          .noneMatch(event -> event.kind() == StakeEvent.Kind.SEIZED);
      assertThat(client.getChain().getRoute(0).join().ledger().currentEpoch()).isEqualTo(1);
      load.verifyHistories();
    }
  }

  /** Registration burns a fee. The funded keys double with each block. */
  private static List<Signer> registerKeys(TestCluster cluster, NetworkClient client)
      throws Exception {
    long fee = client.getChain().getSummary().join().parameters().registrationFee();
    Hash network = client.getNetwork().networkId();
    List<Signer> signers =
        Stream.generate(() -> new Signer(Ed25519.SCHEME, network, KeyFiles.generateSeed()))
            .limit(KEY_COUNT)
            .toList();
    cluster
        .runCluster(
            "fund",
            "--account",
            new AccountAddress(signers.getFirst().getPublicKey()),
            "--amount",
            KEY_COUNT * fee)
        .requireSuccess();
    for (int fundedCount = 1; fundedCount < KEY_COUNT; fundedCount *= 2) {
      int offset = fundedCount;
      sendOrders(
          client,
          signers.subList(0, fundedCount),
          index ->
              new AccountOrder.Pay(
                  signers.get(offset + index).getPublicKey(), fee * KEY_COUNT / (2 * offset)));
    }
    sendOrders(
        client,
        signers,
        _ -> new AccountOrder.RegisterOperator("127.0.0.1:1", "http://127.0.0.1:1"));
    return signers;
  }

  private static void sendOrders(
      NetworkClient client,
      List<Signer> signers,
      IntFunction<AccountOrder.Instruction> createOrder) {
    IntStream.range(0, signers.size())
        .mapToObj(
            index ->
                client
                    .getChain()
                    .sendOrder(signers.get(index), createOrder.apply(index), TestCluster.TIMEOUT))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Each announcement costs its recipient a failed signature check. */
  private static PeerMessage createForgedAnnouncement(Signer signer, EpochRecord epoch) {
    Signature signature = signer.signRecord(new Suspicion(0, epoch.epoch(), 1000));
    List<Suspicion.Signed> suspicions =
        epoch.listMembers().stream()
            .limit(epoch.getThresholds().majority())
            .map(member -> new Suspicion.Signed(member, 1000, signature))
            .toList();
    return new PeerMessage.Announce(0, new ViewCertificate(epoch.epoch(), 1000, suspicions), null);
  }

  /** Keeps each key's connection full until stopping, and returns how many keys ever connected. */
  private int runFlood(
      List<Signer> signers, Verifier verifier, OperatorRecord target, PeerMessage message) {
    Set<PeerTransport> connected = new HashSet<>();
    try (CoreLoop loop = new CoreLoop()) {
      for (Signer signer : signers) {
        PeerTransport transport = new PeerTransport(loop, 0, signer, verifier, IGNORING_LISTENER);
        transport.updatePeer(target);
        repeatUntilStopping(
            loop,
            () -> {
              for (int index = 0; index < MESSAGES_PER_BURST; index++) {
                transport.sendMessage(target.id(), message);
              }
              if (transport.getStatistics().connectedPeers() > 0) {
                connected.add(transport);
              }
            });
      }
      floodStart.complete(null);
      assertThat(loop.runUntilStopped()).isNull();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return connected.size();
  }

  private void repeatUntilStopping(CoreLoop loop, Runnable task) {
    if (stopping) {
      loop.stopLoop();
    } else {
      task.run();
      loop.runAfter(
          BURST_INTERVAL_MS, TimeUnit.MILLISECONDS, () -> repeatUntilStopping(loop, task));
    }
  }
}
