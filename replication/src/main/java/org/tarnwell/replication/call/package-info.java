/** Wallets' calls, from their admission to their proven answers. */
package org.tarnwell.replication.call;
