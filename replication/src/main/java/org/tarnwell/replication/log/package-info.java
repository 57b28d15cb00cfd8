/** A ledger's log, the state at its head, its snapshots and the proofs that they yield. */
@NullMarked
package org.tarnwell.replication.log;

import org.jspecify.annotations.NullMarked;
