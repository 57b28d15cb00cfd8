package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;

class RefundReceiptIT {
  private static final String ID = "12345678-1234-4234-8234-123456789a01";
  private static final String NEXT_ID = "12345678-1234-4234-8234-123456789a02";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void refusesTheReceiptOfAnotherRefundBeforePaying() throws Exception {
    try (TestCluster cluster =
        TestCluster.startCluster(
            directory, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(1000))) {
      Path first = directory.resolve("first.key");
      Path second = directory.resolve("second.key");
      Path merchant = directory.resolve("merchant.key");
      Path receipt = directory.resolve("refund.json");
      String firstAddress = cluster.createFundedWallet(first, 0, 1000);
      String secondAddress = cluster.createFundedWallet(second, 0, 1000);
      String to = cluster.createFundedWallet(merchant, 1, 1000);
      cluster.runWallet("pay", first, "--to", to, "--amount", 77, "--id", ID).requireSuccess();
      cluster.runWallet("pay", first, "--to", to, "--amount", 77, "--id", NEXT_ID).requireSuccess();
      cluster.runWallet("pay", second, "--to", to, "--amount", 77, "--id", ID).requireSuccess();
      Object[] refund = {"--id", ID, "--from", firstAddress, "--receipt", receipt};
      cluster.runWallet("refund", merchant, refund).requireSuccess();
      Path plainReceipt = directory.resolve("plain.json");
      cluster
          .runWallet(
              "pay",
              merchant,
              "--to=" + firstAddress,
              "--amount=77",
              "--memo=refund " + NEXT_ID,
              "--receipt=" + plainReceipt)
          .requireSuccess();
      String balance = cluster.getBalance(merchant);

      cluster
          .runWallet(
              "refund",
              merchant,
              "--id",
              NEXT_ID,
              "--from",
              firstAddress,
              "--receipt",
              plainReceipt)
          .requireFailure("another payment");
      cluster
          .runWallet(
              "refund", merchant, "--id", NEXT_ID, "--from", firstAddress, "--receipt", receipt)
          .requireFailure("another payment");
      cluster
          .runWallet("refund", merchant, "--id", ID, "--from", secondAddress, "--receipt", receipt)
          .requireFailure("another payment");
      cluster.runWallet("refund", merchant, refund).requireSuccess();
      assertThat(cluster.getBalance(merchant)).isEqualTo(balance);

      // The credit of a payment request has another id than the request.
      CommandRun request = cluster.runWallet("request", merchant, "--amount", 50).requireSuccess();
      cluster.runWallet("pay", first, "--request", request.getString("uri")).requireSuccess();
      Object[] requestRefund = {
        "--id", request.getString("id"), "--receipt", directory.resolve("request.json")
      };
      cluster.runWallet("refund", merchant, requestRefund).requireSuccess();
      cluster.runWallet("refund", merchant, requestRefund).requireSuccess();
    }
  }
}
