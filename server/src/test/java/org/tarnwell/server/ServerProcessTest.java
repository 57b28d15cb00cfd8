package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.server.runtime.ProcessLifecycle;
import org.tarnwell.server.testing.Polling;

/**
 * Behavior that needs a process of its own. The chain stands for both servers, which share this
 * code.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ServerProcessTest {
  @TempDir Path directory;
  private final List<Process> processes = new ArrayList<>();

  static final class Main {
    static void main(String[] arguments) throws IOException {
      ChainServer.runServer(Path.of(arguments[0]));
    }
  }

  @AfterEach
  void killProcesses() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  private Process startChain() throws IOException {
    processes.add(
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                directory.resolve("chain.json").toString())
            .start());
    return processes.getLast();
  }

  private static String readLineContaining(Process process, String text) {
    BufferedReader log = process.errorReader();
    return log.lines()
        .filter(line -> line.contains(text))
        .findFirst()
        .orElseThrow(() -> new AssertionError("the log ended without " + text));
  }

  private static int waitForExit(Process process) throws InterruptedException {
    assertThat(process.waitFor(Polling.TIMEOUT_SECONDS, TimeUnit.SECONDS)).isTrue();
    return process.exitValue();
  }

  @Test
  void haltsOnFailedWriteAndRestartsWithEveryPublishedBlock() throws Exception {
    try (ServerFixture fixture = new ServerFixture(directory, 20)) {
      fixture.startNode();
      List<SignedBlock> blocks = fixture.node.blocks;
      Process first = startChain();
      Polling.waitUntil("blocks arrive", () -> blocks.size() > 3);
      Process duplicate = startChain();
      readLineContaining(duplicate, "in use by another process");
      assertThat(waitForExit(duplicate)).isNotZero();

      // A file size limit makes the next append fail, as a full disk does.
      assertThat(
              new ProcessBuilder("prlimit", "--fsize=1", "--pid", Long.toString(first.pid()))
                  .start()
                  .waitFor())
          .isZero();
      assertThat(readLineContaining(first, "process_halted")).contains("File too large");
      assertThat(waitForExit(first)).isEqualTo(ProcessLifecycle.FAILURE_EXIT_CODE);

      int publishedCount = blocks.size();
      Process second = startChain();
      Polling.waitUntil("the chain continues", () -> blocks.size() > publishedCount + 3);
      for (int index = 1, count = blocks.size(); index < count; index++) {
        assertThat(blocks.get(index).block().parent())
            .isEqualTo(Hashing.hashRecord(blocks.get(index - 1).block()));
      }
      second.toHandle().destroy();
      assertThat(second.errorReader().lines())
          .noneMatch(line -> line.contains("shutdown_timeout") || line.contains("process_halted"));
      assertThat(waitForExit(second)).isEqualTo(143);
    }
  }
}
