package org.tarnwell.lab.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.byzantine.FalseHead;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.fault.FaultInjector;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.simulator.traffic.SessionForger;
import org.tarnwell.lab.simulator.traffic.SimulatedWallets;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.replication.message.PeerMessage;

/** Combinations of faults, each steered toward one coverage point of the takeover rules. */
final class RandomAttacks {
  private static final List<Behavior> OPERATOR_BEHAVIORS =
      List.of(
          Behavior.EQUIVOCATE,
          Behavior.FORGE_TRANSFER,
          Behavior.INFLATE_BALANCE,
          Behavior.STEAL_RESERVES,
          Behavior.CENSOR,
          Behavior.WITHHOLD_OUTBOUND,
          Behavior.SERVE_STALE);
  private static final List<Behavior> MEMBER_BEHAVIORS =
      List.of(
          Behavior.DOUBLE_VOTE,
          Behavior.FALSE_ACCUSATION,
          Behavior.FALSE_REPORT,
          Behavior.WITHHOLD_REVEAL,
          Behavior.WITHHOLD_VOTES,
          Behavior.SELECTIVE_ACKNOWLEDGEMENT,
          Behavior.LYING_WITNESS,
          Behavior.SILENT_WITNESS);

  private static final List<Behavior> REPORT_BEHAVIORS =
      List.of(Behavior.FALSE_ACCUSATION, Behavior.FALSE_REPORT, Behavior.WITHHOLD_REVEAL);

  /** An operator and three members must remain for the network to staff any quorum. */
  private static final int MIN_HONEST_OPERATORS = 4;

  private final Simulation simulation;
  private final World world;
  private final SplittableRandom random;
  private final FaultInjector faults;
  private long requiredEndMicros;

  RandomAttacks(Simulation simulation) {
    this.simulation = simulation;
    world = simulation.getWorld();
    random = world.getRandom();
    faults = simulation.getFaults();
  }

  void startAttack(int ledger) {
    EpochRecord epoch = world.getChain().getCurrentEpoch(ledger);
    faults.setEvidenceHidden(random.nextBoolean());
    switch (random.nextInt(21)) {
      case 18, 19, 20 -> changeLeaders(ledger);
      case 0, 1 -> removeOperatorAndMembers(epoch);
      case 2, 3 -> injectEquivocation(epoch);
      case 4, 5 -> injectMisbehavior(epoch);
      case 6, 7 -> hideHead(epoch);
      case 8, 9 -> raceHandover(epoch);
      case 10, 14 -> crashCandidates(epoch);
      case 11 -> prolongWindow(epoch);
      case 12 -> injectForgery(epoch);
      case 16, 17 -> forgeTags(epoch);
      case 13 -> rollBackAcrossEpochs(epoch);
      default -> loseDiskInTakeover(epoch);
    }
    simulation.getTraffic().scheduleBurst(ledger);
  }

  /**
   * Forms a coalition of a minority of the ledger's members, often with its operator, and sometimes
   * with a node that waits for a draw. It may also use the named behaviors of a lying member.
   */
  void startCoalition(int ledger, double spanBlocks) {
    EpochRecord epoch = world.getChain().getCurrentEpoch(ledger);
    int minority = epoch.members().size() / 2;
    List<Integer> candidates =
        new ArrayList<>(
            shuffleMembers(epoch)
                .subList(0, random.nextInt(3) == 0 ? random.nextInt(minority + 1) : minority));
    if (candidates.isEmpty() || random.nextInt(3) != 0) {
      candidates.addFirst(epoch.operator());
    }
    if (random.nextInt(4) == 0) {
      candidates.add(random.nextInt(world.getLedgerCount()));
    }
    IntPredicate isTarget = random.nextInt(8) == 0 ? _ -> true : target -> target == ledger;
    List<Behavior> behaviors =
        random.nextBoolean()
            ? List.of()
            : REPORT_BEHAVIORS.stream().filter(_ -> random.nextBoolean()).toList();
    Set<Integer> nodes = new TreeSet<>();
    for (int node : candidates) {
      if (canLoseOperator() && simulation.getModel().canCorrupt(node, ledger) && nodes.add(node)) {
        faults.corruptNode(node, behaviors, isTarget);
      }
    }
    if (!nodes.isEmpty()) {
      simulation.startCoalition(
          nodes,
          isTarget,
          Strategy.drawStrategy(random, world.getLoop().getTimeMicros(), spanBlocks));
    }
  }

