package org.tarnwell.lab.simulator;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.tarnwell.lab.simulator.runtime.SimulatedChain;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.settlement.BaseSearch;
import org.tarnwell.settlement.FreezeStatus;

/** The administrators' steps of the runbook TarnwellLedgerStalled. */
final class Runbook {
  /** Time for restarted nodes to read the chain, report, and copy each other's updates. */
  private static final int SETTLE_BLOCKS = 4;

  private Runbook() {}

  /** Salvages every replaced store, and declares the members that have lost their data. */
  static void recoverLedgers(Scenario scenario) {
    salvageStores(scenario);
    declareRecoveredMembers(scenario);
  }

  /** Gives each running node its own replaced stores, and then the others', for its ledgers. */
  static void salvageStores(Scenario scenario) {
    scenario.simulation.runBlocks(SETTLE_BLOCKS);
    List<SimulatedNode> nodes =
        scenario.world.getNodes().stream().filter(SimulatedNode::isRunning).toList();
    RunbookCommands commands = new RunbookCommands(scenario.world);
    nodes.forEach(SimulatedNode::killNode);
    for (SimulatedNode node : nodes) {
      scenario.simulation.getModel().markImpaired(node.getId());
      commands.salvageStores(node, node);
      nodes.forEach(source -> commands.salvageStores(node, source));
      nodes.forEach(source -> commands.salvageStores(node, source));
    }
    scenario.simulation.runBlocks(0.1);
    nodes.forEach(SimulatedNode::startNode);
  }

  /** Waits for every node that is being restarted, since it may hold the last certificate. */
  static void waitForNodes(Scenario scenario) {
    scenario.simulation.runUntil(
        "every node",
        25,
        () -> scenario.world.getNodes().stream().allMatch(SimulatedNode::isRunning));
  }

  /** Uses --force. The invariants still reject a base that drops a committed update. */
  static void declareRecoveredMembers(Scenario scenario) {
    scenario.simulation.runBlocks(SETTLE_BLOCKS);
    declareAtOnce(scenario);
  }

  /**
   * Asks the nodes as `chain declare-base` does, which waits some blocks for the members'
   * selection.
   */
  static BaseSearch searchBase(Scenario scenario, int ledger, Integer... ignoredHolders) {
    SimulatedChain chain = scenario.world.getChain();
    long maxHeight = chain.getHeight() + BaseSearch.MAX_SELECTION_BLOCKS;
    while (true) {
      BaseSearch search = chain.getState().beginBaseSearch(ledger, List.of(ignoredHolders));
      chain.runSearch(search);
      if (!search.isSelecting() || chain.getHeight() >= maxHeight) {
        return search;
      }
      scenario.simulation.runBlocks(0.1);
    }
  }

  /** Runs `chain declare-base --force`, and the block that applies it. */
  static void declareBase(Scenario scenario, int ledger, Integer... ignoredHolders) {
    scenario.world.getChain().declareBase(searchBase(scenario, ledger, ignoredHolders));
    scenario.simulation.runBlocks(1);
  }

  /** As {@link #declareRecoveredMembers}, for freezes that have all their reports. */
  static void declareAtOnce(Scenario scenario) {
    Set<Integer> recovered = new TreeSet<>();
    for (int ledger = 0; ledger < scenario.world.getChainLedgerCount(); ledger++) {
      FreezeStatus status = scenario.world.getChain().getState().findFreezeStatus(ledger);
      if (status != null && !status.isEndorsed()) {
        recovered.addAll(status.recoveredMembers());
      }
    }
    if (!recovered.isEmpty()) {
      scenario.world.getChain().declareLost(false, true, recovered.toArray(Integer[]::new));
    }
  }
}
