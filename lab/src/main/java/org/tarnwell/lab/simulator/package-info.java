/**
 * Runs the production state machines in virtual time, with seeded faults and invariant checks
 * (docs/simulator.md).
 */
package org.tarnwell.lab.simulator;
