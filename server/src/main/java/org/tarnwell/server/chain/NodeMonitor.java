package org.tarnwell.server.chain;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.api.NodeHealth;
import org.tarnwell.protocol.api.NodeHealth.LedgerHealth;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.server.http.HttpConnector;
import org.tarnwell.server.runtime.CoreLoop;

/**
 * Collects the health that the participants report, for the overview. Nothing in a block depends on
 * it. Confined to the core loop.
 */
final class NodeMonitor {
  private final CoreLoop loop;
  private final HttpConnector connector;
  private Map<Integer, NodeProbe> probes = new HashMap<>();

  NodeMonitor(CoreLoop loop, HttpConnector connector) {
    this.loop = loop;
    this.connector = connector;
  }

  /** Polls exactly these operators from now on. */
  void updateParticipants(List<OperatorRecord> participants) {
    Map<Integer, NodeProbe> next = new HashMap<>();
    for (OperatorRecord operator : participants) {
      NodeProbe probe = probes.get(operator.id());
      next.put(
          operator.id(),
          probe != null && probe.hasAddressesOf(operator)
              ? probes.remove(operator.id())
              : new NodeProbe(loop, connector, operator));
    }
    probes.values().forEach(NodeProbe::close);
    probes = next;
  }

  /** Returns whether the operator is polled, and its last poll succeeded. */
  boolean isAnswering(int operator) {
    NodeProbe probe = probes.get(operator);
    return probe != null && probe.findStatus() != null;
  }

  /** Returns the members that answer, but do not run epoch's ledger or report it as stalled. */
  List<Integer> listStalledMembers(EpochRecord epoch) {
    return epoch.listMembers().stream()
        .filter(
            member -> {
              NodeProbe probe = probes.get(member);
              NodeHealth status = probe == null ? null : probe.findStatus();
              return status != null
                  && status.ledgers().stream()
                      .noneMatch(
                          report ->
                              report.ledger() == epoch.ledger()
                                  && report.health() != Health.STALLED);
            })
        .toList();
  }

  /** Returns whether a member of epoch says that its read of witness has had no answer. */
  boolean isAwaitedWitness(EpochRecord epoch, int witness) {
    return epoch.listMembers().stream()
        .flatMap(member -> Stream.ofNullable(probes.get(member)))
        .flatMap(probe -> Stream.ofNullable(probe.findStatus()))
        .flatMap(status -> status.witnessWaits().stream())
        .anyMatch(
            wait ->
                wait.ledger() == epoch.ledger()
                    && wait.epoch() == epoch.epoch()
                    && wait.witnesses().contains(witness));
  }

  @Nullable Reachability findReachability(int operator) {
    NodeProbe probe = probes.get(operator);
    return probe == null ? null : probe.getReachability();
  }

  LedgerHealth getLedgerHealth(EpochRecord current, @Nullable EpochRecord pending) {
    return getLedgerHealth(
        current,
        pending,
        operator -> {
          NodeProbe probe = probes.get(operator);
          return probe == null ? null : probe.findStatus();
        });
  }

  /** The pending epoch's members report from its handover on, which precedes the block with it. */
  static LedgerHealth getLedgerHealth(
      EpochRecord current,
      @Nullable EpochRecord pending,
      IntFunction<@Nullable NodeHealth> findStatus) {
    long handedOverCount =
        current.listMembers().stream()
            .map(findStatus::apply)
            .filter(
                status ->
                    status != null
                        && status.operator() >= 0
                        && status.ledgers().stream()
                            .noneMatch(
                                report ->
                                    report.ledger() == current.ledger()
                                        && report.epoch() <= current.epoch()))
            .count();
    EpochRecord epoch =
        pending != null && handedOverCount >= current.getThresholds().majority()
            ? pending
            : current;
    List<LedgerHealth> reports = new ArrayList<>();
    for (int member : epoch.listMembers()) {
      NodeHealth status = findStatus.apply(member);
      if (status != null) {
        status.ledgers().stream()
            .filter(report -> report.ledger() == epoch.ledger())
            .findFirst()
            .ifPresent(reports::add);
      }
    }
    return combineReports(epoch.ledger(), epoch.epoch(), epoch.members().size(), reports);
  }

  /**
   * Returns the best health that a majority of the members reports, so that a minority can fake
   * neither a stall nor its end. A member without a report counts as stalled.
   */
  static LedgerHealth combineReports(
      int ledger, int epoch, int memberCount, List<LedgerHealth> reports) {
    List<LedgerHealth> sorted =
        reports.stream()
            .sorted(
                Comparator.comparing(LedgerHealth::health)
                    .thenComparing(LedgerHealth::votingMemberCount, Comparator.reverseOrder())
                    .thenComparing(LedgerHealth::view, Comparator.reverseOrder()))
            .toList();
    int majority = memberCount / 2 + 1;
    if (sorted.size() >= majority) {
      return sorted.get(majority - 1);
    }
    long headroom = reports.stream().mapToLong(LedgerHealth::headroom).min().orElse(0);
    return new LedgerHealth(ledger, epoch, Health.STALLED, -1, 0, reports.size(), headroom);
  }
}
