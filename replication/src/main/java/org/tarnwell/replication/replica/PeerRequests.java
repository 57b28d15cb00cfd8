package org.tarnwell.replication.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.Archive;
import org.tarnwell.replication.log.BranchReader;
import org.tarnwell.replication.log.HeldUpdates;
import org.tarnwell.replication.log.HistoryPages;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.log.SnapshotServer;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.repair.SourceProofs;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.witness.Witness;

/**
 * Answers the requests that any operator may send, within a budget of response bytes per peer and
 * tick. A request past the budget is dropped; its sender times out and asks another peer.
 */
public final class PeerRequests {
  private static final long BUDGET_BYTES_PER_TICK = 32 << 20;

  /** Charged for every request, which bounds those with small responses or none. */
  private static final long REQUEST_BYTES = 32 << 10;

  /** A peer whose chain does not yet show this node as a participant accepts frames of 1 MiB. */
  private static final int MAX_BLOCK_PAGE_BYTES = 1000 << 10;

  private static final int SNAPSHOT_POLLS_PER_TICK = 20;

  private final NodeContext context;
  private final Archive archive;
  private final HistoryServer historyServer;
  private final SnapshotServer snapshotServer;
  private final Witness witness;
  private final Map<Integer, Long> spentBytes = new HashMap<>();

  public PeerRequests(NodeContext context) {
    this.context = context;
    this.archive = new Archive(context);
    this.historyServer = new HistoryServer(context);
    this.snapshotServer = new SnapshotServer(context);
    this.witness = new Witness(context);
  }

  public void onTick() {
    spentBytes.clear();
    context.macKeys().onTick();
    witness.onTick();
  }

  /** Handles message if it is a request or a key, and returns whether it is one. */
  public boolean handleRequest(int peer, PeerMessage message, @Nullable Replica replica) {
    if (!isPermitted(peer, message)) {
      return true;
    }
    switch (message) {
      case PeerMessage.FetchBlocks fetch -> sendBlocks(peer, fetch.fromHeight());
      case PeerMessage.FetchUpdates fetch ->
          respondAfterSync(peer, () -> archive.findUpdates(fetch));
      case PeerMessage.FetchStatus _ ->
          respondAfterSync(peer, () -> replica == null ? null : replica.createHeartbeat(peer));
      case PeerMessage.FetchHistory fetch ->
          historyServer.onRequest(peer, fetch, page -> sendHistory(peer, fetch, page, replica));
      case PeerMessage.FetchBranch fetch ->
          respondAfterSync(peer, () -> BranchReader.readBranch(context.store(), fetch));
      case PeerMessage.FetchOffer fetch -> sendResponse(peer, () -> findOffer(fetch, replica));
      case PeerMessage.FetchInboundHead fetch ->
          sendResponse(peer, () -> replica == null ? null : replica.findInboundHead(fetch));
      case PeerMessage.FetchHeaderProof fetch -> sendResponse(peer, () -> findHeaderProof(fetch));
      case PeerMessage.FetchSnapshot fetch -> sendSnapshotChunk(peer, fetch, replica);
      case PeerMessage.FetchCertificate fetch ->
          sendResponse(
              peer,
              () -> {
                Certificate certificate = replica == null ? null : replica.log.findCertificate();
                return certificate == null
                    ? null
                    : new PeerMessage.Certified(fetch.ledger(), certificate);
              });
      case PeerMessage.ChannelPull pull ->
          sendResponse(
              peer, () -> replica == null ? null : replica.channels.outbound.findDelivery(pull));
      case PeerMessage.CompareChannel request ->
          sendResponse(
              peer,
              () -> replica == null ? null : replica.channels.diverged.compareChannel(request));
      case PeerMessage.FetchCursor fetch ->
          sendResponse(
              peer, () -> replica == null ? null : replica.channels.repairServer.signCursor(fetch));
      case PeerMessage.FetchVoidHead fetch ->
          sendResponse(peer, () -> SourceProofs.findVoidHead(new Rows(context.store()), fetch));
      case PeerMessage.FetchMessages fetch -> {
        if (replica != null) {
          replica.channels.repairServer.onFetchMessages(peer, fetch);
        }
      }
      case PeerMessage.WriteLock write -> witness.onWrite(peer, write.lock());
      case PeerMessage.ReadLock read -> witness.onRead(peer, read);
      case PeerMessage.ConfirmHistory request -> {
        if (replica != null && admitRequest(peer)) {
          replica.confirmer.onRequest(peer, request);
        }
      }
      case PeerMessage.FetchKey _ ->
          sendResponse(peer, () -> context.macKeys().createResponse(peer));
      case PeerMessage.KeyGrant grant -> context.macKeys().onResponse(peer, grant.key());
      default -> {
        return false;
      }
    }
    return true;
  }

  /**
   * A ledger's data goes only to its current and next participants, and a channel's to its
   * destination's.
   */
  private boolean isPermitted(int peer, PeerMessage message) {
    return switch (message) {
      case PeerMessage.FetchUpdates _,
          PeerMessage.FetchBranch _,
          PeerMessage.FetchOffer _,
          PeerMessage.FetchHistory _,
          PeerMessage.FetchSnapshot _ ->
          isParticipant(peer, message.ledger());
      case PeerMessage.FetchHeaderProof fetch -> isParticipant(peer, fetch.destination());
      case PeerMessage.ChannelPull pull -> isParticipant(peer, pull.destination());
      case PeerMessage.CompareChannel request -> isParticipant(peer, request.peerLedger());
      case PeerMessage.FetchInboundHead fetch -> isParticipant(peer, fetch.peerLedger());
      case PeerMessage.FetchCursor fetch -> isParticipant(peer, fetch.peerLedger());
      case PeerMessage.FetchVoidHead fetch -> isParticipant(peer, fetch.peerLedger());
      case PeerMessage.FetchMessages fetch -> isParticipant(peer, fetch.peerLedger());
      default -> true;
    };
  }

