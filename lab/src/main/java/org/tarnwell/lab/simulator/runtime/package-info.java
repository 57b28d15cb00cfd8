/** Virtual time, network, disks and processes for the production state machines. */
package org.tarnwell.lab.simulator.runtime;
