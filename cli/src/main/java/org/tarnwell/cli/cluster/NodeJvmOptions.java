package org.tarnwell.cli.cluster;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.tarnwell.server.NodeServer;
import org.tarnwell.server.runtime.JvmWarmUp;

/** The JVM options of a node that has a machine or container to itself (journal/node-jvm.md). */
public final class NodeJvmOptions {
  private static final int MAX_SMALL_MACHINE_CORES = 2;

  /**
   * A busy node then collects about once a second at most, so transfers in flight die young. A
   * promoted byte also costs a page fault within the pause. See journal/heap-sizes.md.
   */
  private static final int YOUNG_MIB_PER_CORE = 128;

  /** One thread collects a small machine's, and its pauses would grow in proportion. */
  private static final int SMALL_YOUNG_MIB = 48;

  private static final int MIN_INITIAL_HEAP_MIB = 512;

  /** A larger machine is likely to be shared, and every node touches its initial heap. */
  private static final int MAX_HEAP_SIZING_CORES = 8;

  /** The optimizing compiler then ends far sooner, but its code is slower. */
  static final List<String> LIGHT_COMPILER_OPTIONS =
      List.of(
          "-XX:MaxInlineLevel=3",
          "-XX:FreqInlineSize=40",
          "-XX:InlineSmallCode=400",
          "-XX:LoopUnrollLimit=0",
          "-XX:LoopOptsCount=5",
          "-XX:-UseSuperWord",
          "-XX:-DoEscapeAnalysis");

  /** The optimizing compiler uses only idle time, and mostly ends within the warm-up. */
  static final List<String> SMALL_MACHINE_COMPILER_OPTIONS =
      List.of(
          "-D" + JvmWarmUp.NICENESS_PROPERTY + "=15",
          "-XX:MaxInlineLevel=6",
          "-XX:FreqInlineSize=150",
          "-XX:InlineSmallCode=1000",
          "-XX:LoopOptsCount=8",
          "-XX:LoopUnrollLimit=0",
          "-XX:-UseSuperWord",
          // A method that runs once per update would otherwise be reconsidered after 10 s.
          "-XX:Tier2InvokeNotifyFreqLog=7",
          // Code without a trained profile, such as the generated codecs, is slow until then.
          "-XX:Tier4InvocationThreshold=1500",
          "-XX:Tier4MinInvocationThreshold=300",
          "-XX:Tier4CompileThreshold=5000");

  /** A replica's pause delays all transfers of its ledgers, so several threads collect. */
  static final List<String> PARALLEL_COLLECTOR_OPTIONS =
      List.of("-XX:-UseSerialGC", "-XX:+UseParallelGC", "-XX:-UseAdaptiveSizePolicy");

  /** Compiles what the AOT cache's training run compiled before the node reports readiness. */
  static final List<String> WARM_UP_OPTIONS =
      List.of(
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:+AOTCompileEagerly",
          "-D" + NodeServer.WARM_UP_PROPERTY + "=true");

  private NodeJvmOptions() {}

  /**
   * Prints the options for bin/tarnwell. With --keep-max-heap, the node gets this JVM's maximum.
   */
  public static void main(String[] arguments) {
    List<String> options =
        List.of(arguments).contains("--keep-max-heap")
            ? listOptions(
                Runtime.getRuntime().availableProcessors(), getMemoryMib(), getMaxHeapMib())
            : listOptions();
    System.out.println(String.join(" ", options));
  }

  private static long getMaxHeapMib() {
    HotSpotDiagnosticMXBean jvm =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return Long.parseLong(jvm.getVMOption("MaxHeapSize").getValue()) >> 20;
  }

  static long getMemoryMib() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        >> 20;
  }

  static List<String> listOptions() {
    return listOptions(Runtime.getRuntime().availableProcessors(), getMemoryMib());
  }

  static List<String> listOptions(int coreCount, long memoryMib) {
    // The other half is for the store, socket buffers and the page cache. Larger heaps lose
    // compressed pointers, and with them the AOT cache.
    return listOptions(coreCount, memoryMib, Math.min(memoryMib / 2, 30 << 10));
  }

  private static List<String> listOptions(int coreCount, long memoryMib, long maxHeapMib) {
    boolean isSmall = coreCount <= MAX_SMALL_MACHINE_CORES;
    long youngTargetMib =
        isSmall ? SMALL_YOUNG_MIB : Math.min(coreCount, MAX_HEAP_SIZING_CORES) * YOUNG_MIB_PER_CORE;
    long initialHeapMib =
        Math.min(
            maxHeapMib,
            Math.max(MIN_INITIAL_HEAP_MIB, Math.min(memoryMib / 8, 3 * youngTargetMib)));
    long youngMib = Math.min(initialHeapMib / 3, youngTargetMib);
    List<String> options =
        new ArrayList<>(
            List.of(
                "-Xmx" + maxHeapMib + "m",
                "-Xms" + initialHeapMib + "m",
                "-Xmn" + youngMib + "m",
                // Survivors are copied once.
                "-XX:InitialTenuringThreshold=1",
                "-XX:MaxTenuringThreshold=1",
                "-XX:+UseTransparentHugePages"));
    options.addAll(WARM_UP_OPTIONS);
    if (coreCount > 1) {
      // Virtual machines take long to fault in a page, which must not happen in a pause. A one-core
      // node promotes few pages, and touching all of them would take up to half of its start.
      options.add("-XX:+AlwaysPreTouch");
    }
    options.add("-D" + JvmWarmUp.OPTIMIZE_PROPERTY + "=true");
    if (isSmall) {
      options.addAll(SMALL_MACHINE_COMPILER_OPTIONS);
    } else {
      options.addAll(PARALLEL_COLLECTOR_OPTIONS);
    }
    return options;
  }
}
