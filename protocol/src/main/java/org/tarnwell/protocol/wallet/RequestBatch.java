package org.tarnwell.protocol.wallet;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;

/** What one signature of many requests signs: the root of the Merkle tree of their hashes. */
@Domain(62)
public record RequestBatch(Hash root) {}
