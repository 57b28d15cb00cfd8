package org.tarnwell.lab.network;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.ClusterAddresses;
import org.tarnwell.cli.cluster.ClusterBuilder;
import org.tarnwell.cli.cluster.ClusterGenesis;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.LaunchOptions;
import org.tarnwell.cli.cluster.LedgerSpec;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.cli.cluster.ProcessFiles;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.server.GenesisFiles;
import org.tarnwell.server.storage.DurableFiles;
import org.tarnwell.settlement.Genesis;
import org.tarnwell.settlement.GenesisAccount;

/**
 * The files that every host and load shard of a network reads: a cluster directory and a manifest.
 * The wallets' public keys are derived from the seed, which is faster than copying them to hundreds
 * of machines.
 */
public record SharedFiles(LocalCluster cluster, WalletDirectory wallets, long genesisSupply) {
  /** The chain accounts that spam_chain pays from. */
  public static final int SPAM_ACCOUNT_COUNT = 256;

  private static final long SPAM_ACCOUNT_BALANCE = 1_000_000_000;
  private static final String MANIFEST_FILE = "lab.json";

  /** genesis describes every workload key that the network's first state depends on. */
  public record Manifest(int version, String genesis, long genesisSupply) {
    private static final int VERSION = 1;
  }

  /** Fills an empty directory. Without addresses it takes free loopback ports. */
  public static SharedFiles createFiles(
      Workload workload,
      NetworkPlan plan,
      Path directory,
      @Nullable ClusterAddresses addresses,
      LaunchOptions launch)
      throws IOException {
    Workload.NetworkSpec network = workload.network();
    Seeds seeds = new Seeds(workload.seed());
    List<List<Integer>> quorums = plan.quorums();
    WalletDirectory wallets = WalletDirectory.deriveKeys(seeds, WalletLayout.createLayout(network));
    List<LedgerSpec> ledgers =
        IntStream.range(0, network.operators())
            .mapToObj(
                ledger ->
                    createLedgerSpec(
                        network,
                        listWallets(wallets.getLayout(), ledger).mapToObj(wallets::getKey),
                        quorums.get(ledger)))
            .toList();
    List<GenesisAccount> spamAccounts =
        IntStream.range(0, SPAM_ACCOUNT_COUNT)
            .mapToObj(index -> Ed25519.SCHEME.deriveKeyPair(seeds.deriveSpamSeed(index)))
            .map(keyPair -> new GenesisAccount(keyPair.getPublicKey(), SPAM_ACCOUNT_BALANCE))
            .toList();
    ClusterSpec spec =
        new ClusterSpec(
            ledgers,
            network.blockIntervalMs(),
            network.blockCapacity(),
            ClusterSpec.DEFAULT_STAKE_AMOUNT,
            spamAccounts,
            workload.seed(),
            network.silenceBlocks(),
            plan.capacity());
    ClusterBuilder builder = new ClusterBuilder(spec).setLaunchOptions(launch);
    LocalCluster cluster =
        (addresses == null ? builder : builder.setAddresses(addresses)).buildCluster(directory);
    long genesisSupply =
        network.wallets() * network.initialBalance()
            + ledgers.stream().mapToLong(LedgerSpec::liquidity).sum()
            + network.operators() * (spec.stakeAmount() + spec.getOperatorAccountBalance())
            + SPAM_ACCOUNT_COUNT * SPAM_ACCOUNT_BALANCE;
    Files.write(
        directory.resolve(MANIFEST_FILE),
        Json.writeValue(new Manifest(Manifest.VERSION, describeGenesis(workload), genesisSupply)));
    return new SharedFiles(cluster, wallets, genesisSupply);
  }

  /** Opens a prepared directory, and derives the public keys of all wallets. */
  public static SharedFiles openFiles(Workload workload, Path directory) throws IOException {
    Manifest manifest = readManifest(workload, directory);
    return new SharedFiles(
        LocalCluster.openCluster(directory),
        WalletDirectory.deriveKeys(
            new Seeds(workload.seed()), WalletLayout.createLayout(workload.network())),
        manifest.genesisSupply());
  }

  /** Refuses a workload that describes another network. */
  private static Manifest readManifest(Workload workload, Path directory) throws IOException {
    if (!Files.exists(directory.resolve(MANIFEST_FILE))) {
      throw new IOException(
          directory + " has no " + MANIFEST_FILE + "; create it with tarnwell-lab prepare");
    }
    Manifest manifest =
        Json.readValue(Manifest.class, Files.readAllBytes(directory.resolve(MANIFEST_FILE)));
    if (manifest.version() != Manifest.VERSION
        || !manifest.genesis().equals(describeGenesis(workload))) {
      throw new IOException(
          "%s was prepared in version %d for %s, but the workload has %s"
              .formatted(
                  directory, manifest.version(), manifest.genesis(), describeGenesis(workload)));
    }
    return manifest;
  }

