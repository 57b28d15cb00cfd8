package org.tarnwell.replication.detection;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Times an epoch's commits and its members' votes. It counts only time in which this node ran, and
 * blames only in time in which it heard a majority of the quorum.
 */
public final class QuorumMonitor {
  /** After its own start a member waits this long for peers that it has not heard from yet. */
  private static final long MIN_START_GRACE_MICROS = 45_000_000;

  private static final int START_GRACE_BLOCKS = 4;

  /** A new epoch's newcomers get this many blocks to sync before a stall is declared. */
  private static final int NEW_EPOCH_STALL_BLOCKS = 3;

  private static final int MAX_STALL_DOUBLINGS = 3;

  /** A stall leaves time for this many failover timeouts, however short the blocks are. */
  private static final int MIN_STALL_TIMEOUTS = 4;

  public static final int ABSENT_BLOCKS = 3;
  private static final int SLOW_TICKS = 3;

  /**
   * An idle ledger commits every 3 ticks, and its leader passes the certificate on a tick later.
   */
  private static final int SLACK_TICKS = 7;

  /** The head at a moment of clockMicros. */
  private record Sample(long height, long clockMicros) {}

  private final NodeContext context;
  private final LedgerHead log;
  private final SigningRules rules;
  private final HeartbeatTracker heartbeats;

  private final List<Integer> members;
  private final Map<Integer, Long> unheardMicros = new TreeMap<>();
  private final Deque<Long> recentHeights = new ArrayDeque<>();
  private final Deque<Sample> uncommitted = new ArrayDeque<>();
  private long clockMicros;
  private long committedAtMicros;
  private long watchedSinceMicros;
  private long chainHeightAtProgress;
  private boolean hasCommitted;

  public QuorumMonitor(
      NodeContext context, LedgerHead log, SigningRules rules, HeartbeatTracker heartbeats) {
    this.context = context;
    this.log = log;
    this.rules = rules;
    this.heartbeats = heartbeats;

    members = rules.getRecord().listMembers();
    chainHeightAtProgress = context.chain().getHeight();
  }

  public void onCommitted() {
    hasCommitted = true;
    committedAtMicros = clockMicros;
  }

  /** areUpdatesDue is whether the epoch has begun and has not handed over. */
  public void onTick(long elapsedMicros, boolean areUpdatesDue) {
    clockMicros += elapsedMicros;
    boolean isConnected = heartbeats.isConnected();
    for (int member : members) {
      if (!isConnected || heartbeats.isAlive(member) || isInStartGrace(member)) {
        unheardMicros.remove(member);
      } else {
        unheardMicros.merge(member, elapsedMicros, Long::sum);
      }
    }
    if (!isConnected || !areUpdatesDue) {
      watchedSinceMicros = clockMicros;
    }
    // No honest member signs past this height, however far a leader runs ahead.
    long height =
        log.getId().epoch() != rules.getRecord().epoch()
            ? 0
            : Math.min(
                log.getHeight(), rules.getCertifiedHeight() + Limits.MAX_UNCERTIFIED_UPDATES);
    recentHeights.addLast(height);
    if (recentHeights.size() > SLACK_TICKS) {
      recentHeights.removeFirst();
    }
    if (uncommitted.isEmpty() || uncommitted.getLast().height() < height) {
      uncommitted.addLast(new Sample(height, clockMicros));
    }
    uncommitted.removeIf(
        sample -> sample.height() <= rules.getCertifiedHeight() || sample.height() > height);
    if (getWaitMicros() < SLACK_TICKS * context.getTickMicros() / 2) {
      chainHeightAtProgress = context.chain().getHeight();
    }
  }

  /** Members that release one vote at a time keep commits coming, so an update's age counts too. */
  private long getWaitMicros() {
    long sinceMicros =
        uncommitted.isEmpty()
            ? committedAtMicros
            : Math.min(committedAtMicros, uncommitted.getFirst().clockMicros());
    return clockMicros - Math.max(sinceMicros, watchedSinceMicros);
  }

