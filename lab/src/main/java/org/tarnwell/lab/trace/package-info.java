/** Timestamps of every step of a transfer, which benchmarks/explain-latency joins. */
package org.tarnwell.lab.trace;
