package org.tarnwell.lab.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.invariant.DeclaredLosses;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.VoidHead;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.settlement.FreezeStatus;
import org.tarnwell.settlement.LossSearch;

/**
 * Takes the steps of the runbook TarnwellLedgerStalled in a random order, until no ledger waits.
 */
final class RandomAdministrator implements SimulationObserver {
  /** A node that is away for longer can forfeit its stake. */
  private static final int MAX_ABSENCE_BLOCKS = 24;

  /** Several freezes, each with a declaration that the administrator may postpone. */
  private static final int MAX_RECOVERY_BLOCKS = 150;

  /** A ledger that has committed nothing in so many blocks counts as stalled. */
  private static final int STALL_BLOCKS = 2;

  private static final Pattern LEDGER_PATTERN = Pattern.compile("\\bledger=(\\d+)");
  private static final Pattern APPROVAL_PATTERN =
      Pattern.compile("peer_ledger=(\\d+) .*awaits=approval head=(\\p{XDigit}+)");

  private record Approval(int ledger, VoidHead head) {}

  private record Progress(UpdateId head, long chainHeight) {}

  private final Simulation simulation;
  private final World world;
  private final SplittableRandom random;
  private final RunbookCommands commands;
  private final DeclaredLosses losses;
  private final Map<Integer, Progress> progressByLedger = new HashMap<>();
  private final Set<Approval> awaitedApprovals = new LinkedHashSet<>();

  RandomAdministrator(Simulation simulation, DeclaredLosses losses) {
    this.simulation = simulation;
    this.losses = losses;
    world = simulation.getWorld();
    random = world.getRandom();
    commands = new RunbookCommands(world);
  }

  @Override
  public void onLog(int node, String event, int ledger, String detail) {
    Matcher matcher = APPROVAL_PATTERN.matcher(detail);
    if (event.equals("repair_waiting") && matcher.find()) {
      awaitedApprovals.add(
          new Approval(
              ledger,
              new VoidHead(Integer.parseInt(matcher.group(1)), Hash.parseHex(matcher.group(2)))));
    }
  }

  @Override
  public void onBlock(Block block) {
    for (int ledger = 0; ledger < world.getChainLedgerCount(); ledger++) {
      UpdateId head = simulation.getInvariants().getDurability().getCommittedHead(ledger);
      progressByLedger.merge(
          ledger,
          new Progress(head, block.height()),
          (previous, current) -> previous.head().equals(head) ? previous : current);
    }
    if (!awaitedApprovals.isEmpty()) {
      world.getLoop().scheduleTask(0, this::approveRepairs);
    }
  }

  private void approveRepairs() {
    for (Approval approval : awaitedApprovals) {
      runCommand(
          "approve-repair " + approval,
          List.of(),
          () -> {
            world.getChain().approveRepair(approval.ledger(), approval.head());
            return new RunbookCommands.Output(List.of(), false);
          });
    }
    awaitedApprovals.clear();
  }

  /** Returns once absentNodes have been started, and every ledger commits. */
  void recoverLedgers(List<Integer> absentNodes) {
    List<Integer> absent = new ArrayList<>(absentNodes);
    long startHeight = world.getChain().getHeight();
    // Each recovery favors other steps, so that some take a step early and others late.
    double startProbability = random.nextBoolean() ? 0 : random.nextDouble(0.4);
    double salvageProbability = random.nextBoolean() ? 0 : random.nextDouble(0.5);
    double forceProbability = random.nextDouble(0.2, 1);
    long lastWaitHeight = startHeight;
    while (!absent.isEmpty() || world.getChain().getHeight() <= lastWaitHeight + 2 * STALL_BLOCKS) {
      simulation.runBlocks(random.nextDouble(0.1, 1.5));
      long elapsedBlocks = world.getChain().getHeight() - startHeight;
      List<Integer> waiting =
          IntStream.range(0, world.getChainLedgerCount()).filter(this::isWaiting).boxed().toList();
      if (!waiting.isEmpty() || !absent.isEmpty()) {
        lastWaitHeight = world.getChain().getHeight();
      }
      if (elapsedBlocks > MAX_RECOVERY_BLOCKS) {
        world
            .getNodes()
            .forEach(node -> world.logEvent("status", String.valueOf(node.findStatus())));
        throw new InvariantViolation(
            "RunbookEndsEveryWait",
            "after %d blocks ledgers=%s still wait",
            MAX_RECOVERY_BLOCKS,
            waiting);
      }
      for (int node : List.copyOf(absent)) {
        if (elapsedBlocks >= MAX_ABSENCE_BLOCKS
            || (waiting.isEmpty() && elapsedBlocks > 2 * STALL_BLOCKS)
            || random.nextDouble() < startProbability) {
          world.logEvent("runbook", "start node=" + node);
          absent.remove(Integer.valueOf(node));
          world.getNode(node).startNode();
        }
      }
      if (random.nextDouble() < (elapsedBlocks > MAX_ABSENCE_BLOCKS ? 0.5 : salvageProbability)) {
        salvageStore();
      }
      for (int ledger : waiting) {
        if (random.nextBoolean()) {
          declareLoss(ledger, absent, random.nextDouble() < forceProbability);
        }
      }
    }
  }

