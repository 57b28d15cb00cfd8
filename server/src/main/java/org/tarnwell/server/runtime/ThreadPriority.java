package org.tarnwell.server.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/** Sets the scheduler's priority of a thread, which Thread.setPriority does not on Linux. */
public final class ThreadPriority {
  /** A quarter of a contended core: enough for a flush to keep up with a saturated node. */
  private static final int NICE_INCREMENT = 5;

  private static final int PRIO_PROCESS = 0;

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
  public static void lowerPriority() {
    callFunction("nice", NICE_INCREMENT);
  }

  /** Does nothing if that would raise the priority without the privilege to do so. */
  public static void setNiceness(int threadId, int niceness) {
    callFunction("setpriority", PRIO_PROCESS, threadId, niceness);
  }

  @SuppressWarnings("restricted")
  private static void callFunction(String name, Object... intArguments) {
    Linker linker = Linker.nativeLinker();
    MemoryLayout[] layouts = new MemoryLayout[intArguments.length];
    Arrays.fill(layouts, JAVA_INT);
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, layouts))
          .invokeWithArguments(intArguments);
    } catch (Throwable error) {
      throw new IllegalStateException("cannot call function=" + name, error);
    }
  }
}
