/** One machine's server processes in a run: their faults, resource use and logs. */
package org.tarnwell.lab.host;
