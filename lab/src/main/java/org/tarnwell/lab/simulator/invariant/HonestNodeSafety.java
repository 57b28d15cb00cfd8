package org.tarnwell.lab.simulator.invariant;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.message.PeerMessage;

/** An honest node never signs conflicting attestations, is never convicted and loses no stake. */
public final class HonestNodeSafety implements SimulationObserver {
  /** Bounds the memory of long runs. No random seed has as many updates on one ledger. */
  private static final int REMEMBERED_HEIGHTS = 4096;

  private record Position(int signer, int ledger, int epoch, long height) {}

  private record Signed(Hash hash, long timeMicros) {}

  private record SignerEpoch(int signer, int ledger, int epoch) {}

  private record Stake(int operator, int ledger) {}

  private final World world;
  private final FaultModel model;
  private final Map<Position, Signed> signatures = new HashMap<>();

  /** The epochs in which a peer has shown a node a signature that its rolled-back disk lacks. */
  private final Set<SignerEpoch> detectedRollbacks = new HashSet<>();

  /** The members that each node has heard in an epoch since its last rollback. */
  private final Map<SignerEpoch, BitSet> answeringMembers = new HashMap<>();

  private final Map<SignerEpoch, Long> lastSignedMicros = new HashMap<>();
  private final Map<Stake, Long> escrowedAmounts = new LinkedHashMap<>();

  private final Set<Integer> convictedOperators = new HashSet<>();

  public HonestNodeSafety(World world, FaultModel model) {
    this.world = world;
    this.model = model;
  }

  /** Returns an honest, present operator whose stake is still in escrow, or -1. */
  public int findOperatorAwaitingStake() {
    return escrowedAmounts.keySet().stream()
        .filter(
            stake ->
                model.mustProgress(stake.ledger())
                    && !model.mayLoseStake(stake.operator(), stake.ledger()))
        .mapToInt(Stake::operator)
        .findFirst()
        .orElse(-1);
  }

  @Override
  public void onSend(int sender, int recipient, PeerMessage message) {
    if (model.isByzantine(sender) || model.isCaptured(message.ledger())) {
      return;
    }
    if (message instanceof PeerMessage.Attest attest && attest.attestation().signer() == sender) {
      recordSignature(
          sender,
          attest.attestation().attestation().update(),
          attest.attestation().attestation().kind() == Attestation.Kind.PROPOSE);
    } else if (message instanceof PeerMessage.Propose propose) {
      UpdateId id = propose.update().header().computeId();
      if (world
          .getVerifier()
          .verifySignature(
              world.getNode(sender).getSigner().getPublicKey(),
              new Attestation(Attestation.Kind.PROPOSE, id),
              propose.update().signature())) {
        recordSignature(sender, id, true);
      }
    }
  }

  @Override
  public void onReceive(int sender, int recipient, PeerMessage message) {
    if (!(message instanceof PeerMessage.Status status) || !model.hasRollback(recipient)) {
      return;
    }
    answeringMembers
        .computeIfAbsent(
            new SignerEpoch(recipient, status.ledger(), status.epoch()), _ -> new BitSet())
        .set(sender);
    if (status.yourAttestation() != null) {
      UpdateId id = status.yourAttestation().attestation().update();
      Signed signed = signatures.get(new Position(recipient, id.ledger(), id.epoch(), id.height()));
      if (signed != null && model.hasLostUpdate(recipient, id, signed.timeMicros())) {
        detectedRollbacks.add(new SignerEpoch(recipient, id.ledger(), id.epoch()));
      }
    }
  }

  @Override
  public void onBlock(Block block) {
    for (OperatorRecord operator : block.operators()) {
      if (operator.convicted()
          && convictedOperators.add(operator.id())
          && !model.isByzantine(operator.id())
          && !(model.isExposed(operator.id()) && hasQuorumEvidence(block))) {
        requireCapturedFreeze(block, operator.id());
      }
    }
    for (StakeEvent event : block.stakeEvents()) {
      Stake stake = new Stake(event.operator(), event.ledger());
      boolean mayLoseStake = model.mayLoseStake(event.operator(), event.ledger());
      switch (event.kind()) {
        case SEIZED -> {
          escrowedAmounts.merge(stake, event.amount(), Long::sum);
          if (!mayLoseStake && !model.wasImpaired(event.operator())) {
            throw new InvariantViolation("HealthyOperatorsAreNeverDeposed", "event=%s", event);
          }
        }
        case RETURNED ->
            escrowedAmounts.computeIfPresent(
                stake, (_, amount) -> amount > event.amount() ? amount - event.amount() : null);
        case FORFEITED -> {
          if (!mayLoseStake) {
            throw new InvariantViolation("HonestNodesLoseNoStake", "event=%s", event);
          }
        }
        default -> {}
      }
    }
  }