  /** Returns how much longer the faults must stay in force for the attacks to play out. */
  long getRemainingMicros() {
    return Math.max(0, requiredEndMicros - world.getLoop().getTimeMicros());
  }

  boolean canLoseOperator() {
    return world.getLedgerCount() - simulation.getModel().countLostOperators()
        > MIN_HONEST_OPERATORS;
  }

  List<Integer> shuffleMembers(EpochRecord epoch) {
    List<Integer> members = new ArrayList<>(epoch.listMembers());
    Collections.shuffle(members, random);
    return members;
  }

  void loseDisk(int node) {
    double downtimeBlocks = random.nextBoolean() ? random.nextDouble(0.1) : random.nextDouble(2);
    if (random.nextBoolean()) {
      faults.wipeDisk(node, downtimeBlocks);
    } else {
      FaultInjector.DiskImage image = faults.captureDisk(node);
      double ageBlocks = random.nextBoolean() ? random.nextDouble(0.02) : random.nextDouble(3);
      world
          .getLoop()
          .scheduleAfterBlocks(
              ageBlocks, () -> faults.restoreDisk(image, random.nextInt(3) == 0, downtimeBlocks));
    }
  }

  /** Cuts one leader after another off from some members, in the middle of its updates. */
  void changeLeaders(int ledger) {
    double delayBlocks = 0;
    for (int count = random.nextInt(1, 6); count > 0; count--) {
      world.getLoop().scheduleAfterBlocks(delayBlocks, () -> interruptLeader(ledger));
      delayBlocks +=
          random.nextDouble(
              3.0 * world.getTopology().failoverTimeoutMicros() / EventLoop.BLOCK_MICROS);
    }
  }

  private void interruptLeader(int ledger) {
    int leader = simulation.findLeader(ledger);
    List<Integer> members = shuffleMembers(world.getChain().getCurrentEpoch(ledger));
    List<Integer> informed = members.subList(0, random.nextInt(members.size()));
    double blocks = random.nextDouble(0.2, 2);
    simulation.getTraffic().scheduleBurst(ledger);
    faults.blockLinks(List.of(leader), members.subList(informed.size(), members.size()), blocks);
    if (!informed.isEmpty() && random.nextBoolean()) {
      // The next view starts without this member, which has signed what no other has seen.
      faults.blockLinks(informed.subList(0, 1), members, random.nextDouble(blocks));
    }
    if (random.nextBoolean()) {
      world
          .getLoop()
          .scheduleAfterBlocks(random.nextDouble(0.05), () -> faults.killNode(leader, blocks));
    }
  }

  /** Stops as few members as it takes to stop commits, so that a majority can still freeze. */
  private void stallLedger(EpochRecord epoch, double blocks) {
    Thresholds thresholds = epoch.getThresholds();
    shuffleMembers(epoch)
        .subList(0, thresholds.memberCount() - thresholds.voteThreshold() + 1)
        .forEach(member -> faults.crashNode(member, blocks));
  }

  /** Stops the operator for longer than its ledger waits, if the topology's silence is short. */
  private void vacateLedger(EpochRecord epoch) {
    int silenceBlocks = world.getTopology().silenceBlocks();
    if (silenceBlocks == Topology.DEFAULT_SILENCE_BLOCKS) {
      faults.resignLedger(epoch.ledger());
    } else {
      faults.crashNode(epoch.operator(), silenceBlocks + random.nextDouble(2, 8));
    }
  }

  /** The number of absent members selects the row of the report window. */
  private void removeOperatorAndMembers(EpochRecord epoch) {
    if (random.nextBoolean() || !canLoseOperator() || !faults.terminateNode(epoch.operator())) {
      faults.crashNode(epoch.operator(), random.nextDouble(3, 10));
    }
    for (int member :
        shuffleMembers(epoch).subList(0, random.nextInt(epoch.getThresholds().majority()))) {
      faults.crashNode(member, random.nextDouble(5, 12));
    }
  }

