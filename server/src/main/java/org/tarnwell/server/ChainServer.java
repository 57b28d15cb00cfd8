package org.tarnwell.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tarnwell.server.chain.BlockLog;
import org.tarnwell.server.chain.ChainRuntime;
import org.tarnwell.server.chain.OperatorAdmission;
import org.tarnwell.server.config.ChainConfig;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.journal.BlockJournal;
import org.tarnwell.server.journal.Journals;
import org.tarnwell.server.runtime.ConfigFiles;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.ProcessLifecycle;
import org.tarnwell.server.storage.CorruptStoreException;
import org.tarnwell.server.storage.DirectoryLock;
import org.tarnwell.server.storage.RocksStore;

/** Runs the chain process. */
public final class ChainServer {
  private ChainServer() {}

  /**
   * Runs the chain on the calling thread until SIGTERM. Throws if it cannot start; a later failure
   * halts the process. A corrupt store is never replaced, because the journal may be trimmed.
   */
  public static void runServer(Path configFile) throws IOException {
    ProcessLifecycle.runProcess(
        runLoop -> serveChain(configFile, runLoop, ProcessLifecycle::haltProcess));
  }

  /** Lets anybody register as an operator. */
  public static void openRegistration(Path dataDirectory) throws IOException {
    Path directory = Files.createDirectories(dataDirectory.resolve(OperatorAdmission.DIRECTORY));
    Files.write(directory.resolve(OperatorAdmission.ANY_KEY_FILE), new byte[0]);
  }

  /**
   * Lets the chain of a newly written genesis start before all of its nodes do. Only for a
   * directory that starts at once: a copy of it would sign block 1 again.
   */
  public static void markNewNetwork(Path dataDirectory) throws IOException {
    Files.write(
        Files.createDirectories(dataDirectory).resolve(ChainRuntime.NEW_NETWORK_FILE), new byte[0]);
  }

  /**
   * Deletes journal blocks below the newest block of a backup's store, and returns its height.
   *
   * @param storeDirectory a temporary copy of that store
   */
  public static long trimJournal(Path configFile, Path storeDirectory) throws IOException {
    long height;
    try (CoreLoop loop = new CoreLoop();
        RocksStore store = new RocksStore(storeDirectory, ResourceLimits.DEFAULTS, loop)) {
      height = BlockLog.readStoredHeight(store);
    }
    Journals.trimJournal(configFile, ConfigFiles.readJson(ChainConfig.class, configFile), height);
    return height;
  }

  static void serveChain(
      Path configFile,
      Function<CoreLoop, @Nullable Throwable> runLoop,
      Consumer<Throwable> onFailure)
      throws IOException {
    ChainConfig config = ConfigFiles.readJson(ChainConfig.class, configFile);
    ObsoleteSettings.requireNoLostOperators(config.lostOperators());
    Path dataDirectory = configFile.resolveSibling(config.dataDirectory());
    ResourceLimits limits = Objects.requireNonNullElse(config.limits(), ResourceLimits.DEFAULTS);
    try (DirectoryLock _ = new DirectoryLock(dataDirectory);
        BlockJournal journal = Journals.openJournal(configFile, config);
        CoreLoop loop = new CoreLoop();
        RocksStore store = new RocksStore(dataDirectory.resolve("store"), limits, loop)) {
      var _ = new ChainRuntime(loop, configFile, config, store, journal);
      Throwable failure = runLoop.apply(loop);
      if (failure != null) {
        onFailure.accept(failure);
      }
    } catch (CorruptStoreException exception) {
      throw new IOException(exception.getMessage() + "; run `tarnwell chain restore`", exception);
    }
  }
}
