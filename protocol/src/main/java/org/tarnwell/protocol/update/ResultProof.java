package org.tarnwell.protocol.update;

import org.tarnwell.protocol.crypto.MerklePath;

/** A result and its path to the results root of a saved header. */
public record ResultProof(Result result, MerklePath path, HeaderProof header) {
  /** Returns an equally valid proof of {@link Result#redact}. */
  public ResultProof redact() {
    return new ResultProof(result.redact(), path, header);
  }
}
