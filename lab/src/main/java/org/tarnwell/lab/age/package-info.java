/** Measures restart, catch-up and reads as one ledger's history grows. */
package org.tarnwell.lab.age;
