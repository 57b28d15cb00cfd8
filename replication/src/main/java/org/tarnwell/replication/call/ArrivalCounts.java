package org.tarnwell.replication.call;

/**
 * How requests have reached a replica since its start.
 *
 * @param directCount the submissions from clients, including repeats and refused ones
 * @param forwardedCount the requests that it proposed because a member forwarded them
 */
public record ArrivalCounts(long directCount, long forwardedCount) {}
