package org.tarnwell.server.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/** Sets the scheduler's priority of a thread, which Thread.setPriority does not on Linux. */
public final class ThreadPriority {
  /** A quarter of a contended core: enough for a flush to keep up with a saturated node. */
  private static final int NICE_INCREMENT = 5;

  private ThreadPriority() {}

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
