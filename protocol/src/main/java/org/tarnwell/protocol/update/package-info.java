/**
 * A ledger's hash chain: entries, results, headers, and the signatures and proofs that show an
 * update to be saved.
 */
package org.tarnwell.protocol.update;
