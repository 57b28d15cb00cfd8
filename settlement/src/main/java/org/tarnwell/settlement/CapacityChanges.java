package org.tarnwell.settlement;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.CapacityChange;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Load;
import org.tarnwell.protocol.chain.LoadReport;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.SignedLoadReport;
import org.tarnwell.protocol.chain.Transaction;

/** Applies the administrator's capacity settings and the members' load reports. */
final class CapacityChanges {
  /** How long a report is valid, so that its replay cannot undo the administrator's correction. */
  static final int REPORT_EXPIRY_BLOCKS = 10;

  private final ChainState state;
  private final SignatureCache signatures;

  CapacityChanges(ChainState state, SignatureCache signatures) {
    this.state = state;
    this.signatures = signatures;
  }

  Effect prepareChange(Transaction.SetCapacity transaction) {
    CapacityChange change = transaction.change();
    signatures.requireValid(state.parameters.chainKey(), change, transaction.signature());
    if (change.revision() != state.capacity.revision) {
      throw new RefusedException(
          ProblemCode.CONFLICT,
          "another change of the capacities applied first; repeat this one: revision=%d, expected %d"
              .formatted(change.revision(), state.capacity.revision));
    }
    state.capacity.checkSettings(change.settings(), state.ledgers.size());
    return Effect.createEffect(
        Priority.ROTATION,
        Long.MAX_VALUE,
        () -> {
          state.capacity.revision++;
          state.capacity.applySettings(change.settings());
        });
  }

  /** Raises a ledger's load to what a majority reports at least, which no minority can inflate. */
  @Nullable Effect prepareReports(Transaction.ReportLoad transaction) {
    if (transaction.reports().isEmpty()) {
      throw new RefusedException("expected at least one load report");
    }
    LoadReport first = transaction.reports().getFirst().report();
    EpochRecord epoch = state.requireStartedEpoch(first.ledger(), first.epoch());
    CapacityPolicy policy = state.capacity.findPolicy();
    if (policy == null || epoch.epoch() != state.requireLedger(epoch.ledger()).currentEpoch) {
      return null;
    }
    checkReports(transaction.reports(), epoch);
    Load recorded = state.capacity.getLedger(epoch.ledger()).peakLoad();
    List<Load> loads =
        transaction.reports().stream().map(signed -> signed.report().load()).toList();
    if (loads.stream().noneMatch(load -> policy.isSignificantGrowth(recorded, load))) {
      return null;
    }
    int majority = epoch.getThresholds().majority();
    Load certified =
        new Load(
            selectValue(loads, Load::entryRate, majority),
            selectValue(loads, Load::entryCount, majority));
    return Effect.createEffect(
            Priority.ROTATION,
            Integer.MIN_VALUE,
            () -> state.capacity.putLoad(epoch.ledger(), recorded.computeMaximum(certified)))
        .withReadiness(() -> policy.isSignificantGrowth(recorded, certified));
  }

  private void checkReports(List<SignedLoadReport> reports, EpochRecord epoch) {
    long height = state.getHeight();
    Set<Integer> members = new HashSet<>();
    for (SignedLoadReport signed : reports) {
      LoadReport report = signed.report();
      Seat seat = epoch.findSeat(report.member());
      if (seat == null
          || report.ledger() != epoch.ledger()
          || report.epoch() != epoch.epoch()
          || !members.add(report.member())) {
        throw new RefusedException("expected one load report per member of one epoch: " + report);
      }
      if (report.chainHeight() > height || report.chainHeight() < height - REPORT_EXPIRY_BLOCKS) {
        throw new RefusedException(
            "chainHeight=%d of a load report must be from %d to %d"
                .formatted(report.chainHeight(), height - REPORT_EXPIRY_BLOCKS, height));
      }
      signatures.requireValid(seat.key(), report, signed.signature());
    }
  }

  /** Returns the highest value that reportCount of loads reach, or 0 if there are fewer loads. */
  private static long selectValue(List<Load> loads, ToLongFunction<Load> field, int reportCount) {
    long[] values = loads.stream().mapToLong(field).sorted().toArray();
    return values.length < reportCount ? 0 : values[values.length - reportCount];
  }
}