  private boolean isParticipant(int peer, int ledger) {
    return context.chain().listOpenEpochs(ledger).stream()
        .anyMatch(epoch -> LedgerEpochs.isParticipant(epoch, peer));
  }

  private @Nullable PeerMessage findOffer(PeerMessage.FetchOffer fetch, @Nullable Replica replica) {
    long chainHeight = context.chain().getHeight();
    if (chainHeight < fetch.chainHeight()) {
      return null;
    }
    return replica == null
        ? new PeerMessage.Offered(
            fetch.ledger(),
            chainHeight,
            HeldUpdates.readHeldUpdate(context, fetch.ledger(), null),
            null)
        : replica.sync.recovery.createOffer();
  }

  private @Nullable PeerMessage findHeaderProof(PeerMessage.FetchHeaderProof fetch) {
    HeaderProof proof =
        new LedgerLog(context.store().getTolerantView(), fetch.ledger())
            .findHeaderProof(fetch.height());
    return proof == null ? null : new PeerMessage.SourceProof(fetch.destination(), proof);
  }

  public void sendBlocks(int peer, long fromHeight) {
    sendResponse(
        peer,
        () -> {
          List<SignedBlock> blocks = context.chain().listBlocks(fromHeight, MAX_BLOCK_PAGE_BYTES);
          return blocks.isEmpty() ? null : new PeerMessage.Blocks(-1, blocks);
        });
  }

  /** Only the reads on the core thread count towards the budget. */
  private void sendHistory(
      int peer,
      PeerMessage.FetchHistory fetch,
      PeerMessage.@Nullable History backgroundPage,
      @Nullable Replica replica) {
    List<PeerMessage.History> pages;
    if (backgroundPage != null) {
      pages = List.of(backgroundPage);
      context.sendMessage(peer, backgroundPage);
    } else if (admitRequest(peer)) {
      pages = HistoryPages.listPages(context.store(), fetch);
      for (PeerMessage page : pages) {
        chargeResponse(peer, page);
        context.sendAfterSync(peer, page);
      }
    } else {
      return;
    }
    if (pages.isEmpty()) {
      context.sendMessage(
          peer,
          new PeerMessage.History(
              fetch.ledger(), fetch.throughHeight(), fetch.firstBlock(), List.of(), List.of()));
    }
    // A peer can name a block that no update has.
    if (replica != null && !replica.log.isClosed() && fetch.firstBlock() == 0) {
      replica
          .log
          .getDamagedUpdates()
          .recordFetch(
              fetch.throughHeight(), pages.stream().map(HistoryPages::getFirstHeader).toList());
    }
  }

  private void sendSnapshotChunk(
      int peer, PeerMessage.FetchSnapshot fetch, @Nullable Replica replica) {
    boolean isFirstRequest = fetch.height() == 0 && fetch.chunkIndex() == 0;
    Runnable send =
        () -> {
          LedgerHead log = replica == null || replica.log.isClosed() ? null : replica.log;
          PeerMessage chunk =
              createWithinBudget(peer, () -> snapshotServer.findChunk(peer, fetch, log));
          if (chunk != null) {
            if (isFirstRequest && replica != null) {
              replica.writer.certificateSubmitter.sendUnrecordedHandover(peer);
            }
            context.sendMessage(peer, chunk);
          }
        };
    if (isFirstRequest
        && replica != null
        && admitRequest(peer)
        && replica.sync.snapshotter.refreshSnapshot()) {
      runAfterSnapshot(replica, SNAPSHOT_POLLS_PER_TICK, send);
    } else {
      send.run();
    }
  }

  /** Gives up after a tick, by when the requester has asked again. */
  private void runAfterSnapshot(Replica replica, int remainingPollCount, Runnable task) {
    if (!replica.sync.snapshotter.prioritizeSnapshot()) {
      task.run();
    } else if (remainingPollCount > 0) {
      context
          .host()
          .scheduleTask(
              context.getTickMicros() / SNAPSHOT_POLLS_PER_TICK,
              () ->
                  replica.runEvent(() -> runAfterSnapshot(replica, remainingPollCount - 1, task)));
    }
  }

  private void sendResponse(int peer, Supplier<@Nullable PeerMessage> createResponse) {
    PeerMessage response = createWithinBudget(peer, createResponse);
    if (response != null) {
      context.sendMessage(peer, response);
    }
  }

  /** Updates may be this node's own proposals, which must be durable before anyone sees them. */
  private void respondAfterSync(int peer, Supplier<@Nullable PeerMessage> createResponse) {
    PeerMessage response = createWithinBudget(peer, createResponse);
    if (response != null) {
      context.sendAfterSync(peer, response);
    }
  }

  private @Nullable PeerMessage createWithinBudget(
      int peer, Supplier<@Nullable PeerMessage> createResponse) {
    PeerMessage response = admitRequest(peer) ? createResponse.get() : null;
    if (response != null) {
      chargeResponse(peer, response);
    }
    return response;
  }

  private void chargeResponse(int peer, PeerMessage response) {
    spentBytes.merge(
        peer, (long) Encoding.encodeValue(PeerMessage.class, response).length, Long::sum);
  }

  private boolean admitRequest(int peer) {
    return spentBytes.merge(peer, REQUEST_BYTES, Long::sum) <= BUDGET_BYTES_PER_TICK;
  }
}
