package org.tarnwell.replication.consensus;

/**
 * What a node's peers have told it since it started, which exposes a rolled-back disk.
 *
 * @param answerCount the members, itself included, that have shown the newest signature of its own
 *     that they hold
 * @param isNewEpoch whether the epoch was registered after this process had read the chain's tip
 */
public record Handshake(int answerCount, boolean isNewEpoch) {}
