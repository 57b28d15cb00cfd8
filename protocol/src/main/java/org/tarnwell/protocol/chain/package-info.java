/**
 * The settlement chain's transactions, blocks and records. Its rules are in the settlement module.
 */
package org.tarnwell.protocol.chain;
