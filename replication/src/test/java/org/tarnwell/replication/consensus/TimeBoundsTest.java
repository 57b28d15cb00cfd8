package org.tarnwell.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;

class TimeBoundsTest {
  private static final int DELAY_TICKS = 5;

  private final TimeBounds bounds = new TimeBounds(DELAY_TICKS);

  private boolean isTimely(long chainHeight, long timeMillis, long parentMillis, long nowMillis) {
    return bounds.isTimely(
        new Update(
            new Header(
                0,
                1,
                1,
                Hash.ZERO,
                chainHeight,
                Hash.ZERO,
                Hash.ZERO,
                Hash.ZERO,
                Hash.ZERO,
                new Totals(0, 0, 0, 0, 0, 0, 0),
                0,
                timeMillis),
            Signature.wrapArray(new byte[Signature.LENGTH]),
            new UpdateBody(List.of(), List.of())),
        parentMillis,
        nowMillis);
  }

  private void runTicks(int tickCount) {
    IntStream.range(0, tickCount).forEach(_ -> bounds.onTick());
  }

  /** The ledger last committed at chain height 50 and 100,000 ms. */
  @ParameterizedTest
  @CsvSource({
    "48,  70000,      0, 900000, true",
    "47, 100000,      0, 100000, false",
    "50,  69999,      0, 100000, false",
    "50, 130000,      0, 100000, true",
    "50, 130001,      0, 100000, false",
    "50, 500000, 500000, 100000, true",
    "50, 500001, 500000, 100000, false",
    // A clock that was set back does not make current updates stale.
    "50,  40000,      0,  40000, true"
  })
  void boundsTheChainHeightAndTheTime(
      long chainHeight, long timeMillis, long parentMillis, long nowMillis, boolean expected) {
    bounds.onCommitted(50, 100_000);
    runTicks(DELAY_TICKS + 1);
    assertThat(isTimely(chainHeight, timeMillis, parentMillis, nowMillis)).isEqualTo(expected);
  }

  @Test
  void acceptsUpdatesFromBeforeAnOutageOnlyBrieflyAfterIt() {
    bounds.onCommitted(50, 100_000);
    runTicks(1000);
    bounds.onCommitted(150, 1_100_000);
    runTicks(DELAY_TICKS);
    assertThat(isTimely(50, 100_000, 0, 1_100_000)).isTrue();
    runTicks(1);
    assertThat(isTimely(50, 100_000, 0, 1_100_000)).isFalse();
  }
}