  private boolean isWaiting(int ledger) {
    Progress progress = progressByLedger.get(ledger);
    return world.getChain().getLedger(ledger).takeover() != null
        || progress == null
        || world.getChain().getHeight() - progress.chainHeight() >= STALL_BLOCKS;
  }

  /** Salvages the replaced stores of a running node into itself, or into any running node. */
  private void salvageStore() {
    List<SimulatedNode> running = listRunningNodes();
    List<SimulatedNode> sources =
        running.stream().filter(node -> !node.getDisk().listQuarantinedStores().isEmpty()).toList();
    if (sources.isEmpty()) {
      return;
    }
    SimulatedNode source = world.drawElement(sources);
    SimulatedNode node = random.nextBoolean() ? source : world.drawElement(running);
    world.logEvent("runbook", "salvage node=%d source=%d".formatted(node.getId(), source.getId()));
    simulation.getModel().markImpaired(node.getId());
    node.killNode();
    commands.salvageStores(node, source);
    simulation.runBlocks(0.1);
    node.startNode();
  }

  /** Declares only nodes that are down or have reported the loss of their data. */
  private void declareLoss(int ledger, List<Integer> absent, boolean isForced) {
    FreezeStatus status = world.getChain().getState().findFreezeStatus(ledger);
    List<Integer> operators = new ArrayList<>();
    world.getChain().getCurrentEpoch(ledger).listMembers().stream()
        .filter(absent::contains)
        .forEach(operators::add);
    if (status != null) {
      operators.addAll(status.recoveredMembers());
      operators.addAll(status.lostMembers());
    }
    List<Integer> distinct = operators.stream().distinct().toList();
    if (!distinct.isEmpty() && (status == null || !status.isEndorsed())) {
      Integer scope = status != null && random.nextBoolean() ? ledger : null;
      declareAfterPreview(distinct, scope, absent, isForced);
    }
    if (isForced) {
      List<Integer> ignored = random.nextBoolean() ? absent : List.of();
      runCommand(
          "declare-base ledger=%d without=%s".formatted(ledger, ignored),
          ignored,
          () -> commands.declareBase(ledger, ignored));
    }
  }

  /**
   * Gives up only the absent nodes that the preview lists. A node that has answered the preview may
   * be restarting during the forced command.
   */
  private void declareAfterPreview(
      List<Integer> operators, @Nullable Integer scope, List<Integer> absent, boolean isForced) {
    LossSearch.Outcome preview = commands.previewDeclaration(operators, scope);
    List<Integer> excluded = preview.unnamedNodes().stream().filter(absent::contains).toList();
    List<SimulatedNode> running = listRunningNodes();
    SimulatedNode restarted =
        isForced && !preview.lossRisks().isEmpty() && !running.isEmpty() && random.nextInt(5) == 0
            ? world.drawElement(running)
            : null;
    if (restarted != null) {
      world.logEvent("runbook", "restart node=" + restarted.getId());
      simulation.getModel().markImpaired(restarted.getId());
      restarted.killNode();
    }
    runCommand(
        "declare-lost operators=%s ledger=%s without=%s force=%b"
            .formatted(operators, scope, excluded, isForced),
        excluded,
        () -> commands.declareLost(operators, scope, isForced, excluded));
    if (restarted != null) {
      simulation.runBlocks(0.1);
      restarted.startNode();
    }
  }

  private List<SimulatedNode> listRunningNodes() {
    return world.getNodes().stream().filter(SimulatedNode::isRunning).toList();
  }

  private void runCommand(
      String description, List<Integer> excludedNodes, Supplier<RunbookCommands.Output> command) {
    RunbookCommands.Output output;
    try {
      output = command.get();
    } catch (IllegalArgumentException refusal) {
      world.logEvent("runbook_refused", description + ": " + refusal.getMessage());
      return;
    }
    world.logEvent("runbook", description + ": " + output);
    if (!output.lossRisks().isEmpty()) {
      losses.checkStoppedNodesAreExcluded(excludedNodes);
    }
    output.lossRisks().stream()
        .flatMap(risk -> LEDGER_PATTERN.matcher(risk).results())
        .map(match -> Integer.parseInt(match.group(1)))
        .distinct()
        .forEach(ledger -> losses.recordWarning(ledger, output.namesFork()));
  }
}
