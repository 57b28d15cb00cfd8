package org.tarnwell.protocol.api;

import org.tarnwell.protocol.crypto.Domain;

/** What the key of a {@link Credential.Reader} signs. */
@Domain(120)
public record ReadGrant(int ledger, int node, long expiry) {}
