package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.client.RequestIds;
import org.tarnwell.protocol.wallet.Address;

class OldRefundIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** Release 0.2 sent a refund under the same id as today, with a memo that has no nonce. */
  @Test
  void repeatAcceptsTheReceiptOfARefundWithoutANonce() throws Exception {
    try (TestCluster cluster =
        TestCluster.startCluster(
            directory, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(1000))) {
      Path customer = directory.resolve("customer.key");
      Path merchant = directory.resolve("merchant.key");
      Path receipt = directory.resolve("refund.json");
      String customerAddress = cluster.createFundedWallet(customer, 0, 1000);
      String merchantAddress = cluster.createFundedWallet(merchant, 1, 1000);
      String id =
          cluster
              .runWallet("pay", customer, "--to", merchantAddress, "--amount", 77)
              .requireSuccess()
              .getString("id");
      UUID refundId =
          RequestIds.deriveRefundId(UUID.fromString(id), Address.parseAddress(customerAddress), 0);
      Object[] oldRefund = {
        "--to",
        customerAddress,
        "--amount",
        77,
        "--id",
        refundId,
        "--memo",
        "refund " + id,
        "--receipt",
        receipt
      };
      cluster.runWallet("pay", merchant, oldRefund).requireSuccess();
      String balance = cluster.getBalance(merchant);

      cluster
          .runWallet(
              "refund", merchant, "--id", id, "--from", customerAddress, "--receipt", receipt)
          .requireSuccess();

      assertThat(cluster.getBalance(merchant)).isEqualTo(balance);
    }
  }
}
