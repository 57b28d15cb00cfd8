/**
 * The Java wallet SDK (docs/java-sdk.md). {@code NetworkClient} and {@code Wallet} are the entry
 * points. {@code RequestSender} applies each id once, {@code RequestTracker} drives a signed
 * request to its final status, {@code LedgerCallTask} retries and escalates one call, {@code
 * LeaderTracker} chooses its node, and {@code NodeBatcher} combines the calls to one node.
 */
package org.tarnwell.client;
