/** Checks a run's client record and the chain against the promises. */
package org.tarnwell.lab.check;
