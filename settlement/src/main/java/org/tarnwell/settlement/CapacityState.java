package org.tarnwell.settlement;

import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.CapacityRecords;
import org.tarnwell.protocol.chain.CapacitySettings;
import org.tarnwell.protocol.chain.LedgerCapacity;
import org.tarnwell.protocol.chain.LedgerLoad;
import org.tarnwell.protocol.chain.Load;
import org.tarnwell.protocol.chain.OperatorClass;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.PublicKey;

/** The capacity policy, the operators' classes and the ledgers' loads, and a block's changes. */
final class CapacityState {
  record Snapshot(long revision, CapacityRecords records) {}

  /** The number of the administrator's changes since the genesis. */
  long revision;

  private @Nullable CapacityPolicy policy;
  private final NavigableMap<PublicKey, OperatorClass> operators = new TreeMap<>();
  private final NavigableMap<Integer, LedgerCapacity> ledgers = new TreeMap<>();
  private boolean isPolicyChanged;
  private final NavigableSet<PublicKey> changedOperators = new TreeSet<>();
  private final NavigableSet<Integer> changedLedgers = new TreeSet<>();

  /** Returns null in a network without classes. */
  @Nullable Snapshot createSnapshot() {
    CapacityRecords records = listRecords();
    return records == null ? null : new Snapshot(revision, records);
  }

  /** The restored records count as changes, until {@link #clearChanges}. */
  void restoreSnapshot(@Nullable Snapshot snapshot) {
    if (snapshot != null) {
      revision = snapshot.revision();
      CapacityRecords records = snapshot.records();
      applySettings(new CapacitySettings(records.policy(), records.operators(), List.of()));
      records.ledgers().forEach(this::putLedger);
    }
  }

  /** Returns every record, or null in a network without classes. */
  @Nullable CapacityRecords listRecords() {
    return policy == null
        ? null
        : new CapacityRecords(policy, List.copyOf(operators.values()), listLedgers());
  }

  /** Returns the records that the block in progress has changed, or null if there is none. */
  @Nullable CapacityRecords listChanges() {
    return !isPolicyChanged && changedOperators.isEmpty() && changedLedgers.isEmpty()
        ? null
        : new CapacityRecords(
            isPolicyChanged ? policy : null,
            changedOperators.stream().map(operators::get).toList(),
            changedLedgers.stream().map(this::getLedger).toList());
  }

  void clearChanges() {
    isPolicyChanged = false;
    changedOperators.clear();
    changedLedgers.clear();
  }

  /** Throws {@link RefusedException} unless {@link #applySettings} may take settings. */
  void checkSettings(CapacitySettings settings, int ledgerCount) {
    CapacityPolicy next = settings.policy() == null ? policy : settings.policy();
    if (next == null) {
      throw new RefusedException("the network has no capacity classes; define them first");
    }
    try {
      next.checkValues();
    } catch (IllegalArgumentException invalid) {
      throw new RefusedException(String.valueOf(invalid.getMessage()));
    }
    for (OperatorClass operator : settings.operators()) {
      if (operator.capacityClass() < 0 || operator.capacityClass() > next.getHighestClass()) {
        throw new RefusedException(
            "class=%d of node key=%s must be within 0..%d"
                .formatted(operator.capacityClass(), operator.key(), next.getHighestClass()));
      }
    }
    for (LedgerLoad stated : settings.ledgers()) {
      if (stated.ledger() < 0 || stated.ledger() >= ledgerCount) {
        throw new RefusedException("ledger=" + stated.ledger() + " does not exist");
      }
    }
  }

  /** An operator whose class a new policy lacks gets the highest one. */
  void applySettings(CapacitySettings settings) {
    CapacityPolicy next = settings.policy();
    if (next != null && !next.equals(policy)) {
      policy = next;
      isPolicyChanged = true;
      for (OperatorClass operator : List.copyOf(operators.values())) {
        putOperator(
            new OperatorClass(
                operator.key(), Math.min(operator.capacityClass(), next.getHighestClass())));
      }
    }
    settings.operators().forEach(this::putOperator);
    settings.ledgers().forEach(stated -> putLoad(stated.ledger(), stated.load()));
  }

  private void putOperator(OperatorClass operator) {
    if (!operator.equals(operators.put(operator.key(), operator))) {
      changedOperators.add(operator.key());
    }
  }

  void putLoad(int ledger, Load load) {
    LedgerCapacity record = getLedger(ledger);
    putLedger(new LedgerCapacity(ledger, load, record.seatClass(), record.relocating()));
  }

  void putLedger(LedgerCapacity record) {
    if (!record.equals(getLedger(record.ledger()))) {
      if (record.equals(LedgerCapacity.createDefault(record.ledger()))) {
        ledgers.remove(record.ledger());
      } else {
        ledgers.put(record.ledger(), record);
      }
      changedLedgers.add(record.ledger());
    }
  }

  @Nullable CapacityPolicy findPolicy() {
    return policy;
  }

  LedgerCapacity getLedger(int ledger) {
    LedgerCapacity record = ledgers.get(ledger);
    return record == null ? LedgerCapacity.createDefault(ledger) : record;
  }

  /** Returns the records that differ from the default. */
  List<LedgerCapacity> listLedgers() {
    return List.copyOf(ledgers.values());
  }

  int getOperatorClass(OperatorRecord operator) {
    OperatorClass record = operators.get(operator.key());
    return record == null ? 0 : record.capacityClass();
  }

  int getRequiredClass(int ledger) {
    return policy == null ? 0 : policy.computeRequiredClass(getLedger(ledger).peakLoad());
  }
}
