package org.tarnwell.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.InvalidUpdateException;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.Batch;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.replication.host.NodeFactory;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.replication.log.GenesisImport;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.IndexMigration;
import org.tarnwell.server.config.NodeConfig;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.http.HttpClientConnection;
import org.tarnwell.server.node.NodeRuntime;
import org.tarnwell.server.runtime.ClassPreloader;
import org.tarnwell.server.runtime.ConfigFiles;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.JvmWarmUp;
import org.tarnwell.server.runtime.Log;
import org.tarnwell.server.runtime.ProcessLifecycle;
import org.tarnwell.server.storage.ArchiveLink;
import org.tarnwell.server.storage.CorruptStoreException;
import org.tarnwell.server.storage.DirectoryLock;
import org.tarnwell.server.storage.DiskBudget;
import org.tarnwell.server.storage.DurableFiles;
import org.tarnwell.server.storage.QuarantinedStores;
import org.tarnwell.server.storage.RocksStore;

/** Runs a node process. */
public final class NodeServer {
  /** If true, the node runs {@link JvmWarmUp}. */
  public static final String WARM_UP_PROPERTY = "tarnwell.warmUp";

  private static final String STORE_DIRECTORY = DirectoryLock.STORE_DIRECTORY;
  private static final String RESTORED_FILE = "restored";
  private static final int SPACE_CHECK_INTERVAL_S = 2;
  private static final int WAKES_PER_UPDATE_PERIOD = 16;

  private final Path configFile;
  private final NodeConfig config;
  private final Path dataDirectory;
  private final NetworkDescriptor network;
  private final Signer signer;
  private final NodeFactory factory;

  NodeServer(Path configFile, NodeFactory factory) throws IOException {
    this.configFile = configFile;
    this.config = ConfigFiles.readJson(NodeConfig.class, configFile);
    ObsoleteSettings.requireNoLostOperators(config.lostOperators());
    this.dataDirectory = configFile.resolveSibling(config.dataDirectory());
    this.network =
        ConfigFiles.readJson(
            NetworkDescriptor.class, configFile.resolveSibling(config.networkFile()));
    if (network.version() != NetworkDescriptor.VERSION) {
      throw new IOException(
          "network_file has version="
              + network.version()
              + "; expected "
              + NetworkDescriptor.VERSION);
    }
    if (!HttpClientConnection.isValidUrl(network.chainUrl())) {
      throw new IOException("chain_url=" + network.chainUrl() + " must be an http or https URL");
    }
    this.signer =
        ConfigFiles.readSigner(configFile.resolveSibling(config.keyFile()), network.networkId());
    this.factory = factory;
  }

  /**
   * Runs the node on the calling thread until SIGTERM. Throws if it cannot start; a later failure
   * halts the process.
   */
  public static void runServer(Path configFile, NodeFactory factory) throws IOException {
    if (Boolean.getBoolean(WARM_UP_PROPERTY)) {
      loadClasses();
      JvmWarmUp.startWarmUp(List.of(PeerMessage.class, Batch.class, Batch.Item.class));
    }
    ProcessLifecycle.runProcess(
        runLoop ->
            new NodeServer(configFile, factory).serveNode(runLoop, ProcessLifecycle::haltProcess));
  }

  /** Initializes a node's classes. The JVM compiles a trained method early only after that. */
  public static void loadClasses() throws IOException {
    for (Class<?> type : List.of(Signer.class, Ledger.class, NodeFactory.class, NodeServer.class)) {
      ClassPreloader.loadClassesBeside(type, true);
    }
  }

  /**
   * Starts again with an empty store whenever the store proves corrupt, and with the same one
   * whenever a full disk has space again.
   */
  void serveNode(Function<CoreLoop, @Nullable Throwable> runLoop, Consumer<Throwable> onFailure)
      throws IOException {
    try (DirectoryLock _ = new DirectoryLock(dataDirectory)) {
      boolean hasRunOutOfSpace = false;
      while (awaitDiskSpace(runLoop, hasRunOutOfSpace)) {
        hasRunOutOfSpace = false;
        try {
          serveStore(runLoop, onFailure);
          return;
        } catch (CorruptStoreException exception) {
          quarantineStore(exception);
        } catch (IOException | UncheckedIOException exception) {
          if (!DiskBudget.isOutOfSpace(exception)) {
            throw exception;
          }
          Log.logWarning("write_failed", String.valueOf(exception.getMessage()));
          hasRunOutOfSpace = true;
        }
      }
    }
  }

  /**
   * Writes nothing, and redeems seized stakes, until the disk has space for a start. Returns false
   * if the process is stopped first.
   */
  private boolean awaitDiskSpace(
      Function<CoreLoop, @Nullable Throwable> runLoop, boolean hasRunOutOfSpace)
      throws IOException {
    long startBytes = DiskBudget.getStartBytes(getLimits());
    Path fullest = findFullestDirectory();
    long freeBytes = DiskBudget.measureFreeBytes(fullest);
    if (!hasRunOutOfSpace && freeBytes >= startBytes) {
      return true;
    }
    Files.deleteIfExists(dataDirectory.resolve(DirectoryLock.ENDPOINT_FILE));
    Log.logWarning(
        "disk_full",
        "directory=%s has free_bytes=%d; the node starts once it has %d"
            .formatted(fullest, freeBytes, startBytes));
    AtomicBoolean hasSpace = new AtomicBoolean();
    try (StartupRedeemer _ = new StartupRedeemer(network, signer);
        CoreLoop loop = new CoreLoop()) {
      scheduleSpaceCheck(loop, startBytes, hasSpace);
      if (runLoop.apply(loop) instanceof RuntimeException failure) {
        throw failure;
      }
    }
    return hasSpace.get();
  }

