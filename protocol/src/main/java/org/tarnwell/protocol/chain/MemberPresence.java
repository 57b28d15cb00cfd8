package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Domain;

/** An operator's statement that it has seen the block at chainHeight, which keeps its seats. */
@Domain(83)
public record MemberPresence(int operator, long chainHeight) {}
