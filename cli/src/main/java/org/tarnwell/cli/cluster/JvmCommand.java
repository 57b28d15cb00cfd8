package org.tarnwell.cli.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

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
   * other work, and verifier threads would find no idle core. Huge pages reduce the TLB misses that
   * follow each switch between processes. See journal/dense-clusters.md.
   */
  private static final List<String> DENSE_FLAGS =
      List.of(
          "-XX:TieredStopAtLevel=1",
          "-XX:ActiveProcessorCount=1",
          "-XX:CICompilerCount=1",
          "-XX:CompileThresholdScaling=0.1",
          "-XX:+UseTransparentHugePages");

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

  private JvmCommand() {}

  /** A node that has its own machine gets the options that bin/tarnwell gives it. */
  static List<String> createFlags(
      ClusterAddresses addresses, long hostedWalletCount, long largestLedgerWalletCount) {
    List<String> flags = new ArrayList<>();
    String root = System.getProperty("tarnwell.root");
    if (root != null) {
      flags.add("@" + Path.of(root, "bin", "lib", "node.options"));
    }
    String cache = System.getProperty("tarnwell.nodeCache");
    if (cache != null && Files.exists(Path.of(cache))) {
      flags.add("-XX:AOTCache=" + cache);
    }
    if (addresses.getMaxNodesPerHost() == 1) {
      flags.addAll(NodeJvmOptions.listOptions());
    } else {
      flags.addAll(createHeapFlags(addresses, hostedWalletCount, largestLedgerWalletCount));
      flags.addAll(isDense(addresses) ? DENSE_FLAGS : NodeJvmOptions.LIGHT_COMPILER_OPTIONS);
    }
    return flags;
  }

  /**
   * Sizes the heap. The serial collector commits only what it needs, so the maximum is generous: a
   * takeover or rotation can add the largest ledger to any node.
   */
  private static List<String> createHeapFlags(
      ClusterAddresses addresses, long hostedWalletCount, long largestLedgerWalletCount) {
    long initialMib =
        BASE_INITIAL_HEAP_MIB + ((hostedWalletCount * INITIAL_HEAP_BYTES_PER_WALLET) >> 20);
    long maximumMib =
        BASE_MAXIMUM_HEAP_MIB
            + (((hostedWalletCount + largestLedgerWalletCount) * MAXIMUM_HEAP_BYTES_PER_WALLET)
                >> 20);
    long youngMib = Math.min(MAX_YOUNG_MIB, (hostedWalletCount * YOUNG_BYTES_PER_WALLET) >> 20);
    if (isDense(addresses) || youngMib < BASE_INITIAL_HEAP_MIB) {
      return List.of("-Xms" + initialMib + "m", "-Xmx" + maximumMib + "m");
    }
    // Transfers in flight must die young, or collections take a tenth of all CPU and pause commits.
    return List.of(
        "-Xmn" + youngMib + "m",
        "-Xms" + (initialMib + 2 * youngMib) + "m",
        "-Xmx" + (maximumMib + youngMib) + "m");
  }

  /** Returns whether more nodes share one host than this machine has cores. */
  static boolean isDense(ClusterAddresses addresses) {
    return addresses.getMaxNodesPerHost() > Runtime.getRuntime().availableProcessors();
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