  /**
   * Returns whether an update has waited for its certificate for longer than a working quorum
   * takes.
   */
  public boolean isSlow() {
    return !uncommitted.isEmpty()
        && clockMicros - uncommitted.getFirst().clockMicros()
            >= SLOW_TICKS * context.getTickMicros();
  }

  /** Returns whether an update of this epoch has committed lately. */
  public boolean isCommitting() {
    return hasCommitted && clockMicros - committedAtMicros < SLACK_TICKS * context.getTickMicros();
  }

  /**
   * Returns whether updates have been due, and have not committed, for longer than on an idle
   * ledger.
   */
  public boolean isOverdue() {
    return !isCommitting()
        && (hasCommitted
            || getWaitMicros() >= SLACK_TICKS * context.getTickMicros()
            || !heartbeats.isConnected());
  }

  /**
   * Returns whether the epoch should be frozen. The chain must be making blocks to end a freeze.
   */
  public boolean isStalled() {
    long timeoutMicros =
        Math.max(
            computeStallBlocks() * context.getBlockMicros(),
            MIN_STALL_TIMEOUTS * context.settings().failoverTimeoutMicros());
    return getWaitMicros() >= timeoutMicros
        && context.chain().getHeight() > chainHeightAtProgress
        && members.stream().noneMatch(this::isInStartGrace);
  }

  /**
   * A second stall would redraw the quorum and restart every download, so while a newcomer syncs,
   * the timeout doubles with each preceding epoch that committed nothing.
   */
  private int computeStallBlocks() {
    if (hasCommitted) {
      return 1;
    }
    Certificate certificate = log.findCertificate();
    EpochRecord committed =
        certificate == null ? null : log.getEpochs().findEpoch(certificate.header().epoch());
    // Any member can claim to be syncing, but only a newcomer has a reason to.
    if (committed == null
        || members.stream()
            .noneMatch(
                member -> !LedgerEpochs.isParticipant(committed, member) && isSyncing(member))) {
      return NEW_EPOCH_STALL_BLOCKS;
    }
    long emptyEpochCount =
        IntStream.range(committed.epoch() + 1, rules.getRecord().epoch())
            .mapToObj(log.getEpochs()::findEpoch)
            .filter(epoch -> epoch != null && epoch.state() != EpochRecord.State.CANCELLED)
            .limit(MAX_STALL_DOUBLINGS)
            .count();
    return NEW_EPOCH_STALL_BLOCKS << (int) emptyEpochCount;
  }

  private boolean isSyncing(int member) {
    PeerMessage.Status status = heartbeats.findRecentStatus(member);
    return status != null
        && !status.hasLostState()
        && status.head().height() < rules.getCertifiedHeight();
  }

  private boolean isInStartGrace(int peer) {
    long graceMicros =
        Math.max(MIN_START_GRACE_MICROS, START_GRACE_BLOCKS * context.getBlockMicros());
    return peer != context.self()
        && heartbeats.findStatus(peer) == null
        && context.getTimeMicros() - context.startedAtMicros() < graceMicros
        // An epoch that began well after this node's start is no part of a whole-network restart.
        && rules.getRecord().registeredAt() <= context.startChainHeight() + 1;
  }

  /** Returns the members that have been unheard for so long that their seats should be redrawn. */
  public List<Integer> listAbsentMembers() {
    return members.stream()
        .filter(
            member ->
                unheardMicros.getOrDefault(member, 0L) >= ABSENT_BLOCKS * context.getBlockMicros())
        .toList();
  }

  public int countVotingMembers() {
    long expectedHeight = getOverdueHeight();
    return (int)
        members.stream()
            .filter(
                member -> {
                  PeerMessage.Status status = heartbeats.findLiveStatus(member);
                  return (member == context.self()
                          ? rules.canAttest()
                          : status != null && status.ready())
                      && heartbeats.getVotedHeight(member) >= expectedHeight;
                })
            .count();
  }

  private long getOverdueHeight() {
    return recentHeights.size() < SLACK_TICKS
        ? 0
        : Math.min(recentHeights.getFirst(), log.getHeight());
  }
}
