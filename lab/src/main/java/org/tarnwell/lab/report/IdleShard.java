package org.tarnwell.lab.report;

import org.tarnwell.lab.record.Shard;

/**
 * States that a shard has sent no transfer. Its file exists from the start of the shard's command
 * until just before its traffic, so the other shards' sums are complete if it stays.
 */
public record IdleShard(int version, Shard shard) {
  public static final int VERSION = 1;
}
