package org.tarnwell.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.SignedExtractPage;
import org.tarnwell.replication.chain.ChainView;
import org.tarnwell.replication.chain.ExtractLoader;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.replication.storage.IndexMigration;
import org.tarnwell.replication.sync.LedgerSalvage;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.runtime.CoreLoop;

/** Imports the committed updates of a replaced store into the store of a stopped node. */
public final class StoreSalvage {
  private StoreSalvage() {}

  /**
   * Returns one result for each ledger that source holds, and does not change source.
   *
   * @param source a store's directory, or one that contains it
   * @param extractSource see {@link ExtractLoader}
   */
  public static List<LedgerSalvage.Result> salvageStore(
      Path dataDirectory,
      ResourceLimits limits,
      NodeSettings settings,
      Path source,
      BiFunction<Integer, Long, SignedExtractPage> extractSource)
      throws IOException {
    Path nested = source.resolve(DirectoryLock.STORE_DIRECTORY);
    Path sourceStore = Files.isDirectory(nested) ? nested : source;
    Path liveStore = dataDirectory.resolve(DirectoryLock.STORE_DIRECTORY);
    if (!StoreFiles.hasDataFiles(sourceStore)) {
      throw new IOException("directory=" + source + " holds no store");
    }
    if (!Files.isDirectory(liveStore)) {
      throw new IOException(
          liveStore + " does not exist. Run the node until it has read the chain, and stop it");
    }
    if (Files.isSameFile(sourceStore, liveStore)) {
      throw new IOException("directory=" + source + " is the node's own store");
    }
    try (DirectoryLock _ = new DirectoryLock(dataDirectory);
        CoreLoop loop = new CoreLoop();
        RocksStore store = new RocksStore(liveStore, limits, loop);
        QuarantinedStore replaced = new QuarantinedStore(sourceStore)) {
      ChainView chain = new ChainView(store, settings);
      if (chain.getHeight() == 0) {
        throw new IOException(
            liveStore + " has no block. Run the node until it has read the chain, and stop it");
      }
      long indexSeed = new SecureRandom().nextLong();
      new IndexMigration(store, store::syncBlocking).migrateStore(indexSeed);
      LedgerSalvage.Target target =
          new LedgerSalvage.Target(
              store,
              store::syncBlocking,
              new ExtractLoader(chain, extractSource),
              settings.verifier(),
              indexSeed);
      List<LedgerSalvage.Result> results = new ArrayList<>();
      for (LedgerRecord ledger : chain.listLedgers()) {
        LedgerSalvage.Result result = LedgerSalvage.salvageLedger(target, replaced, ledger.id());
        // Damage can hide any ledger, so that counts only for those of the stopped node.
        if (result.sourceHeight() > 0
            || (result.isEndHidden() && isParticipant(chain, ledger.id(), settings))
            || result.salvagedHeight() > result.previousHeight()) {
          results.add(result);
        }
      }
      return results;
    }
  }

  private static boolean isParticipant(ChainView chain, int ledger, NodeSettings settings) {
    return chain.listOpenEpochs(ledger).stream()
        .flatMap(epoch -> epoch.listParticipants().stream())
        .map(chain::findOperator)
        .anyMatch(
            operator ->
                operator != null && operator.key().equals(settings.signer().getPublicKey()));
  }

  /** Returns whether the stopped node in dataDirectory has a store without any damage. */
  public static boolean hasIntactStore(Path dataDirectory) throws IOException {
    Path store = dataDirectory.resolve(DirectoryLock.STORE_DIRECTORY);
    try (DirectoryLock _ = new DirectoryLock(dataDirectory)) {
      if (!Files.isDirectory(store) || !StoreFiles.hasDataFiles(store)) {
        return false;
      }
      StoreFiles.verifyStore(store);
      return true;
    } catch (CorruptStoreException _) {
      return false;
    }
  }
}