  /** Slow links between the honest members keep them from comparing votes in time. */
  private void injectEquivocation(EpochRecord epoch) {
    List<Behavior> behaviors = new ArrayList<>(List.of(Behavior.DOUBLE_VOTE));
    int lieIndex = random.nextInt(4);
    if (lieIndex == 3) {
      spliceFork(epoch);
      return;
    }
    if (lieIndex > 0) {
      behaviors.add(Behavior.FALSE_REPORT);
    }
    if (lieIndex == 2) {
      faults.setFalseHead(FalseHead.SPLICED);
    }
    corruptNode(epoch.operator(), List.of(Behavior.EQUIVOCATE), epoch);
    List<Integer> honestMembers = corruptMinority(epoch, behaviors);
    if (random.nextBoolean()) {
      for (int member : honestMembers) {
        faults.delayLinks(
            List.of(member),
            honestMembers.stream().filter(_ -> random.nextInt(4) != 0).toList(),
            10_000L << random.nextInt(11),
            1);
      }
    }
  }

  /**
   * The operator commits one fork by a lock and hides the certificate, while an honest member gets
   * a longer fork. The liars then report that member's head as a descendant of the lock.
   */
  void spliceFork(EpochRecord epoch) {
    faults.setEvidenceHidden(true);
    faults.setFalseHead(FalseHead.SPLICED);
    corruptNode(epoch.operator(), List.of(Behavior.EQUIVOCATE), epoch);
    List<Integer> honestMembers =
        corruptMinority(epoch, List.of(Behavior.DOUBLE_VOTE, Behavior.FALSE_REPORT));
    for (int sender : honestMembers) {
      for (int recipient : honestMembers) {
        if (sender < recipient && random.nextInt(3) != 0) {
          long delayMicros = 250_000L << random.nextInt(4);
          faults.delayLinks(List.of(sender), List.of(recipient), delayMicros, 1);
          faults.delayLinks(List.of(recipient), List.of(sender), delayMicros, 1);
        }
      }
    }
    simulation
        .getTriggers()
        .runAfterMessage(
            (sender, _, message) ->
                honestMembers.contains(sender)
                    && message.ledger() == epoch.ledger()
                    && message instanceof PeerMessage.Attest attest
                    && attest.attestation().attestation().kind() == Attestation.Kind.COSIGN,
            cosigner -> {
              faults.blockLinks(List.of(epoch.operator()), List.of(cosigner), 1);
              simulation.getTraffic().scheduleBurst(epoch.ledger());
            });
  }

  /**
   * The accomplices vouch for the forgery, and then try to convict the members that were misled.
   */
  private void injectForgery(EpochRecord epoch) {
    corruptMinority(epoch, List.of(Behavior.DOUBLE_VOTE, Behavior.FALSE_ACCUSATION));
    corruptNode(epoch.operator(), List.of(Behavior.FORGE_TRANSFER), epoch);
  }

  /** Members that accept an invalid signature by its tag may commit it before the others object. */
  void forgeTags(EpochRecord epoch) {
    List<Behavior> behaviors =
        new ArrayList<>(
            List.of(random.nextInt(4) == 0 ? Behavior.FORGE_CERTIFICATE : Behavior.FORGE_TAGS));
    if (random.nextBoolean()) {
      behaviors.add(Behavior.WITHHOLD_TAGS);
    }
    corruptNode(epoch.operator(), behaviors, epoch);
    List<Integer> honestMembers =
        corruptMinority(
            epoch, MEMBER_BEHAVIORS.stream().filter(_ -> random.nextInt(3) == 0).toList());
    if (random.nextBoolean()) {
      faults.delayLinks(honestMembers, honestMembers, 10_000L << random.nextInt(10), 2);
    }
    for (int source = 0; source < world.getTopology().operatorCount(); source++) {
      if (world.getChain().getCurrentEpoch(source).findSeat(epoch.operator()) != null) {
        simulation.getTraffic().scheduleBurst(source);
      }
    }
    if (simulation.getWallets().hasSession() && random.nextInt(3) != 0) {
      forgeDelegatedRequest(epoch.ledger());
    }
    if (random.nextBoolean()) {
      world
          .getLoop()
          .scheduleAfterBlocks(
              random.nextDouble(2),
              () -> {
                faults.crashNode(epoch.operator(), random.nextDouble(3, 10));
                faults.crashNode(honestMembers.getFirst(), random.nextDouble(0.5));
              });
    }
  }

