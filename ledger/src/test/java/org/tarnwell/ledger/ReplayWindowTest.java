package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.crypto.Hash;

final class ReplayWindowTest {
  private final SplittableRandom random = new SplittableRandom(1);

  /** The mask selects: any hash; one shard; its first slots; 16 hashes; one hash. */
  @ParameterizedTest
  @ValueSource(longs = {-1, -1L << 10, 0x00ff_ffff_0000_0000L, 0xfL << 60, 0})
  void matchesAMapWhileItGrowsAndShrinksAndItsSequenceNumbersWrapAround(long hashMask) {
    for (int firstSequence : List.of(-2000, Integer.MAX_VALUE - 2000)) {
      ReplayWindow window = new ReplayWindow(firstSequence, () -> true);
      Map<UUID, Long> expiries = new HashMap<>();
      List<UUID> fingerprints = new ArrayList<>();
      for (long height = 0; height < 60; height++) {
        window.removeExpired(height);
        for (int count = height < 30 ? 200 : height < 48 ? 2 : 0; count > 0; count--) {
          UUID fingerprint =
              height > 0 && random.nextInt(4) == 0
                  ? fingerprints.get(random.nextInt(fingerprints.size()))
                  : new UUID(random.nextLong() & hashMask, random.nextLong());
          if (expiries.getOrDefault(fingerprint, -1L) < height) {
            fingerprints.add(fingerprint);
            expiries.put(fingerprint, height + 10);
            window.addFingerprint(fingerprint, height + 10);
          }
        }
        long chainHeight = height;
        assertThat(fingerprints)
            .allMatch(key -> window.containsFingerprint(key) == (expiries.get(key) >= chainHeight));
      }
      assertThat(window.getFingerprintCount()).isZero();
    }
  }

  @Test
  void groupedDigestDependsOnEveryFingerprintAndNotOnWhenItWasComputed() {
    List<UUID> fingerprints = addFingerprints(new ReplayWindow(0, () -> true), 1100, 0);
    AtomicBoolean isUpgraded = new AtomicBoolean();
    ReplayWindow incremental = new ReplayWindow(0, isUpgraded::get);
    Set<Hash> digests = new HashSet<>();
    for (int count = 1; count <= fingerprints.size(); count++) {
      incremental.addFingerprint(fingerprints.get(count - 1), 7);
      isUpgraded.set(count >= 40);
      assertThat(digests.add(incremental.computeDigest())).isTrue();
      if (count >= 40 && (count < 70 || count > 1020)) {
        assertThat(incremental.computeDigest())
            .isEqualTo(computeGroupedDigest(fingerprints.subList(0, count)));
      }
    }
    for (int index = 0; index < 70; index++) {
      List<UUID> changed = new ArrayList<>(fingerprints.subList(0, 70));
      changed.set(index, fingerprints.getLast());
      assertThat(digests.add(computeGroupedDigest(changed))).isTrue();
    }
  }

  private static Hash computeGroupedDigest(List<UUID> fingerprints) {
    ReplayWindow window = new ReplayWindow(0, () -> true);
    fingerprints.forEach(fingerprint -> window.addFingerprint(fingerprint, 7));
    return window.computeDigest();
  }

  @Test
  void sizesItsIndexByTheLiveFingerprints() {
    ReplayWindow window = new ReplayWindow(0, () -> true);
    for (long height = 0; height < 40; height++) {
      window.removeExpired(height);
      addFingerprints(window, 10_000, height + 9);
    }
    assertThat(window.getIndexSlotCount()).isBetween(100_000L, 220_000L);

    List<UUID> remaining = addFingerprints(window, 1000, 60);
    for (int updateCount = 0; updateCount < 1024; updateCount++) {
      window.removeExpired(50);
    }

    assertThat(window.getIndexSlotCount()).isLessThan(25_000);
    assertThat(remaining).allMatch(window::containsFingerprint);
  }

  @Test
  void readsNoRowToIndexRandomFingerprints() {
    long[] readCount = {0};
    List<UUID> fingerprints = Stream.generate(this::createFingerprint).limit(200_000).toList();
    FingerprintIndex index =
        new FingerprintIndex(
            new FingerprintIndex.Rows() {
              @Override
              public boolean isLive(int sequence) {
                return true;
              }

              @Override
              public UUID getFingerprint(int sequence) {
                readCount[0]++;
                return fingerprints.get(sequence);
              }
            });

    for (int sequence = 0; sequence < fingerprints.size(); sequence++) {
      index.insertFingerprint(fingerprints.get(sequence), sequence);
    }

    assertThat(readCount[0]).isLessThan(fingerprints.size() / 1000);
    assertThat(fingerprints).allMatch(index::containsFingerprint);
  }

  private List<UUID> addFingerprints(ReplayWindow window, int count, long expiry) {
    List<UUID> fingerprints = Stream.generate(this::createFingerprint).limit(count).toList();
    fingerprints.forEach(fingerprint -> window.addFingerprint(fingerprint, expiry));
    return fingerprints;
  }

  private UUID createFingerprint() {
    return new UUID(random.nextLong(), random.nextLong());
  }
}
