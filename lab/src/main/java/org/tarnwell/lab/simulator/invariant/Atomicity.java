package org.tarnwell.lab.simulator.invariant;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Reason;

/**
 * P2. Each cross-ledger debit gets exactly one decision from its destination, a refund follows only
 * a refusal. {@link TransferDeadline} checks the deadline. While both ledgers commit over healthy
 * links, not even an open bug excuses a fourth block after the debit. If a declared base voids a
 * step that the other ledger has seen, a repair must repeat it once.
 */
public final class Atomicity implements CommittedUpdateListener, SimulationObserver {
  private static final String NAME = "Atomicity";
  private static final int DEADLINE_BLOCKS = 3;

  private record Position(int source, int destination, long channelSequence) {}

  /** The effects of one transfer, without those that a declared base has voided. */
  private static final class Transfer {
    private final Result.WalletEntry debit;
    private long openedAtHeight;
    private boolean isDebited = true;
    private boolean isCredited;
    private boolean isRefused;
    private boolean isRefunded;

    /** Also true after a void refusal, whose refund the source may still process. */
    private boolean wasRefused;

    /** Also true after a void credit, which a client may have reported as completed. */
    private boolean wasCredited;

    Transfer(Result.WalletEntry debit) {
      this.debit = debit;
    }

    boolean isOpen() {
      return isDebited ? !isCredited && !isRefunded : isCredited;
    }
  }

  private final World world;
  private final FaultModel model;
  private final BooleanSupplier linksHealthy;
  private final PaymentRequests paymentRequests;
  private final BiPredicate<Integer, Integer> isChannelHeld;
  private final Map<Position, Transfer> openTransfers = new LinkedHashMap<>();

  /** The open transfers, and those that a lost commit could open again. */
  private final Map<Position, Transfer> transfers = new HashMap<>();

  private final BitSet committingLedgers = new BitSet();

  /** Per ledger, the number of consecutive block intervals in which it committed an update. */
  private final Map<Integer, Integer> liveIntervalCounts = new HashMap<>();

  /**
   * linksHealthy says whether the last block interval had no link fault, which stops the deadline
   * because of journal/bugs/j23-deadline-across-partition.md.
   */
  Atomicity(
      World world,
      FaultModel model,
      BooleanSupplier linksHealthy,
      PaymentRequests paymentRequests,
      BiPredicate<Integer, Integer> isChannelHeld) {
    this.isChannelHeld = isChannelHeld;
    this.paymentRequests = paymentRequests;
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
  private boolean isRecentByzantineTransfer(Transfer transfer) {
    return world.getChain().getHeight() - transfer.openedAtHeight <= DEADLINE_BLOCKS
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
          Transfer transfer = getUndecided(position);
          if (transfer.wasCredited
              && refusal.reason() == Reason.ALREADY_PAID
              && paymentRequests.hasLostRace(
                  new Address(refusal.source(), transfer.debit.wallet()), transfer.debit.id())) {
            model.recordOpenBug("competing-payment-refunds-completed-one");
          } else if (transfer.wasCredited) {
            throw new InvariantViolation(NAME, "%s was completed, and has %s", position, refusal);
          }
          transfer.isRefused = true;
          transfer.wasRefused = true;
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
  public void onVoided(Update update, List<Result> results) {
    int ledger = update.header().ledger();
    for (Result result : results.reversed()) {
      if (result instanceof Result.Refusal refusal) {
        undoStep(
            new Position(refusal.source(), ledger, refusal.channelSequence()),
            transfer -> transfer.isRefused = false);
      } else if (result instanceof Result.WalletEntry entry && entry.channelSequence() != 0) {
        undoStep(
            getPosition(ledger, entry),
            transfer -> {
              transfer.isDebited &= entry.type() != EntryType.DEBIT;
              transfer.isCredited &= entry.type() != EntryType.CREDIT;
              transfer.isRefunded &= entry.type() != EntryType.REFUND;
            });
      }
    }
  }

  private void undoStep(Position position, Consumer<Transfer> undo) {
    Transfer transfer = transfers.get(position);
    if (transfer != null) {
      undo.accept(transfer);
      storeTransfer(position, transfer);
    }
  }

  private void storeTransfer(Position position, Transfer transfer) {
    if (!transfer.isOpen()) {
      openTransfers.remove(position);
    } else if (openTransfers.put(position, transfer) == null) {
      transfer.openedAtHeight = world.getChain().getHeight();
    }
    if (transfer.isOpen()
        || model.mayLoseCommits(position.source())
        || model.mayLoseCommits(position.destination())) {
      transfers.put(position, transfer);
    } else {
      transfers.remove(position);
    }
  }

  private static Position getPosition(int ledger, Result.WalletEntry entry) {
    int otherLedger = Objects.requireNonNull(entry.counterparty()).ledger();
    return entry.type() == EntryType.CREDIT
        ? new Position(otherLedger, ledger, entry.channelSequence())
        : new Position(ledger, otherLedger, entry.channelSequence());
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
          if (isChannelHeld.test(position.source(), position.destination())
              || isChannelHeld.test(position.destination(), position.source())) {
            transfer.openedAtHeight = block.height();
          }
          long intervalCount =
              Math.min(
                  block.height() - transfer.openedAtHeight,
                  Math.min(
                      liveIntervalCounts.getOrDefault(position.source(), 0),
                      liveIntervalCounts.getOrDefault(position.destination(), 0)));
          if (intervalCount > DEADLINE_BLOCKS) {
            throw new InvariantViolation(
                NAME,
                "%s is open after %d blocks with live operators; refused=%b",
                position,
                intervalCount - 1,
                transfer.isRefused);
          }
        });
  }

