package org.tarnwell.cli.gateway;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.server.runtime.Log;

/**
 * The addresses that the gateway knows as its own, as one empty file each. {@link EventFilter}
 * rebuilds it from the ledgers, except for a wallet that has revoked the view key. Thread-safe.
 */
final class WalletIndex {
  private final Path directory;

  /** Those whose file could not be written, as on a full disk. */
  private final Set<Address> unstoredWallets = ConcurrentHashMap.newKeySet();

  WalletIndex(Path directory) {
    this.directory = directory;
  }

  boolean containsWallet(Address wallet) {
    return unstoredWallets.contains(wallet) || Files.exists(directory.resolve(wallet.toString()));
  }

  void addWallet(Address wallet) {
    try {
      Files.write(Files.createDirectories(directory).resolve(wallet.toString()), new byte[0]);
    } catch (IOException failure) {
      unstoredWallets.add(wallet);
      Log.logWarning("wallet_index_write_failed", failure.toString());
    }
  }
}
