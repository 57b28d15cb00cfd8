package org.tarnwell.client;

import org.tarnwell.protocol.update.Result;

/** A verified history entry, and what it belongs to. */
public record StatementRow(Result.WalletEntry entry, EntryOrigin origin) {}
