package org.tarnwell.client;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.LongSupplier;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.update.Result;

/** Dates the entries of one read of a history. Blocks its thread. */
final class EntryTimes {
  private final ChainClient chain;
  private final LongSupplier deadlinesNs;
  private final Map<Long, Instant> blockTimes = new HashMap<>();

  EntryTimes(ChainClient chain, LongSupplier deadlinesNs) {
    this.chain = chain;
    this.deadlinesNs = deadlinesNs;
  }

  /**
   * An entry of format 1 or of a genesis has no time, and gets that of its chain height's block.
   */
  Instant getTime(Result.WalletEntry entry) {
    if (entry.timeMillis() > 0) {
      return Instant.ofEpochMilli(entry.timeMillis());
    }
    long height = Math.max(1, entry.chainHeight());
    long deadlineNs = deadlinesNs.getAsLong();
    try {
      while (!blockTimes.containsKey(height)) {
        for (SignedBlock signed :
            chain.retryQuery(() -> chain.getBlocks(height, false), deadlineNs).blocks()) {
          blockTimes.put(
              signed.block().height(), Instant.ofEpochMilli(signed.block().timestampMs()));
        }
        if (!blockTimes.containsKey(height)) {
          chain.sleepBeforeRetry(deadlineNs, "the chain has no block at height=" + height);
        }
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new CompletionException(exception);
    }
    return blockTimes.get(height);
  }
}
