/** A node as a deterministic state machine (docs/protocol.md). {@code Node} is the entry point. */
package org.tarnwell.replication;
