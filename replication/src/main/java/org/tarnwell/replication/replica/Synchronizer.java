package org.tarnwell.replication.replica;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;

/** Fetches the updates that a replica lacks. */
final class Synchronizer {

  private static final int NO_PEER = -1;

  private final Replica replica;
  private final NodeContext context;

  /** Unverified heights that peers claim. Each is dropped when used, and renewed by heartbeats. */
  private final NavigableMap<Integer, Long> claimedHeights = new TreeMap<>();

  private Map<Integer, Long> claimedAtLastTick = Map.of();
  private int awaitedPeer = NO_PEER;
  private long requestedAtMicros;
  private int continuationPeer = NO_PEER;
  private int tickCount;
  private int holderIndex;
  private int lastTickPeer = NO_PEER;

  /** The peers that owe a response. Updates from any other peer are ignored. */
  private final Set<Integer> requestedPeers = new HashSet<>();

  Synchronizer(Replica replica) {
    this.replica = replica;
    this.context = replica.context;
  }

  /** Notes a peer's height. It is fetched if the head is still below it a tick later. */
  void recordClaim(int peer, long height) {
    if (height > replica.head.getHeight() && isHolder(peer)) {
      claimedHeights.merge(peer, height, Math::max);
    }
  }

  private boolean isHolder(int peer) {
    return replica.listParticipants().contains(peer)
        || replica.head.getEpochs().listHolders().contains(peer);
  }

  /** Fetches from peer now if it claims more than the head and no fetch is outstanding. */
  void fetchNow(int peer, long height) {
    recordClaim(peer, height);
    if (height > replica.head.getHeight()
        && !isAwaiting()
        && !replica.ingest.isBusy()
        && isHolder(peer)) {
      fetchUpdates(peer);
    }
  }

  /** Fetches towards a base or epoch start that the chain has decided and the head lacks. */
  void fetchIfBehindChain() {
    if (!isAwaiting() && isBehindChain() && !replica.ingest.isBusy()) {
      fetchFromNextHolder();
    }
  }

  private void fetchFromNextHolder() {
    List<Integer> holders = replica.head.getEpochs().listHolders();
    fetchUpdates(holders.get(Math.floorMod(holderIndex++, holders.size())));
  }

  private boolean isBehindChain() {
    EpochRecord epoch = Objects.requireNonNull(context.chain().findCurrentEpoch(replica.id));
    UpdateId end = replica.findFinalUpdate(epoch);
    UpdateId target = end == null ? epoch.start() : end;
    long height = Math.max(replica.getProvenHeight(), target == null ? 0 : target.height());
    return height > replica.head.getHeight();
  }

  void onTick() {
    long headHeight = replica.head.getHeight();
    claimedHeights.values().removeIf(height -> height <= headHeight);
    NavigableSet<Integer> ahead = new TreeSet<>();
    claimedAtLastTick.forEach(
        (peer, height) -> {
          if (height > headHeight) {
            ahead.add(peer);
          }
        });
    claimedAtLastTick = new TreeMap<>(claimedHeights);
    if (replica.ingest.isBusy()) {
      return;
    }
    // The tick takes the peers in turn and ignores an outstanding fetch, so that a peer that only
    // claims to be ahead cannot keep the replica from the other sources.
    if (isBehindChain() && (ahead.isEmpty() || ++tickCount % 3 == 0)) {
      fetchFromNextHolder();
    } else if (!ahead.isEmpty()) {
      lastTickPeer = Objects.requireNonNullElse(ahead.higher(lastTickPeer), ahead.first());
      fetchUpdates(lastTickPeer);
    }
  }

  private boolean isAwaiting() {
    return awaitedPeer != NO_PEER
        && context.getTimeMicros() - requestedAtMicros < context.getTickMicros() * 9 / 10;
  }

  private void fetchUpdates(int peer) {
    // Updates that the snapshot covers would only take time from its download.
    if (replica.head.findLedger() == null || replica.download.isTransferring()) {
      return;
    }
    requestedPeers.add(peer);
    awaitedPeer = peer;
    requestedAtMicros = context.getTimeMicros();
    claimedHeights.remove(peer);
    context.sendMessage(
        peer, new PeerMessage.FetchUpdates(replica.id, replica.head.getHeight() + 1));
  }

  void onUpdates(int peer, PeerMessage.Updates response) {
    List<Update> updates = response.updates();
    if (!requestedPeers.remove(peer) || updates.size() > LedgerHead.WINDOW) {
      return;
    }
    if (response.certificate() != null) {
      replica.offerProof(response.certificate());
    }
    boolean[] saved = new boolean[updates.size()];
    for (int index = updates.size() - 1; index >= 0; index--) {
      UpdateId id = updates.get(index).header().computeId();
      saved[index] =
          replica.isKnownSaved(id)
              || (index + 1 < saved.length
                  && saved[index + 1]
                  && updates.get(index + 1).header().parent().equals(id.hash()));
    }
    long heightBefore = replica.head.getHeight();
    for (int index = 0; index < updates.size(); index++) {
      replica.ingest.offerUpdate(peer, updates.get(index), saved[index], Bytes.EMPTY);
    }
    if (peer == awaitedPeer
        && (replica.head.getHeight() > heightBefore || replica.ingest.isBusy())) {
      awaitedPeer = NO_PEER;
      continuationPeer = peer;
      onAdvanced();
    }
  }

  /** Continues with the peer whose last response advanced the head, until it has no more. */
  void onAdvanced() {
    if (continuationPeer != NO_PEER && !replica.ingest.isBusy()) {
      int peer = continuationPeer;
      continuationPeer = NO_PEER;
      fetchUpdates(peer);
    }
  }

  /**
   * Handles an operator's update that does not link to the head. If the head is an uncertified
   * update short of its epoch's decided end, it may be on a fork, which is then fetched anew. A
   * head that has reached the end is never discarded, so the base always keeps a holder.
   */
  void onUnlinked(UpdateId update) {
    UpdateId own = replica.head.getId();
    EpochRecord epoch = context.chain().findEpoch(replica.id, own.epoch());
    UpdateId end = epoch == null ? null : replica.findFinalUpdate(epoch);
    if (end != null
        && own.height() < end.height()
        && update.height() == own.height() + 1
        && replica.head.getFinalHeight() < own.height()) {
      replica.rollBack(replica.head.getFinalHeight());
      requestedPeers.clear();
      awaitedPeer = NO_PEER;
    }
  }
}
