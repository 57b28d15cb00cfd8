package org.tarnwell.cli.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.tarnwell.server.runtime.JvmWarmUp;

/** The command lines of a cluster's JVMs, tuned so that hundreds fit on one machine. */
final class JvmCommand {
  private static final List<String> LEAN_FLAGS =
      List.of(
          "-XX:+UseSerialGC",
          "-Xss512k",
          "-XX:+UseCompactObjectHeaders",
          "-XX:CICompilerCount=2",
          // Writes to the memory-mapped statistics file can stall a safepoint on a busy disk.
          "-XX:+PerfDisableSharedMem",
          "-XX:+ExitOnOutOfMemoryError",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow");

  /**
   * For a machine with more servers than cores. The optimizing compiler would take longer than all
   * other work, and neither eager compilation nor verifier threads would find an idle core. Huge
   * pages reduce the TLB misses that follow each switch between processes. See
   * journal/dense-clusters.md.
   */
  private static final List<String> DENSE_FLAGS =
      List.of(
          "-XX:TieredStopAtLevel=1",
          "-XX:-AOTCompileEagerly",
          "-XX:ActiveProcessorCount=1",
          "-XX:CICompilerCount=1",
          "-XX:+UseTransparentHugePages");

  private static final List<String> LARGE_NODE_FLAGS =
      List.of(
          "-XX:ParallelGCThreads=4",
          "-XX:InitialTenuringThreshold=2",
          "-XX:MaxTenuringThreshold=2",
          "-XX:+UseTransparentHugePages",
          "-XX:+AlwaysPreTouch",
          // At normal priority, the optimizing compilers of all nodes take half of the machine from
          // the first traffic. See journal/cold-start.md.
          "-D" + JvmWarmUp.NICENESS_PROPERTY + "=19",
          "-XX:-UseDynamicNumberOfCompilerThreads");

  /** The launcher sets these so that all processes map one copy of the native libraries. */
  private static final List<String> INHERITED_PROPERTIES =
      List.of(
          "java.library.path",
          "com.amazon.corretto.crypto.provider.useExternalLib",
          "com.amazon.corretto.crypto.provider.registerEdKeyFactory");

  private static final double WEIGHT_RATIO_PER_NICE_LEVEL = 1.25;
  private static final int MAX_NICENESS = 10;

  private static final int BASE_INITIAL_HEAP_MIB = 32;
  private static final int BASE_MAXIMUM_HEAP_MIB = 2048;
  private static final int INITIAL_HEAP_BYTES_PER_WALLET = 512;
  private static final int MAXIMUM_HEAP_BYTES_PER_WALLET = 2048;

  private static final int YOUNG_BYTES_PER_WALLET = 8192;
  private static final int MAX_YOUNG_MIB = 256;

  /** With spare cores, nodes of this many wallets are tuned for sustained load. */
  private static final int MIN_LARGE_NODE_WALLETS = 16_384;

  private static final int MAX_LARGE_NODE_YOUNG_MIB = 768;

  private JvmCommand() {}

  /** A node that has its own machine gets the options that bin/tarnwell gives it. */
  static List<String> createFlags(
      ClusterAddresses addresses, long hostedWalletCount, long largestLedgerWalletCount) {
    List<String> flags = new ArrayList<>();
    flags.addAll(includeOptionsFile("node"));
    String cache = System.getProperty("tarnwell.nodeCache");
    if (cache != null && Files.exists(Path.of(cache))) {
      flags.add("-XX:AOTCache=" + cache);
    }
    Integer mibPerCore = addresses.pinnedMibPerCore();
    if (mibPerCore != null) {
      int coreCount = Runtime.getRuntime().availableProcessors();
      flags.addAll(NodeJvmOptions.listOptions(coreCount, (long) coreCount * mibPerCore));
    } else if (addresses.getMaxNodesPerHost() == 1) {
      flags.addAll(NodeJvmOptions.listOptions());
    } else {
      flags.addAll(
          createSharedHostFlags(
              addresses.getMaxNodesPerHost(),
              Runtime.getRuntime().availableProcessors(),
              NodeJvmOptions.getMemoryMib(),
              hostedWalletCount,
              largestLedgerWalletCount));
    }
    return flags;
  }

  /**
   * Chooses the heap, collector and compiler (journal/efficiency.md). The heap grows on demand, so
   * its maximum is generous: a takeover or rotation can add the largest ledger to any node.
   */
  static List<String> createSharedHostFlags(
      int nodeCount,
      int coreCount,
      long memoryMib,
      long hostedWalletCount,
      long largestLedgerWalletCount) {
    long initialMib =
        BASE_INITIAL_HEAP_MIB + ((hostedWalletCount * INITIAL_HEAP_BYTES_PER_WALLET) >> 20);
    long maximumMib =
        BASE_MAXIMUM_HEAP_MIB
            + (((hostedWalletCount + largestLedgerWalletCount) * MAXIMUM_HEAP_BYTES_PER_WALLET)
                >> 20);
    long youngMib = Math.min(MAX_YOUNG_MIB, (hostedWalletCount * YOUNG_BYTES_PER_WALLET) >> 20);
    List<String> flags = new ArrayList<>(NodeJvmOptions.WARM_UP_OPTIONS);
    if (isDense(nodeCount, coreCount)) {
      youngMib = 0;
      flags.addAll(DENSE_FLAGS);
    } else if (hasSpareCores(nodeCount, coreCount) && hostedWalletCount >= MIN_LARGE_NODE_WALLETS) {
      // The initial heaps of all nodes then take about a quarter of the memory at most.
      youngMib = Math.min(MAX_LARGE_NODE_YOUNG_MIB, memoryMib / (8L * nodeCount));
      flags.addAll(NodeJvmOptions.PARALLEL_COLLECTOR_OPTIONS);
      flags.addAll(LARGE_NODE_FLAGS);
      flags.addAll(includeOptionsFile("shared-compiler"));
    } else {
      flags.addAll(NodeJvmOptions.LIGHT_COMPILER_OPTIONS);
    }
    if (youngMib >= BASE_INITIAL_HEAP_MIB) {
      // Transfers in flight must die young, or collections take a tenth of all CPU.
      flags.add("-Xmn" + youngMib + "m");
      initialMib += 2 * youngMib;
      maximumMib += youngMib;
    }
    flags.addAll(List.of("-Xms" + initialMib + "m", "-Xmx" + maximumMib + "m"));
    return flags;
  }

  /** Returns the argument for a file in bin/lib, or none in a program that no launcher started. */
  private static List<String> includeOptionsFile(String name) {
    String root = System.getProperty("tarnwell.root");
    return root == null ? List.of() : List.of("@" + Path.of(root, "bin", "lib", name + ".options"));
  }

  /** Returns whether each node has a core besides that of its core thread. */
  static boolean hasSpareCores(int nodeCount, int coreCount) {
    return coreCount >= 2 * nodeCount;
  }

  /** Returns whether more nodes share one host than this machine has cores. */
  static boolean isDense(ClusterAddresses addresses) {
    return isDense(addresses.getMaxNodesPerHost(), Runtime.getRuntime().availableProcessors());
  }

  private static boolean isDense(int nodeCount, int coreCount) {
    return nodeCount > coreCount;
  }

  /**
   * Returns the command prefix that weights a node's share of a saturated machine by the wallets
   * that it hosts. With equal shares only the busiest nodes queue, so the others never batch more.
   */
  static List<String> createPriorityPrefix(long hostedWalletCount, long maxHostedWalletCount) {
    double ratio = (maxHostedWalletCount + 1.0) / (hostedWalletCount + 1.0);
    long niceness = Math.round(Math.log(ratio) / Math.log(WEIGHT_RATIO_PER_NICE_LEVEL));
    return List.of("nice", "-n", Long.toString(Math.min(niceness, MAX_NICENESS)));
  }

  private static String getClassPath(LaunchOptions launch) {
    return Objects.requireNonNullElse(launch.classPath(), System.getProperty("java.class.path"));
  }

  static List<String> createCommand(
      LaunchOptions launch, List<String> flags, String mainClass, ProcessFiles files) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(LEAN_FLAGS);
    command.addAll(flags);
    for (String property : INHERITED_PROPERTIES) {
      String value = System.getProperty(property);
      if (value != null) {
        command.add("-D" + property + "=" + value);
      }
    }
    // What a killed process leaves behind is deleted with the cluster.
    command.add("-Djava.io.tmpdir=" + files.directory());
    command.addAll(launch.jvmFlags());
    command.addAll(
        List.of("-cp", getClassPath(launch), mainClass, files.getConfigFile().toString()));
    return command;
  }
}
