package org.tarnwell.settlement;

import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * What a validated transaction would do in the next block. It is stale after any state change.
 *
 * @param urgency orders the transactions of one priority, highest first
 * @param deferredLedgers the ledgers whose deadlines wait while the transaction is queued
 * @param senders whom the transaction counts against, in a priority whose senders take turns
 * @param weight orders the transactions of one sender, highest first
 * @param readiness false while the transaction waits for another one
 */
record Effect(
    Priority priority,
    long urgency,
    List<Integer> deferredLedgers,
    List<?> senders,
    double weight,
    BooleanSupplier readiness,
    Runnable action) {
  static Effect createEffect(Priority priority, long urgency, Runnable action) {
    return new Effect(priority, urgency, List.of(), List.of(), 0, () -> true, action);
  }

  static Effect createDeferring(Priority priority, int ledger, Runnable action) {
    return createDeferring(priority, List.of(ledger), action);
  }

  static Effect createDeferring(Priority priority, List<Integer> ledgers, Runnable action) {
    return new Effect(priority, 0, ledgers, ledgers, 0, () -> true, action);
  }

  Effect withSender(Object id) {
    return withSenders(List.of(id));
  }

  Effect withSenders(List<?> ids) {
    return new Effect(priority, urgency, deferredLedgers, ids, weight, readiness, action);
  }

  Effect withWeight(double value) {
    return new Effect(priority, urgency, deferredLedgers, senders, value, readiness, action);
  }

  Effect withReadiness(BooleanSupplier condition) {
    return new Effect(priority, urgency, deferredLedgers, senders, weight, condition, action);
  }

  boolean isReady() {
    return readiness.getAsBoolean();
  }
}
