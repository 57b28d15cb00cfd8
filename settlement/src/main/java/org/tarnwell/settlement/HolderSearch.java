package org.tarnwell.settlement;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.HeldUpdate;

/** Asks nodes what they hold. The caller answers {@link #listQueries} until none remains. */
public interface HolderSearch {
  /** A request for the {@link HeldUpdate} of node. */
  record Query(int ledger, int node) {}

  /** Returns the next round of queries. */
  List<Query> listQueries();

  /** answer is null if the node did not answer. */
  void addAnswer(Query query, @Nullable HeldUpdate answer);
}
