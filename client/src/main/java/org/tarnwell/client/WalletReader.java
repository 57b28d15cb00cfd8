package org.tarnwell.client;

import org.tarnwell.protocol.wallet.Address;

/** A wallet, and what reads it with one key. */
record WalletReader(Address address, CredentialSource credentials, OutcomeFinder outcomes) {
  WalletReader(LedgerCaller caller, Address address, CredentialSource credentials) {
    this(address, credentials, new OutcomeFinder(caller, address, credentials));
  }
}
