package org.tarnwell.replication.replica;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;

/** A replica's sessions, one per open epoch that names this node, and who leads the next update. */
final class EpochSessions implements Leadership {
  private final NodeContext context;
  private final int ledgerId;
  private final NavigableMap<Integer, EpochSession> sessions = new TreeMap<>();

  EpochSessions(NodeContext context, int ledgerId) {
    this.context = context;
    this.ledgerId = ledgerId;
  }

  EpochSession addSession(EpochSession session) {
    sessions.put(session.rules.getRecord().epoch(), session);
    return session;
  }

  void closeSession(EpochSession session) {
    session.closeSession();
    sessions.remove(session.rules.getRecord().epoch());
  }

  @Nullable EpochSession findSession(int epoch) {
    return sessions.get(epoch);
  }

  /** Returns the session that the next update belongs to, or else the oldest one. */
  @Nullable EpochSession findLiveSession() {
    if (sessions.size() > 1) {
      for (EpochSession session : sessions.descendingMap().values()) {
        if (session.hasBegun()) {
          return session;
        }
      }
    }
    return sessions.isEmpty() ? null : sessions.firstEntry().getValue();
  }

  @Override
  public @Nullable EpochRecord findLiveEpoch() {
    EpochSession session = findLiveSession();
    return session == null ? null : session.rules.getRecord();
  }

  @Override
  public int getLeader() {
    EpochSession session = findLiveSession();
    if (session != null && session.hasBegun() && !session.rules.hasHandedOver()) {
      return session.getLeader();
    }
    // This node has no part in the epoch of the next update.
    int announced = context.leaders().getLeader(ledgerId);
    return announced == context.self() ? NO_LEADER : announced;
  }

  @Override
  public boolean isLeading() {
    return getLeader() == context.self();
  }

  @Override
  public boolean isFrozen() {
    EpochSession session = findLiveSession();
    return session != null && session.rules.isFrozen();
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
      session.scheduleProposal();
    }
  }

  List<EpochSession> listSessions() {
    return List.copyOf(sessions.values());
  }
}
