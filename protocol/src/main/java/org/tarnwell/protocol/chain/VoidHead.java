package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Hash;

/** The head of the hash chain of the messages that void updates sent and that peer processed. */
public record VoidHead(int peer, Hash head) {}
