package org.tarnwell.lab.simulator.invariant;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;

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

  /** The longest recovery with a vote threshold of honest members: a freeze and a vacancy. */
  public static final int RECOVERY_BLOCKS = 60;

  /** Added for each quorum without that threshold: its stall, and the longest report window. */
  public static final int BLOCKED_REDRAW_BLOCKS = 36;

  /** The consecutive blocks without a transient fault that one ledger has spent in each state. */
  private static final class LedgerProgress {
    private int epoch;
    private int committedEpoch;
    private int frozenBlockCount;
    private int emptyEpochBlockCount;
    private int blockCountSinceCommit;
    private int redrawCountAtCommit;
    private @Nullable Totals totals;
  }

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
  private final Set<Header> voidHeaders = new HashSet<>();
  private final Map<Integer, LedgerProgress> progressByLedger = new HashMap<>();

  /** networkHealthy says whether the last block interval had no link or process fault. */
  public Progress(World world, FaultModel model, BooleanSupplier networkHealthy) {
    this.world = world;
    this.model = model;
    this.networkHealthy = networkHealthy;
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
                obligation.invariant.equals("WithdrawalsArePaid")
                    && obligation.ledgers.stream().allMatch(model::mustProgress)
                    && !isDischarged(obligation))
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
          && entry.isPayableWithdrawal()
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
                () ->
                    voidHeaders.contains(update.header())
                        || world.getChain().getState().getPayout(ledger, hash).paid(),
                () ->
                    "the withdrawal on ledger="
                        + ledger
                        + " at height="
                        + update.header().height()));
      }
    }
    LedgerProgress progress = getProgress(ledger);
    progress.committedEpoch = update.header().epoch();
    progress.blockCountSinceCommit = 0;
    progress.redrawCountAtCommit = model.countBlockedRedraws(ledger);
    long paidToPool = update.header().totals().paidToPool();
    Totals previous = progress.totals;
    progress.totals = update.header().totals();
    if (previous != null && paidToPool > previous.paidToPool()) {
      obligations.add(
          new Obligation(
              "DebtsArePaid",
              List.of(ledger),
              DEBT_BLOCKS,
              () -> voidHeaders.contains(update.header()) || isSettled(ledger, paidToPool),
              () -> "paidToPool=" + paidToPool + " of ledger=" + ledger));
    }
  }

  @Override
  public void onVoided(Update update, List<Result> results) {
    voidHeaders.add(update.header());
  }

  @Override
  public void onBlock(Block block) {
    boolean isHealthy = networkHealthy.getAsBoolean();
    boolean hasRoom = block.transactions().size() < world.getTopology().blockCapacity();
    BitSet interruptedLedgers = new BitSet();
    for (int ledger = 0; ledger < world.getChainLedgerCount(); ledger++) {
      interruptedLedgers.set(ledger, advanceLedger(ledger, isHealthy));
      if (model.hasIntactMajority(ledger)) {
        checkLedger(ledger);
      }
      Vacancy vacancy = world.getChain().getLedger(ledger).vacancy();
      // Every member may decline a resignation.
      if (vacancy != null
          && vacancy.vacatedAt() == block.height()
          && vacancy.cause() != Vacancy.Cause.RESIGNATION) {
        expectSuccessor(ledger, vacancy);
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

  private LedgerProgress getProgress(int ledger) {
    return progressByLedger.computeIfAbsent(ledger, _ -> new LedgerProgress());
  }

  /** Counts one block, and returns whether ledger is frozen or has yet to commit in its epoch. */
  private boolean advanceLedger(int ledger, boolean isHealthy) {
    LedgerProgress progress = getProgress(ledger);
    EpochRecord epoch = world.getChain().getCurrentEpoch(ledger);
    boolean isNewEpoch = epoch.epoch() != progress.epoch;
    boolean isFrozen = epoch.state() != EpochRecord.State.ACTIVE;
    boolean hasCommitted = progress.committedEpoch >= epoch.epoch();
    boolean isCounted = isHealthy && !isNewEpoch;
    progress.epoch = epoch.epoch();
    progress.emptyEpochBlockCount =
        isCounted && !isFrozen && !hasCommitted ? progress.emptyEpochBlockCount + 1 : 0;
    progress.frozenBlockCount = isCounted && isFrozen ? progress.frozenBlockCount + 1 : 0;
    progress.blockCountSinceCommit = isHealthy ? progress.blockCountSinceCommit + 1 : 0;
    return isFrozen || isNewEpoch || !hasCommitted;
  }

  private void checkLedger(int ledger) {
    LedgerProgress progress = getProgress(ledger);
    int redrawCount = model.countBlockedRedraws(ledger) - progress.redrawCountAtCommit;
    checkDeadline("EmptyEpochsEnd", ledger, progress.emptyEpochBlockCount, EMPTY_EPOCH_BLOCKS);
    checkDeadline("FreezesEnd", ledger, progress.frozenBlockCount, FREEZE_BLOCKS);
    checkDeadline(
        "StallsEnd",
        ledger,
        progress.blockCountSinceCommit,
        RECOVERY_BLOCKS + redrawCount * BLOCKED_REDRAW_BLOCKS);
  }

  private void checkDeadline(String invariant, int ledger, int blockCount, int maxBlocks) {
    if (blockCount > maxBlocks) {
      throw new InvariantViolation(
          invariant,
          "after %d blocks ledger=%d is in epoch=%d with takeover=%s",
          maxBlocks,
          ledger,
          getProgress(ledger).epoch,
          String.valueOf(world.getChain().getLedger(ledger).takeover()));
    }
  }

  /** A ledger that is owed more than it owes may wait for the pool. */
  private boolean isSettled(int ledger, long paidToPool) {
    Vault vault = world.getChain().getLedger(ledger).vault();
    Totals totals = Objects.requireNonNull(getProgress(ledger).totals);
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
    return !obligation.ledgers.stream().allMatch(model::hasIntactMajority)
        || obligation.isMet.getAsBoolean();
  }
}
