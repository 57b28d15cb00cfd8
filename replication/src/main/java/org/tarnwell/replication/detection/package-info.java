/** Heartbeats, timers and evidence. These classes report what they observe, and decide nothing. */
package org.tarnwell.replication.detection;
