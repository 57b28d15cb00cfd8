/** The promises, as checks on a running simulation. */
package org.tarnwell.lab.simulator.invariant;
