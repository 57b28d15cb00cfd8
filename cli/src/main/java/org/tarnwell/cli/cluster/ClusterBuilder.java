package org.tarnwell.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.ChainServer;
import org.tarnwell.server.GenesisFiles;
import org.tarnwell.server.config.ChainConfig;
import org.tarnwell.server.config.NodeConfig;
import org.tarnwell.server.config.ResourceLimits;

/**
 * Writes the keys, configuration and genesis data of a new cluster. It leaves no process running.
 */
public final class ClusterBuilder {
  public static final String GENESIS_FILE = "genesis.json";

  /** Fewer nodes start sooner without the AOT training run, and need no update period. */
  private static final int MIN_LARGE_OPERATOR_COUNT = 48;

  private static final int UPDATES_PER_CORE_SECOND = 50;

  /** All wallets of a test cluster share a few addresses, so only the node's own limits apply. */
  private static final int CALLS_PER_SECOND_PER_ADDRESS = 1_000_000;

  private final ClusterSpec spec;
  private LaunchOptions launch = LaunchOptions.DEFAULT;
  private @Nullable ClusterAddresses addresses;

  public ClusterBuilder(ClusterSpec spec) {
    this.spec = spec;
  }

  public ClusterBuilder setLaunchOptions(LaunchOptions options) {
    launch = options;
    return this;
  }

  /**
   * Replaces the default of free loopback ports. For several hosts, copy the directory (without the
   * other hosts' nodes) and start each node on its own host.
   */
  public ClusterBuilder setAddresses(ClusterAddresses explicitAddresses) {
    addresses = explicitAddresses;
    return this;
  }

  /** Fills directory, which must be absent or empty. */
  public LocalCluster buildCluster(Path directory) throws IOException {
    Files.createDirectories(directory);
    try (Stream<Path> children = Files.list(directory)) {
      if (children.findAny().isPresent()) {
        throw new IOException(
            directory
                + " is neither empty nor a complete cluster. Choose an empty or new directory.");
      }
    }
    ClusterAddresses assigned =
        addresses != null
            ? addresses
            : ClusterAddresses.reserveLoopback(directory, spec.getOperatorCount());
    ClusterGenesis genesis = ClusterGenesis.createGenesis(spec, Ed25519.SCHEME, assigned);
    Files.writeString(
        directory.resolve(LocalCluster.NETWORK_FILE), Json.writeIndented(genesis.network()));
    KeyFiles.writeKeyFile(
        directory.resolve(LocalCluster.AUDITOR_KEY_FILE),
        genesis.keys().auditorSeed().getArray(),
        null);
    writeChain(LocalCluster.getChainFiles(directory), genesis, assigned);
    runInParallel(
        index -> writeNode(LocalCluster.getNodeFiles(directory, index), index, genesis, assigned));
    linkGenesisFiles(directory, genesis);

    List<Integer> hostedWalletCounts =
        IntStream.range(0, spec.getOperatorCount())
            .mapToObj(
                index ->
                    genesis.listHostedLedgers(index).stream().mapToInt(this::getWalletCount).sum())
            .toList();
    int largestWalletCount =
        IntStream.range(0, spec.getOperatorCount()).map(this::getWalletCount).max().orElseThrow();
    Files.writeString(
        directory.resolve(LocalCluster.MANIFEST_FILE),
        Json.writeIndented(
            new ClusterManifest(
                ClusterManifest.VERSION,
                assigned,
                launch,
                hostedWalletCounts,
                largestWalletCount)));
    FileTrees.syncTree(directory);
    return LocalCluster.openCluster(directory);
  }

  private int getWalletCount(int ledger) {
    return spec.ledgers().get(ledger).wallets().size();
  }

