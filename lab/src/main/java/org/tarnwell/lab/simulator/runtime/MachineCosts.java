package org.tarnwell.lab.simulator.runtime;

/**
 * The time that a virtual machine takes from a node's thread besides its {@link CpuCosts}.
 *
 * @param packetMicros per packet sent or received. An event's messages to one peer share a packet
 * @param syncMicros per sync
 * @param stealRatio the time that the host withholds, divided by the time that the machine runs
 * @param stealBurstMicros the mean of the exponentially distributed periods that the host withholds
 */
public record MachineCosts(
    long packetMicros, long syncMicros, double stealRatio, long stealBurstMicros) {
  public static final MachineCosts ZERO = new MachineCosts(0, 0, 0, 0);
}
