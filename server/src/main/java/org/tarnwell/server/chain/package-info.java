/** Runs the chain's state machine: block log, HTTP API and web page. */
package org.tarnwell.server.chain;
