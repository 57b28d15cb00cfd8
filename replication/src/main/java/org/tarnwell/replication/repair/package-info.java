/**
 * Repairs the channels that a ledger holds after a declared base, and serves its peers' repairs.
 */
package org.tarnwell.replication.repair;
