/** Simulated wallets, chain accounts and joining operators. */
package org.tarnwell.lab.simulator.traffic;
