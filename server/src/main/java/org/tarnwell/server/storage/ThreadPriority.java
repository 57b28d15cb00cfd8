package org.tarnwell.server.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/** Sets the scheduler's priority of a thread, which Thread.setPriority does not on Linux. */
public final class ThreadPriority {
  /** A quarter of a contended core: enough for a flush to keep up with a saturated node. */
  private static final int NICE_INCREMENT = 5;

  private ThreadPriority() {}

  public static ExecutorService createLowPriorityPool(String namePrefix, int threadCount) {
    ThreadFactory threads = Thread.ofPlatform().daemon().name(namePrefix, 0).factory();
    return Executors.newFixedThreadPool(
        threadCount,
        worker ->
            threads.newThread(
                () -> {
                  lowerPriority();
                  worker.run();
                }));
  }

  /** Applies to the calling thread only. */
  @SuppressWarnings("restricted")
  public static void lowerPriority() {
    Linker linker = Linker.nativeLinker();
    try {
      int _ =
          (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("nice"),
                      FunctionDescriptor.of(JAVA_INT, JAVA_INT))
                  .invokeExact(NICE_INCREMENT);
    } catch (Throwable error) {
      throw new IllegalStateException("cannot call nice", error);
    }
  }
}
