package org.tarnwell.replication.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Admission;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.storage.HistoryIndex;
import org.tarnwell.replication.storage.HistoryIndex.CreditKey;
import org.tarnwell.replication.storage.HistoryIndex.RequestKey;
import org.tarnwell.replication.storage.Location;

/** Admits the wallet API's calls, and answers those that need no new update. */
final class CallHandler {
  /** The most requests and reads that wait for a signature check, an update or a certificate. */
  private static final int MAX_QUEUED_CALLS = 2 * Limits.MAX_UPDATE_ENTRIES;

  private static final int MAX_PENDING_CALLS = 65_536;

  private record Submission(SignedRequest request, boolean escalate, Consumer<Answer> reply) {}

  private final Replica replica;
  private final NodeContext context;
  private List<Submission> unverified = new ArrayList<>();
  private int verifyingCount;

  CallHandler(Replica replica) {
    this.replica = replica;
    this.context = replica.context;
  }

  void handleCall(LedgerCall ledgerCall, Consumer<Answer> reply) {
    Call call = ledgerCall.call();
    boolean escalate = ledgerCall.escalate();
    Answer saved = findSavedAnswer(call);
    Answer refusal = saved != null ? saved : findRefusal(escalate, call);
    if (refusal != null) {
      reply.accept(refusal);
      return;
    }
    Ledger ledger = Objects.requireNonNull(replica.head.findLedger());
    switch (call) {
      case Call.Submit submit -> verifyLater(new Submission(submit.request(), escalate, reply));
      case Call.GetOutcome get -> getOutcome(new RequestKey(get.wallet(), get.id()), reply);
      case Call.GetCredit get -> getCredit(ledger, get, reply);
      case Call.Read read -> readWallet(ledger, read, reply);
      case Call.Watch watch -> {
        if (requireWallet(ledger, watch.wallet(), reply)) {
          replica.pendingCalls.addWatch(watch, reply);
        }
      }
      case Call.GetHead _, Call.GetUpdates _ ->
          reply.accept(createUnavailable("this node holds no certificate yet"));
    }
  }

  /** Returns an answer that any replica may give, whatever its role. */
  private @Nullable Answer findSavedAnswer(Call call) {
    HistoryIndex index = replica.head.getLog().getIndex();
    Ledger ledger = replica.head.findLedger();
    QuorumProof.Certificate certificate = replica.head.findCertificate();
    return switch (call) {
      case Call.GetHead _ -> certificate == null ? null : new Answer.Head(certificate);
      case Call.GetOutcome get ->
          findOutcome(index.findRequest(new RequestKey(get.wallet(), get.id())));
      case Call.GetCredit get ->
          ledger == null
                  || get.channelSequence() < 1
                  || get.channelSequence() > ledger.getInboundSequence(get.source())
              ? null
              : findOutcome(index.findCredit(new CreditKey(get.source(), get.channelSequence())));
      default -> null;
    };
  }

  private @Nullable Answer findOutcome(@Nullable Location location) {
    return location == null ? null : replica.pendingCalls.findOutcome(location);
  }

  private Answer.@Nullable Problem findRefusal(boolean escalate, Call call) {
    EpochSession session = replica.findLiveSession();
    Proposer proposer = session == null ? null : session.proposer;
    if (session == null || (proposer == null ? !escalate : session.hasHandedOver())) {
      return context.createRedirect(replica.id);
    }
    if (session.isFrozen()) {
      return createUnavailable("ledger=" + replica.id + " is frozen for a takeover");
    }
    if (proposer == null ? replica.head.findLedger() == null : !proposer.isServing()) {
      return createUnavailable("this node is syncing ledger=" + replica.id);
    }
    // A credit's debit is already saved, so waiting for it is never refused for queued requests.
    // A cached read takes no escalation slot, so a flood cannot hide an expiry from its sender.
    boolean isNewWork =
        call instanceof Call.Submit
            || (call instanceof Call.Read read && (proposer != null || read.nonce() != null));
    boolean isFull =
        proposer == null
            ? replica.escalations.isFull() || verifyingCount >= Escalations.MAX_OPEN
            : Math.max(proposer.getQueueLength(), replica.pendingCalls.getRequestCount())
                    + verifyingCount
                >= MAX_QUEUED_CALLS;
    if ((isNewWork && isFull) || replica.pendingCalls.getCount() >= MAX_PENDING_CALLS) {
      return createOverloaded();
    }
    return null;
  }

  private Answer.Problem createOverloaded() {
    return Answer.Problem.createProblem(
        ProblemCode.OVERLOADED, "ledger=" + replica.id + " has a full queue");
  }

  private static Answer.Problem createUnavailable(String detail) {
    return Answer.Problem.createProblem(ProblemCode.UNAVAILABLE, detail);
  }

