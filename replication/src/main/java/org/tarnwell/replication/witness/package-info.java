/**
 * Keeps a lock outside its quorum while a member does not acknowledge it, so that lying members
 * cannot hide it in a freeze: the witness's role, and the participants' writes and reads.
 */
package org.tarnwell.replication.witness;
