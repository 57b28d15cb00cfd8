/**
 * A seeded adversary that holds the keys of the Byzantine nodes. It generates messages and
 * transactions from their types, so that it covers a new type without new code.
 */
package org.tarnwell.lab.simulator.coalition;
