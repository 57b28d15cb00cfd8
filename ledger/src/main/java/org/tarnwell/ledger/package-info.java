/**
 * The state machine of one ledger (docs/ledger.md). {@code Ledger} is the entry point. An operator
 * builds an update, and a member executes it again, through the same {@code UpdateBuilder}.
 */
package org.tarnwell.ledger;
