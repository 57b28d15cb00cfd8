package org.tarnwell.replication.repair;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.UpdateBuilder;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Follows the channels that the ledger's state holds. Every replica prepares their repairs, so that
 * members can time the leader and any of them can succeed it. The progress is in the ledger's
 * state, so a new replica or process only asks the peers again.
 */
public final class ChannelRepairs {
  private final NodeContext context;
  private final LedgerHead log;
  private final Leadership leadership;
  private final Map<Integer, HeldChannel> channels = new TreeMap<>();

  /** An earlier process may have left some. */
  private boolean mayHaveSpooledRows = true;

  public ChannelRepairs(NodeContext context, LedgerHead log, Leadership leadership) {
    this.context = context;
    this.log = log;
    this.leadership = leadership;
  }

  /** Must follow each change of the ledger's state. */
  public void followState() {
    Ledger ledger = log.findLedger();
    List<Integer> heldPeers = ledger == null ? List.of() : ledger.listRepairingPeers();
    if (heldPeers.isEmpty() && channels.isEmpty()) {
      return;
    }
    for (int peer : List.copyOf(channels.keySet())) {
      HeldChannel channel = Objects.requireNonNull(channels.get(peer));
      if (ledger == null
          || Collections.binarySearch(heldPeers, peer) < 0
          || ledger.getHeldAt(peer) != channel.heldAt) {
        channel.endFetch();
        channels.remove(peer);
      }
    }
    for (int peer : heldPeers) {
      if (ledger != null && !channels.containsKey(peer)) {
        channels.put(
            peer,
            new HeldChannel(
                context, log, peer, ledger.getHeldAt(peer), leadership::scheduleProposal));
      }
    }
  }

  public void onAppended(Execution execution) {
    followState();
    if (channels.isEmpty()) {
      return;
    }
    execution.body().entries().stream()
        .filter(Entry.ChannelRepair.class::isInstance)
        .map(entry -> ((Entry.ChannelRepair) entry).peer())
        .distinct()
        .filter(channels::containsKey)
        .map(channels::get)
        .forEach(HeldChannel::onStep);
  }

  public void onCursor(int sender, PeerMessage.SignedCursor answer) {
    HeldChannel channel = channels.get(answer.cursor().ledger());
    if (channel != null) {
      channel.onCursor(sender, answer);
    }
  }

  public void onVoidHead(int sender, PeerMessage.VoidHeadProof answer) {
    HeldChannel channel = channels.get(answer.peerLedger());
    if (channel != null) {
      channel.onVoidHead(sender, answer);
    }
  }

  public void onPage(int sender, PeerMessage.MessagePage page) {
    HeldChannel channel = channels.get(page.peerLedger());
    if (channel != null) {
      mayHaveSpooledRows = true;
      channel.onPage(sender, page);
    }
  }

  public void onTick() {
    channels.values().forEach(HeldChannel::onTick);
    if (mayHaveSpooledRows && channels.values().stream().noneMatch(HeldChannel::hasFetch)) {
      mayHaveSpooledRows = !MessageSpool.deleteRows(context.store(), log.getLedgerId());
    }
  }

  /** Returns whether an update could include a step. */
  public boolean hasSteps() {
    return !channels.isEmpty() && channels.values().stream().anyMatch(HeldChannel::isDue);
  }

  public void addSteps(UpdateBuilder builder) {
    for (HeldChannel channel : channels.values()) {
      if (channel.isDue()) {
        channel.addSteps(builder);
      }
    }
  }

  /** Adds to the time for which each step has waited, and returns the longest. */
  public long advanceTimers(long elapsedMicros) {
    long longestMicros = 0;
    for (HeldChannel channel : channels.values()) {
      longestMicros = Math.max(longestMicros, channel.advanceTimer(elapsedMicros));
    }
    return longestMicros;
  }
}
