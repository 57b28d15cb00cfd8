package org.tarnwell.settlement;

import java.util.function.BooleanSupplier;

/**
 * What a validated transaction would do in the next block. It is stale after any state change.
 *
 * @param urgency orders the transactions of one priority, highest first
 * @param deferredLedger the ledger whose deadlines wait while the transaction is queued, or
 *     NO_LEDGER
 * @param readiness false while the transaction waits for another one
 */
record Effect(
    Priority priority,
    long urgency,
    int deferredLedger,
    BooleanSupplier readiness,
    Runnable action) {
  static final int NO_LEDGER = -1;

  static Effect createEffect(Priority priority, long urgency, Runnable action) {
    return new Effect(priority, urgency, NO_LEDGER, () -> true, action);
  }

  static Effect createDeferring(Priority priority, int ledger, Runnable action) {
    return new Effect(priority, 0, ledger, () -> true, action);
  }

  Effect withReadiness(BooleanSupplier condition) {
    return new Effect(priority, urgency, deferredLedger, condition, action);
  }

  boolean isReady() {
    return readiness.getAsBoolean();
  }
}
