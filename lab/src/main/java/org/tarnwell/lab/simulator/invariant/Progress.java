package org.tarnwell.lab.simulator.invariant;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.wallet.EntryType;

/**
 * Deadlines for what the system owes its users. A deadline counts consecutive blocks without a
 * transient fault, whatever the Byzantine nodes do in them.
 */
public final class Progress implements CommittedUpdateListener, SimulationObserver {
  /** Members time an escalation, and a freeze or another leader follows within a few blocks. */
  private static final int CALL_BLOCKS = 8;

  /** Members submit a payout that the leader has left unpaid for a few blocks. */
  private static final int WITHDRAWAL_BLOCKS = 12;

  /** Members anchor a debt that the operator has left unpaid for 12 blocks. */
  private static final int DEBT_BLOCKS = 18;

  /** The longest report window, and the removals that it may wait for. */
  private static final int FREEZE_BLOCKS = 40;

  /**
   * A member that says that it is syncing can make a new epoch wait 48 blocks for its first commit.
   */
  private static final int EMPTY_EPOCH_BLOCKS = 52;

  /** The reveals, a turn for every rank, and the longest wait for a handover. */
  private static final int VACANCY_BLOCKS = 30;

  private static final class Obligation {
    private final String invariant;
    private final List<Integer> ledgers;
    private final int maxBlocks;
    private final BooleanSupplier isMet;
    private final Supplier<String> description;
    private int elapsedBlocks;

    Obligation(
        String invariant,
        List<Integer> ledgers,
        int maxBlocks,
        BooleanSupplier isMet,
        Supplier<String> description) {
      this.invariant = invariant;
      this.ledgers = ledgers;
      this.maxBlocks = maxBlocks;
      this.isMet = isMet;
      this.description = description;
    }
  }

  private final World world;
  private final FaultModel model;
  private final BooleanSupplier networkHealthy;
  private final List<Obligation> obligations = new ArrayList<>();
  private final Map<Integer, Totals> totalsByLedger = new HashMap<>();
  private final int[] frozenBlockCounts;
  private final int[] epochs;
  private final int[] committedEpochs;
  private final int[] emptyBlockCounts;

  /** networkHealthy says whether the last block interval had no link or process fault. */
  public Progress(World world, FaultModel model, BooleanSupplier networkHealthy) {
    this.world = world;
    this.model = model;
    this.networkHealthy = networkHealthy;
    frozenBlockCounts = new int[world.getNodes().size()];
    epochs = new int[world.getNodes().size()];
    committedEpochs = new int[epochs.length];
    emptyBlockCounts = new int[epochs.length];
  }

  /**
   * Requires an answer to a call that its wallet escalates, and that needs ledgers to be active.
   */
  public void expectAnswer(
      List<Integer> ledgers, BooleanSupplier isAnswered, Supplier<String> description) {
    obligations.add(
        new Obligation("EscalatedCallsAreDecided", ledgers, CALL_BLOCKS, isAnswered, description));
  }

  /** Describes a committed withdrawal that the chain has not paid, or returns null. */
  public @Nullable String findUnpaidWithdrawal() {
    return obligations.stream()
        .filter(
            obligation ->
                obligation.invariant.equals("WithdrawalsArePaid") && !isDischarged(obligation))
        .map(obligation -> obligation.description.get())
        .findFirst()
        .orElse(null);
  }

  @Override
  public void onCommitted(Update update, List<Result> results) {
    int ledger = update.header().ledger();
    for (Result result : results) {
      // The coalition collects its own withdrawals, or not.
      if (result instanceof Result.WalletEntry entry
          && entry.type() == EntryType.WITHDRAWAL
          && Objects.requireNonNull(entry.counterparty())
              .key()
              .equals(world.createAccountSigner(0).getPublicKey())
          && world.getNodes().stream()
              .noneMatch(node -> node.getSigner().getPublicKey().equals(entry.wallet()))) {
        Hash hash = entry.computeHash();
        obligations.add(
            new Obligation(
                "WithdrawalsArePaid",
                List.of(ledger),
                WITHDRAWAL_BLOCKS,
                () -> world.getChain().getState().getPayout(ledger, hash).paid(),
                () ->
                    "the withdrawal on ledger="
                        + ledger
                        + " at height="
                        + update.header().height()));
      }
    }
    committedEpochs[ledger] = update.header().epoch();
    long paidToPool = update.header().totals().paidToPool();
    Totals previous = totalsByLedger.put(ledger, update.header().totals());
    if (previous != null && paidToPool > previous.paidToPool()) {
      obligations.add(
          new Obligation(
              "DebtsArePaid",
              List.of(ledger),
              DEBT_BLOCKS,
              () -> isSettled(ledger, paidToPool),
              () -> "paidToPool=" + paidToPool + " of ledger=" + ledger));
    }
  }

