package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerCapacity;

/** Replaces the members that are too small for their ledger. See journal/capacity-classes.md. */
final class Relocations {
  /** Each relocation makes several large nodes copy a whole history. */
  static final int MAX_CONCURRENT_COUNT = 4;

  private final ChainState state;
  private final SeatPools pools;
  private final Seats seats;

  Relocations(ChainState state, Seats seats) {
    this.state = state;
    this.pools = new SeatPools(state);
    this.seats = seats;
  }

  /** Runs at a block's end, before the chain fills seats and registers epochs. */
  void advanceRelocations() {
    CapacityPolicy policy = state.capacity.findPolicy();
    if (policy == null) {
      return;
    }
    state.capacity.listLedgers().forEach(this::refreshRecord);
    List<LedgerCapacity> records = new ArrayList<>(state.capacity.listLedgers());
    records.sort(
        Comparator.comparingDouble(
            record -> -record.peakLoad().computeUtilization(policy.classes().getFirst())));
    long relocatingCount = records.stream().filter(LedgerCapacity::relocating).count();
    for (LedgerCapacity record : records) {
      if (relocatingCount < MAX_CONCURRENT_COUNT && startRelocation(record, policy)) {
        relocatingCount++;
      }
    }
  }

  /** A fault makes the pending epoch a repair, whose handover must not wait for the history. */
  private void refreshRecord(LedgerCapacity record) {
    LedgerState ledger = state.ledgers.get(record.ledger());
    state.capacity.putLedger(
        new LedgerCapacity(
            ledger.id,
            record.peakLoad(),
            Math.min(record.seatClass(), state.capacity.getRequiredClass(ledger.id)),
            record.relocating() && ledger.pendingEpoch != 0 && isHealthy(ledger)));
  }

  /** Returns whether it has changed the ledger's seats. */
  private boolean startRelocation(LedgerCapacity record, CapacityPolicy policy) {
    LedgerState ledger = state.ledgers.get(record.ledger());
    if (state.capacity.getRequiredClass(ledger.id) == 0 || !isSettled(ledger)) {
      return false;
    }
    int availableClass = pools.findAvailableClass(ledger, policy);
    if (availableClass < record.seatClass()) {
      return false;
    }
    List<Integer> undersized = pools.listUndersized(ledger.seats, availableClass);
    state.capacity.putLedger(
        new LedgerCapacity(ledger.id, record.peakLoad(), availableClass, !undersized.isEmpty()));
    if (undersized.isEmpty()) {
      return false;
    }
    if (availableClass > record.seatClass()) {
      // Anyone can load a ledger, so large members must not keep their seats while others redraw.
      seats.redrawQuorum(ledger);
    } else {
      // The administrator lowered its class, or it was drawn while the pool was padded.
      Seats.vacateSeat(ledger, undersized.getFirst());
    }
    return true;
  }

  private boolean isSettled(LedgerState ledger) {
    return isHealthy(ledger)
        && ledger.pendingEpoch == 0
        && ledger.vacatedSeats.isEmpty()
        && ledger.heldStakes.isEmpty()
        && ledger.seats.equals(ledger.getCurrentEpoch().listMembers());
  }

  private boolean isHealthy(LedgerState ledger) {
    EpochRecord current = ledger.getCurrentEpoch();
    return current.state() == EpochRecord.State.ACTIVE
        && ledger.vacancy == null
        && !ledger.isRenewalDue
        && current.listMembers().stream()
            .map(state.operators::get)
            .noneMatch(member -> member.absent() || member.convicted());
  }
}
