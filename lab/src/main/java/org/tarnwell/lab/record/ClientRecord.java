package org.tarnwell.lab.record;

import org.tarnwell.lab.network.WalletDirectory;

/** Everything that one shard's clients sent and got, and what is needed to interpret it. */
public record ClientRecord(
    Shard shard,
    WalletDirectory wallets,
    long initialBalance,
    long fee,
    TransferLog transfers,
    ReadLog reads) {}
