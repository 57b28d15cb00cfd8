/** Collects, merges and formats a run's measurements. */
package org.tarnwell.lab.report;
