package org.tarnwell.replication.chain;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Checkpoint;
import org.tarnwell.protocol.chain.SignedCheckpoint;
import org.tarnwell.protocol.chain.SignedExtractPage;
import org.tarnwell.replication.host.NodeHost;

/**
 * Advances a node that is far behind by checkpoints, and fetches the extracts of skipped blocks
 * that its replicas request.
 */
public final class CheckpointFetcher {
  private record PageKey(int ledger, long fromHeight) {}

  private final ChainView chain;
  private final NodeHost host;
  private final long retryMicros;
  private final Consumer<Checkpoint> onCheckpoint;
  private final IntConsumer onExtracts;

  /** The requests that are in flight, or have just failed. */
  private final Set<PageKey> pendingPages = new HashSet<>();

  private boolean isFetchingCheckpoint;

  /** The listeners run after the view has changed; onExtracts gets the ledger. */
  public CheckpointFetcher(
      ChainView chain,
      NodeHost host,
      long retryMicros,
      Consumer<Checkpoint> onCheckpoint,
      IntConsumer onExtracts) {
    this.chain = chain;
    this.host = host;
    this.retryMicros = retryMicros;
    this.onCheckpoint = onCheckpoint;
    this.onExtracts = onExtracts;
    chain.setExtractListener(this::requestExtracts);
  }

  /**
   * Call it only after the chain itself has extended the view. That proves the view to be on the
   * chain's branch, which a checkpoint cannot. The node goes on reading blocks meanwhile.
   */
  public void fetchCheckpoint() {
    if (!isFetchingCheckpoint) {
      isFetchingCheckpoint = true;
      host.getCheckpointSource().fetchCheckpoint(chain.getHeight() + 1, this::applyCheckpoint);
    }
  }

  private void applyCheckpoint(@Nullable SignedCheckpoint signed) {
    isFetchingCheckpoint = false;
    long previousHeight = chain.getHeight();
    if (signed != null && chain.applyCheckpoint(signed)) {
      host.logEvent(
          "checkpoint_applied",
          -1,
          "from_height=%d height=%d".formatted(previousHeight + 1, chain.getHeight()));
      onCheckpoint.accept(signed.checkpoint());
      fetchCheckpoint();
    }
  }

  private void requestExtracts(int ledger, HeightRanges.Range range) {
    PageKey key = new PageKey(ledger, range.fromHeight());
    if (pendingPages.add(key)) {
      host.getCheckpointSource()
          .fetchExtracts(
              ledger, range.fromHeight(), page -> applyExtracts(key, range.throughHeight(), page));
    }
  }

  /** After a failure, the replica requests again what it still needs. */
  private void applyExtracts(PageKey key, long throughHeight, @Nullable SignedExtractPage signed) {
    Runnable resume =
        () -> {
          pendingPages.remove(key);
          onExtracts.accept(key.ledger);
        };
    if (signed == null || !chain.applyExtracts(signed)) {
      host.scheduleTask(retryMicros, resume);
      return;
    }
    if (chain.requestExtracts(key.ledger, key.fromHeight, throughHeight)) {
      host.logEvent("extracts_fetched", key.ledger, "through_height=" + throughHeight);
    }
    resume.run();
  }
}
