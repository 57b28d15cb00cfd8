package org.tarnwell.protocol.update;

import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Bytes;

/**
 * What a replica needs from one pass over an {@link UpdateBody}. It is never sent, and a record in
 * this package would be part of the schema.
 */
public final class EncodedBody {
  private final Hash hash;
  private final Bytes prunedEncoding;
  private final int byteCount;

  EncodedBody(Hash hash, Bytes prunedEncoding, int byteCount) {
    this.hash = hash;
    this.prunedEncoding = prunedEncoding;
    this.byteCount = byteCount;
  }

  /** Returns the header's bodyHash. */
  public Hash getHash() {
    return hash;
  }

  /** Returns the encoding of {@link UpdateBody#pruneEvidence}, which the log stores. */
  public Bytes getPrunedEncoding() {
    return prunedEncoding;
  }

  /** Returns the encoded size of the core and the evidence together. */
  public int getByteCount() {
    return byteCount;
  }
}
