package org.tarnwell.lab.simulator.invariant;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.wallet.EntryType;

/**
 * P2. Each cross-ledger debit gets exactly one decision from its destination, a refund follows only
 * a refusal, and each step takes at most three blocks while both ledgers are committing updates.
 */
public final class Atomicity implements CommittedUpdateListener, SimulationObserver {
  private static final String NAME = "Atomicity";
  private static final int DEADLINE_BLOCKS = 3;

  private record Position(int source, int destination, long channelSequence) {}

  private static final class OpenTransfer {
    private final Result.WalletEntry debit;
    private final long committedAtHeight;
    private boolean refused;

    OpenTransfer(Result.WalletEntry debit, long committedAtHeight) {
      this.debit = debit;
      this.committedAtHeight = committedAtHeight;
    }
  }

  private final World world;
  private final FaultModel model;
  private final BooleanSupplier linksHealthy;
  private final Map<Position, OpenTransfer> openTransfers = new LinkedHashMap<>();
  private final BitSet committingLedgers = new BitSet();

  /** Per ledger, the number of consecutive block intervals in which it committed an update. */
  private final Map<Integer, Integer> liveIntervalCounts = new HashMap<>();

  /**
   * linksHealthy says whether the last block interval had no link fault, which stops the deadline
   * because of journal/bug-j23-deadline-across-partition.md.
   */
  public Atomicity(World world, FaultModel model, BooleanSupplier linksHealthy) {
    this.world = world;
    this.model = model;
    this.linksHealthy = linksHealthy;
  }

  /** Describes a transfer that has neither its credit nor its refund, or returns null. */
  public @Nullable String findOpenTransfer() {
    return openTransfers.entrySet().stream()
        .filter(entry -> !isRecentByzantineTransfer(entry.getValue()))
        .map(Map.Entry::getKey)
        .filter(
            position ->
                model.mustProgress(position.source()) && model.mustProgress(position.destination()))
        .findFirst()
        .map(Position::toString)
        .orElse(null);
  }

  /**
   * The coalition never stops paying from its nodes' wallets, so some such transfer may be open.
   */
  private boolean isRecentByzantineTransfer(OpenTransfer transfer) {
    return world.getChain().getHeight() - transfer.committedAtHeight <= DEADLINE_BLOCKS
        && world.getNodes().stream()
            .anyMatch(
                node ->
                    model.isByzantine(node.getId())
                        && node.getSigner().getPublicKey().equals(transfer.debit.wallet()));
  }

  @Override
  public void onCommitted(Update update, List<Result> results) {
    int ledger = update.header().ledger();
    committingLedgers.set(ledger);
    for (int index = 0; index < results.size(); index++) {
      switch (results.get(index)) {
        case Result.Refusal refusal when !model.isCaptured(refusal.source()) -> {
          Position position = new Position(refusal.source(), ledger, refusal.channelSequence());
          getUndecided(position).refused = true;
        }
        case Result.WalletEntry entry when entry.channelSequence() != 0 ->
            checkEntry(ledger, entry);
        case Result.WalletEntry entry when entry.type() == EntryType.CREDIT -> {
          if (index == 0
              || !(results.get(index - 1) instanceof Result.WalletEntry debit)
              || debit.type() != EntryType.DEBIT) {
            throw new InvariantViolation(NAME, "local credit=%s follows no debit", entry);
          }
          checkMatch(debit, entry);
        }
        default -> {}
      }
    }
  }

  @Override
  public void onBlock(Block block) {
    boolean healthy = linksHealthy.getAsBoolean();
    for (int ledger = 0; ledger < world.getChainLedgerCount(); ledger++) {
      boolean live =
          healthy
              && committingLedgers.get(ledger)
              && world.getChain().getLedger(ledger).takeover() == null;
      liveIntervalCounts.put(ledger, live ? liveIntervalCounts.getOrDefault(ledger, 0) + 1 : 0);
    }
    // A takeover in one transaction is never visible as frozen, yet it interrupted the ledger.
    block.outcomes().forEach(outcome -> liveIntervalCounts.remove(outcome.base().ledger()));
    committingLedgers.clear();
    openTransfers
        .keySet()
        .removeIf(
            position ->
                model.isCaptured(position.source()) || model.isCaptured(position.destination()));
    // The first live interval, and the one with the debit, may be partial, so they do not count.
    openTransfers.forEach(
        (position, transfer) -> {
          long intervalCount =
              Math.min(
                  block.height() - transfer.committedAtHeight,
                  Math.min(
                      liveIntervalCounts.getOrDefault(position.source(), 0),
                      liveIntervalCounts.getOrDefault(position.destination(), 0)));
          if (intervalCount > DEADLINE_BLOCKS) {
            throw new InvariantViolation(
                NAME,
                "%s is open after %d blocks with live operators; refused=%b",
                position,
                intervalCount - 1,
                transfer.refused);
          }
        });
  }

  private void checkEntry(int ledger, Result.WalletEntry entry) {
    int otherLedger = Objects.requireNonNull(entry.counterparty()).ledger();
    if (model.isCaptured(otherLedger)) {
      return;
    }
    Position outbound = new Position(ledger, otherLedger, entry.channelSequence());
    switch (entry.type()) {
      case DEBIT -> {
        if (openTransfers.put(outbound, new OpenTransfer(entry, world.getChain().getHeight()))
            != null) {
          throw new InvariantViolation(NAME, "two debits at %s", outbound);
        }
      }
      case CREDIT -> {
        Position inbound = new Position(otherLedger, ledger, entry.channelSequence());
        checkMatch(getUndecided(inbound).debit, entry);
        openTransfers.remove(inbound);
      }
      case REFUND -> {
        OpenTransfer transfer = openTransfers.remove(outbound);
        if (transfer == null
            || !transfer.refused
            || !transfer.debit.wallet().equals(entry.wallet())
            || transfer.debit.amount() + transfer.debit.fee() != entry.amount() + entry.fee()) {
          throw new InvariantViolation(NAME, "refund=%s matches no refused debit", entry);
        }
      }
      default -> throw new InvariantViolation(NAME, "entry=%s must have no channelSequence", entry);
    }
  }

  private OpenTransfer getUndecided(Position position) {
    OpenTransfer transfer = openTransfers.get(position);
    if (transfer == null || transfer.refused) {
      throw new InvariantViolation(
          NAME, "%s was decided twice, or with no committed debit", position);
    }
    return transfer;
  }

  private static void checkMatch(Result.WalletEntry debit, Result.WalletEntry credit) {
    if (debit.amount() != credit.amount()
        || !debit.id().equals(credit.id())
        || !Objects.requireNonNull(debit.counterparty()).key().equals(credit.wallet())) {
      throw new InvariantViolation(NAME, "credit=%s does not match debit=%s", credit, debit);
    }
  }
}
