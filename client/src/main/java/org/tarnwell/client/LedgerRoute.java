package org.tarnwell.client;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Seat;

/**
 * The node URLs of a ledger, taken only from a signed chain fact.
 *
 * @param successorUrl the operator of the pending epoch, if any
 * @param memberUrls the members of the current and pending epochs
 * @param currentMemberUrls the members of the current epoch
 */
record LedgerRoute(
    ChainFact.Route fact,
    String operatorUrl,
    @Nullable String successorUrl,
    Set<String> memberUrls,
    Set<String> currentMemberUrls) {
  static LedgerRoute createRoute(ChainFact.Route fact) {
    Map<Integer, String> urls = new HashMap<>();
    fact.operators().forEach(operator -> urls.put(operator.id(), operator.apiUrl()));
    EpochRecord current = fact.epochs().getFirst();
    EpochRecord last = fact.epochs().getLast();
    Function<Stream<Seat>, Set<String>> collectUrls =
        seats ->
            seats
                .map(seat -> urls.getOrDefault(seat.operator(), ""))
                .collect(Collectors.toUnmodifiableSet());
    return new LedgerRoute(
        fact,
        urls.getOrDefault(current.operator(), ""),
        last.operator() == current.operator() ? null : urls.get(last.operator()),
        collectUrls.apply(fact.epochs().stream().flatMap(epoch -> epoch.members().stream())),
        collectUrls.apply(current.members().stream()));
  }

  boolean isFrozen() {
    return fact.epochs().getFirst().state() == EpochRecord.State.FROZEN;
  }
}
