/** A Netty transport for the SDK, for load generation. */
package org.tarnwell.lab.transport;
