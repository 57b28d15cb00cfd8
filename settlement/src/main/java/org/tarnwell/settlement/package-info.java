/**
 * The settlement chain's state machine (docs/chain.md). {@code Chain} is the entry point: {@code
 * TransactionExecutor} validates a transaction into an {@code Effect}, and {@code Mempool} selects
 * each block's transactions. Nodes use the public rule classes to predict the chain's decisions.
 */
package org.tarnwell.settlement;
