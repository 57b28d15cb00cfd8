package org.tarnwell.replication.context;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.replication.chain.ChainView;

/**
 * The completed freezes that may have lost a committed update, derived from the chain's records.
 */
public final class FreezeHistory {
  /**
   * A ledger's newest such freeze. All heights are 0 if it had none.
   *
   * @param resumedAt the chain height at which the freeze ended
   * @param stoppedAt the chain height from which no delivery of an update that it voided is valid
   * @param baseHeight the height of the update from which the ledger resumed
   * @param isDeclared whether members or a base were declared lost; otherwise a timeout of format 1
   *     to 3 ended it
   */
  public record Freeze(long resumedAt, long stoppedAt, long baseHeight, boolean isDeclared) {}

  /** The newest freeze before epoch. */
  private record Cached(int epoch, Freeze freeze) {}

  private static final Cached INITIAL = new Cached(1, new Freeze(0, 0, 0, false));

  private final ChainView chain;
  private final Map<Integer, Cached> byLedger = new HashMap<>();

  public FreezeHistory(ChainView chain) {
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

  private Freeze updateFreeze(Freeze previous, EpochRecord ended, EpochRecord next) {
    // Format 1 recorded no endedAt.
    long resumedAt = Math.max(ended.endedAt(), next.registeredAt());
    boolean isDeclared =
        chain.hasDeclaredBase(next.ledger(), next.registeredAt())
            || !chain.listLostMembers(ended.ledger(), ended.epoch()).isEmpty();
    // Format 4 gives every open epoch a witness set. Before it, a freeze ended in its first block
    // only if the reports proved that nothing was lost.
    boolean hasTimedOut =
        resumedAt > ended.stoppedAt()
            && chain.findWitnessSet(ended.ledger(), ended.epoch()) == null;
    if (ended.end() == null || !(isDeclared || hasTimedOut)) {
      return previous;
    }
    // A pending epoch may have begun. Its certificates count until the freeze cancels it.
    boolean hasCancelledEpoch = next.epoch() > ended.epoch() + 1;
    return new Freeze(
        resumedAt,
        hasCancelledEpoch ? resumedAt : ended.stoppedAt(),
        ended.end().height(),
        isDeclared);
  }
}
