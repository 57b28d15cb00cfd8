/** Getting a ledger's updates, snapshots and history from peers, and verifying them. */
package org.tarnwell.replication.sync;
