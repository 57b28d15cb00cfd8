package org.tarnwell.replication.message;

/**
 * The timestamps by which heartbeats measure round trips. Each node's clock has its own origin.
 *
 * @param echoMicros the sentAtMicros of the recipient's last heartbeat that the sender received
 * @param heldMicros the time since the sender received that heartbeat
 * @param roundTripMicros the sender's median round trip to the other participants
 * @param pollMicros the period of the sender's beacons while it leads
 * @param tipAgeMillis the time since the sender read the tip from the chain itself, or
 *     Integer.MAX_VALUE
 */
public record HeartbeatTiming(
    long sentAtMicros,
    long echoMicros,
    long heldMicros,
    long roundTripMicros,
    long pollMicros,
    int tipAgeMillis) {}