  private static void writeChain(
      ProcessFiles files, ClusterGenesis genesis, ClusterAddresses assigned) throws IOException {
    ChainServer.markNewNetwork(files.getDataDirectory());
    if (assigned.chain().startsWith(ClusterAddresses.LOOPBACK_HOST + ":")) {
      ChainServer.openRegistration(files.getDataDirectory());
    }
    KeyFiles.writeKeyFile(files.getKeyFile(), genesis.keys().chainSeed().getArray(), null);
    Files.write(files.directory().resolve(GENESIS_FILE), Json.writeValue(genesis.genesis()));
    Files.writeString(
        files.getConfigFile(),
        Json.writeIndented(
            new ChainConfig(
                ChainConfig.VERSION,
                GENESIS_FILE,
                ProcessFiles.KEY_FILE,
                ProcessFiles.DATA_DIRECTORY,
                assigned.chain())));
  }

  private static ResourceLimits chooseLimits(ClusterAddresses assigned) {
    // The handoff to socket threads pays only on cores that would otherwise be idle.
    int nodeCount = assigned.getMaxNodesPerHost();
    boolean hasSpareCores =
        JvmCommand.hasSpareCores(nodeCount, Runtime.getRuntime().availableProcessors());
    Integer peerThreads = nodeCount > 1 ? Integer.valueOf(hasSpareCores ? 1 : 0) : null;
    return new ResourceLimits(
        null, null, CALLS_PER_SECOND_PER_ADDRESS, null, null, null, null, null, peerThreads);
  }

  private static void writeNode(
      ProcessFiles files, int index, ClusterGenesis genesis, ClusterAddresses assigned)
      throws IOException {
    ClusterAddresses.NodeAddresses node = assigned.nodes().get(index);
    Files.createDirectories(files.getDataDirectory());
    KeyFiles.writeKeyFile(
        files.getKeyFile(), genesis.keys().operatorSeeds().get(index).getArray(), index);
    files.createAdminToken();
    Files.writeString(
        files.getConfigFile(),
        Json.writeIndented(
            new NodeConfig(
                NodeConfig.VERSION,
                "../../" + LocalCluster.NETWORK_FILE,
                ProcessFiles.KEY_FILE,
                ProcessFiles.DATA_DIRECTORY,
                node.peer(),
                node.api(),
                node.admin(),
                ProcessFiles.ADMIN_TOKEN_FILE,
                null,
                chooseLimits(assigned),
                chooseUpdatePeriodMs(assigned))));
  }

  /**
   * Returns the period that gives each core of a dense host the same number of updates, or null.
   */
  private static @Nullable Integer chooseUpdatePeriodMs(ClusterAddresses assigned) {
    int nodeCount = assigned.getMaxNodesPerHost();
    int coreCount = Runtime.getRuntime().availableProcessors();
    if (nodeCount < MIN_LARGE_OPERATOR_COUNT || nodeCount < 2 * coreCount) {
      return null;
    }
    return Math.min(
        NodeConfig.MAX_UPDATE_PERIOD_MS, 1000 * nodeCount / (UPDATES_PER_CORE_SECOND * coreCount));
  }

  /**
   * Encodes each ledger once, and hard-links its files into the data directory of every replica.
   */
  private void linkGenesisFiles(Path directory, ClusterGenesis genesis) throws IOException {
    Path staging = directory.resolve("staging");
    runInParallel(
        ledger -> {
          Path source = Files.createDirectories(staging.resolve(Integer.toString(ledger)));
          GenesisFiles.writeUpdates(source, ledger, genesis.updates().get(ledger));
          List<Integer> replicas = new ArrayList<>(spec.ledgers().get(ledger).members());
          replicas.add(ledger);
          for (int replica : replicas) {
            FileTrees.linkTree(
                source, LocalCluster.getNodeFiles(directory, replica).getDataDirectory());
          }
        });
    FileTrees.deleteTree(staging);
  }

  private void runInParallel(IndexedTask task) throws IOException {
    try {
      IntStream.range(0, spec.getOperatorCount())
          .parallel()
          .forEach(
              index -> {
                try {
                  task.runTask(index);
                } catch (IOException exception) {
                  throw new UncheckedIOException(exception);
                }
              });
    } catch (UncheckedIOException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
  }

  private interface IndexedTask {
    void runTask(int index) throws IOException;
  }
}
