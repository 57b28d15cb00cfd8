package org.tarnwell.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class HashCacheTest {
  private static final int SLOT_COUNT = 1 << 16;

  private final HashCache cache = new HashCache((long) SLOT_COUNT * Hash.LENGTH);

  private static Stream<Hash> createHashes(int start, int count) {
    return IntStream.range(start, start + count)
        .mapToObj(index -> Hashing.hashBytes(ByteBuffer.allocate(4).putInt(index).array()));
  }

  @Test
  void keepsNearlyAllHashesWhileItGrowsAndContainsNoOther() {
    createHashes(0, 10_000).forEach(cache::addHash);

    assertThat(createHashes(0, 10_000).filter(cache::containsHash).count()).isGreaterThan(9800);
    assertThat(createHashes(10_000, 10_000)).noneMatch(cache::containsHash);
  }

  @Test
  void comparesEveryByte() {
    Hash hash = Hashing.hashBytes(new byte[1]);
    cache.addHash(hash);

    for (int index = 0; index < Hash.LENGTH; index++) {
      byte[] other = hash.getArray().clone();
      other[index] ^= 1;
      assertThat(cache.containsHash(Hash.wrapArray(other))).as("index=%d", index).isFalse();
    }
  }

  @Test
  void floodEvictsOldHashesAndLeavesRoomForNewOnes() {
    createHashes(0, 3 * SLOT_COUNT).forEach(cache::addHash);

    assertThat(createHashes(0, 3 * SLOT_COUNT).filter(cache::containsHash).count())
        .isLessThanOrEqualTo(SLOT_COUNT);
    assertThat(createHashes(3 * SLOT_COUNT - 100, 100)).allMatch(cache::containsHash);
  }
}
