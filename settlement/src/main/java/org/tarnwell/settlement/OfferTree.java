package org.tarnwell.settlement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.tarnwell.protocol.api.UpdateLink;
import org.tarnwell.protocol.chain.ChainRecords;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.UpdateId;

/**
 * The updates that holders have offered for one ledger. Nothing in it is verified, and it only
 * grows.
 */
public final class OfferTree {
  /** Several stores with a full window each. Further links of a holder are dropped. */
  public static final int MAX_LINKS_PER_HOLDER = 1024;

  /** Each fork costs the members a reload of the state, or a wait. */
  private static final int MAX_FORKS_PER_HOLDER = 16;

  private record Position(long height, Hash hash) {}

  private final Map<Position, List<UpdateLink>> childrenByParent = new LinkedHashMap<>();
  private final Map<UpdateLink, NavigableSet<Integer>> holdersByLink = new LinkedHashMap<>();
  private final Map<Integer, Integer> linkCounts = new HashMap<>();
  private final Map<Integer, Integer> forkCounts = new HashMap<>();

  /**
   * Returns the participants of the epochs from firstEpoch on that were registered by maxHeight.
   */
  public static NavigableSet<Integer> listParticipants(
      ChainRecords chain, int ledger, int firstEpoch, long maxHeight) {
    NavigableSet<Integer> participants = new TreeSet<>();
    for (EpochRecord epoch = chain.findEpoch(ledger, Math.max(1, firstEpoch));
        epoch != null && epoch.registeredAt() <= maxHeight;
        epoch = chain.findEpoch(ledger, epoch.epoch() + 1)) {
      participants.addAll(epoch.listParticipants());
    }
    return participants;
  }

  public void addLinks(int holder, List<UpdateLink> links) {
    for (UpdateLink link : links) {
      boolean isNew = !holdersByLink.containsKey(link);
      Position parent = getParent(link);
      // Only the holder's own links count, or another holder could use up its limit.
      if (listHolders(link).contains(holder)
          || linkCounts.getOrDefault(holder, 0) >= MAX_LINKS_PER_HOLDER
          || (childrenByParent.getOrDefault(parent, List.of()).stream()
                  .anyMatch(sibling -> listHolders(sibling).contains(holder))
              && isNew
              && forkCounts.merge(holder, 1, Integer::sum) > MAX_FORKS_PER_HOLDER)) {
        continue;
      }
      linkCounts.merge(holder, 1, Integer::sum);
      holdersByLink.computeIfAbsent(link, _ -> new TreeSet<>()).add(holder);
      if (isNew) {
        childrenByParent.computeIfAbsent(parent, _ -> new ArrayList<>()).add(link);
      }
    }
  }

  private static Position getParent(UpdateLink link) {
    return new Position(link.update().height() - 1, link.parent());
  }

  private static Position getPosition(UpdateId update) {
    return new Position(update.height(), update.hash());
  }

  public List<UpdateLink> listChildren(UpdateId parent) {
    return childrenByParent.getOrDefault(getPosition(parent), List.of());
  }

  public List<Integer> listHolders(UpdateLink link) {
    return List.copyOf(holdersByLink.getOrDefault(link, Collections.emptyNavigableSet()));
  }

  /** Returns each set of several links with one parent. */
  List<List<UpdateLink>> listForks() {
    return childrenByParent.values().stream().filter(children -> children.size() > 1).toList();
  }

  /** Returns roots and their descendants. */
  Set<UpdateLink> listSubtrees(Collection<UpdateLink> roots) {
    Set<UpdateLink> links = new LinkedHashSet<>();
    Deque<UpdateLink> unvisited = new ArrayDeque<>(roots);
    while (!unvisited.isEmpty()) {
      UpdateLink link = unvisited.removeFirst();
      if (links.add(link)) {
        unvisited.addAll(listChildren(link.update()));
      }
    }
    return links;
  }

  /** Names the conflicting updates of fork, and their holders. */
  String describeFork(List<UpdateLink> fork) {
    UpdateId first = fork.getFirst().update();
    return "ledger=%d has conflicting updates at height=%d: %s"
        .formatted(
            first.ledger(),
            first.height(),
            fork.stream()
                .map(
                    link ->
                        "hash=%s on operators=%s"
                            .formatted(link.update().hash(), listHolders(link)))
                .collect(Collectors.joining(", ")));
  }
}