  /** After the payments by which the members cache a delegation, a forgery follows. */
  private void forgeDelegatedRequest(int ledger) {
    SimulatedWallets wallets = simulation.getWallets();
    SessionForger forger = new SessionForger(world, wallets);
    Address wallet = wallets.getAddress(ledger, 0);
    double intervalBlocks = random.nextDouble(0.02, 0.2);
    for (int index = 0; index < 3; index++) {
      world
          .getLoop()
          .scheduleAfterBlocks(
              index * intervalBlocks,
              () -> wallets.sendPayment(wallet, wallets.getAddress(ledger, 1), 1));
    }
    SessionForger.Forgery[] forgeries = SessionForger.Forgery.values();
    SessionForger.Forgery forgery = forgeries[random.nextInt(forgeries.length)];
    world
        .getLoop()
        .scheduleAfterBlocks(3 * intervalBlocks, () -> forger.sendForgery(ledger, forgery));
  }

  /** The restored disk knows neither the newest epoch nor its own signatures in it. */
  private void rollBackAcrossEpochs(EpochRecord epoch) {
    List<FaultInjector.DiskImage> images =
        world.getNodes().stream().map(node -> faults.captureDisk(node.getId())).toList();
    startRotation(epoch);
    simulation
        .getTriggers()
        .runAfterMessage(
            (_, _, message) ->
                message.ledger() == epoch.ledger()
                    && message instanceof PeerMessage.Propose propose
                    && propose.update().header().epoch() > epoch.epoch(),
            operator -> {
              simulation.getTraffic().scheduleBurst(epoch.ledger());
              int node =
                  world.drawElement(
                      List.of(operator, epoch.operator(), world.drawElement(epoch.listMembers())));
              world
                  .getLoop()
                  .scheduleAfterBlocks(
                      random.nextDouble(random.nextBoolean() ? 0.1 : 1.5),
                      () -> {
                        faults.restoreDisk(images.get(node), false, random.nextDouble(0.2));
                        faults.delayLinks(
                            shuffleMembers(epoch), List.of(node), 10_000L << random.nextInt(10), 1);
                      });
            });
  }

  private void injectMisbehavior(EpochRecord epoch) {
    switch (random.nextInt(4)) {
      case 0 -> vacateLedger(epoch);
      case 1 -> {}
      default ->
          corruptNode(epoch.operator(), List.of(world.drawElement(OPERATOR_BEHAVIORS)), epoch);
    }
    if (random.nextInt(4) != 0) {
      corruptMinority(epoch, MEMBER_BEHAVIORS.stream().filter(_ -> random.nextInt(5) < 2).toList());
    }
  }

  /**
   * One honest member falls behind and freezes the epoch with the Byzantine members' stale reports,
   * while the members that hold the newest committed updates reach the chain as late as the model
   * allows.
   */
  private void hideHead(EpochRecord epoch) {
    List<Integer> honestMembers =
        corruptMinority(
            epoch,
            List.of(
                Behavior.DOUBLE_VOTE,
                Behavior.FALSE_ACCUSATION,
                Behavior.FALSE_REPORT,
                Behavior.LYING_WITNESS));
    corruptNode(
        random.nextInt(world.getLedgerCount()),
        List.of(random.nextBoolean() ? Behavior.LYING_WITNESS : Behavior.SILENT_WITNESS),
        epoch);
    List<Integer> lagging = honestMembers.subList(0, 1);
    List<Integer> informed = new ArrayList<>(honestMembers.subList(1, honestMembers.size()));
    informed.add(epoch.operator());
    faults.partitionNetwork(lagging, informed, 12);
    faults.withholdData(epoch.ledger(), lagging.getFirst(), 12);
    // Other ledgers would add the certificates that they hold, so they are often cut off too.
    List<Integer> unheard =
        random.nextBoolean()
            ? informed
            : IntStream.range(0, world.getNodes().size())
                .boxed()
                .filter(node -> !simulation.getModel().isByzantine(node))
                .toList();
    world
        .getLoop()
        .scheduleAfterBlocks(
            random.nextDouble(1.5),
            () -> faults.blockLinks(unheard, List.of(world.getNetwork().getChainEndpoint()), 12));
  }

  /** Interrupts a rotation between its registration and the chain's record of its handover. */
  private void raceHandover(EpochRecord epoch) {
    int ledger = epoch.ledger();
    startRotation(epoch);
    Predicate<Block> isRegistered =
        block ->
            block.ledgers().stream()
                .anyMatch(record -> record.id() == ledger && record.pendingEpoch() != 0);
    if (random.nextInt(5) == 0) {
      // One fork hands the ledger over, and the other goes on in the old epoch.
      simulation
          .getTriggers()
          .runAfterBlock(
              isRegistered,
              () ->
                  world
                      .getLoop()
                      .scheduleAfterBlocks(random.nextDouble(1), () -> injectEquivocation(epoch)));
      return;
    }
    if (random.nextInt(3) == 0) {
      corruptMinority(epoch, List.of(Behavior.FALSE_ACCUSATION, Behavior.FALSE_REPORT));
    }
    if (random.nextInt(3) == 0) {
      simulation
          .getTriggers()
          .runAfterBlock(isRegistered, () -> stallLedger(epoch, random.nextDouble(3, 8)));
      return;
    }
    simulation
        .getTriggers()
        .runAfterMessage(
            (_, _, message) ->
                message.ledger() == ledger
                    && message instanceof PeerMessage.Propose propose
                    && propose.update().header().handoverEpoch() != 0,
            operator -> interruptHandover(epoch, operator));
  }

