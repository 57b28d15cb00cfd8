package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.SignatureScheme;

/** The block space and the memory that transactions within the free allowances take. */
class ResourceUseTest {
  private static final int FLOODED_LEDGER_COUNT = 25;

  /** Each block gets payoutCount withdrawals, which go to the flooded ledgers in turn. */
  private static long computeBurnedAmount(int payoutCount) {
    TestNetwork network = new TestNetwork(30, 5, 2 * FLOODED_LEDGER_COUNT, 1);
    network.checksReplay = false;
    int height = 0;
    for (int block = 0; block < 2 * SlotFees.FREE_USAGE; block++) {
      for (int index = 0; index < payoutCount; index++) {
        height++;
        network.submitValid(
            network.createWithdrawal(
                height % FLOODED_LEDGER_COUNT, height, 50, 1, network.getHeight()));
      }
      assertThat(network.createBlock().transactions()).hasSize(payoutCount);
    }
    return network.chain.getSummary().burned();
  }

  /** No ledger has over two payouts per block. */
  @Test
  void payoutsThatFillEveryBlockPayAFee() {
    assertThat(computeBurnedAmount(2 * FLOODED_LEDGER_COUNT)).isPositive();
  }

  @Test
  void payoutsThatFillHalfOfEveryBlockAreFree() {
    assertThat(computeBurnedAmount(FLOODED_LEDGER_COUNT)).isZero();
  }

  /** The snapshot holds what the chain keeps in memory. Each period outlasts an order's expiry. */
  @Test
  void stateStopsGrowingUnderAConstantLoad() {
    TestNetwork network = TestNetwork.createNetwork(5);
    network.checksReplay = false;
    runConstantLoad(network, 200);
    int earlierBytes = network.chain.createSnapshot().length;
    runConstantLoad(network, 200);
    int laterBytes = network.chain.createSnapshot().length;

    assertThat(laterBytes).isLessThanOrEqualTo(earlierBytes);
  }

  @Test
  void paymentsToNewAccountsDoNotGrowTheState() {
    TestNetwork network = TestNetwork.createNetwork(5);
    network.checksReplay = false;
    payNewAccounts(network, 200);
    int earlierBytes = network.chain.createSnapshot().length;
    payNewAccounts(network, 200);

    assertThat(network.chain.createSnapshot().length).isLessThanOrEqualTo(earlierBytes);
    assertThat(network.chain.getAccount(createRecipient(100)).balance()).isEqualTo(1);
  }

  private static void payNewAccounts(TestNetwork network, int blockCount) {
    for (int block = 0; block < blockCount; block++) {
      long height = network.getHeight();
      network.commitTransactions(
          network.createOrder(0, height, new AccountOrder.Pay(createRecipient(height), 1)));
    }
    network.chain.archiveRecords();
  }

  private static PublicKey createRecipient(long height) {
    byte[] seed = ByteBuffer.allocate(SignatureScheme.SEED_LENGTH).putLong(height).array();
    return Ed25519.SCHEME.deriveKeyPair(seed).getPublicKey();
  }

  private static void runConstantLoad(TestNetwork network, int blockCount) {
    for (int block = 0; block < blockCount; block++) {
      long height = network.getHeight();
      Transaction order =
          network.createOrder(0, height, new AccountOrder.Pay(network.getKey(1), 1));
      Transaction payout = network.createWithdrawal(0, height + 1, 50, 1, height);
      assertThat(network.commitTransactions(order, payout).transactions()).contains(order, payout);
    }
    network.chain.archiveRecords();
  }
}
