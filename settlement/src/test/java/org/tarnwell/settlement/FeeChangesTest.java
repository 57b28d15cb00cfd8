package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.Transaction;

class FeeChangesTest {
  private final TestNetwork network = TestNetwork.createNetwork(5);
  private final long openingFee = network.getLedger(0).fee();
  private long orderCount;

  private Transaction createOrder(int account, long fee) {
    return network.createOrder(account, ++orderCount, new AccountOrder.SetFee(0, fee));
  }

  @Test
  void increaseNeedsNoticeAndRoutesShowItOnlyJustBefore() {
    Block block = network.commitTransactions(createOrder(0, openingFee + 9));
    network.chain = network.restoreChain();

    LedgerRecord record = network.getLedger(0);
    // The network has blocks of 1 s.
    long effectiveAt = block.height() + Duration.ofDays(31).toSeconds();
    assertThat(block.ledgers()).contains(record);
    assertThat(record.getFees().getFeeAt(effectiveAt - 1)).isEqualTo(openingFee);
    assertThat(record.getFees().getFeeAt(effectiveAt)).isEqualTo(openingFee + 9);
    LedgerRecord routed = Objects.requireNonNull(network.chain.findRoute(0)).ledger();
    assertThat(routed.feeChanges()).isEmpty();
    assertThat(routed.fee()).isEqualTo(openingFee);
    assertThat(record.toRouteRecord(effectiveAt - Limits.MAX_EXPIRY_BLOCKS).fee())
        .isEqualTo(openingFee + 9);
  }

  @Test
  void refusesStrangersAndFrequentChangesButNoCancellation() {
    network.submitInvalid(createOrder(1, 0));
    network.submitInvalid(createOrder(0, -1));
    for (int count = 1; count < FeeChanges.MAX_RECENT_CHANGES; count++) {
      network.commitTransactions(createOrder(0, 0));
    }
    network.commitTransactions(createOrder(0, 50));
    network.submitInvalid(createOrder(0, 40));

    network.commitTransactions(createOrder(0, 0));

    assertThat(network.getLedger(0).getFees().getMaxAnnouncedFee(network.getHeight())).isZero();
    assertThat(network.submitInvalid(createOrder(0, 0))).isEqualTo(ProblemCode.INVALID_TRANSACTION);
  }
}
