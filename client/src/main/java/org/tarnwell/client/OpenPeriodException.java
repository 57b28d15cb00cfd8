package org.tarnwell.client;

import java.time.Instant;
import org.tarnwell.protocol.api.ProblemCode;

/** A statement's period is ahead of its ledger's time, so it can still gain entries. */
public final class OpenPeriodException extends ClientException {
  private final Instant ledgerTime;

  OpenPeriodException(Instant boundary, Instant ledgerTime) {
    super(
        ProblemCode.UNAVAILABLE,
        "the statement is incomplete: the period's boundary=%s is after ledgerTime=%s. Repeat the read after the boundary, or omit that boundary."
            .formatted(boundary, ledgerTime));
    this.ledgerTime = ledgerTime;
  }

  /** Every entry of the period that precedes this time has been read. */
  public Instant getLedgerTime() {
    return ledgerTime;
  }
}
