package org.tarnwell.lab.simulator.invariant;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;

/**
 * P4. Each ledger's balances stay within its vault, the chain's supply is constant, and value
 * crosses between the chain and the ledgers only with a matching entry.
 */
public final class Solvency implements CommittedUpdateListener, SimulationObserver {
  private static final String NAME = "Solvency";
  private static final String CONSERVATION = "ValueConservation";

  /** What the entries and vault events of one ledger add up to. */
  private static final class Flows {
    private long unbookedDeposits;
    private long unearnedFees;
    private long committedWithdrawals;
    private boolean hasVoidHead;

    /** What wallets owe for repeated debits and withdrawals that exceeded their balances. */
    private long advancedAmount;

    private final Set<UUID> voidWithdrawalIds = new HashSet<>();

    /** sign is -1 to undo results. */
    void addEntries(List<Result> results, int sign) {
      for (Result result : results) {
        if (result instanceof Result.WalletEntry entry) {
          unearnedFees += sign * (entry.type().isOutflow() ? entry.fee() : -entry.fee());
          switch (entry.type()) {
            case DEPOSIT -> {
              if (entry.memo().isEmpty()) {
                unbookedDeposits -= sign * entry.amount();
              } else {
                advancedAmount += sign * entry.amount();
              }
            }
            case FEE -> unearnedFees -= sign * entry.amount();
            case WITHDRAWAL -> {
              if (entry.isPayableWithdrawal() || voidWithdrawalIds.contains(entry.id())) {
                committedWithdrawals += sign * entry.amount();
              } else {
                advancedAmount -= sign * entry.amount();
              }
            }
            default -> {}
          }
        }
      }
    }
  }

  private final World world;
  private final FaultModel model;
  private final LinearHistory history;
  private final IntFunction<Ledger> getReferenceLedger;
  private final Map<Integer, Totals> totalsByLedger = new HashMap<>();
  private final Map<Integer, Flows> flowsByLedger = new HashMap<>();
  private long genesisSupply;

  /** history must receive each committed update before this checker does. */
  public Solvency(
      World world,
      FaultModel model,
      LinearHistory history,
      IntFunction<Ledger> getReferenceLedger) {
    this.getReferenceLedger = getReferenceLedger;
    this.world = world;
    this.model = model;
    this.history = history;
  }

  public boolean hasUnbookedDeposit() {
    return flowsByLedger.keySet().stream()
        .anyMatch(ledger -> getFlows(ledger).unbookedDeposits > 0 && model.mustProgress(ledger));
  }

  /** Describes a ledger that has yet to make up for its void updates, or returns null. */
  public @Nullable String findOpenRepair() {
    for (Map.Entry<Integer, Totals> entry : totalsByLedger.entrySet()) {
      int ledger = entry.getKey();
      Ledger state = getReferenceLedger.apply(ledger);
      long overpayment = getPoolOverpayment(ledger, entry.getValue());
      if (model.mustProgress(ledger)
          && (overpayment > 0
              || state.getDeficit() > 0
              || state.listHeldPeers().stream().anyMatch(model::mustProgress))) {
        return "ledger=%d with heldPeers=%s poolOverpayment=%d deficit=%d"
            .formatted(ledger, state.listHeldPeers(), overpayment, state.getDeficit());
      }
    }
    return null;
  }

  /** Returns what the vault has paid the pool for void updates alone. */
  private long getPoolOverpayment(int ledger, Totals totals) {
    return Math.max(
        0, world.getChain().getLedger(ledger).vault().paidToPool() - totals.paidToPool());
  }

  @Override
  public void onCommitted(Update update, List<Result> results) {
    int ledger = update.header().ledger();
    Flows flows = getFlows(ledger);
    flows.addEntries(results, 1);
    if (flows.unbookedDeposits < 0 || flows.unearnedFees < 0) {
      throw new InvariantViolation(
          CONSERVATION,
          "ledger=%d credited more than was paid: unbookedDeposits=%d unearnedFees=%d",
          ledger,
          flows.unbookedDeposits,
          flows.unearnedFees);
    }
    if (flows.advancedAmount < 0 || (flows.advancedAmount > 0 && !model.mayLoseCommits(ledger))) {
      throw new InvariantViolation(
          CONSERVATION, "ledger=%d has advancedAmount=%d", ledger, flows.advancedAmount);
    }
    Totals totals = update.header().totals();
    if (totals.balances() != history.getBalanceSum(ledger)) {
      throw new InvariantViolation(
          CONSERVATION,
          "ledger=%d has totals=%s, expected balances=%d",
          ledger,
          totals,
          history.getBalanceSum(ledger));
    }
    // A base on an abandoned branch precedes the update that books the void withdrawals.
    if (flows.hasVoidHead
        && world.getChain().getEpoch(ledger, update.header().epoch()).end() != null) {
      return;
    }
    flows.hasVoidHead = false;
    totalsByLedger.put(ledger, totals);
    checkVault(ledger, totals);
  }

  @Override
  public void onVoided(Update update, List<Result> results) {
    getFlows(update.header().ledger()).addEntries(results, -1);
    getFlows(update.header().ledger()).hasVoidHead = true;
    totalsByLedger.remove(update.header().ledger());
  }

  @Override
  public void onBlock(Block block) {
    for (VaultEvent event : block.vaultEvents()) {
      if (event.kind() == VaultEvent.Kind.DEPOSIT) {
        getFlows(event.ledger()).unbookedDeposits += event.amount();
      } else if (event.kind() == VaultEvent.Kind.VOID_WITHDRAWAL) {
        getFlows(event.ledger()).voidWithdrawalIds.add(Objects.requireNonNull(event.orderId()));
      }
    }
    totalsByLedger.forEach(this::checkVault);
    ChainFact.Summary summary = world.getChain().getState().getSummary();
    long supply =
        summary.accountBalances()
            + summary.stakeBalances()
            + summary.poolBalance()
            + summary.burned();
    for (int ledger = 0; ledger < world.getChainLedgerCount(); ledger++) {
      supply += world.getChain().getLedger(ledger).vault().balance();
    }
    if (block.height() == 1) {
      genesisSupply = supply;
    }
    if (supply != genesisSupply || summary.poolBalance() < 0) {
      throw new InvariantViolation(
          CONSERVATION, "supply=%d, expected %d; summary=%s", supply, genesisSupply, summary);
    }
  }

  private Flows getFlows(int ledger) {
    return flowsByLedger.computeIfAbsent(ledger, _ -> new Flows());
  }

  private void checkVault(int ledger, Totals totals) {
    if (model.isCaptured(ledger)) {
      return;
    }
    Vault vault = world.getChain().getLedger(ledger).vault();
    // Repairs and anchors must return both to zero; see findOpenRepair.
    long voidOutflow =
        model.mayLoseCommits(ledger)
            ? getPoolOverpayment(ledger, totals) + getReferenceLedger.apply(ledger).getDeficit()
            : 0;
    if (totals.getHeadroom() < 0 || totals.reserves() > vault.balance() + voidOutflow) {
      throw new InvariantViolation(
          NAME, "ledger=%d has totals=%s, which exceed vault=%s", ledger, totals, vault);
    }
    if (vault.withdrawn() > getFlows(ledger).committedWithdrawals) {
      throw new InvariantViolation(
          NAME,
          "ledger=%d paid out withdrawn=%d, but committed only %d",
          ledger,
          vault.withdrawn(),
          getFlows(ledger).committedWithdrawals);
    }
  }
}
