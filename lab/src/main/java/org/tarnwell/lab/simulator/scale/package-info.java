/** Counts messages, signature checks and liquidity in large simulated networks. */
package org.tarnwell.lab.simulator.scale;