  @Override
  public void onLog(int node, String event, int ledger, String detail) {
    if (event.equals("rollback_disk")) {
      answeringMembers.keySet().removeIf(key -> key.signer() == node);
    }
    if (event.equals(NodeHost.UNDO_FAILED_EVENT)) {
      throw new InvariantViolation(
          "UndoRestoresTheState", "node=%d ledger=%d %s", node, ledger, detail);
    }
    if (event.equals("amnesia")
        && !model.isByzantine(node)
        && !model.hasLostDisk(node)
        && !model.isCaptured(ledger)) {
      throw new InvariantViolation(
          "IntactDisksHaveNoAmnesia", "node=%d ledger=%d %s", node, ledger, detail);
    }
  }

  /** Returns whether block holds evidence that only a quorum's majority vouches for. */
  private static boolean hasQuorumEvidence(Block block) {
    return block.transactions().stream()
        .anyMatch(
            transaction ->
                transaction instanceof Transaction.InvalidUpdate
                    || transaction instanceof Transaction.AddCertificate);
  }

  /** Requires block to hold reports of an epoch of convicted, whose ledger is captured. */
  private void requireCapturedFreeze(Block block, int convicted) {
    for (Transaction transaction : block.transactions()) {
      if (transaction instanceof Transaction.Freeze freeze && model.isExposed(convicted)) {
        EpochRecord epoch = world.getChain().getEpoch(freeze.getLedger(), freeze.getEpoch());
        if (model.isCaptured(epoch.ledger()) && epoch.listParticipants().contains(convicted)) {
          return;
        }
      }
    }
    throw new InvariantViolation(
        "HonestNodesAreNeverConvicted", "operator=%d is convicted", convicted);
  }

  private void checkHandshake(int signer, UpdateId id) {
    SignerEpoch key = new SignerEpoch(signer, id.ledger(), id.epoch());
    Long previousMicros = lastSignedMicros.put(key, world.getLoop().getTimeMicros());
    if (previousMicros == null
        || !model.hasRollback(signer)
        || !model.isRolledBack(signer, previousMicros)) {
      return;
    }
    EpochRecord epoch = world.getChain().getEpoch(id.ledger(), id.epoch());
    BitSet heard = answeringMembers.getOrDefault(key, new BitSet());
    long answerCount =
        epoch.members().stream()
            .filter(seat -> seat.operator() == signer || heard.get(seat.operator()))
            .count();
    if (answerCount < epoch.getThresholds().voteThreshold()) {
      throw new InvariantViolation(
          "RollbackHandshake",
          "node=%d signed update=%s after answerCount=%d",
          signer,
          id,
          answerCount);
    }
  }

  /** Returns whether an intact member that answered proposer had attested its lost proposal. */
  private boolean hasAnsweringHolder(int proposer, UpdateId id, Signed lost) {
    return answeringMembers
        .getOrDefault(new SignerEpoch(proposer, id.ledger(), id.epoch()), new BitSet())
        .stream()
        .filter(member -> !model.isByzantine(member) && !model.hasLostDisk(member))
        .mapToObj(
            member -> signatures.get(new Position(member, id.ledger(), id.epoch(), id.height())))
        .anyMatch(
            held ->
                held != null
                    && held.hash().equals(lost.hash())
                    && model.isRolledBack(proposer, held.timeMicros()));
  }

  private void recordSignature(int signer, UpdateId id, boolean isProposal) {
    signatures.remove(
        new Position(signer, id.ledger(), id.epoch(), id.height() - REMEMBERED_HEIGHTS));
    Signed first =
        signatures.putIfAbsent(
            new Position(signer, id.ledger(), id.epoch(), id.height()),
            new Signed(id.hash(), world.getLoop().getTimeMicros()));
    // Relaying an earlier signature needs no handshake.
    if (first != null && first.hash().equals(id.hash())) {
      return;
    }
    checkHandshake(signer, id);
    if (first == null) {
      return;
    }
    if (!model.isRolledBack(signer, first.timeMicros())
        || detectedRollbacks.contains(new SignerEpoch(signer, id.ledger(), id.epoch()))
        || (isProposal && hasAnsweringHolder(signer, id, first))) {
      throw new InvariantViolation(
          "HonestNodesSignOneHistory",
          "node=%d signed update=%s after hash=%s",
          signer,
          id,
          first.hash());
    }
    // The fault model counts a rollback that no answering peer could detect as Byzantine.
    model.recordOpenBug("undetected-member-rollback");
    model.markByzantine(signer, ledger -> ledger == id.ledger());
  }
}
