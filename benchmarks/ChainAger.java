package org.tarnwell.server.chain;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.tarnwell.protocol.chain.*;
import org.tarnwell.protocol.crypto.*;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.server.config.*;
import org.tarnwell.server.journal.*;
import org.tarnwell.server.runtime.*;
import org.tarnwell.server.storage.RocksStore;
import org.tarnwell.settlement.*;

/**
 * Adds full blocks to the chain of a stopped cluster, with the chain's own state machine and store,
 * and prints its memory. Every order pays a new account, except one deposit in 10 blocks.
 *
 * <p>Usage: ChainAger CLUSTER_DIRECTORY UNSIGNED_BLOCKS SIGNED_BLOCKS. The orders of the unsigned
 * blocks have random bytes for signatures, and those blocks bypass the journal. A start re-executes
 * up to 100 blocks, so SIGNED_BLOCKS must be at least that.
 */
public final class ChainAger {
  private static final int SAMPLE_ORDERS = 1_000_000;
  private static final int DEPOSIT_INTERVAL_BLOCKS = 10;

  private static final SignatureScheme UNCHECKED_SCHEME =
      new SignatureScheme() {
        @Override
        public KeyPair deriveKeyPair(byte[] seed) {
          return Ed25519.SCHEME.deriveKeyPair(seed);
        }

        @Override
        public boolean verifySignature(PublicKey key, byte[] message, Signature signature) {
          return true;
        }
      };

  private final SplittableRandom random = new SplittableRandom();
  private final List<Signer> payers = new ArrayList<>();
  private final Genesis genesis;
  private final BlockLog log;
  private final BlockJournal journal;
  private final long startNanos = System.nanoTime();
  private long orderCount;

  private ChainAger(Path cluster, Genesis genesis, BlockLog log, BlockJournal journal)
      throws IOException {
    this.journal = journal;
    this.genesis = genesis;
    this.log = log;
    for (int index = 0; index < genesis.operators().size(); index++) {
      Path keyFile = cluster.resolve("operators/" + index + "/key.json");
      payers.add(ConfigFiles.readSigner(keyFile, genesis.networkId()));
    }
  }

  public static void main(String[] arguments) throws Exception {
    Path cluster = Path.of(arguments[0]);
    Path configFile = cluster.resolve("chain/config.json");
    ChainConfig config = ConfigFiles.readJson(ChainConfig.class, configFile);
    Genesis genesis = ConfigFiles.readJson(Genesis.class, cluster.resolve("chain/genesis.json"));
    Signer signer = ConfigFiles.readSigner(cluster.resolve("chain/key.json"), genesis.networkId());
    BlockLog.Options options =
        new BlockLog.Options(
            new UptimeClock(UptimeClock.UPTIME_FILE),
            UNCHECKED_SCHEME,
            config.getCheckpointSchedule());
    try (BlockJournal journal = Journals.openJournal(configFile, config);
        CoreLoop loop = new CoreLoop();
        RocksStore store =
            new RocksStore(cluster.resolve("chain/data/store"), ResourceLimits.DEFAULTS, loop)) {
      BlockLog log = new BlockLog(store, journal, genesis, signer, options);
      while (log.indexNextBlock()) {}
      ChainAger ager = new ChainAger(cluster, genesis, log, journal);
      loop.postEvent(
          () -> ager.addBlocks(Long.parseLong(arguments[1]), Long.parseLong(arguments[2]), loop));
      Throwable failure = loop.runUntilStopped();
      if (failure != null) {
        throw new IllegalStateException(failure);
      }
    }
  }

  /** Each block is an event of loop, so that the store writes as it does in the chain's process. */
  private void addBlocks(long unsignedCount, long signedCount, CoreLoop loop) {
    if (unsignedCount > 0) {
      fillMempool(false);
      SignedBlock signed = log.getChain().createBlock(System.currentTimeMillis());
      log.storeBlock(signed);
      countOrders(signed);
      loop.postEvent(() -> addBlocks(unsignedCount - 1, signedCount, loop));
    } else if (signedCount > 0) {
      if (journal.readTip().height() == 0) {
        journal.appendBlock(Hash.ZERO, log.readBlock(log.getHeight()));
      }
      fillMempool(true);
      countOrders(log.appendBlock());
      loop.postEvent(() -> addBlocks(0, signedCount - 1, loop));
    } else {
      loop.stopLoop();
    }
  }

  private void fillMempool(boolean isSigned) {
    long height = log.getHeight();
    for (int index = 0; index < genesis.blockCapacity(); index++) {
      Signer payer = payers.get(index % payers.size());
      int ledger = (int) (height / DEPOSIT_INTERVAL_BLOCKS % payers.size());
      AccountOrder.Instruction instruction =
          index == 0 && height % DEPOSIT_INTERVAL_BLOCKS == 0
              ? new AccountOrder.Deposit(new Address(ledger, payers.get(ledger).getPublicKey()), 1)
              : new AccountOrder.Pay(PublicKey.wrapArray(createRandomBytes(32)), 1);
      UUID id = new UUID(random.nextLong(), random.nextLong());
      OrderRequest order = new OrderRequest(payer.getPublicKey(), id, height + 10, instruction);
      Signature signature =
          isSigned ? payer.signRecord(order) : Signature.wrapArray(createRandomBytes(64));
      var problem = log.getChain().submitTransaction(new Transaction.SubmitOrder(order, signature));
      if (problem != null) {
        throw new IllegalStateException("the chain refused an order: " + problem);
      }
    }
  }

  private byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private void countOrders(SignedBlock signed) {
    int count = signed.block().transactions().size();
    if (count != genesis.blockCapacity()) {
      throw new IllegalStateException("a block has only transactionCount=" + count);
    }
    orderCount += count;
    if (orderCount % SAMPLE_ORDERS < count) {
      System.gc();
      System.out.printf(
          "chain orders=%d live_heap_mib=%.1f resident_mib=%d elapsed_s=%d%n",
          orderCount,
          ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1048576.0,
          readResidentKib() / 1024,
          (System.nanoTime() - startNanos) / 1_000_000_000);
    }
  }

  private static long readResidentKib() {
    try {
      return Files.readAllLines(Path.of("/proc/self/status")).stream()
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")))
          .sum();
    } catch (IOException exception) {
      throw new java.io.UncheckedIOException(exception);
    }
  }
}
