package org.tarnwell.lab.simulator.invariant;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.PeerMessage;

/**
 * A freeze finds every lock that an honest member has co-signed: enough nodes have acknowledged it,
 * and no honest one of them ever reports or returns a lower one.
 */
public final class LockVisibility implements SimulationObserver {
  private record EpochKey(int ledger, int epoch) {}

  private record Holder(int node, boolean isWitness, EpochKey epoch) {}

  private final World world;
  private final FaultModel model;
  private final Map<EpochKey, WitnessSet> witnessSets = new HashMap<>();
  private final Map<Holder, Long> acknowledgedHeights = new HashMap<>();

  /** The lowest proof that each holder has reported, or returned to a read. */
  private final Map<Holder, Long> disclosedHeights = new HashMap<>();

  public LockVisibility(World world, FaultModel model) {
    this.world = world;
    this.model = model;
  }

  @Override
  public void onBlock(Block block) {
    block
        .witnessSets()
        .forEach(set -> witnessSets.put(new EpochKey(set.ledger(), set.epoch()), set));
  }

  @Override
  public void onSend(int sender, int recipient, PeerMessage message) {
    if (model.isByzantine(sender) || model.isCaptured(message.ledger())) {
      return;
    }
    switch (message) {
      case PeerMessage.Locked(int ledger, int epoch, long height) ->
          recordAcknowledgement(new Holder(sender, false, new EpochKey(ledger, epoch)), height);
      case PeerMessage.LockWritten(int ledger, int epoch, long height) ->
          recordAcknowledgement(new Holder(sender, true, new EpochKey(ledger, epoch)), height);
      case PeerMessage.LockRead read ->
          recordDisclosure(
              new Holder(sender, true, new EpochKey(read.ledger(), read.epoch())),
              read.lock() == null ? 0 : read.lock().update().height());
      case PeerMessage.Reports reports ->
          reports.reports().forEach(signed -> onReport(sender, signed));
      case PeerMessage.Attest attest
          when attest.attestation().signer() == sender
              && attest.attestation().attestation().kind() == Attestation.Kind.COSIGN ->
          checkCosignature(sender, attest.attestation().attestation().update());
      default -> {}
    }
  }

  private void onReport(int sender, SignedReport signed) {
    Report report = signed.report();
    if (report.member() == sender && !report.recovered()) {
      recordDisclosure(
          new Holder(sender, false, new EpochKey(report.ledger(), report.epoch())),
          report.proof() == null ? 0 : report.proof().header().height());
    }
  }

  private void recordAcknowledgement(Holder holder, long height) {
    acknowledgedHeights.merge(holder, height, Math::max);
    checkHolder(holder);
  }

  private void recordDisclosure(Holder holder, long height) {
    disclosedHeights.merge(holder, height, Math::min);
    checkHolder(holder);
  }

  /** The fault model counts an unannounced rollback as Byzantine. */
  private void checkHolder(Holder holder) {
    long acknowledgedHeight = acknowledgedHeights.getOrDefault(holder, 0L);
    long disclosedHeight = disclosedHeights.getOrDefault(holder, Long.MAX_VALUE);
    if (disclosedHeight < acknowledgedHeight && !model.hasRollback(holder.node())) {
      throw new InvariantViolation(
          "AcknowledgedLocksAreDisclosed",
          "holder=%s acknowledgedHeight=%d disclosedHeight=%d",
          holder,
          acknowledgedHeight,
          disclosedHeight);
    }
  }

  private void checkCosignature(int signer, UpdateId id) {
    EpochRecord epoch = world.getChain().getEpoch(id.ledger(), id.epoch());
    WitnessSet set = witnessSets.get(new EpochKey(id.ledger(), id.epoch()));
    long memberCount = countHolders(epoch.listMembers(), false, id);
    long witnessCount = set == null ? 0 : countHolders(set.witnesses(), true, id);
    if (memberCount < epoch.members().size()
        && (set == null
            || memberCount < epoch.getThresholds().voteThreshold()
            || witnessCount < set.writeThreshold())) {
      throw new InvariantViolation(
          "CosignedLocksAreAcknowledged",
          "node=%d co-signed update=%s with memberCount=%d witnessCount=%d",
          signer,
          id,
          memberCount,
          witnessCount);
    }
  }

  /** A Byzantine node may have acknowledged anything. */
  private long countHolders(List<Integer> nodes, boolean isWitness, UpdateId id) {
    EpochKey epoch = new EpochKey(id.ledger(), id.epoch());
    return nodes.stream()
        .filter(
            node ->
                model.isByzantine(node)
                    || acknowledgedHeights.getOrDefault(new Holder(node, isWitness, epoch), 0L)
                        >= id.height())
        .count();
  }
}
