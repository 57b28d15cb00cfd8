package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;

class OperatorJoinRepeatIT {
  @Test
  void repeatRefusesOptionsThatItCannotApply(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
        TestCluster.startCluster(
            directory, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(2000))) {
      Path node = cluster.processes.getNode(1).getFiles().directory();
      List<Object> join = List.of("operator", "join", "--dir", node, "--liquidity", 1);
      List<Object> address = List.of("operator", "address", "--dir", node, "--json");
      CommandRun row = cluster.runJoined(address).requireSuccess();
      String apiUrl = row.getString("api_url");
      String peerAddress = row.getString("peer_address");

      cluster.runJoined(join, "--api-url", apiUrl, "--peer-address", peerAddress).requireSuccess();
      cluster
          .runJoined(join, "--api-url", apiUrl.replace("127.0.0.1", "localhost"))
          .requireFailure("operator address");
      cluster
          .runJoined(join, "--peer-address", peerAddress.replace("127.0.0.1", "localhost"))
          .requireFailure("operator address");

      cluster
          .runJoined(join, "--fee", 1, "--minimum-headroom", 0, "--quorum-size", 3)
          .requireSuccess();
      cluster.runJoined(join, "--fee", 5).requireFailure("fee=1");
      cluster.runJoined(join, "--minimum-headroom", 1).requireFailure("minimum_headroom=0");
      cluster.runJoined(join, "--quorum-size", 5).requireFailure("quorum_size=3");
      cluster.runJoined(join.subList(0, 5), 1L << 50).requireFailure("operator liquidity add");

      CommandRun laterRow = cluster.runJoined(address).requireSuccess();
      assertThat(laterRow.getString("api_url")).isEqualTo(apiUrl);
      assertThat(laterRow.getString("peer_address")).isEqualTo(peerAddress);
    }
  }
}
