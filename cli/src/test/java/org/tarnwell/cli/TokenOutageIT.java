package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;

class TokenOutageIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void printsValidTokensWhileTheChainIsDown() throws Exception {
    try (TestCluster cluster =
            TestCluster.startCluster(
                directory, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(1000));
        HttpClient http = HttpClient.newHttpClient()) {
      Path key = directory.resolve("wallet.key");
      String path =
          "/v1/wallets/" + cluster.createFundedWallet(key, 0, 1000) + "/balance?escalate=true";

      cluster.processes.getChain().pauseProcess();
      cluster.runWallet("token", key).requireSuccess();
      cluster.processes.getChain().killProcess();
      CommandRun tokens = cluster.runWallet("token", key).requireSuccess();

      HttpRequest request =
          HttpRequest.newBuilder(URI.create(tokens.getString("nodes", 0, "url") + path))
              .header("Authorization", "Bearer " + tokens.getString("nodes", 0, "token"))
              .build();
      assertThat(http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(200);
    }
  }
}
