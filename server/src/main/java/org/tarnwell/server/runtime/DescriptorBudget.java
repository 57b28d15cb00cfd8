package org.tarnwell.server.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides the process's limit of file descriptors, so that connections from strangers cannot take
 * those that the store needs. A quarter remains for authenticated peers and the JVM.
 */
public enum DescriptorBudget {
  API_CONNECTIONS(2),
  STORE_FILES(8),
  UNAUTHENTICATED_PEERS(16),
  /** For each of at most two listeners. */
  ADMIN_CONNECTIONS(32);

  private static final UnixOperatingSystemMXBean SYSTEM =
      (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

  private final int divisor;

  DescriptorBudget(int divisor) {
    this.divisor = divisor;
  }

  /** Returns maxCount, or this share of the limit if that is less. prlimit can change the limit. */
  public int limitCount(long maxCount) {
    return Math.clamp(
        SYSTEM.getMaxFileDescriptorCount() / divisor,
        1,
        (int) Math.min(maxCount, Integer.MAX_VALUE));
  }
}
