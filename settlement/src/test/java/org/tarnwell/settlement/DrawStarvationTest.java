package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import org.junit.jupiter.api.Test;

/** Ledger 2 pays 200 into the pool in each block, and ledger 1 always has a larger need. */
class DrawStarvationTest {
  private static final int BLOCK_COUNT = 100;

  @Test
  void drawIsPaidWhileAnotherLedgerUsesMoreOfItsLiquidity() {
    TestNetwork network = new TestNetwork(12, 5, 10, 1);
    for (int block = 1; block <= BLOCK_COUNT; block++) {
      network.commitTransactions(
          network.createAnchor(0, block, 0, 100, 9000),
          network.createAnchor(1, block, 0, 200L * block + 100, 700),
          network.createAnchor(2, block, 200L * block, 0, 1000));
    }
    assertThat(network.getLedger(2).vault().paidToPool()).isEqualTo(200L * BLOCK_COUNT);

    expectFailure(
        "j37-missing-headroom",
        () -> assertThat(network.getLedger(0).vault().drawnFromPool()).isEqualTo(100));
  }
}
