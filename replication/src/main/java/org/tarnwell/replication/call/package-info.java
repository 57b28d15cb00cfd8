/** Wallets' calls, from their admission to their proven answers. */
@NullMarked
package org.tarnwell.replication.call;

import org.jspecify.annotations.NullMarked;
