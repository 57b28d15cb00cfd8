/**
 * Dishonest behaviors for the simulator and for lab networks. Each {@code Attack} filters the
 * inputs and effects of an unchanged node.
 */
package org.tarnwell.lab.byzantine;
