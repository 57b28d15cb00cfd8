package org.tarnwell.ledger;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.FeedState;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.wallet.Grant;
import org.tarnwell.protocol.wallet.GrantTerms;
import org.tarnwell.protocol.wallet.WalletKeys;
import org.tarnwell.protocol.wallet.WalletState;

/**
 * Writes and restores a state at the limits of wallets, feeds and the replay window. Each wallet
 * has a recovery key, a view key and a grant, and every 64th all view keys and 4 grants. It needs
 * -Xmx12g, and takes an empty directory for the chunks as its argument.
 */
final class MaximumSnapshotBenchmark {
  private static final SplittableRandom RANDOM = new SplittableRandom(1);

  private MaximumSnapshotBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    List<Path> files = new ArrayList<>();
    Header header = writeSnapshot(Path.of(arguments[0]), files);
    long startNanos = System.nanoTime();
    SnapshotReader reader = new SnapshotReader(header);
    for (Path file : files) {
      reader.readChunk(Bytes.wrapArray(Files.readAllBytes(file)));
      Files.delete(file);
    }
    long lastChunkNanos = System.nanoTime();
    Ledger ledger = reader.createLedger();
    long endNanos = System.nanoTime();
    ManagementFactory.getMemoryMXBean().gc();
    System.out.printf(
        "restore_ms=%d last_step_ms=%d heap_mib=%d wallets=%d fingerprints=%d%n",
        (endNanos - startNanos) / 1_000_000,
        (endNanos - lastChunkNanos) / 1_000_000,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
        ledger.getWalletCount(),
        ledger.getFingerprintCount());
  }

  private static Header writeSnapshot(Path directory, List<Path> files) throws IOException {
    LedgerState state = createState();
    Hash root = state.computeRoot();
    long startNanos = System.nanoTime();
    SnapshotWriter writer = new SnapshotWriter(state);
    long firstStepNanos = System.nanoTime() - startNanos;
    long byteCount = 0;
    while (writer.hasNextChunk()) {
      byte[] chunk = writer.createNextChunk().getArray();
      files.add(Files.write(directory.resolve("chunk-" + files.size()), chunk));
      byteCount += chunk.length;
    }
    System.out.printf(
        "write_ms=%d first_step_ms=%d chunks=%d mib=%d%n",
        (System.nanoTime() - startNanos) / 1_000_000,
        firstStepNanos / 1_000_000,
        files.size(),
        byteCount >> 20);
    return new Header(0, 1, 1, root, 0, root, root, root, root, state.accounting.getTotals(), 0);
  }

  private static LedgerState createState() {
    LedgerState state = new LedgerState(0);
    state.upgradeFormat = LedgerState.NEWEST_FORMAT;
    for (int index = 0; index < LedgerLimits.MAX_WALLETS; index++) {
      boolean isFull = index % 64 == 0;
      List<PublicKey> viewKeys = new ArrayList<>();
      while (viewKeys.size() < (isFull ? Limits.MAX_VIEW_KEYS : 1)) {
        viewKeys.add(createKey());
      }
      PublicKey key = createKey();
      state.wallets.appendWallet(
          new WalletState(key, 0, 1, Hash.ZERO, new WalletKeys(key, createKey(), viewKeys), false));
      state.feeds.putState(new FeedState(viewKeys.getFirst(), 1, Hash.ZERO));
      for (int count = isFull ? GrantRules.MIN_WALLET_GRANTS : 1; count > 0; count--) {
        Grant grant =
            new Grant(key, createId(), GrantTerms.createGrant(createKey(), 1), 0, 0, 0, 0, 0, 0);
        state.grants.putRow(index, new GrantRow(grant, 0, false, List.of()));
      }
    }
    for (int index = 0; index < LedgerLimits.MAX_REPLAY_FINGERPRINTS; index++) {
      state.replayWindow.addFingerprint(createId(), index >> 20);
    }
    return state;
  }

  private static UUID createId() {
    return new UUID(RANDOM.nextLong(), RANDOM.nextLong());
  }

  private static PublicKey createKey() {
    byte[] key = new byte[PublicKey.LENGTH];
    RANDOM.nextBytes(key);
    return PublicKey.wrapArray(key);
  }
}
