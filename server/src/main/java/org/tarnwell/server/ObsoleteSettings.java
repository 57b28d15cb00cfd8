package org.tarnwell.server;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stops a start on settings of earlier releases. Backups that contain them still restore. */
final class ObsoleteSettings {
  private ObsoleteSettings() {}

  static void requireNoLostOperators(@Nullable List<Integer> lostOperators) throws IOException {
    if (lostOperators != null && !lostOperators.isEmpty()) {
      throw new IOException(
          "lost_operators=%s has no effect; remove it, and have the chain's administrator run `tarnwell chain declare-lost`"
              .formatted(lostOperators));
    }
  }
}
