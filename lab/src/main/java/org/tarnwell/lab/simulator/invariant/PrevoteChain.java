package org.tarnwell.lab.simulator.invariant;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Honest prevotes form one chain above the highest proof: of two that conflict, a lock rules out
 * one. Otherwise the honest members' reports could leave a freeze undecidable.
 */
public final class PrevoteChain implements SimulationObserver {
  /** Bounds the memory of long runs. Members sign at most 64 updates past a certificate. */
  private static final int REMEMBERED_HEIGHTS = 256;

  private record EpochKey(int ledger, int epoch) {}

  private static final class ObservedUpdate {
    final BitSet honestVoters = new BitSet();
    @Nullable Hash parent;
    int honestPrevoter = -1;
  }

  private final World world;
  private final FaultModel model;
  private final Map<EpochKey, NavigableMap<Long, Map<Hash, ObservedUpdate>>> updatesByEpoch =
      new HashMap<>();

  public PrevoteChain(World world, FaultModel model) {
    this.world = world;
    this.model = model;
  }

  @Override
  public void onReceive(int sender, int recipient, PeerMessage message) {
    if (message instanceof PeerMessage.Propose propose) {
      recordHeader(propose.update().header());
    } else if (message instanceof PeerMessage.Updates updates) {
      updates.updates().forEach(update -> recordHeader(update.header()));
    }
  }

  @Override
  public void onSend(int sender, int recipient, PeerMessage message) {
    if (!(message instanceof PeerMessage.Attest attest)
        || attest.attestation().signer() != sender
        || !isHonest(sender)
        || model.isCaptured(message.ledger())) {
      return;
    }
    Attestation attestation = attest.attestation().attestation();
    UpdateId id = attestation.update();
    if (attestation.kind() == Attestation.Kind.VOTE) {
      getUpdate(id).honestVoters.set(sender);
    } else if (attestation.kind() == Attestation.Kind.PREVOTE && getUpdate(id).honestPrevoter < 0) {
      getUpdate(id).honestPrevoter = sender;
      checkPrevote(sender, id);
    }
  }

  /** A rolled-back disk also forgets how far its member may have echoed. */
  private boolean isHonest(int node) {
    return !model.isByzantine(node) && !model.hasRollback(node);
  }

  private void recordHeader(Header header) {
    getUpdate(header.computeId()).parent = header.parent();
  }

  private NavigableMap<Long, Map<Hash, ObservedUpdate>> getUpdates(UpdateId id) {
    return updatesByEpoch.computeIfAbsent(
        new EpochKey(id.ledger(), id.epoch()), _ -> new TreeMap<>());
  }

  private Map<Hash, ObservedUpdate> getSiblings(UpdateId id) {
    return getUpdates(id).computeIfAbsent(id.height(), _ -> new LinkedHashMap<>());
  }

  private ObservedUpdate getUpdate(UpdateId id) {
    return getSiblings(id).computeIfAbsent(id.hash(), _ -> new ObservedUpdate());
  }

  private void checkPrevote(int prevoter, UpdateId id) {
    getUpdates(id).headMap(id.height() - REMEMBERED_HEIGHTS).clear();
    getSiblings(id)
        .forEach(
            (hash, sibling) -> {
              UpdateId other = new UpdateId(id.ledger(), id.epoch(), id.height(), hash);
              if (sibling.honestPrevoter >= 0
                  && isHonest(sibling.honestPrevoter)
                  && !other.equals(id)
                  && !isRuledOut(id)
                  && !isRuledOut(other)) {
                throw new InvariantViolation(
                    "HonestPrevotesFormOneChain",
                    "node=%d prevoted update=%s, and node=%d hash=%s",
                    prevoter,
                    id,
                    sibling.honestPrevoter,
                    hash);
              }
            });
  }

  /** Returns whether the dishonest members can complete a lock that conflicts with id. */
  private boolean isRuledOut(UpdateId id) {
    EpochRecord epoch = world.getChain().getEpoch(id.ledger(), id.epoch());
    for (var level : getUpdates(id).entrySet()) {
      for (var update : level.getValue().entrySet()) {
        BitSet voters = update.getValue().honestVoters;
        long voteCount =
            epoch.listMembers().stream()
                .filter(member -> voters.get(member) || !isHonest(member))
                .count();
        UpdateId locked = new UpdateId(id.ledger(), id.epoch(), level.getKey(), update.getKey());
        if (voteCount >= epoch.getThresholds().voteThreshold() && isConflicting(locked, id)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isConflicting(UpdateId first, UpdateId second) {
    long height = Math.min(first.height(), second.height());
    Hash firstAncestor = findAncestor(first, height);
    Hash secondAncestor = findAncestor(second, height);
    return firstAncestor != null && secondAncestor != null && !firstAncestor.equals(secondAncestor);
  }

  private @Nullable Hash findAncestor(UpdateId id, long ancestorHeight) {
    Hash hash = id.hash();
    for (long height = id.height(); height > ancestorHeight && hash != null; height--) {
      ObservedUpdate update = getUpdates(id).getOrDefault(height, Map.of()).get(hash);
      hash = update == null ? null : update.parent;
    }
    return hash;
  }
}
