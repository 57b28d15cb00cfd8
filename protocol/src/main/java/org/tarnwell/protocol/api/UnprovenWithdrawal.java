package org.tarnwell.protocol.api;

import java.util.UUID;
import org.tarnwell.protocol.crypto.PublicKey;

/** A payable withdrawal in the update at height, which no proof covers. */
public record UnprovenWithdrawal(long height, PublicKey wallet, UUID id) {}
