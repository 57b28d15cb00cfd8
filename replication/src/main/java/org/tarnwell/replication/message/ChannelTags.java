package org.tarnwell.replication.message;

import org.tarnwell.protocol.encoding.Bytes;

/**
 * A source member's tags on one of its signatures.
 *
 * @param tags one tag for each current member of destination, concatenated in the order of seats
 */
public record ChannelTags(int destination, Bytes tags) {}
