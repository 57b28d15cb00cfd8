/** Parses and validates workload files (docs/lab.md). */
package org.tarnwell.lab.workload;
