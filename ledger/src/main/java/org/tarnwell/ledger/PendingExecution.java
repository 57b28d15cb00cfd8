package org.tarnwell.ledger;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Header;

/**
 * An update whose entries are applied, and whose hashes are still missing. One other thread may run
 * {@link #computeHashes} while the ledger's own thread reads its head, keys, totals and channel
 * sequences. That thread must neither change the ledger nor read a wallet's or a channel's hash.
 */
public final class PendingExecution {
  private final Ledger ledger;
  private final Supplier<Execution> hashing;

  /** Null for a proposal. */
  private final @Nullable Header expectedHeader;

  private final boolean computesStateRoot;
  private @Nullable Execution execution;

  PendingExecution(
      Ledger ledger,
      Supplier<Execution> hashing,
      @Nullable Header expectedHeader,
      boolean computesStateRoot) {
    this.ledger = ledger;
    this.hashing = hashing;
    this.expectedHeader = expectedHeader;
    this.computesStateRoot = computesStateRoot;
  }

  /** Reads no chain. Does nothing the second time. */
  public void computeHashes() {
    if (execution == null) {
      execution = hashing.get();
    }
  }

  /**
   * Computes any missing hashes, and makes the update the ledger's head.
   *
   * @throws InvalidUpdateException if another replica's update has a wrong header; only {@link
   *     Ledger#undoUpdates} may follow
   */
  public Execution finishExecution() {
    computeHashes();
    Execution hashed = Objects.requireNonNull(execution);
    if (expectedHeader != null && !hashed.header().equals(expectedHeader)) {
      throw new InvalidUpdateException(
          "expected " + hashed.header() + ", actual " + expectedHeader);
    }
    ledger.setHead(hashed.header(), computesStateRoot);
    return hashed;
  }
}
