package org.tarnwell.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.EpochRecord;

/**
 * The nodes of a ledger, taken only from a signed chain fact.
 *
 * @param participants of the current and then the pending epoch, in the order in which they lead
 * @param members of the current and pending epochs
 */
record LedgerRoute(ChainFact.Route fact, List<Node> participants, List<Node> members) {
  /** A node's registry id and API URL. */
  record Node(int id, String url) {}

  static LedgerRoute createRoute(ChainFact.Route fact) {
    Map<Integer, String> urls = new HashMap<>();
    fact.operators().forEach(operator -> urls.put(operator.id(), operator.apiUrl()));
    List<Node> participants =
        fact.epochs().stream()
            .flatMap(epoch -> epoch.listParticipants().stream())
            .distinct()
            .map(id -> new Node(id, urls.getOrDefault(id, "")))
            .toList();
    return new LedgerRoute(
        fact,
        participants,
        participants.stream()
            .filter(
                node -> fact.epochs().stream().anyMatch(epoch -> epoch.findSeat(node.id) != null))
            .toList());
  }

  EpochRecord getCurrentEpoch() {
    return fact.epochs().getFirst();
  }

  boolean isFrozen() {
    return getCurrentEpoch().state() == EpochRecord.State.FROZEN;
  }
}
