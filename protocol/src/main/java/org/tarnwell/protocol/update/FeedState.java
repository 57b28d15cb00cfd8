package org.tarnwell.protocol.update;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;

/**
 * A leaf under the state root: the end of one view key's feed (docs/feed.md).
 *
 * @param sequence the number of entries in the feed
 * @param head the hash of the newest {@link FeedLink}
 */
@Domain(180)
public record FeedState(PublicKey key, long sequence, Hash head) {}
