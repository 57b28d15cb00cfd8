package org.tarnwell.replication.replica;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;

/** A replica's sessions, one per open epoch that names this node, and who leads the next update. */
final class EpochSessions implements Leadership {
  private final NodeContext context;
  private final LedgerHead log;
  private final Function<EpochRecord, EpochSession> createSession;

  /** Oldest first. It is replaced and never modified, so callers iterate without a copy. */
  private List<EpochSession> sessions = List.of();

  /** As of the end of the last event. */
  private int leader = NO_LEADER;

  private int leaderEpoch;
  private int leaderView;

  EpochSessions(
      NodeContext context, LedgerHead log, Function<EpochRecord, EpochSession> createSession) {
    this.context = context;
    this.log = log;
    this.createSession = createSession;
  }

  /** Closes the sessions of all epochs but open. */
  void retainSessions(List<EpochRecord> open) {
    List<EpochSession> retained = new ArrayList<>();
    for (EpochSession session : sessions) {
      if (open.stream().anyMatch(epoch -> epoch.epoch() == session.epoch)) {
        retained.add(session);
      } else {
        session.closeSession();
      }
    }
    sessions = retained;
  }

  /** Returns the session of record, which it creates if necessary. */
  EpochSession openSession(EpochRecord record) {
    EpochSession session = findSession(record.epoch());
    if (session == null) {
      session = createSession.apply(record);
      sessions =
          Stream.concat(sessions.stream(), Stream.of(session))
              .sorted(Comparator.comparingInt(each -> each.epoch))
              .toList();
    }
    return session;
  }

  List<EpochSession> listSessions() {
    return sessions;
  }

  @Nullable EpochSession findSession(int epoch) {
    for (EpochSession session : sessions) {
      if (session.epoch == epoch) {
        return session;
      }
    }
    return null;
  }

  @Nullable EpochSession findCurrentSession() {
    return findSession(log.getEpochs().getRecord().currentEpoch());
  }

  /** Returns the session that the next update belongs to, or else the oldest one. */
  @Nullable EpochSession findLiveSession() {
    for (int index = sessions.size() - 1; index >= 0; index--) {
      if (index == 0 || sessions.get(index).hasBegun()) {
        return sessions.get(index);
      }
    }
    return null;
  }

  /** Determines the leader anew. Returns whether it, its view or its epoch has changed. */
  boolean updateLeader() {
    EpochSession session = findLiveSession();
    int epoch = session == null ? 0 : session.epoch;
    int view = session == null ? 0 : session.rules.getView().view();
    int next;
    if (session != null && session.hasBegun() && !session.rules.hasHandedOver()) {
      next = session.getLeader();
    } else {
      // This node has no part in the epoch of the next update.
      int announced = context.leaders().getLeader(log.getLedgerId());
      next = announced == context.self() ? NO_LEADER : announced;
    }
    boolean isChanged = next != leader || epoch != leaderEpoch || view != leaderView;
    leader = next;
    leaderEpoch = epoch;
    leaderView = view;
    return isChanged;
  }

  @Override
  public @Nullable EpochRecord findLiveEpoch() {
    EpochSession session = findLiveSession();
    return session == null ? null : session.rules.getRecord();
  }

  @Override
  public int getLeader() {
    return leader;
  }

  @Override
  public boolean isLeading() {
    return leader == context.self();
  }

  @Override
  public boolean isFrozen() {
    EpochSession session = findLiveSession();
    return session != null && session.rules.isFrozen();
  }

  @Override
  public boolean hasMemberWithoutHistory() {
    EpochSession live = findLiveSession();
    return live == null || live.peers.hasMemberWithoutHistory(log.hasHistory());
  }

  @Override
  public boolean hasMajorityWithHistory() {
    EpochSession live = findLiveSession();
    return live != null && live.peers.hasMajorityWithHistory(log.hasHistory());
  }

  @Override
  public boolean isReady() {
    EpochSession session = findLiveSession();
    return session != null && session.isReady();
  }

  @Override
  public void scheduleProposal() {
    EpochSession session = findLiveSession();
    if (session != null) {
      session.getRole().scheduleProposal();
    }
  }
}
