package org.tarnwell.protocol.update;

import java.util.List;
import org.tarnwell.protocol.encoding.Repeated;

/**
 * Proves that a header is saved, by its own certificate or a descendant's.
 *
 * @param ancestors consecutive headers from the proven one to the certified header's parent
 */
@Repeated
public record HeaderProof(List<Header> ancestors, QuorumProof.Certificate certificate) {
  /** Returns the proven header. */
  public Header getHeader() {
    return ancestors.isEmpty() ? certificate.header() : ancestors.getFirst();
  }
}
