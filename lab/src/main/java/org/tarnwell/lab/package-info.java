/** The entry point of {@code bin/tarnwell-lab}. No product code depends on this module. */
package org.tarnwell.lab;
