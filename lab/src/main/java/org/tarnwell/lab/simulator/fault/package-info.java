/** Injects simulated faults, within the fault model. */
package org.tarnwell.lab.simulator.fault;
