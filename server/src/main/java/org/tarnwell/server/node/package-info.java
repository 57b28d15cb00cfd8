/**
 * The I/O around a node's state machine. {@code NodeRuntime} connects it to the store, the peers,
 * the chain and the HTTP API.
 */
package org.tarnwell.server.node;
