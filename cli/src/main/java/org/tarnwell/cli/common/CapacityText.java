package org.tarnwell.cli.common;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.tarnwell.protocol.api.CapacityStatus;
import org.tarnwell.protocol.api.CapacityStatus.LedgerDemand;
import org.tarnwell.protocol.api.CapacityStatus.OperatorUsage;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.Load;

/** Describes the capacity of a network that has classes, for its administrator and operators. */
public final class CapacityText {
  private final CapacityStatus status;
  private final CapacityPolicy policy;

  public CapacityText(CapacityStatus status) {
    this.status = status;
    this.policy = Objects.requireNonNull(status.policy());
  }

  /** Returns the classes, and the ledgers that need more than class 0. */
  public String formatTables() {
    TextTable classes = new TextTable("CLASS", "ENTRIES/S", "ENTRIES", "ELIGIBLE OPERATORS");
    for (int index = 0; index <= policy.getHighestClass(); index++) {
      int capacityClass = index;
      Load capacity = policy.classes().get(index);
      classes.addRow(
          index,
          capacity.entryRate(),
          capacity.entryCount(),
          status.operators().stream()
              .filter(usage -> usage.eligible() && usage.capacityClass() == capacityClass)
              .count());
    }
    List<LedgerDemand> demanding =
        status.ledgers().stream().filter(ledger -> ledger.requiredClass() > 0).toList();
    TextTable ledgers =
        new TextTable("LEDGER", "PEAK ENTRIES/S", "ENTRIES", "CLASS", "TOO SMALL", "RELOCATING");
    for (LedgerDemand ledger : demanding) {
      ledgers.addRow(
          ledger.id(),
          ledger.peakLoad().entryRate(),
          ledger.peakLoad().entryCount(),
          ledger.requiredClass(),
          ledger.undersizedParticipants().isEmpty() ? null : ledger.undersizedParticipants(),
          ledger.relocating());
    }
    return demanding.isEmpty() ? classes.toString() : classes + "\n\n" + ledgers;
  }

  /** Returns what the chain cannot correct by itself. */
  public List<String> listNetworkProblems() {
    List<String> problems = new ArrayList<>();
    for (LedgerDemand ledger : status.ledgers()) {
      if (ledger.availableClass() < ledger.requiredClass()) {
        problems.add(
            "ledger=%d needs class=%d, which has too few eligible operators for its quorum and min_pool_size=%d others; its draws include smaller nodes until you admit more"
                .formatted(ledger.id(), ledger.requiredClass(), policy.minPoolSize()));
      }
    }
    status.operators().forEach(usage -> problems.addAll(listOperatorProblems(usage)));
    return problems;
  }

  public List<String> listOperatorProblems(OperatorUsage usage) {
    List<String> problems = new ArrayList<>();
    for (LedgerDemand ledger : status.ledgers()) {
      if (ledger.operator() == usage.id() && usage.capacityClass() < ledger.requiredClass()) {
        problems.add(
            "operator=%d has class=%d, but its ledger=%d needs class=%d; it must enlarge its node and have the chain's administrator run `tarnwell chain set-class`, or resign the ledger"
                .formatted(usage.id(), usage.capacityClass(), ledger.id(), ledger.requiredClass()));
      }
    }
    if (computeUtilization(usage) > 1) {
      problems.add(
          "operator=%d exceeds its class=%d: at their peaks its ledgers take %s"
              .formatted(usage.id(), usage.capacityClass(), describeLoad(usage)));
    }
    return problems;
  }

  private String describeLoad(OperatorUsage usage) {
    Load capacity = policy.classes().get(usage.capacityClass());
    return "%d of %d entries/s and %d of %d entries"
        .formatted(
            usage.load().entryRate(),
            capacity.entryRate(),
            usage.load().entryCount(),
            capacity.entryCount());
  }

  private double computeUtilization(OperatorUsage usage) {
    return usage.load().computeUtilization(policy.classes().get(usage.capacityClass()));
  }
}
