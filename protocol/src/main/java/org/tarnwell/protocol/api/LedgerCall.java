package org.tarnwell.protocol.api;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Since;

/**
 * A call and its ledger.
 *
 * @param escalate asks a member to forward the call, time the operator and answer by itself
 * @param credential authorizes a call that returns private data (docs/api.md)
 */
public record LedgerCall(
    int ledger, boolean escalate, Call call, @Since(2) @Nullable Credential credential) {
  /** Creates a call without a credential. */
  public LedgerCall(int ledger, boolean escalate, Call call) {
    this(ledger, escalate, call, null);
  }
}
