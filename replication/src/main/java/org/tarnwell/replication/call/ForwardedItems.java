package org.tarnwell.replication.call;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.tarnwell.protocol.Limits;

/**
 * The requests or nonces that members have forwarded since the leader's last update. Each member
 * has its own bound and all fit in one update, so no member's flood displaces work on which another
 * member times the operator.
 */
final class ForwardedItems<T> {
  /** Exceeds what an honest member watches plus what it admits until it forwards all again. */
  static final int MAX_PER_MEMBER = 4 * Escalations.MAX_OPEN;

  /** Least recently forwarded first. No set is empty. */
  private final Map<Integer, SequencedSet<T>> byMember = new TreeMap<>();

  private final int maxPerMember;
  private int count;

  ForwardedItems(int maxPerMember) {
    this.maxPerMember = maxPerMember;
  }

  /** Counts an item once per member that forwarded it. */
  int getCount() {
    return count;
  }

  boolean containsItem(T item) {
    return byMember.values().stream().anyMatch(items -> items.contains(item));
  }

  void addItem(int member, T item) {
    SequencedSet<T> items = byMember.computeIfAbsent(member, _ -> new LinkedHashSet<>());
    count -= items.size();
    items.addLast(item);
    if (items.size() > maxPerMember) {
      items.removeFirst();
    }
    count += items.size();
  }

  /** Removes all items, and returns the distinct ones. */
  List<T> takeItems() {
    if (count == 0) {
      return List.of();
    }
    List<T> items =
        byMember.values().stream()
            .flatMap(SequencedSet::stream)
            .distinct()
            .limit(Limits.MAX_UPDATE_ENTRIES)
            .toList();
    clearItems();
    return items;
  }

  void clearItems() {
    byMember.clear();
    count = 0;
  }
}
