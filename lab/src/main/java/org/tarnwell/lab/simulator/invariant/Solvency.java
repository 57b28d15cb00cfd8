package org.tarnwell.lab.simulator.invariant;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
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
  }

  private final World world;
  private final FaultModel model;
  private final LinearHistory history;
  private final Map<Integer, Totals> totalsByLedger = new HashMap<>();
  private final Map<Integer, Flows> flowsByLedger = new HashMap<>();
  private long genesisSupply;

  /** history must receive each committed update before this checker does. */
  public Solvency(World world, FaultModel model, LinearHistory history) {
    this.world = world;
    this.model = model;
    this.history = history;
  }

  public boolean hasUnbookedDeposit() {
    return flowsByLedger.keySet().stream()
        .anyMatch(ledger -> getFlows(ledger).unbookedDeposits > 0 && model.mustProgress(ledger));
  }

  @Override
  public void onCommitted(Update update, List<Result> results) {
    int ledger = update.header().ledger();
    Flows flows = getFlows(ledger);
    for (Result result : results) {
      if (result instanceof Result.WalletEntry entry) {
        flows.unearnedFees += entry.type().isOutflow() ? entry.fee() : -entry.fee();
        switch (entry.type()) {
          case DEPOSIT -> flows.unbookedDeposits -= entry.amount();
          case FEE -> flows.unearnedFees -= entry.amount();
          case WITHDRAWAL -> flows.committedWithdrawals += entry.amount();
          default -> {}
        }
      }
    }
    if (flows.unbookedDeposits < 0 || flows.unearnedFees < 0) {
      throw new InvariantViolation(
          CONSERVATION,
          "ledger=%d credited more than was paid: unbookedDeposits=%d unearnedFees=%d",
          ledger,
          flows.unbookedDeposits,
          flows.unearnedFees);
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
    totalsByLedger.put(ledger, totals);
    checkVault(ledger, totals);
  }

  @Override
  public void onBlock(Block block) {
    for (VaultEvent event : block.vaultEvents()) {
      if (event.kind() == VaultEvent.Kind.DEPOSIT) {
        getFlows(event.ledger()).unbookedDeposits += event.amount();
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
    if (totals.getHeadroom() < 0 || totals.reserves() > vault.balance()) {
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
