package org.tarnwell.protocol.chain;

/**
 * A member's pending loss of its seat, which its {@link MemberPresence} cancels.
 *
 * @param deadline the last block that can contain the presence
 */
public record Removal(int member, long requestedAt, long deadline) {}
