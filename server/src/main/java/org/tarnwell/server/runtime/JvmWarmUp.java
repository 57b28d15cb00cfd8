package org.tarnwell.server.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.Shape;

/**
 * Generates codecs, and waits until the JVM has compiled the methods of the AOT cache's training
 * run, while the node already serves. See journal/node-jvm.md.
 */
public final class JvmWarmUp {
  /**
   * As Linux truncates them. The first queues a trained method once its classes are initialized.
   */
  private static final Pattern RUNNABLE_COMPILER_STAT =
      Pattern.compile("\\((Training replay|C1 CompilerThre|C2 CompilerThre)\\) R ");

  private static final Pattern RUNNABLE_BASELINE_COMPILER_STAT =
      Pattern.compile("\\((Training replay|C1 CompilerThre)\\) R ");

  private static final Pattern OPTIMIZER_STAT = Pattern.compile("\\(C2 CompilerThre\\)");

  /** Whether to optimize all trained methods now, instead of when traffic first calls them. */
  public static final String OPTIMIZE_PROPERTY = "tarnwell.optimizeEarly";

  /** The niceness of the optimizing compiler, if it is to use only idle time. */
  public static final String NICENESS_PROPERTY = "tarnwell.optimizerNiceness";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A busy compiler thread also sleeps briefly, on a lock or at a safepoint. */
  private static final int IDLE_POLL_COUNT = 3;

  /** Under load, the compilers of a slow machine may not become idle for minutes. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static volatile CompletableFuture<?> completion = CompletableFuture.completedFuture(null);

  private JvmWarmUp() {}

  /** Generates the codecs of encodedTypes and of all their components. */
  public static void startWarmUp(List<Class<?>> encodedTypes) {
    Optional.ofNullable(Integer.getInteger(NICENESS_PROPERTY))
        .ifPresent(JvmWarmUp::setOptimizerNiceness);
    completion =
        CompletableFuture.runAsync(
                () -> {
                  // The start of the node has priority over the codecs.
                  waitUntilIdle(RUNNABLE_BASELINE_COMPILER_STAT);
                  Set<Shape> visited = new HashSet<>();
                  encodedTypes.forEach(type -> prepareCodecs(Shape.getShape(type), visited));
                  if (Boolean.getBoolean(OPTIMIZE_PROPERTY)) {
                    initializeTrainedClasses();
                  }
                  waitUntilIdle(RUNNABLE_COMPILER_STAT);
                  Log.logInfo("warmed_up", "");
                },
                Thread.ofPlatform().name("warm-up").daemon()::start)
            .completeOnTimeout(null, TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  public static boolean isRunning() {
    return !completion.isDone();
  }

  private static void prepareCodecs(Shape shape, Set<Shape> visited) {
    if (!visited.add(shape)) {
      return;
    }
    switch (shape) {
      case Shape.RecordShape record -> {
        Encoding.prepareCodec(record.getType());
        record.getFields().forEach(field -> prepareCodecs(field.shape(), visited));
      }
      case Shape.UnionShape union -> {
        Encoding.prepareCodec(union.type());
        union.variants().forEach(variant -> prepareCodecs(variant, visited));
      }
      case Shape.ListShape list -> prepareCodecs(list.item(), visited);
      default -> {}
    }
  }

  private static void initializeTrainedClasses() {
    try {
      TrainedClasses.initializeClasses();
    } catch (IOException | ClassNotFoundException | LinkageError failure) {
      Log.logWarning("warm_up_incomplete", failure.toString());
    }
  }

  /** Misses later threads: the JVM must have one, or -XX:-UseDynamicNumberOfCompilerThreads. */
  private static void setOptimizerNiceness(int niceness) {
    listThreads(OPTIMIZER_STAT).forEach(id -> ThreadPriority.setNiceness(id, niceness));
  }

  private static void waitUntilIdle(Pattern busyStat) {
    for (int idleCount = 0; idleCount < IDLE_POLL_COUNT; ) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      idleCount = listThreads(busyStat).isEmpty() ? idleCount + 1 : 0;
    }
  }

  /** Returns the ids of this process's threads whose stat file matches. */
  private static List<Integer> listThreads(Pattern stat) {
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      return threads
          .filter(directory -> matchesStat(directory, stat))
          .map(directory -> Integer.valueOf(directory.getFileName().toString()))
          .toList();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static boolean matchesStat(Path threadDirectory, Pattern stat) {
    try {
      return stat.matcher(Files.readString(threadDirectory.resolve("stat"))).find();
    } catch (IOException threadExited) {
      return false;
    }
  }
}
