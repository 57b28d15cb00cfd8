package org.tarnwell.replication.message;

import java.util.List;
import org.tarnwell.protocol.encoding.Bytes;

/**
 * Rows of a committed update, as a log stores them. They stay encoded, so that neither node's core
 * thread processes their content.
 *
 * @param header a {@code LedgerLog.SignedHeader}
 * @param body empty unless the blocks start at the update's first
 * @param blocks consecutive {@code ResultStore.Block}s
 */
public record StoredUpdate(Bytes header, Bytes body, List<Bytes> blocks) {
  public long countBytes() {
    return header.getLength()
        + body.getLength()
        + blocks.stream().mapToLong(Bytes::getLength).sum();
  }
}
