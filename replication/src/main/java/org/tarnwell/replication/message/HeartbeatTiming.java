package org.tarnwell.replication.message;

/**
 * The timestamps by which heartbeats measure round trips. Each node's clock has its own origin.
 *
 * @param echoMicros the recipient's last sentAtMicros, plus the time for which the sender held it;
 *     or 0
 * @param roundTripMicros the sender's median round trip to the other participants
 */
public record HeartbeatTiming(long sentAtMicros, long echoMicros, long roundTripMicros) {}
