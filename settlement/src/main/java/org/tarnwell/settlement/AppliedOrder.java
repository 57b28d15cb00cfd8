package org.tarnwell.settlement;

import java.util.UUID;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Address;

/** The record that keeps an order's id from applying twice. */
record AppliedOrder(Key key, long appliedAt, AccountOrder.Instruction instruction) {
  record Key(PublicKey account, UUID id) {}

  record DepositKey(Address wallet, UUID id) {}
}
