package org.tarnwell.replication.call;

/**
 * How requests have reached a replica since its start.
 *
 * @param directCount the submissions from clients, including repeats and refused ones
 * @param forwardedCount the proposed requests that a member forwarded, except MultiTransfers
 */
public record ArrivalCounts(long directCount, long forwardedCount) {}