  private void startRotation(EpochRecord epoch) {
    requiredEndMicros = world.getLoop().getTimeMicros() + EventLoop.convertBlocksToMicros(10);
    if (random.nextBoolean()) {
      faults.resignLedger(epoch.ledger());
    } else {
      faults.crashNode(world.drawElement(epoch.members()).operator(), random.nextDouble(8, 14));
    }
  }

  private void interruptHandover(EpochRecord epoch, int operator) {
    double blocks = random.nextDouble(3, 8);
    simulation.getTraffic().scheduleBurst(epoch.ledger());
    if (random.nextBoolean()) {
      faults.crashNode(operator, blocks);
      faults.dropMessages(
          "co-signatures and prevotes",
          (_, _, message) ->
              message.ledger() == epoch.ledger()
                  && message instanceof PeerMessage.Attest attest
                  && attest.attestation().attestation().kind() != Attestation.Kind.VOTE,
          blocks);
    } else {
      List<Integer> slowMembers =
          shuffleMembers(epoch).subList(0, random.nextInt(1, epoch.members().size()));
      List<Integer> others =
          IntStream.range(0, world.getNodes().size())
              .boxed()
              .filter(node -> !slowMembers.contains(node))
              .toList();
      faults.blockLinks(others, slowMembers, blocks);
      faults.blockLinks(others, List.of(world.getNetwork().getChainEndpoint()), blocks);
    }
  }

  /** Reports that disagree and lack a secret leave only the longest window. */
  private void prolongWindow(EpochRecord epoch) {
    if (random.nextBoolean()) {
      stallLedger(epoch, random.nextDouble(2, 8));
    }
    corruptMinority(
        epoch, List.of(Behavior.FALSE_REPORT, Behavior.WITHHOLD_REVEAL, Behavior.WITHHOLD_VOTES));
    faults.setFalseHead(random.nextBoolean() ? FalseHead.START : FalseHead.INVENTED);
  }

  private void crashCandidates(EpochRecord epoch) {
    vacateLedger(epoch);
    boolean everyCandidate = random.nextInt(3) != 0;
    if (everyCandidate) {
      requiredEndMicros =
          world.getLoop().getTimeMicros()
              + EventLoop.convertBlocksToMicros(12 + epoch.members().size());
    }
    for (Seat seat : epoch.members()) {
      if (everyCandidate || random.nextBoolean()) {
        faults.crashOnWin(seat.operator(), !everyCandidate && random.nextBoolean(), 20);
      }
    }
  }

  private void loseDiskInTakeover(EpochRecord epoch) {
    stallLedger(epoch, random.nextDouble(2, 6));
    for (int member :
        shuffleMembers(epoch).subList(0, random.nextInt(1, epoch.getThresholds().majority()))) {
      world.getLoop().scheduleAfterBlocks(random.nextDouble(4), () -> loseDisk(member));
    }
  }

  /** Corrupts up to a minority of the members, and returns the others in random order. */
  private List<Integer> corruptMinority(EpochRecord epoch, List<Behavior> behaviors) {
    List<Integer> members = shuffleMembers(epoch);
    int minority = epoch.members().size() / 2;
    int count = random.nextInt(4) == 0 ? random.nextInt(minority + 1) : minority;
    members.subList(0, count).forEach(member -> corruptNode(member, behaviors, epoch));
    return members.subList(count, members.size());
  }

  private void corruptNode(int node, List<Behavior> behaviors, EpochRecord epoch) {
    if (canLoseOperator() && simulation.getModel().canCorrupt(node, epoch.ledger())) {
      boolean everySeat = random.nextInt(4) == 0;
      faults.corruptNode(node, behaviors, ledger -> everySeat || ledger == epoch.ledger());
    }
  }
}
