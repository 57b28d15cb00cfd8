/**
 * A node's verified copy of the settlement chain's records, and the transactions that it submits on
 * its own behalf.
 */
package org.tarnwell.replication.chain;
