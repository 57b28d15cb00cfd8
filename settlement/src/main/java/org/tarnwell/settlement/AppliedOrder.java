package org.tarnwell.settlement;

import java.util.UUID;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.crypto.PublicKey;

/** The record that keeps an order's id from applying twice. */
record AppliedOrder(Key key, long appliedAt, AccountOrder.Instruction instruction) {
  record Key(PublicKey account, UUID id) {}
}
