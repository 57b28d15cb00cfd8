/** Generates open-loop traffic through the Java SDK, and reads the final state. */
package org.tarnwell.lab.load;
