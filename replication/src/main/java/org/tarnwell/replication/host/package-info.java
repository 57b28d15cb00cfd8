/**
 * The boundary of a node's state machine: its inputs, effects and storage. The server and the
 * simulator each implement the effects and the storage.
 */
package org.tarnwell.replication.host;
