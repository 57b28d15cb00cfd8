package org.tarnwell.client;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.transport.Transport;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.verification.ProofVerifier;
import org.tarnwell.protocol.verification.VerificationException;
import org.tarnwell.protocol.wallet.Address;

/** Owns the directories, batchers and caches that all calls of one client share. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored")
final class LedgerCaller {
  private final ChainClient chain;
  private final Transport transport;
  private final ClientOptions options;
  private final Scheduler scheduler;
  private final Timing timing;
  private final ChainClock clock;
  private final NodeUrlPolicy urlPolicy;
  private final ProofVerifier proofs;
  private final MemberPoller memberPoller;
  private final LagDetector lagDetector = new LagDetector(this);
  private final Map<Integer, LedgerDirectory> directories = new ConcurrentHashMap<>();
  private final Map<Integer, CompletableFuture<Boolean>> clockRenewals = new ConcurrentHashMap<>();
  private final Map<String, NodeBatcher> directBatchers = new ConcurrentHashMap<>();

  /** Watches and escalations stay in flight for long, and must not space out payments. */
  private final Map<String, NodeBatcher> longPollBatchers = new ConcurrentHashMap<>();

  private final AtomicInteger directInFlightCount = new AtomicInteger();
  private final AtomicInteger longPollInFlightCount = new AtomicInteger();

  LedgerCaller(
      ChainClient chain,
      Transport transport,
      ClientOptions options,
      Scheduler scheduler,
      Timing timing,
      ChainClock clock,
      Verifier verifier,
      NodeUrlPolicy urlPolicy) {
    this.chain = chain;
    this.transport = transport;
    this.options = options;
    this.scheduler = scheduler;
    this.timing = timing;
    this.clock = clock;
    this.urlPolicy = urlPolicy;
    this.memberPoller = new MemberPoller(this, verifier);
    this.proofs =
        new ProofVerifier((ledger, epoch) -> getDirectory(ledger).findEpoch(epoch), verifier);
  }

  <T> CompletableFuture<T> startCall(
      int ledger,
      Call call,
      CredentialSource credentials,
      long deadlineNs,
      AnswerHandler<T> handler) {
    return new LedgerCallTask<>(this, getDirectory(ledger), call, credentials, deadlineNs, handler)
        .startCall();
  }

  CompletableFuture<QuorumProof.Certificate> getHead(int ledger, long deadlineNs) {
    return startCall(
        ledger,
        new Call.GetHead(),
        CredentialSource.NONE,
        deadlineNs,
        answer -> verifyHead(ledger, answer));
  }

  private QuorumProof.Certificate verifyHead(int ledger, Answer answer) {
    QuorumProof.Certificate certificate =
        AnswerHandler.requireType(Answer.Head.class, answer).certificate();
    proofs.verifyCertificate(ledger, certificate);
    recordCertificate(certificate);
    return certificate;
  }

  /**
   * Gives the clock a current height: the chain's, or the highest among the heads of a majority of
   * the members, who also answer while the chain is down. One node could replay an old head. Calls
   * share the renewal in flight, which has the timeout of an HTTP exchange.
   */
  CompletableFuture<Boolean> renewClock(int ledger) {
    CompletableFuture<Boolean> renewal = new CompletableFuture<>();
    CompletableFuture<Boolean> running = clockRenewals.putIfAbsent(ledger, renewal);
    if (running != null) {
      return running;
    }
    Scheduler.forwardResult(
        pollHeight(ledger, System.nanoTime() + timing.getExchangeTimeout().toNanos())
            .whenComplete((_, _) -> clockRenewals.remove(ledger)),
        renewal);
    return renewal;
  }

  /** Returns a vote that ends once a majority of the members has sent a verified head. */
  MemberVote createHeadVote(int ledger) {
    return new MemberVote(
        this,
        ledger,
        new Call.GetHead(),
        answer -> {
          try {
            verifyHead(ledger, answer);
            return true;
          } catch (VerificationException _) {
            return null;
          }
        });
  }

  private CompletableFuture<Boolean> pollHeight(int ledger, long deadlineNs) {
    MemberVote vote = createHeadVote(ledger);
    // A route that a node relays does not renew the clock.
    getDirectory(ledger)
        .refreshRoute()
        .thenRun(
            () -> {
              if (clock.isFresh(ledger)) {
                vote.setVerdict(false);
              }
            });
    return scheduler.runBlocking(
        () -> {
          if (vote.awaitVerdict(deadlineNs)) {
            clock.confirmHeaders(ledger);
          }
          return true;
        });
  }

  Answer.Outcome verifyOutcome(Address wallet, UUID id, Answer answer) {
    Answer.Outcome outcome = AnswerHandler.requireType(Answer.Outcome.class, answer);
    OutcomeChecks.verifyOutcome(proofs, wallet, id, outcome);
    recordCertificate(outcome.proof().header().certificate());
    return outcome;
  }

  /**
   * Has the current members confirm each of headers that only former members signed. Returns null
   * if there is none. The future fails with {@link VerificationException} for a refuted header, and
   * with a retryable {@link ClientException} if the members do not decide.
   */
  @Nullable CompletableFuture<?> confirmHeaders(List<HeaderProof> headers) {
    CompletableFuture<?> all = null;
    for (HeaderProof header : headers) {
      if (proofs.needsConfirmation(header)) {
        UpdateId update = header.getHeader().computeId();
        CompletableFuture<?> confirmation =
            memberPoller
                .confirmCommit(update)
                .thenAccept(
                    isCommitted -> {
                      if (!isCommitted) {
                        throw new VerificationException(
                            "the members of ledger=%d have committed another update at height=%d"
                                .formatted(update.ledger(), update.height()));
                      }
                    });
        all = all == null ? confirmation : CompletableFuture.allOf(all, confirmation);
      }
    }
    return all;
  }

  /** Addresses call to node, with its credential. */
  LedgerCall createCall(
      LedgerRoute route,
      LedgerRoute.Node node,
      boolean escalate,
      Call call,
      CredentialSource credentials) {
    long chainHeight =
        Math.max(clock.getVerifiedHeight(route.fact().ledger().id()), route.fact().chainHeight());
    return new LedgerCall(
        route.fact().ledger().id(),
        escalate,
        call,
        credentials.findCredential(
            node.id(), lagDetector.limitCredentialHeight(route.fact().ledger().id(), chainHeight)));
  }

  /**
   * Takes note of a verified certificate. Former members have nothing to lose, and set no clock.
   */
  void recordCertificate(QuorumProof.Certificate certificate) {
    Header header = certificate.header();
    LedgerDirectory directory = getDirectory(header.ledger());
    EpochRecord epoch = directory.findEpoch(header.epoch());
    if (epoch != null && epoch.end() == null) {
      clock.observeHeader(header.ledger(), header.chainHeight());
      lagDetector.observeHeader(header);
    }
    directory.recordCertificate(certificate);
  }

  void sendAttempt(String nodeUrl, NodeBatcher.Attempt attempt) {
    boolean isLongPoll = attempt.call().escalate() || attempt.call().call().isWatch();
    Map<String, NodeBatcher> batchers = isLongPoll ? longPollBatchers : directBatchers;
    AtomicInteger inFlightCount = isLongPoll ? longPollInFlightCount : directInFlightCount;
    NodeBatcher batcher = batchers.get(nodeUrl);
    try {
      if (batcher == null) {
        batcher =
            batchers.computeIfAbsent(
                nodeUrl,
                url ->
                    new NodeBatcher(
                        url, urlPolicy, transport, options, scheduler, timing, inFlightCount));
      }
    } catch (IllegalArgumentException exception) {
      attempt
          .receiver()
          .accept(
              Answer.Problem.createProblem(
                  ProblemCode.UNAVAILABLE, "invalid apiUrl: " + exception.getMessage()));
      return;
    }
    batcher.enqueueAttempt(attempt);
  }

  LedgerDirectory getDirectory(int ledger) {
    LedgerDirectory directory = directories.get(ledger);
    return directory != null
        ? directory
        : directories.computeIfAbsent(
            ledger, id -> new LedgerDirectory(id, chain, scheduler, timing, urlPolicy));
  }

  MemberPoller getMemberPoller() {
    return memberPoller;
  }

  LagDetector getLagDetector() {
    return lagDetector;
  }

  ChainClient getChain() {
    return chain;
  }

  ChainClock getClock() {
    return clock;
  }

  ProofVerifier getProofs() {
    return proofs;
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  Timing getTiming() {
    return timing;
  }

  CallListener getListener() {
    return options.listener();
  }
}
