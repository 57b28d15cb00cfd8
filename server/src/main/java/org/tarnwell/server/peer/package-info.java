/** Authenticated, encrypted connections between nodes. */
package org.tarnwell.server.peer;
