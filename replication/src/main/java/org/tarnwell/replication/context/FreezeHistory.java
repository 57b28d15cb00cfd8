package org.tarnwell.replication.context;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;

/** The completed freezes of every ledger, derived from the chain's epoch records. */
public final class FreezeHistory {
  /**
   * A ledger's newest freeze. All fields are 0 if it had none.
   *
   * @param resumedAt the chain height at which the freeze ended
   * @param stoppedAt the chain height from which no delivery of an update that it voided is valid
   * @param baseHeight the height of the update from which the ledger resumed
   * @param uncertainResumedAt resumedAt of the newest freeze that outlasted its first block. A
   *     freeze ends in its first block only if the reports prove that no committed update is lost.
   */
  public record Freeze(long resumedAt, long stoppedAt, long baseHeight, long uncertainResumedAt) {}

  /** The newest freeze before epoch. */
  private record Cached(int epoch, Freeze freeze) {}

  private static final Cached INITIAL = new Cached(1, new Freeze(0, 0, 0, 0));

  private final ChainReader chain;
  private final Map<Integer, Cached> byLedger = new HashMap<>();

  FreezeHistory(ChainReader chain) {
    this.chain = chain;
  }

  public Freeze getNewestFreeze(LedgerRecord ledger) {
    Cached cached = byLedger.getOrDefault(ledger.id(), INITIAL);
    for (int number = cached.epoch() + 1; number <= ledger.currentEpoch(); number++) {
      EpochRecord next = Objects.requireNonNull(chain.findEpoch(ledger.id(), number));
      if (next.state() != EpochRecord.State.CANCELLED) {
        EpochRecord ended = Objects.requireNonNull(chain.findEpoch(ledger.id(), cached.epoch()));
        cached = new Cached(number, updateFreeze(cached.freeze(), ended, next));
        byLedger.put(ledger.id(), cached);
      }
    }
    return cached.freeze();
  }

  private static Freeze updateFreeze(Freeze previous, EpochRecord ended, EpochRecord next) {
    // Format 1 recorded no endedAt.
    long resumedAt = Math.max(ended.endedAt(), next.registeredAt());
    boolean isUncertain = resumedAt > ended.stoppedAt();
    // A handover goes to an epoch that an earlier block has registered.
    if (ended.end() == null || (!isUncertain && next.registeredAt() < ended.stoppedAt())) {
      return previous;
    }
    // A pending epoch may have begun. Its certificates count until the freeze cancels it.
    boolean hasCancelledEpoch = next.epoch() > ended.epoch() + 1;
    return new Freeze(
        resumedAt,
        hasCancelledEpoch ? resumedAt : ended.stoppedAt(),
        ended.end().height(),
        isUncertain ? resumedAt : previous.uncertainResumedAt());
  }
}
