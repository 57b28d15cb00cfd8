/** Prepares a workload's network, and runs and observes its server processes. */
package org.tarnwell.lab.network;
