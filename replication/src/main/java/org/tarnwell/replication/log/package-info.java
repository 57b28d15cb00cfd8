/** A ledger's log, the state at its head, its snapshots and the proofs that they yield. */
package org.tarnwell.replication.log;
