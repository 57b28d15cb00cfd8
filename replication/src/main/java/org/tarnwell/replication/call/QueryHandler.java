package org.tarnwell.replication.call;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.wallet.WalletState;
import org.tarnwell.replication.channel.InboundChannels;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.storage.HistoryIndex;
import org.tarnwell.replication.storage.HistoryIndex.CreditKey;
import org.tarnwell.replication.storage.HistoryIndex.RequestKey;
import org.tarnwell.replication.storage.Location;

/** Serves every call of a ledger but a submission. */
final class QueryHandler {
  private static final Answer NO_CERTIFICATE =
      CallGate.createUnavailable("this node holds no certificate yet");

  private final LedgerHead log;
  private final Leadership leadership;
  private final InboundChannels inbound;
  private final PendingCalls pendingCalls;
  private final Escalations escalations;
  private final RequestQueue queue;
  private final MemberStatements statements;

  QueryHandler(
      NodeContext context,
      LedgerHead log,
      Leadership leadership,
      InboundChannels inbound,
      PendingCalls pendingCalls,
      Escalations escalations,
      RequestQueue queue) {
    this.log = log;
    this.leadership = leadership;
    this.inbound = inbound;
    this.pendingCalls = pendingCalls;
    this.escalations = escalations;
    this.queue = queue;
    statements = new MemberStatements(context, log);
  }

  /** Returns an answer that any replica may give, whatever its role. */
  @Nullable Answer findCommittedAnswer(Call call) {
    if (call instanceof Call.Submit || call instanceof Call.Read) {
      return null;
    }
    // A damaged update makes the answer UNAVAILABLE, never the absence of a result.
    return log.getDamagedUpdates()
        .<@Nullable Answer>readOrDefault(
            () -> readCommittedAnswer(call), PendingCalls.DAMAGED_UPDATE);
  }

  private @Nullable Answer readCommittedAnswer(Call call) {
    HistoryIndex index = log.getStorage().getIndex();
    Ledger ledger = log.findUnhashedLedger();
    QuorumProof.Certificate certificate = log.findCertificate();
    return switch (call) {
      case Call.GetHead _ -> certificate == null ? null : new Answer.Head(certificate);
      case Call.GetTotals _ ->
          certificate == null
              ? null
              : new Answer.ProvenTotals(
                  certificate,
                  ledger == null ? null : ledger.findTotalsProof(certificate.header()));
      case Call.GetOutcome get ->
          pendingCalls.findOutcome(index.findRequest(new RequestKey(get.wallet(), get.id())));
      case Call.GetCredit get ->
          ledger == null
                  || get.channelSequence() < 1
                  || get.channelSequence() > ledger.getInboundSequence(get.source())
              ? null
              : pendingCalls.findOutcome(
                  index.findCredit(new CreditKey(get.source(), get.channelSequence())));
      case Call.GetIncoming get -> pendingCalls.findOutcome(index.findIncoming(get));
      case Call.GetRowOutcomes get -> pendingCalls.findOutcome(findRowOutcomes(get));
      case Call.GetKeySuccession get ->
          pendingCalls.findOutcome(index.findKeySuccession(get.key()));
      case Call.GetAbsence get -> statements.getAbsence(get);
      case Call.GetCommit get -> statements.getCommit(get);
      case Call.GetDeclaration _ -> statements.getDeclaration();
      case Call.GetFeedPage get -> pendingCalls.getFeeds().findPage(get);
      default -> null;
    };
  }

  /** Serves an admitted call that has no committed answer. */
  void startQuery(Call call, Consumer<Answer> reply) {
    Ledger ledger = Objects.requireNonNull(log.findUnhashedLedger());
    switch (call) {
      case Call.Submit _ -> throw new IllegalArgumentException("a submission is no query");
      case Call.GetGrant _ ->
          reply.accept(
              Answer.Problem.createProblem(
                  ProblemCode.MALFORMED, "only ReadAuthorizer serves a GetGrant"));
      case Call.GetOutcome get -> getOutcome(new RequestKey(get.wallet(), get.id()), reply);
      case Call.GetCredit get -> getCredit(ledger, get, reply);
      case Call.Read read -> readWallet(ledger, read, reply);
      case Call.Watch watch -> {
        if (requireWallet(ledger, watch.wallet(), reply) != null) {
          pendingCalls.addWatch(watch, reply);
        }
      }
      case Call.GetIncoming get -> reply.accept(getIncoming(get));
      case Call.GetRowOutcomes get -> reply.accept(getRowOutcomes(get));
      case Call.GetKeySuccession get ->
          reply.accept(
              log.getStorage().getIndex().findKeySuccession(get.key()) != null
                  ? NO_CERTIFICATE
                  : createNotFound("this node holds no succession to key=" + get.key()));
      case Call.GetFeedPage get -> pendingCalls.getFeeds().awaitPage(get, reply);
      case Call.GetFeedHead get -> {
        pendingCalls.getFeeds().awaitHead(get, reply);
        submitNonce(new ReadNonce(get.nonce()));
      }
      case Call.CheckOpen check -> {
        if (requireWallet(ledger, check.wallet(), reply) != null) {
          QuorumProof.Certificate certificate = log.findCertificate();
          reply.accept(certificate == null ? NO_CERTIFICATE : new Answer.Head(certificate));
        }
      }
      case Call.GetHead _,
          Call.GetTotals _,
          Call.GetUpdates _,
          Call.GetAbsence _,
          Call.GetCommit _,
          Call.GetDeclaration _ ->
          reply.accept(NO_CERTIFICATE);
    }
  }

