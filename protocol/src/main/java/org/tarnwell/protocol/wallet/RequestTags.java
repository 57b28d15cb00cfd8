package org.tarnwell.protocol.wallet;

import java.nio.ByteBuffer;
import java.util.List;
import org.tarnwell.protocol.crypto.MacKey;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.encoding.Bytes;

/**
 * Lets a ledger's members accept a request without checking its signature (docs/protocol-tags.md).
 *
 * @param tags one for each member of epoch, in the order of the seats, concatenated
 */
public record RequestTags(TagSession session, int epoch, Bytes tags) {
  /** The caller must have produced the signature of check, because a tag vouches for it. */
  public static RequestTags createTags(
      TagSession session, int epoch, List<MacKey> memberKeys, SignatureCheck check) {
    ByteBuffer tags = ByteBuffer.allocate(memberKeys.size() * MacKey.TAG_BYTES);
    for (MacKey key : memberKeys) {
      tags.put(key.computeTag(check.digest(), check.signature()));
    }
    return new RequestTags(session, epoch, Bytes.wrapArray(tags.array()));
  }
}
