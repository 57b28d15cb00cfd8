package org.tarnwell.lab.simulator;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.replication.chain.ChainView;
import org.tarnwell.replication.chain.ExtractLoader;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.sync.LedgerSalvage;
import org.tarnwell.settlement.BaseSearch;
import org.tarnwell.settlement.Chain;
import org.tarnwell.settlement.LossSearch;

/** The commands of the runbook TarnwellLedgerStalled, as the command line runs them. */
public final class RunbookCommands {
  /** What a declaration has printed about a possible loss, and about conflicting branches. */
  record Output(List<String> lossRisks, boolean namesFork) {}

  private final World world;

  public RunbookCommands(World world) {
    this.world = world;
  }

  /** Runs `operator salvage` on the stopped node for each replaced store of source. */
  public void salvageStores(SimulatedNode node, SimulatedNode source) {
    NodeSettings settings =
        new NodeSettings(
            world.getGenesis().network(), node.getSigner(), world.getVerifier(), 0, false);
    ExtractLoader chain =
        new ExtractLoader(
            new ChainView(node.getDisk(), settings),
            (ledger, height) ->
                Objects.requireNonNull(
                    world.getChain().getCheckpoints().findExtracts(ledger, height)));
    LedgerSalvage.Target target =
        new LedgerSalvage.Target(node.getDisk(), () -> {}, chain, world.getVerifier(), 1);
    for (Store store : source.getDisk().listQuarantinedStores()) {
      for (int ledger = 0; ledger < world.getChainLedgerCount(); ledger++) {
        if (node == source || world.getChain().listParticipants(ledger).contains(node.getId())) {
          var _ = LedgerSalvage.salvageLedger(target, store, ledger);
        }
      }
    }
  }

  private Transaction.DeclareLost createDraft(
      List<Integer> operators, @Nullable Integer ledger, boolean isForced) {
    Chain chain = world.getChain().getState();
    return ledger == null
        ? chain.createDeclaration(operators, false, isForced)
        : chain.createLedgerDeclaration(ledger, operators, isForced);
  }

  /** Returns what `chain declare-lost` prints without --force, and declares nothing. */
  LossSearch.Outcome previewDeclaration(List<Integer> operators, @Nullable Integer ledger) {
    return world.getChain().previewDeclaration(createDraft(operators, ledger, false), List.of());
  }

  /** Runs `chain declare-lost`, and throws IllegalArgumentException if it refuses. */
  Output declareLost(
      List<Integer> operators,
      @Nullable Integer ledger,
      boolean isForced,
      List<Integer> excludedNodes) {
    LossSearch.Outcome outcome =
        world
            .getChain()
            .declareLost(createDraft(operators, ledger, isForced), excludedNodes, List.of());
    return new Output(
        outcome.lossRisks(), !outcome.transaction().declaration().preferredUpdates().isEmpty());
  }

  /** Runs `chain declare-base --force`, and throws IllegalArgumentException if it refuses. */
  Output declareBase(int ledger, List<Integer> ignoredHolders) {
    BaseSearch search = world.getChain().getState().beginBaseSearch(ledger, ignoredHolders);
    world.getChain().runSearch(search);
    world.getChain().declareBase(search);
    return new Output(
        List.of("ledger=%d loses its updates".formatted(ledger)), !search.listForks().isEmpty());
  }
}