  /** Collects the submissions of the queued events into one batch of signature checks. */
  private void verifyLater(Submission submission) {
    if (submission.request().request().wallet().ledger() != replica.id) {
      submission
          .reply()
          .accept(
              Answer.Problem.createProblem(
                  ProblemCode.MALFORMED, "the request's wallet is not on ledger=" + replica.id));
      return;
    }
    // Retries pile up while a destination is frozen, and must not cost a signature check each.
    Request request = submission.request().request();
    Admission admission =
        Objects.requireNonNull(replica.head.findLedger()).checkRequest(request, context.chain());
    if (admission == Admission.DESTINATION_UNAVAILABLE
        && replica.head.getLog().getIndex().findRequest(RequestKey.createKey(request)) == null) {
      submission.reply().accept(PendingCalls.createProblem(request, admission));
      return;
    }
    verifyingCount++;
    unverified.add(submission);
    if (unverified.size() == 1) {
      context.host().scheduleTask(0, this::verifyBatch);
    }
  }

  private void verifyBatch() {
    List<Submission> batch = unverified;
    unverified = new ArrayList<>();
    context
        .host()
        .verifySignatures(
            batch.stream().map(submission -> submission.request().createCheck()).toList(),
            passed -> {
              verifyingCount -= batch.size();
              for (int index = 0; index < batch.size(); index++) {
                Answer answer =
                    passed.get(index)
                        ? submitRequest(batch.get(index))
                        : Answer.Problem.createProblem(
                            ProblemCode.BAD_SIGNATURE,
                            "the signature is not the wallet's, for this request on this network");
                if (answer != null) {
                  batch.get(index).reply().accept(answer);
                }
              }
            });
  }

  /** Returns the answer, or null if the call now waits for a certificate. */
  private @Nullable Answer submitRequest(Submission submission) {
    SignedRequest signed = submission.request();
    RequestKey key = RequestKey.createKey(signed.request());
    Location location = replica.head.getLog().getIndex().findRequest(key);
    Answer answer = findOutcome(location);
    if (answer == null) {
      answer = findRefusal(submission.escalate(), new Call.GetHead());
    }
    if (answer != null) {
      return answer;
    }
    EpochSession session = Objects.requireNonNull(replica.findLiveSession());
    if (location == null && session.proposer == null) {
      // Without the whole history a member cannot tell whether the operator rightly omits the id.
      if (replica.head.getLog().getState().backfillHeight() > 0) {
        return createUnavailable("this member is fetching the history of ledger=" + replica.id);
      }
      Admission admission =
          Objects.requireNonNull(replica.head.findLedger())
              .checkRequest(signed.request(), context.chain());
      if (admission != Admission.APPLIED) {
        return PendingCalls.createProblem(signed.request(), admission);
      }
      if (replica.escalations.isFull()) {
        return createOverloaded();
      }
      replica.escalations.addRequest(session.operator, signed);
    }
    replica.pendingCalls.awaitRequest(key, submission.reply());
    if (location == null && session.proposer != null) {
      session.proposer.addRequest(signed);
    }
    return null;
  }

  private void getOutcome(RequestKey key, Consumer<Answer> reply) {
    if (replica.head.getLog().getIndex().findRequest(key) != null) {
      replica.pendingCalls.awaitRequest(key, reply);
    } else {
      reply.accept(createNotFound("this node holds no result for id=" + key.id()));
    }
  }

  private void getCredit(Ledger ledger, Call.GetCredit get, Consumer<Answer> reply) {
    CreditKey key = new CreditKey(get.source(), get.channelSequence());
    if (key.sequence() < 1
        || (key.sequence() <= ledger.getInboundSequence(key.source())
            && replica.head.getLog().getIndex().findCredit(key) == null)) {
      reply.accept(createNotFound("channel message " + key.sequence() + " is no credit"));
      return;
    }
    replica.inbound.expectMessages(key.source(), key.sequence(), -1);
    replica.pendingCalls.awaitCredit(key, reply);
  }

  private Answer.Problem createNotFound(String detail) {
    return replica.head.getLog().getState().backfillHeight() > 0
        ? createUnavailable("this node is fetching the history of ledger=" + replica.id)
        : Answer.Problem.createProblem(ProblemCode.NOT_FOUND, detail);
  }

  private void readWallet(Ledger ledger, Call.Read read, Consumer<Answer> reply) {
    if (!requireWallet(ledger, read.wallet(), reply)) {
      return;
    }
    if (read.nonce() == null) {
      replica.pendingCalls.readAtHead(read, reply, null);
      return;
    }
    ReadNonce nonce = new ReadNonce(read.nonce());
    EpochSession session = Objects.requireNonNull(replica.findLiveSession());
    replica.pendingCalls.awaitNonce(nonce, read, reply);
    if (session.proposer != null) {
      session.proposer.addNonce(nonce);
    } else {
      replica.escalations.addNonce(session.operator, nonce);
    }
  }

  private boolean requireWallet(Ledger ledger, PublicKey wallet, Consumer<Answer> reply) {
    if (ledger.findWallet(wallet) == null) {
      reply.accept(
          Answer.Problem.createProblem(
              ProblemCode.NOT_FOUND, "the wallet is not open on ledger=" + replica.id));
      return false;
    }
    return true;
  }
}
