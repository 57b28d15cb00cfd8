/**
 * The rules that decide what a node signs in an epoch. They perform no effect: {@code SigningRules}
 * returns a {@code Ready}, which its caller makes durable and then sends.
 */
package org.tarnwell.replication.consensus;
