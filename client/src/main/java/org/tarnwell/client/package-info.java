/**
 * The Java wallet SDK (docs/java-sdk.md). {@code NetworkClient} and {@code Wallet} are the entry
 * points. {@code RequestTracker} drives a request to its final status, {@code LedgerCallTask}
 * retries and escalates one call, and {@code NodeBatcher} combines the calls to one node.
 */
package org.tarnwell.client;
