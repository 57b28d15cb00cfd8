/**
 * What a load run's clients sent and received, from which {@code lab.check} and {@code lab.report}
 * work after the run.
 */
package org.tarnwell.lab.record;
