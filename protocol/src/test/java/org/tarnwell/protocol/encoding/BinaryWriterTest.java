package org.tarnwell.protocol.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BinaryWriterTest {
  /** An overflow at 1 GiB once made each further write of the chain's snapshot copy the buffer. */
  @Test
  void capacityGrowsGeometricallyBeyondOneGibibyte() {
    for (int capacity = 512; capacity > 0; capacity <<= 1) {
      assertThat(BinaryWriter.computeCapacity(capacity, capacity + 1))
          .isGreaterThan(capacity + capacity / 2);
    }
  }
}
