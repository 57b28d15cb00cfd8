package org.tarnwell.protocol.api;

import java.util.UUID;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.wallet.Address;

/** The content of one transfer, whose hash is a {@link Credential.Payment}. */
@Domain(121)
public record PaymentToken(UUID id, Address sender, Address recipient, long amount, String memo) {}