  private void checkEntry(int ledger, Result.WalletEntry entry) {
    if (model.isCaptured(Objects.requireNonNull(entry.counterparty()).ledger())) {
      return;
    }
    Position position = getPosition(ledger, entry);
    Transfer transfer =
        switch (entry.type()) {
          case DEBIT -> applyDebit(position, entry);
          case CREDIT -> applyCredit(position, entry);
          case REFUND -> applyRefund(position, entry);
          default ->
              throw new InvariantViolation(NAME, "entry=%s must have no channelSequence", entry);
        };
    if (transfer.isCredited && transfer.isRefunded) {
      throw new InvariantViolation(NAME, "%s is both credited and refunded", position);
    }
    storeTransfer(position, transfer);
  }

  private Transfer applyDebit(Position position, Result.WalletEntry debit) {
    Transfer earlier = transfers.get(position);
    if (earlier == null || !(earlier.isDebited || earlier.isCredited || earlier.isRefused)) {
      return new Transfer(debit);
    }
    if (earlier.isDebited
        || !earlier.debit.wallet().equals(debit.wallet())
        || !earlier.debit.id().equals(debit.id())
        || earlier.debit.amount() != debit.amount()) {
      throw new InvariantViolation(NAME, "two debits at %s", position);
    }
    earlier.isDebited = true;
    return earlier;
  }

  private Transfer applyCredit(Position position, Result.WalletEntry credit) {
    Transfer transfer = getUndecided(position);
    checkMatch(transfer.debit, credit);
    transfer.isCredited = true;
    transfer.wasCredited = true;
    return transfer;
  }

  private Transfer applyRefund(Position position, Result.WalletEntry refund) {
    Transfer transfer = transfers.get(position);
    if (transfer == null
        || !transfer.isDebited
        || !transfer.wasRefused
        || transfer.isRefunded
        || !transfer.debit.wallet().equals(refund.wallet())
        || transfer.debit.amount() + transfer.debit.fee() != refund.amount() + refund.fee()) {
      throw new InvariantViolation(NAME, "refund=%s matches no refused debit", refund);
    }
    transfer.isRefunded = true;
    return transfer;
  }

  private Transfer getUndecided(Position position) {
    Transfer transfer = transfers.get(position);
    if (transfer == null || transfer.isRefused || transfer.isCredited) {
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
