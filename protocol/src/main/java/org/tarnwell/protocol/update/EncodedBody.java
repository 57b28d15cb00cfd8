package org.tarnwell.protocol.update;

import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Bytes;

/**
 * What a replica needs from one pass over an {@link UpdateBody}.
 *
 * @param hash the header's bodyHash
 * @param prunedEncoding the encoding of {@link UpdateBody#pruneEvidence}, which the log stores
 * @param byteCount the encoded size of the core and the evidence together
 */
public record EncodedBody(Hash hash, Bytes prunedEncoding, int byteCount) {}
