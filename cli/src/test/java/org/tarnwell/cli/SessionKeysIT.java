package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;

class SessionKeysIT {
  private static final Pattern HIT_METRIC =
      Pattern.compile("^tarnwell_delegation_cache_hits_total (\\S+)$", Pattern.MULTILINE);
  private static final int MAX_ROUNDS = 300;

  @Test
  void everyMemberCachesTheSdksDelegationsAndTheAuditPasses(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    try (TestCluster cluster =
            TestCluster.startCluster(
                directory, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(1000));
        NetworkClient client = cluster.openClient()) {
      Wallet payer = cluster.openWallet(client, 0, 100_000);
      Wallet recipient = cluster.openWallet(client, 0, 0);
      // Requests of different Wallet objects share no signature.
      List<Wallet> payers =
          Stream.generate(() -> client.getWallet(0, payer.getSigner())).limit(64).toList();

      for (int round = 0; round < MAX_ROUNDS && countMembersWithHits(cluster) < 3; round++) {
        List<CompletableFuture<RequestResult>> results =
            payers.stream().map(each -> each.sendPayment(recipient.getAddress(), 1, "")).toList();
        assertThat(results)
            .allMatch(result -> result.join().status() == RequestResult.Status.COMPLETED);
      }

      assertThat(countMembersWithHits(cluster)).isEqualTo(3);
      cluster.requireCleanAudit();
    }
  }

  private static int countMembersWithHits(TestCluster cluster) throws IOException {
    int memberCount = 0;
    for (int node = 1; node <= 3; node++) {
      URI uri = URI.create(cluster.processes.getNode(node).getUrl() + "/metrics");
      try (InputStream page = uri.toURL().openStream()) {
        Matcher metric =
            HIT_METRIC.matcher(new String(page.readAllBytes(), StandardCharsets.UTF_8));
        memberCount += metric.find() && Double.parseDouble(metric.group(1)) > 0 ? 1 : 0;
      }
    }
    return memberCount;
  }
}
