package org.tarnwell.replication.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;

/**
 * The checks of requests' signatures that a member left to the others. On the unanimous path every
 * member prevotes, so it suffices that each signature is checked by some majority, which has an
 * honest member. A vote or a report vouches for an update alone, and needs all of its checks first.
 */
final class DeferredChecks {
  private static final class Deferred {
    final Update update;
    final SignedAttestation proposal;
    final List<SignatureCheck> checks;
    boolean started;

    Deferred(Update update, SignedAttestation proposal, List<SignatureCheck> checks) {
      this.update = update;
      this.proposal = proposal;
      this.checks = checks;
    }
  }

  private final Replica replica;
  private final NavigableMap<Long, Deferred> byHeight = new TreeMap<>();

  DeferredChecks(Replica replica) {
    this.replica = replica;
  }

  /** Removes from checks, and returns, those that this node may leave to other members. */
  List<SignatureCheck> takeDeferrable(Header header, List<SignatureCheck> checks) {
    EpochSession session = replica.findSession(header.epoch());
    if (session == null
        || session.voter == null
        || session.isFrozen()
        || session.voter.needsVote(header.height())
        || !replica.context.settings().tuning().sharedChecks()) {
      return List.of();
    }
    long offset = header.height() + session.members.indexOf(replica.context.self());
    List<SignatureCheck> all = List.copyOf(checks);
    List<SignatureCheck> deferred = new ArrayList<>();
    checks.clear();
    for (int index = 0; index < all.size(); index++) {
      boolean isOwn = (offset + index) % session.members.size() < session.thresholds.majority();
      (isOwn ? checks : deferred).add(all.get(index));
    }
    return deferred;
  }

  /** Records the unchecked signatures of the update that has just become the head. */
  void addChecks(Update update, SignedAttestation proposal, List<SignatureCheck> checks) {
    if (!checks.isEmpty()) {
      byHeight.put(update.header().height(), new Deferred(update, proposal, checks));
    }
  }

  /**
   * Treats every request's signature in the uncertified updates of other operators as unchecked.
   */
  void clearChecks() {
    byHeight.clear();
    long height = replica.head.getHeight();
    for (long finalHeight = replica.head.getFinalHeight(); height > finalHeight; height--) {
      Update stored = replica.head.getStorage().findUpdate(height);
      SignedAttestation proposal = replica.head.findProposal(height);
      if (stored == null
          || proposal == null
          || proposal.signer() == replica.context.self()
          || stored.header().epoch() != replica.head.getId().epoch()) {
        return;
      }
      addChecks(stored, proposal, UpdateIngest.listRequestChecks(stored));
    }
  }

  /** Forgets the checks of updates that are saved, or that the chain has made part of a base. */
  void discardThrough(long height) {
    byHeight.headMap(height, true).clear();
  }

  /** Returns the height up to which every signature in the log has been checked or is saved. */
  long getCheckedHeight() {
    return byHeight.isEmpty() ? replica.head.getHeight() : byHeight.firstKey() - 1;
  }

  /** Starts all outstanding checks. */
  void checkAll() {
    for (Deferred deferred : byHeight.values()) {
      if (!deferred.started) {
        deferred.started = true;
        replica
            .context
            .host()
            .verifySignatures(
                deferred.checks,
                passed -> onChecked(deferred, passed.cardinality() == deferred.checks.size()));
      }
    }
  }

  private void onChecked(Deferred deferred, boolean isValid) {
    Header header = deferred.update.header();
    if (replica.isClosed() || byHeight.get(header.height()) != deferred) {
      return;
    }
    EpochSession session = replica.findSession(header.epoch());
    if (isValid || session == null) {
      byHeight.remove(header.height());
    } else {
      // The freeze is written in the same event, so this node never signs at that height again.
      session.setState(session.getState().withSignedHeight(session.roster.getExplainedHeight()));
      replica.rollBack(header.height() - 1);
      replica.ingest.rejectUpdate(
          deferred.update, deferred.proposal, "an entry's signature is invalid");
    }
    if (session != null) {
      session.resumeSession();
    }
  }
}
