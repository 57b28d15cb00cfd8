/** Simulates a wallet that is offline for a month. */
package org.tarnwell.lab.simulator.offline;
