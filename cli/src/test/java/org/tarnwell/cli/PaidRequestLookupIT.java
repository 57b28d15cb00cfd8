package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.PaymentRequest;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.client.Wallet;
import org.tarnwell.client.WireFormat;
import org.tarnwell.protocol.wallet.RequestTerms;

/** The lookups with which the Java SDK of 0.3.0 begins the status of a payment request. */
class PaidRequestLookupIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void ledgerThatCannotCommitDeniesOnlyTheOtherIdsOfAPaidRequest() throws Exception {
    try (TestCluster cluster =
            TestCluster.startCluster(
                directory, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(2000));
        NetworkClient client = cluster.openClient();
        NetworkClient jsonClient =
            NetworkClient.openNetwork(
                cluster.processes.getNetworkFile(),
                ClientOptions.DEFAULTS
                    .withTimeout(TestCluster.TIMEOUT)
                    .withFormat(WireFormat.JSON))) {
      Path keyFile = cluster.processes.getNode(0).getFiles().getKeyFile();
      Wallet payer = client.loadWallet(keyFile);
      Wallet shop = cluster.openWallet(client, 0, 0);
      PaymentRequest request = createRequest(shop);
      UUID paidId = request.id();
      UUID unpaidId = createRequest(shop).id();
      assertThat(jsonClient.loadWallet(keyFile).payRequest(request).join().status())
          .isEqualTo(Status.COMPLETED);
      int member = client.getRoute(0).join().epochs().getFirst().members().getLast().operator();
      // Without the chain, no freeze replaces the member.
      cluster.processes.getChain().killProcess();
      cluster.processes.getNode(member).killProcess();

      var unanswered =
          List.of(
              jsonClient.findOutcome(payer.getAddress(), paidId),
              client.findOutcome(payer.getAddress(), unpaidId),
              client.findOutcome(shop.getAddress(), RequestTerms.computeLookupId(unpaidId)));
      UUID lookupId = RequestTerms.computeLookupId(paidId);
      assertThat(client.findOutcome(payer.getAddress(), paidId).join()).isEmpty();
      assertThat(client.findOutcome(payer.getAddress(), lookupId).join()).isEmpty();
      assertThat(client.findOutcome(shop.getAddress(), paidId).join()).isEmpty();
      assertThat(shop.getStatus(paidId).join().status()).isEqualTo(Status.COMPLETED);
      assertThat(unanswered).allSatisfy(lookup -> assertThat(lookup).isNotCompleted());
    }
  }

  private static PaymentRequest createRequest(Wallet shop) {
    return PaymentRequest.createRequest(
        shop.getAddress(), 40, "order", Instant.now().plus(Duration.ofHours(1)));
  }
}