  /** Deletes the nodes' genesis updates, which are large and which each host can derive. */
  public void deleteGenesisUpdates() throws IOException {
    for (ManagedProcess node : cluster.getNodes()) {
      GenesisFiles.deleteFiles(node.getFiles().getDataDirectory());
    }
  }

  /** Returns the chain for a negative index. */
  public static ManagedProcess getProcess(LocalCluster cluster, int index) {
    return index < 0 ? cluster.getChain() : cluster.getNode(index);
  }

  /**
   * Makes directory a cluster that holds the given processes of sharedDirectory. It keeps any that
   * it holds already.
   */
  public static LocalCluster installProcesses(
      Workload workload, Path sharedDirectory, List<Integer> indexes, Path directory)
      throws IOException {
    readManifest(workload, sharedDirectory);
    LocalCluster cluster = LocalCluster.openCluster(sharedDirectory);
    Files.createDirectories(directory);
    for (String name : List.of(LocalCluster.NETWORK_FILE, LocalCluster.MANIFEST_FILE)) {
      DurableFiles.syncPath(
          Files.copy(
              cluster.getDirectory().resolve(name),
              directory.resolve(name),
              StandardCopyOption.REPLACE_EXISTING));
    }
    LocalCluster installed = LocalCluster.openCluster(directory);
    for (int index : indexes) {
      Path target = getProcess(installed, index).getFiles().directory();
      if (!Files.exists(target)) {
        ProcessFiles partial =
            new ProcessFiles(target.resolveSibling(target.getFileName() + ".partial"));
        FileTrees.deleteTree(partial.directory());
        installProcess(workload, cluster, index, partial);
        FileTrees.syncTree(partial.directory());
        Files.move(partial.directory(), target);
        DurableFiles.syncParent(target);
      }
    }
    return installed;
  }

  private static void installProcess(
      Workload workload, LocalCluster cluster, int index, ProcessFiles target) throws IOException {
    ProcessFiles source = getProcess(cluster, index).getFiles();
    Files.createDirectories(target.getDataDirectory());
    for (Path file :
        FileTrees.listTree(source.directory()).stream().filter(Files::isRegularFile).toList()) {
      // A copy between machines may have lost the mode that key files need.
      Files.setPosixFilePermissions(
          Files.copy(file, target.directory().resolve(file.getFileName())),
          PosixFilePermissions.fromString("rw-------"));
    }
    Workload.NetworkSpec network = workload.network();
    WalletLayout layout = WalletLayout.createLayout(network);
    Seeds seeds = new Seeds(workload.seed());
    Genesis genesis =
        Json.readValue(
            Genesis.class,
            Files.readAllBytes(
                cluster.getChain().getFiles().directory().resolve(ClusterBuilder.GENESIS_FILE)));
    for (int ledger = 0; ledger < genesis.ledgers().size(); ledger++) {
      List<Integer> members =
          genesis.ledgers().get(ledger).members().stream().map(Seat::operator).toList();
      if (ledger == index || members.contains(index)) {
        GenesisFiles.writeUpdates(
            target.getDataDirectory(),
            ledger,
            ClusterGenesis.createUpdates(
                ledger,
                createLedgerSpec(
                    network,
                    listWallets(layout, ledger)
                        .parallel()
                        .mapToObj(wallet -> WalletDirectory.deriveKey(seeds, wallet)),
                    members),
                genesis.operators().get(ledger).key(),
                workload.seed()));
      }
    }
  }

  private static IntStream listWallets(WalletLayout layout, int ledger) {
    return IntStream.range(layout.getFirstWallet(ledger), layout.getFirstWallet(ledger + 1));
  }

  public static LedgerSpec createLedgerSpec(
      Workload.NetworkSpec network, Stream<PublicKey> walletKeys, List<Integer> members) {
    List<Entry.OpeningBalance> balances =
        walletKeys.map(key -> new Entry.OpeningBalance(key, network.initialBalance())).toList();
    long liquidity =
        Math.round(network.liquidityPercent() / 100 * balances.size() * network.initialBalance());
    return new LedgerSpec(
        members, balances, 0, liquidity, network.fee(), 0, WalletDirectory.RECOVERY_KEY);
  }

  /** Omits round_trip_ms, which may change between runs on one network. */
  private static String describeGenesis(Workload workload) {
    return "seed="
        + workload.seed()
        + " "
        + workload.network().toString().replaceFirst("roundTripMs=[^,]*, ", "");
  }
}
