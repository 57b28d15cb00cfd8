/**
 * Applies a workload's fault schedule to real processes. The simulator's faults are in {@code
 * lab.simulator.fault}.
 */
package org.tarnwell.lab.fault;
