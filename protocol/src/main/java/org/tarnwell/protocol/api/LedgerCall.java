package org.tarnwell.protocol.api;

/**
 * A call and its ledger.
 *
 * @param escalate asks a member to forward the call, time the operator and answer by itself
 */
public record LedgerCall(int ledger, boolean escalate, Call call) {}
