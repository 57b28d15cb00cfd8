/** Addresses, wallet state and signed requests. */
package org.tarnwell.protocol.wallet;
