package org.tarnwell.replication.replica;

import java.util.function.Consumer;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.replication.call.RequestQueue;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.LockId;
import org.tarnwell.replication.message.PeerMessage;

/** Passes each type of peer message to the part of a replica that handles it. */
record MessageRouter(
    NodeContext context,
    LedgerHead log,
    EpochSessions sessions,
    LogUpdater writer,
    LogSync sync,
    Channels channels,
    RequestQueue queue,
    ReplicaTimers timers) {
  /** Returns whether the message may have changed the log or the signing rules. */
  boolean routeMessage(int peer, PeerMessage message) {
    // This node may have no session of the sender's epoch.
    boolean isParticipant = log.getEpochs().listParticipants().contains(peer);
    for (EpochSession session : sessions.listSessions()) {
      session.peers.recordMessage(peer);
    }
    switch (message) {
      case PeerMessage.Deliver deliver -> {
        channels.inboundPrevotes.onDeliver(peer, deliver);
        return false;
      }
      case PeerMessage.DirectPrevote prevote -> {
        channels.inboundPrevotes.onPrevote(peer, prevote);
        return false;
      }
      case PeerMessage.ChannelNotice notice -> {
        channels.inbound.expectMessages(notice.source(), notice.sequence(), peer);
        return false;
      }
      case PeerMessage.ChannelRate rate -> {
        queue.onChannelRate(peer, rate);
        return false;
      }
      case PeerMessage.ChannelComparison comparison -> {
        channels.diverged.onComparison(peer, comparison);
        return false;
      }
      case PeerMessage.SignedCursor cursor -> {
        channels.repairs.onCursor(peer, cursor);
        return false;
      }
      case PeerMessage.VoidHeadProof proof -> {
        channels.repairs.onVoidHead(peer, proof);
        return false;
      }
      case PeerMessage.MessagePage page -> {
        channels.repairs.onPage(peer, page);
        return sync.recovery.onPage(peer, page);
      }
      case PeerMessage.InboundHead head -> sync.recovery.onInboundHead(peer, head);
      case PeerMessage.Offered offer -> sync.recovery.onOffer(peer, offer);
      case PeerMessage.ProposalTags tags -> {
        if (isParticipant) {
          channels.inboundTags.onProposalTags(peer, tags.tags());
        }
        return false;
      }
      case PeerMessage.Forward forward -> {
        if (isParticipant && sessions.isLeading()) {
          queue.onForward(peer, forward);
        }
        return false;
      }
      case PeerMessage.SilenceCount count -> {
        timers.onSilenceCount(peer, count);
        return false;
      }
      case PeerMessage.Echo echo -> {
        EpochSession session = sessions.findSession(echo.update().epoch());
        return session != null && session.rules.applyEcho(peer, echo.update());
      }
      case PeerMessage.Locked locked ->
          routeToEpoch(
              peer,
              locked.epoch(),
              session -> session.rules.applyMemberAcknowledgement(peer, locked.height()));
      case PeerMessage.RequestLocked(int _, QuorumProof.Lock lock) ->
          routeToEpoch(
              peer,
              lock.header().epoch(),
              session -> {
                writer.offerProof(lock);
                session.member.relay.onRequest(peer, lock.header().height());
              });
      case PeerMessage.SignedLocked signed ->
          routeToEpoch(
              peer,
              signed.acknowledgement().epoch(),
              session -> session.member.relay.onSignedAcknowledgement(peer, signed));
      case PeerMessage.LockWritten written ->
          routeFromWitness(
              written.epoch(),
              session -> session.rules.applyWitnessAcknowledgement(peer, written.height()));
      case PeerMessage.WitnessLost lost -> {
        routeFromWitness(lost.epoch(), session -> session.lostWitnesses.onNotice(peer));
        sync.recovery.onWitnessLost(peer, lost.epoch());
      }
      case PeerMessage.LockRead read -> {
        routeFromWitness(
            read.epoch(), session -> session.witnessReader.onAnswer(peer, read.lock()));
        sync.recovery.onLockRead(peer, read);
      }
      case PeerMessage.Propose propose -> {
        if (isParticipant) {
          onPropose(peer, propose);
        }
      }
      case PeerMessage.Status status -> {
        timers.handoverPolicy.onStatus(peer, status);
        sync.download.onStatus(peer, status);
        routeToEpoch(peer, status.epoch(), session -> session.heartbeats.onStatus(peer, status));
      }
      case PeerMessage.Certified certified -> writer.offerProof(certified.proof());
      case PeerMessage.Updates updates -> sync.synchronizer.onUpdates(peer, updates);
      case PeerMessage.SnapshotChunk chunk -> sync.download.onChunk(peer, chunk);
      case PeerMessage.History history -> sync.backfill.onHistory(peer, history);
      case PeerMessage.Announce announce ->
          sessions
              .listSessions()
              .forEach(session -> session.viewChanger.offerView(announce.justification()));
      case PeerMessage.Attest attest -> {
        routeToEpoch(
            peer,
            attest.attestation().attestation().update().epoch(),
            session -> session.onAttestation(peer, attest));
        // The attestation may confirm the time of an update that is ahead of the machine's clock.
        if (!context.clock().isSynchronized()) {
          sync.ingest.drainCandidates();
        }
      }
      case PeerMessage.Beacon beacon ->
          routeToEpoch(peer, beacon.epoch(), session -> session.onBeacon(peer, beacon));
      case PeerMessage.RequestLock request ->
          routeToEpoch(
              peer,
              request.epoch(),
              session -> session.onLockRequest(peer, request.throughHeight()));
      case PeerMessage.Suspect suspect ->
          routeToEpoch(
              peer,
              suspect.epoch(),
              session -> session.viewChanger.onSuspicion(peer, suspect.suspicion()));
      case PeerMessage.RequestView request ->
          routeToEpoch(
              peer,
              request.epoch(),
              session -> session.failover.onViewRequest(peer, request.view()));
      case PeerMessage.ViewChange change ->
          routeToEpoch(
              peer,
              change.justification().epoch(),
              session -> session.viewChanger.onViewChange(peer, change));
      case PeerMessage.NewView newView ->
          routeToEpoch(
              peer,
              newView.justification().epoch(),
              session -> session.viewChanger.onNewView(peer, newView));
      case PeerMessage.Invalid invalid ->
          routeToEpoch(
              peer, invalid.update().header().epoch(), session -> session.onVerdict(peer, invalid));
      case PeerMessage.Accuse accuse ->
          routeToEpochs(peer, session -> session.takeover.onAccusations(accuse.accusations()));
      case PeerMessage.Reports reports ->
          routeToEpochs(peer, session -> session.takeover.onReports(reports.reports()));
      case PeerMessage.Endorse endorse ->
          routeToEpoch(
              peer,
              endorse.endorsement().epoch(),
              session -> session.takeover.onEndorsement(peer, endorse));
      case PeerMessage.RelayLock(int _, LockId lock) ->
          routeToEpoch(
              peer, lock.update().epoch(), session -> session.takeover.onRelayedLock(lock));
      case PeerMessage.Branch branch -> sync.branchFetcher.onBranch(peer, branch);
      case PeerMessage.SourceProof(int _, HeaderProof proof) -> sync.ingest.onSourceProof(proof);
      case PeerMessage.Conflict(int _, Transaction.Equivocation evidence) ->
          routeToEpochs(
              peer, session -> session.fraud.inspectPair(evidence.first(), evidence.second()));
      case PeerMessage.FetchUpdates _,
          PeerMessage.FetchSnapshot _,
          PeerMessage.FetchBranch _,
          PeerMessage.FetchOffer _,
          PeerMessage.FetchInboundHead _,
          PeerMessage.FetchHeaderProof _,
          PeerMessage.FetchHistory _,
          PeerMessage.FetchStatus _,
          PeerMessage.FetchCertificate _,
          PeerMessage.FetchBlocks _,
          PeerMessage.FetchKey _,
          PeerMessage.ChannelPull _,
          PeerMessage.CompareChannel _,
          PeerMessage.FetchCursor _,
          PeerMessage.FetchVoidHead _,
          PeerMessage.FetchMessages _,
          PeerMessage.ConfirmHistory _,
          PeerMessage.HistoryHeld _,
          PeerMessage.KeyGrant _,
          PeerMessage.Blocks _,
          PeerMessage.StallNotice _,
          PeerMessage.WriteLock _,
          PeerMessage.ReadLock _,
          PeerMessage.RelayRedemption _,
          PeerMessage.DeclinePrevotes _ -> {
        // The node handles these, because they need no replica.
        return false;
      }
    }
    return true;
  }

  private void onPropose(int peer, PeerMessage.Propose propose) {
    Header header = propose.update().header();
    routeToEpoch(
        peer,
        header.epoch(),
        session -> session.member.sendEcho(session.rules.echoProposal(peer, header)));
    if (propose.certificate() != null) {
      writer.offerProof(propose.certificate());
    }
    sync.synchronizer.offerPushedUpdate(
        peer, propose.update(), peer, channels.inboundTags.takeProposalTags(peer));
    routeToEpoch(peer, header.epoch(), session -> session.onLeaderMessage(peer));
  }

  private void routeToEpoch(int peer, int epoch, Consumer<EpochSession> handler) {
    EpochSession session = sessions.findSession(epoch);
    if (session != null && session.peers.isParticipant(peer)) {
      handler.accept(session);
    }
  }

  /** For the messages whose handlers check that the sender is a witness of epoch. */
  private void routeFromWitness(int epoch, Consumer<EpochSession> handler) {
    EpochSession session = sessions.findSession(epoch);
    if (session != null) {
      handler.accept(session);
    }
  }

  /** For the messages whose handlers check the epoch of each signature themselves. */
  private void routeToEpochs(int peer, Consumer<EpochSession> handler) {
    sessions.listSessions().forEach(session -> routeToEpoch(peer, session.epoch, handler));
  }
}
