package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The demo, with its temporary directory redirected so that leftovers are visible. */
class DemoIT {
  @TempDir Path directory;

  private ProcessBuilder createDemo() {
    return CommandRun.createBuilder(
        Map.of("TARNWELL_JAVA_OPTS", "-Djava.io.tmpdir=" + directory), "demo", "--json");
  }

  @Test
  void showsReceiptTakeoverAndOfflineWallet() throws Exception {
    CommandRun demo = CommandRun.runProcess(createDemo()).requireSuccess();
    assertThat(demo.getString("receipt", "amount")).isEqualTo("2500");
    assertThat(demo.getValue("takeover", "operator"))
        .isNotEqualTo(demo.getValue("takeover", "previous_operator"));
    assertThat(demo.getString("offline_wallet_balance")).isEqualTo("3200");
    requireNoLeftovers();
  }

  @Test
  void cleansUpWhenInterrupted() throws Exception {
    Process demo = createDemo().start();
    try {
      while (demo.isAlive() && countClusterProcesses() == 0) {
        Thread.sleep(20);
      }
      assertThat(demo.isAlive()).isTrue();
    } finally {
      demo.toHandle().destroy();
    }
    assertThat(demo.waitFor(TestCluster.TIMEOUT)).isTrue();
    requireNoLeftovers();
  }

  private long countClusterProcesses() {
    return ProcessHandle.allProcesses()
        .filter(
            process ->
                process.info().commandLine().orElse("").contains(directory + "/tarnwell-demo-"))
        .count();
  }

  private void requireNoLeftovers() {
    assertThat(countClusterProcesses()).isZero();
    assertThat(directory).isDirectoryNotContaining("glob:**/tarnwell-demo-*");
  }
}
