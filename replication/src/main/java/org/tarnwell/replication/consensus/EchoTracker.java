package org.tarnwell.replication.consensus;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.log.LogView;

/**
 * A member's echoes in one epoch, and those of the seats that it waits for. Of any two members, one
 * prevotes only what both have echoed. So honest prevotes form one chain above the highest proof.
 */
final class EchoTracker {
  /** How far past its highest synced signature or proof a member echoes. */
  static final int MAX_UPDATES_PAST_SYNC = 12;

  private static final int MAX_ECHOES_PER_PEER = SigningRules.MAX_UPDATES_PAST_CERTIFICATE;

  private final LogView log;
  private final int epoch;
  private final List<Integer> recipients;
  private final Map<Integer, NavigableMap<Long, UpdateId>> peerEchoes = new TreeMap<>();

  /** The synced proof, then its echoed descendants. It is empty until this process may echo. */
  private final NavigableMap<Long, UpdateId> ownEchoes = new TreeMap<>();

  /** An earlier process may have echoed up to this height, on any chain. */
  private final long resumeHeight;

  private long maxHeight;

  EchoTracker(EpochRecord record, int self, LogView log, long storedMaxHeight) {
    this.log = log;
    epoch = record.epoch();
    resumeHeight = storedMaxHeight;
    recipients = listNeighbors(record, self, -1);
    listNeighbors(record, self, 1).forEach(member -> peerEchoes.put(member, new TreeMap<>()));
  }

  /** Returns the largest minority's worth of seats after self, or before it if direction is -1. */
  private static List<Integer> listNeighbors(EpochRecord record, int self, int direction) {
    List<Integer> members = record.listMembers();
    int index = members.indexOf(self);
    return IntStream.rangeClosed(1, index < 0 ? 0 : members.size() / 2)
        .mapToObj(offset -> members.get(Math.floorMod(index + direction * offset, members.size())))
        .toList();
  }

  List<Integer> listRecipients() {
    return recipients;
  }

  /** Returns whether a proof at proofHeight covers every echo of an earlier process. */
  boolean canResumeAt(long proofHeight) {
    return proofHeight >= resumeHeight;
  }

  /** Applies the highest proof and the limit of echoes that are on disk. */
  void applySyncedState(UpdateId proof, long syncedMaxHeight) {
    if (!canResumeAt(proof.height())) {
      return;
    }
    maxHeight = syncedMaxHeight;
    if (proof.equals(ownEchoes.get(proof.height()))) {
      ownEchoes.headMap(proof.height()).clear();
    } else {
      ownEchoes.clear();
      ownEchoes.put(proof.height(), proof);
    }
  }

  /** Echoes header if it is a child of the last echo within the limit. Returns whether it did. */
  boolean echoHeader(Header header) {
    UpdateId last = findLastEcho();
    if (last == null
        || header.epoch() != epoch
        || header.height() != last.height() + 1
        || !header.parent().equals(last.hash())
        || header.height() > maxHeight) {
      return false;
    }
    ownEchoes.put(header.height(), header.computeId());
    return true;
  }

  /** Echoes the log's descendants of the last echo. */
  void echoLog() {
    Header next = ownEchoes.isEmpty() ? null : log.findHeader(ownEchoes.lastKey() + 1);
    while (next != null && echoHeader(next)) {
      next = log.findHeader(next.height() + 1);
    }
  }

  @Nullable UpdateId findLastEcho() {
    return ownEchoes.isEmpty() ? null : ownEchoes.lastEntry().getValue();
  }

  /** Returns whether this member waits for the echoes of peer. */
  boolean addPeerEcho(int peer, UpdateId update) {
    NavigableMap<Long, UpdateId> echoes = peerEchoes.get(peer);
    if (echoes == null) {
      return false;
    }
    echoes.put(update.height(), update);
    if (echoes.size() > MAX_ECHOES_PER_PEER) {
      echoes.pollFirstEntry();
    }
    return true;
  }

  /** Returns the height through which the log is certified, or has all the required echoes. */
  long computeEchoedHeight() {
    long height = computeCoveredHeight(ownEchoes);
    for (NavigableMap<Long, UpdateId> echoes : peerEchoes.values()) {
      height = Math.min(height, computeCoveredHeight(echoes));
    }
    return height;
  }

  /** An echo covers its ancestors. */
  private long computeCoveredHeight(NavigableMap<Long, UpdateId> echoes) {
    long certifiedHeight = log.getCertifiedHeight();
    for (UpdateId echo : echoes.tailMap(certifiedHeight, false).descendingMap().values()) {
      if (echo.equals(log.findId(echo.height()))) {
        return echo.height();
      }
    }
    return certifiedHeight;
  }
}
