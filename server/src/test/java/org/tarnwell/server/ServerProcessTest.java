package org.tarnwell.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Log;
import org.tarnwell.server.runtime.ProcessLifecycle;
import org.tarnwell.server.runtime.Sockets;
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

  /** For each word of standard input, leaves 580 MiB of garbage in the old generation. */
  static final class GarbageMain {
    static volatile byte[] garbage;

    static void main(String[] arguments) throws IOException {
      Thread.ofPlatform()
          .daemon()
          .start(() -> new Scanner(System.in, UTF_8).forEachRemaining(_ -> allocateGarbage()));
      Main.main(arguments);
    }

    private static void allocateGarbage() {
      // Each array exceeds the young generation.
      for (int count = 0; count < 30; count++) {
        garbage = new byte[20 << 20];
      }
      System.err.println("garbage_allocated");
    }
  }

  /** Logs far more than a pipe and the log's queue hold, and then fails. */
  static final class VerboseMain {
    static void main(String[] arguments) {
      for (int count = 0; count < 20_000; count++) {
        Log.logInfo("test_event", "count=" + count);
      }
      ProcessLifecycle.haltProcess(new IllegalStateException("the test ends"));
    }
  }

  /** Exits with 0 once it has connected to the port in test.port on node.test, or else with 1. */
  static final class ConnectingMain {
    static void main(String[] arguments) throws IOException {
      CoreLoop loop = new CoreLoop();
      ChannelHandler handler =
          new ChannelInboundHandlerAdapter() {
            @Override
            public void channelActive(ChannelHandlerContext context) {
              Runtime.getRuntime().halt(0);
            }
          };
      Sockets.openConnection(
          loop,
          loop.getEventLoop(),
          Sockets.parseAddress("node.test:" + Integer.getInteger("test.port")),
          _ -> true,
          channel -> {
            channel.pipeline().addLast(handler);
            var _ = channel.closeFuture().addListener(_ -> Runtime.getRuntime().halt(1));
          });
      loop.runUntilStopped();
    }
  }

  @Test
  void logThatNobodyReadsBlocksNeitherTheProcessNorItsHalt() throws Exception {
    assertThat(waitForExit(startChain(VerboseMain.class, List.of())))
        .isEqualTo(ProcessLifecycle.FAILURE_EXIT_CODE);
  }

  @Test
  void connectsToTheSecondAddressOfAHostName() throws Exception {
    Path hosts =
        Files.writeString(directory.resolve("hosts"), "127.0.0.2 node.test\n127.0.0.1 node.test\n");
    try (ServerSocket listener = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"))) {
      List<String> flags =
          List.of("-Djdk.net.hosts.file=" + hosts, "-Dtest.port=" + listener.getLocalPort());
      assertThat(waitForExit(startChain(ConnectingMain.class, flags))).isZero();
    }
  }

  @AfterEach
  void killProcesses() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  private Process startChain() throws IOException {
    return startChain(Main.class, List.of());
  }

  private Process startChain(Class<?> mainClass, List<String> jvmFlags) throws IOException {
    return startChain(List.of(), mainClass, jvmFlags);
  }

  private Process startChain(List<String> prefix, Class<?> mainClass, List<String> jvmFlags)
      throws IOException {
    List<String> command = new ArrayList<>(prefix);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmFlags);
    command.addAll(
        List.of(
            "--enable-native-access=ALL-UNNAMED",
            "-Djava.io.tmpdir=" + directory,
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName(),
            directory.resolve("chain.json").toString()));
    processes.add(new ProcessBuilder(command).start());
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
  void chainCollectsOldGarbageLongBeforeTheHeapIsFull() throws Exception {
    try (ServerFixture fixture = new ServerFixture(directory, 20)) {
      Process chain =
          startChain(GarbageMain.class, List.of("-XX:+UseSerialGC", "-Xmn16m", "-Xms1g", "-Xmx1g"));
      readLineContaining(chain, "chain_serving");
      chain.outputWriter().append("allocate\n").flush();
      readLineContaining(chain, "garbage_allocated");
      Pattern heapMetric = Pattern.compile("(?m)^tarnwell_heap_used_bytes (\\S+)");
      Polling.waitUntil(
          "the heap is below 300 MiB",
          () -> {
            Matcher matcher = heapMetric.matcher(ServerFixture.readMetrics(fixture.chainPort));
            return matcher.find() && Double.parseDouble(matcher.group(1)) < 300 << 20;
          });
    }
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

  private static void setDescriptorLimit(Process process, int limit) throws Exception {
    Process prlimit =
        new ProcessBuilder("prlimit", "--nofile=" + limit + ":", "--pid=" + process.pid()).start();
    assertThat(waitForExit(prlimit)).isZero();
  }

  @Test
  void survivesIdleConnectionsAndFailedAcceptsAtTheDescriptorLimit() throws Exception {
    List<Socket> sockets = new ArrayList<>();
    try (ServerFixture fixture = new ServerFixture(directory, 20)) {
      Process chain = startChain();
      readLineContaining(chain, "chain_serving");
      // Loads the classes of the request path, each of which needs a descriptor in this test.
      assertThat(ServerFixture.readPath(fixture.chainPort, "/health")).startsWith("HTTP/1.1 200");
      setDescriptorLimit(chain, 512);
      for (int count = 0; count < 600; count++) {
        sockets.add(
            new Socket("127.0.0.1", fixture.chainPort, InetAddress.getByName("127.0.0.2"), 0));
      }
      assertThat(ServerFixture.readPath(fixture.chainPort, "/health")).startsWith("HTTP/1.1 200");

      setDescriptorLimit(chain, 3);
      sockets.add(ServerFixture.openSocket(fixture.chainPort));
      assertThat(readLineContaining(chain, "accept_failed")).contains("Too many open files");
      setDescriptorLimit(chain, 512);
      assertThat(ServerFixture.readPath(fixture.chainPort, "/health")).startsWith("HTTP/1.1 200");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void fullDiskAtStartGivesAMessageWithoutAStackTrace() throws Exception {
    try (ServerFixture _ = new ServerFixture(directory, 20)) {
      // Unpacking a native library fails at this file size limit, as on a full disk.
      Process chain = startChain(List.of("prlimit", "--fsize=100000"), Main.class, List.of());
      assertThat(chain.errorReader().lines().filter(line -> !line.startsWith("WARNING")))
          .anyMatch(line -> line.contains("needs free space"))
          .noneMatch(line -> line.startsWith("\tat "));
      assertThat(waitForExit(chain)).isEqualTo(ProcessLifecycle.FAILURE_EXIT_CODE);
    }
  }

  /** A directory in place of a file makes the write fail, also for root. */
  @ParameterizedTest
  @ValueSource(strings = {"lock", "store/SYNCED.tmp", "store/LOCK", "admin.json.tmp"})
  void failedWriteAtStartHaltsAndALaterStartIsNormal(String name) throws Exception {
    try (ServerFixture _ = new ServerFixture(directory, 20)) {
      Path obstacle = directory.resolve("chain-data").resolve(name);
      Files.createDirectories(obstacle.resolve("content"));
      Process chain = startChain();
      assertThat(readLineContaining(chain, "process_halted")).contains("chain-data");
      assertThat(waitForExit(chain)).isEqualTo(ProcessLifecycle.FAILURE_EXIT_CODE);
      Files.move(obstacle, directory.resolve("removed"));
      readLineContaining(startChain(), "chain_started");
    }
  }
}
