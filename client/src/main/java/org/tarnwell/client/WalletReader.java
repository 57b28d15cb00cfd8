package org.tarnwell.client;

import org.tarnwell.protocol.wallet.Address;

/** A wallet, and the credentials that read it. */
record WalletReader(Address address, CredentialSource credentials) {}