  private void scheduleSpaceCheck(CoreLoop loop, long startBytes, AtomicBoolean hasSpace) {
    loop.runAfter(
        SPACE_CHECK_INTERVAL_S,
        TimeUnit.SECONDS,
        () -> {
          if (DiskBudget.measureFreeBytes(findFullestDirectory()) >= startBytes) {
            hasSpace.set(true);
            loop.stopLoop();
          } else {
            scheduleSpaceCheck(loop, startBytes, hasSpace);
          }
        });
  }

  private Path findFullestDirectory() {
    return DiskBudget.findFullestDirectory(configFile, config);
  }

  private ResourceLimits getLimits() {
    return Objects.requireNonNullElse(config.limits(), ResourceLimits.DEFAULTS);
  }

  private void serveStore(
      Function<CoreLoop, @Nullable Throwable> runLoop, Consumer<Throwable> onFailure)
      throws IOException {
    if (config.archiveDirectory() != null) {
      ArchiveLink.createLink(
          dataDirectory.resolve(STORE_DIRECTORY),
          configFile.resolveSibling(config.archiveDirectory()));
    }
    Path restoredFile = dataDirectory.resolve(RESTORED_FILE);
    boolean restored = Files.exists(restoredFile);
    int periodMs = Objects.requireNonNullElse(config.updatePeriodMs(), 0);
    NodeSettings settings =
        new NodeSettings(
                network,
                signer,
                new Verifier(Ed25519.SCHEME, network.networkId()),
                new SecureRandom().nextLong(),
                restored)
            .withUpdatePeriod(periodMs * 1000L)
            .withFailoverTimeout(Objects.requireNonNullElse(config.failoverTimeoutMs(), 0) * 1000L);
    try (StartupRedeemer redeemer = new StartupRedeemer(network, signer);
        CoreLoop loop = new CoreLoop();
        RocksStore store =
            new RocksStore(dataDirectory.resolve(STORE_DIRECTORY), getLimits(), loop);
        NodeRuntime runtime = new NodeRuntime(loop, configFile, config, settings, store, factory)) {
      loop.setMinWakeInterval(Duration.ofMillis(periodMs).dividedBy(WAKES_PER_UPDATE_PERIOD));
      boolean isUnfinished = GenesisImport.isUnfinished(store);
      List<Path> genesisFiles =
          store.isEmpty() || isUnfinished ? GenesisFiles.listFiles(dataDirectory) : List.of();
      if (isUnfinished && genesisFiles.isEmpty()) {
        throw new CorruptStoreException(
            dataDirectory, "the files of an unfinished genesis import are missing", null);
      }
      new IndexMigration(store, store::syncBlocking).migrateStore(new SecureRandom().nextLong());
      try {
        runtime.startNode(() -> new GenesisReader(genesisFiles), () -> redeemer.monitorLoop(loop));
      } catch (InvalidUpdateException exception) {
        if (genesisFiles.isEmpty()) {
          throw exception;
        }
        throw new CorruptStoreException(
            dataDirectory, "a genesis update is invalid: " + exception.getMessage(), exception);
      }
      // Nothing is sent before the loop runs, so these deletions precede the node's first
      // signature.
      GenesisFiles.deleteFiles(dataDirectory);
      DurableFiles.deletePath(restoredFile);
      Log.logInfo(
          "node_started",
          "key="
              + signer.getPublicKey()
              + " peer_listen="
              + config.peerListen()
              + " api_listen="
              + config.apiListen());
      Throwable failure = runLoop.apply(loop);
      if (failure instanceof CorruptStoreException corruption) {
        throw corruption;
      } else if (failure != null && DiskBudget.isOutOfSpace(failure)) {
        throw new IOException(failure.getMessage(), failure);
      } else if (failure != null) {
        onFailure.accept(failure);
      } else {
        // Peers and clients must see their connections close before the slower work on the store.
        runtime.close();
        loop.close();
        store.syncBlocking();
        Log.logInfo("node_stopped", "");
      }
    }
  }

  private void quarantineStore(CorruptStoreException exception) throws IOException {
    Path target =
        dataDirectory.resolve(STORE_DIRECTORY + QuarantinedStores.NAME_INFIX + UUID.randomUUID());
    GenesisFiles.moveFiles(dataDirectory, dataDirectory.resolve(STORE_DIRECTORY));
    Files.move(dataDirectory.resolve(STORE_DIRECTORY), target);
    DurableFiles.syncParent(target);
    Log.logWarning(
        "store_corrupt",
        exception.getMessage() + "; moved to " + target + "; the node recovers from its peers");
  }
}
