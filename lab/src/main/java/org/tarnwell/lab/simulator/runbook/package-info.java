/** Losses of most of a quorum's disks, and an administrator who follows the runbook after them. */
package org.tarnwell.lab.simulator.runbook;