  @Override
  public void onBlock(Block block) {
    boolean isHealthy = networkHealthy.getAsBoolean();
    boolean hasRoom = block.transactions().size() < world.getTopology().blockCapacity();
    BitSet interruptedLedgers = new BitSet();
    for (int ledger = 0; ledger < world.getChainLedgerCount(); ledger++) {
      LedgerRecord record = world.getChain().getLedger(ledger);
      boolean isNewEpoch = record.currentEpoch() != epochs[ledger];
      boolean isFrozen =
          world.getChain().getCurrentEpoch(ledger).state() != EpochRecord.State.ACTIVE;
      epochs[ledger] = record.currentEpoch();
      boolean hasCommitted = committedEpochs[ledger] >= record.currentEpoch();
      interruptedLedgers.set(ledger, isFrozen || isNewEpoch || !hasCommitted);
      emptyBlockCounts[ledger] =
          !isFrozen && !hasCommitted && isHealthy && !isNewEpoch ? emptyBlockCounts[ledger] + 1 : 0;
      if (emptyBlockCounts[ledger] > EMPTY_EPOCH_BLOCKS && !model.isCaptured(ledger)) {
        throw new InvariantViolation(
            "StallsEnd",
            "after %d blocks epoch=%d of ledger=%d has no update",
            EMPTY_EPOCH_BLOCKS,
            record.currentEpoch(),
            ledger);
      }
      frozenBlockCounts[ledger] =
          isFrozen && isHealthy && !isNewEpoch ? frozenBlockCounts[ledger] + 1 : 0;
      Vacancy vacancy = record.vacancy();
      // Every member may decline a resignation.
      if (vacancy != null
          && vacancy.vacatedAt() == block.height()
          && vacancy.cause() != Vacancy.Cause.RESIGNATION) {
        expectSuccessor(ledger, vacancy);
      }
      if (frozenBlockCounts[ledger] > FREEZE_BLOCKS && !model.isCaptured(ledger)) {
        throw new InvariantViolation(
            "FreezesEnd",
            "after %d blocks ledger=%d has %s",
            FREEZE_BLOCKS,
            ledger,
            String.valueOf(record.takeover()));
      }
    }
    obligations.removeIf(this::isDischarged);
    for (Obligation obligation : obligations) {
      if (!isHealthy
          || obligation.ledgers.stream()
              .anyMatch(
                  ledger -> ledger >= world.getLedgerCount() || interruptedLedgers.get(ledger))) {
        obligation.elapsedBlocks = 0;
      } else if (hasRoom && ++obligation.elapsedBlocks > obligation.maxBlocks) {
        throw new InvariantViolation(
            obligation.invariant,
            "after %d blocks, still waiting for %s",
            obligation.maxBlocks,
            obligation.description.get());
      }
    }
  }

  /** A ledger that is owed more than it owes may wait for the pool. */
  private boolean isSettled(int ledger, long paidToPool) {
    Vault vault = world.getChain().getLedger(ledger).vault();
    Totals totals = Objects.requireNonNull(totalsByLedger.get(ledger));
    return vault.paidToPool() >= paidToPool
        || totals.drawnFromPool() + totals.netPosition() - vault.drawnFromPool()
            > totals.paidToPool() - vault.paidToPool();
  }

  private void expectSuccessor(int ledger, Vacancy opened) {
    obligations.add(
        new Obligation(
            "VacanciesEnd",
            List.of(ledger),
            VACANCY_BLOCKS,
            () -> {
              Vacancy vacancy = world.getChain().getLedger(ledger).vacancy();
              return vacancy == null || vacancy.vacatedAt() != opened.vacatedAt();
            },
            () -> "ledger=" + ledger + " " + world.getChain().getLedger(ledger).vacancy()));
  }

  private boolean isDischarged(Obligation obligation) {
    return obligation.ledgers.stream().anyMatch(model::isCaptured)
        || obligation.isMet.getAsBoolean();
  }
}
