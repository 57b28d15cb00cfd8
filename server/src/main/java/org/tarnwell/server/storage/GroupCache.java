package org.tarnwell.server.storage;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The content of the archive groups that were read last. Thread-safe. */
final class GroupCache {
  private static final int MAX_GROUPS = 64;

  record GroupId(int fileNumber, int offset, int length, boolean restoresHashes) {}

  private final LinkedHashMap<GroupId, byte[]> groups = new LinkedHashMap<>(16, 0.75f, true);

  synchronized byte @Nullable [] findGroup(GroupId id) {
    return groups.get(id);
  }

  synchronized void putGroup(GroupId id, byte[] content) {
    groups.put(id, content);
    if (groups.size() > MAX_GROUPS) {
      groups.pollFirstEntry();
    }
  }

  synchronized void clearGroups() {
    groups.clear();
  }
}