  private void getOutcome(RequestKey key, Consumer<Answer> reply) {
    if (log.getStorage().getIndex().findRequest(key) != null) {
      pendingCalls.awaitRequest(key, reply);
    } else {
      reply.accept(createNotFound("this node holds no result for id=" + key.id()));
    }
  }

  /** Answers a lookup without a proof. An indexed entry may be uncommitted, or its row missing. */
  private Answer getIncoming(Call.GetIncoming get) {
    return log.getStorage().getIndex().findIncoming(get) != null
        ? CallGate.createUnavailable("this node holds no certificate yet for id=" + get.id())
        : createNotFound("this node holds no committed " + get.type() + " with id=" + get.id());
  }

  /** An outcome's own update shows that it is no row, even if the history before it has a gap. */
  private Answer getRowOutcomes(Call.GetRowOutcomes get) {
    if (findRowOutcomes(get) != null) {
      return NO_CERTIFICATE;
    }
    String detail = "this node holds no debited row with id=" + get.rowId();
    RequestKey key = new RequestKey(get.wallet(), get.rowId());
    return log.getStorage().getIndex().findRequest(key) == null
        ? createNotFound(detail)
        : Answer.Problem.createProblem(ProblemCode.NOT_FOUND, detail);
  }

  private @Nullable Location findRowOutcomes(Call.GetRowOutcomes get) {
    return log.getStorage().getIndex().findRowOutcomes(new RequestKey(get.wallet(), get.rowId()));
  }

  private void getCredit(Ledger ledger, Call.GetCredit get, Consumer<Answer> reply) {
    CreditKey key = new CreditKey(get.source(), get.channelSequence());
    if (key.sequence() < 1
        || (key.sequence() <= ledger.getInboundSequence(key.source())
            && log.getStorage().getIndex().findCredit(key) == null)) {
      if (log.getHashingStage().isHashing()) {
        // The index lacks the update that is being hashed.
        log.getHashingStage().runWhenHashed(() -> startQuery(get, reply));
      } else {
        reply.accept(createNotFound("channel message " + key.sequence() + " is no credit"));
      }
      return;
    }
    inbound.expectMessages(key.source(), key.sequence(), -1);
    pendingCalls.awaitCredit(key, reply);
  }

  private Answer.Problem createNotFound(String detail) {
    return log.getStorage().getState().backfillHeight() > 0
        ? CallGate.createUnavailable(
            "this node is fetching the history of ledger=" + log.getLedgerId())
        : Answer.Problem.createProblem(ProblemCode.NOT_FOUND, detail);
  }

  private void readWallet(Ledger ledger, Call.Read read, Consumer<Answer> reply) {
    if (read.nonce() == null && log.getHashingStage().isHashing()) {
      // The gate has admitted it after a wait.
      log.getHashingStage().runWhenHashed(() -> startQuery(read, reply));
      return;
    }
    if (read.nonce() == null) {
      WalletState state = requireWallet(ledger, read.wallet(), reply);
      if (state != null) {
        pendingCalls.readAtHead(read, state, reply, null);
      }
      return;
    }
    ReadNonce nonce = new ReadNonce(read.nonce());

    pendingCalls.awaitNonce(nonce, read, reply);
    submitNonce(nonce);
  }

  private void submitNonce(ReadNonce nonce) {
    if (leadership.isLeading()) {
      queue.addNonce(nonce);
    } else {
      escalations.addNonce(nonce);
    }
  }

  /** Returns null after passing reply a problem, if wallet is not open. */
  private @Nullable WalletState requireWallet(
      Ledger ledger, PublicKey wallet, Consumer<Answer> reply) {
    WalletState state = ledger.findWallet(wallet);
    if (state == null) {
      reply.accept(
          !leadership.isReady()
              ? CallGate.createUnavailable("this node is syncing ledger=" + log.getLedgerId())
              : pendingCalls.createWalletNotFound());
    }
    return state;
  }
}
