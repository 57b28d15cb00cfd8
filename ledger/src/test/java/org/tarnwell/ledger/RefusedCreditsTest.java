package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.ledger.RefusedCredits.MAX_AMOUNT_COUNT;
import static org.tarnwell.ledger.RefusedCredits.MEMORY_BLOCKS;

import org.junit.jupiter.api.Test;

class RefusedCreditsTest {
  private final RefusedCredits credits = new RefusedCredits();

  @Test
  void eachAmountExpiresByItself() {
    credits.addAmount(900, 1);
    credits.addAmount(500, 2);

    assertThat(credits.getLargestAmount(900, MEMORY_BLOCKS)).isEqualTo(900);
    assertThat(credits.getLargestAmount(899, MEMORY_BLOCKS)).isEqualTo(500);
    assertThat(credits.getLargestAmount(900, MEMORY_BLOCKS + 1)).isEqualTo(500);
    assertThat(credits.getLargestAmount(900, MEMORY_BLOCKS + 2)).isZero();
  }

  @Test
  void floodKeepsTheLargestAmountAndTheSmallestOnes() {
    for (long amount = 1; amount <= 5000; amount++) {
      credits.addAmount(amount, 1);
    }

    assertThat(credits.getLargestAmount(5000, 1)).isEqualTo(5000);
    assertThat(credits.getLargestAmount(4999, 1)).isEqualTo(MAX_AMOUNT_COUNT - 1);
    credits.removeAmounts(MAX_AMOUNT_COUNT);
    credits.addAmount(3000, 1);
    assertThat(credits.getLargestAmount(4999, 1)).isEqualTo(3000);
  }
}
