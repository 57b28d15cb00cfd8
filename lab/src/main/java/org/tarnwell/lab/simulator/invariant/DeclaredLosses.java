package org.tarnwell.lab.simulator.invariant;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.LedgerLog;

/**
 * A committed payment may become void only if a command has named that loss, and either no node
 * that ran then held it or the command named a conflicting branch that remains.
 *
 * <p>A node holds what its stores had when the disks were lost. So a node that deletes its copy
 * afterwards excuses nothing.
 */
public final class DeclaredLosses implements CommittedUpdateListener, SimulationObserver {
  private static final String NAME = "DeclaredLosses";

  /** runningNodes are those that ran during every command that named the loss. */
  private record Warning(BitSet runningNodes, boolean namesFork, int epoch) {}

  private record CommittedUpdate(Header header, boolean hasPayment, BitSet holders) {}

  private final World world;
  private final Runnable voidListener;
  private final Map<Integer, List<CommittedUpdate>> histories = new TreeMap<>();
  private final Map<Integer, List<CommittedUpdate>> voidUpdates = new TreeMap<>();
  private final Map<Integer, Warning> warnings = new HashMap<>();

  /** voidListener runs after each block that has voided committed updates. */
  public DeclaredLosses(World world, Runnable voidListener) {
    this.world = world;
    this.voidListener = voidListener;
  }

  /** Records which committed updates each node holds. Call it after the disks have been lost. */
  public void recordStores() {
    histories.values().forEach(history -> history.forEach(update -> update.holders().clear()));
    for (SimulatedNode node : world.getNodes()) {
      for (Store store : node.getDisk().listStores()) {
        histories.forEach(
            (ledger, history) -> {
              LedgerLog log = new LedgerLog(store, ledger);
              for (CommittedUpdate committed : history) {
                long height = committed.header().height();
                Update stored =
                    height > log.getState().headHeight() ? null : log.findUpdate(height);
                if (stored != null && stored.header().equals(committed.header())) {
                  committed.holders().set(node.getId());
                }
              }
            });
      }
    }
  }

  /**
   * Call it after a command with a risk was applied. A warning excuses the copies of the stopped
   * nodes, so the command's --without, excludedNodes, must name them all.
   */
  public void checkStoppedNodesAreExcluded(List<Integer> excludedNodes) {
    for (SimulatedNode node : world.getNodes()) {
      if (!node.isRunning() && !excludedNodes.contains(node.getId())) {
        throw new InvariantViolation(
            NAME,
            "a command gave up the stopped node=%d, which is not in excludedNodes=%s",
            node.getId(),
            excludedNodes);
      }
    }
  }

  /** Records that a command which was applied has said that ledger can lose completed payments. */
  public void recordWarning(int ledger, boolean namesFork) {
    BitSet runningNodes = new BitSet();
    world.getNodes().forEach(node -> runningNodes.set(node.getId(), node.isRunning()));
    int epoch = world.getChain().getCurrentEpoch(ledger).epoch();
    Warning earlier = warnings.get(ledger);
    boolean isRepeat = earlier != null && earlier.epoch() == epoch;
    if (isRepeat) {
      runningNodes.and(Objects.requireNonNull(earlier).runningNodes());
    }
    warnings.put(
        ledger,
        new Warning(
            runningNodes,
            namesFork || (isRepeat && Objects.requireNonNull(earlier).namesFork()),
            epoch));
    world.logEvent("loss_declared", "ledger=" + ledger);
  }

  @Override
  public void onCommitted(Update update, List<Result> results) {
    Header header = update.header();
    histories
        .computeIfAbsent(header.ledger(), _ -> new ArrayList<>())
        .add(
            new CommittedUpdate(
                header,
                results.stream().anyMatch(Result.WalletEntry.class::isInstance),
                new BitSet()));
    warnings.computeIfPresent(
        header.ledger(), (_, warning) -> header.epoch() > warning.epoch() ? null : warning);
  }

  @Override
  public void onVoided(Update update, List<Result> results) {
    int ledger = update.header().ledger();
    voidUpdates
        .computeIfAbsent(ledger, _ -> new ArrayList<>())
        .addFirst(Objects.requireNonNull(histories.get(ledger)).removeLast());
  }

  @Override
  public void onBlock(Block block) {
    if (!voidUpdates.isEmpty()) {
      voidUpdates.forEach(this::checkVoidUpdates);
      voidUpdates.clear();
      voidListener.run();
    }
  }

  private void checkVoidUpdates(int ledger, List<CommittedUpdate> updates) {
    UpdateId base = Objects.requireNonNull(world.getChain().getCurrentEpoch(ledger).start());
    boolean hasConflict = base.height() >= updates.getFirst().header().height();
    Warning warning = warnings.get(ledger);
    for (CommittedUpdate update : updates) {
      if (!update.hasPayment()) {
        continue;
      }
      long height = update.header().height();
      if (warning == null) {
        throw new InvariantViolation(
            NAME,
            "base=%s voids a payment at height=%d, but no command has named that loss",
            base,
            height);
      }
      if (update.holders().intersects(warning.runningNodes())
          && !(hasConflict && warning.namesFork())) {
        throw new InvariantViolation(
            NAME,
            "base=%s voids a payment at height=%d, although holders=%s include runningNodes=%s; hasConflict=%b namesFork=%b",
            base,
            height,
            update.holders(),
            warning.runningNodes(),
            hasConflict,
            warning.namesFork());
      }
      world.logEvent("payment_voided", "ledger=%d height=%d".formatted(ledger, height));
    }
  }

  /** Requires a copy of each update that a disk held after the last loss, unless it is void. */
  public void checkHistoryIsStored() {
    List<CommittedUpdate> held =
        histories.values().stream()
            .flatMap(List::stream)
            .filter(update -> !update.holders().isEmpty())
            .toList();
    recordStores();
    for (CommittedUpdate update : held) {
      if (update.holders().isEmpty()) {
        throw new InvariantViolation(
            "NodesDeleteNoLastCopy", "no store holds update=%s", update.header().computeId());
      }
    }
  }
}
