package org.tarnwell.lab.simulator.traffic;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.invariant.Invariants;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.verification.AbsenceBound;
import org.tarnwell.protocol.verification.GrantChecks;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.verification.PageChecks;
import org.tarnwell.protocol.verification.ProofVerifier;
import org.tarnwell.protocol.verification.StatementTally;
import org.tarnwell.protocol.verification.VerificationException;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * Wallets that trust only the chain. They pass each answer that they accept to the invariant
 * checkers, and report an honest node whose answer does not verify.
 */
public final class SimulatedWallets {
  static final long MAX_FEE = 10;

  private final World world;
  private final FaultModel model;
  private final Invariants invariants;
  private final SimulatedAccounts accounts;
  private final WalletCalls calls;
  private final ProofVerifier proofs;
  private final Map<Address, Signer> signers = new HashMap<>();
  private @Nullable SimulatedSession session;
  private Consumer<SimulatedRequest> requestListener = _ -> {};

  public SimulatedWallets(
      World world, FaultModel model, Invariants invariants, SimulatedAccounts accounts) {
    this.world = world;
    this.model = model;
    this.invariants = invariants;
    this.accounts = accounts;
    calls = new WalletCalls(world, model, invariants.getProgress());
    proofs =
        new ProofVerifier(
            (ledger, epoch) -> world.getChain().getReader().findEpoch(ledger, epoch),
            world.getVerifier());
  }

  /** Returns a genesis wallet; an index of WALLETS_PER_LEDGER or more is not open. */
  public Address getAddress(int ledger, int index) {
    Signer signer = world.createWalletSigner(ledger, index);
    Address address = new Address(ledger, signer.getPublicKey());
    signers.put(address, signer);
    return address;
  }

  /** Makes the wallets delegate their transfers to one session. */
  public void enableSession() {
    session = createSession(0, Long.MAX_VALUE);
  }

  SimulatedSession createSession(int index, long expiry) {
    return new SimulatedSession(world.createWalletSigner(-2, index), expiry);
  }

  public boolean hasSession() {
    return session != null;
  }

  SimulatedSession getSession() {
    return Objects.requireNonNull(session);
  }

  /** Ends every call without an answer, as after a loss of commits that it may depend on. */
  public void abandonCalls() {
    calls.abandonCalls();
    invariants.getTransferDeadline().removeUndebitedTransfers();
  }

  void setRequestListener(Consumer<SimulatedRequest> listener) {
    requestListener = listener;
  }

  public @Nullable String findPendingCall() {
    return calls.findPendingCall();
  }

  public SimulatedRequest sendPayment(Address sender, Address recipient, long amount) {
    return sendPayment(sender, recipient, amount, Limits.MAX_EXPIRY_BLOCKS / 2);
  }

  public SimulatedRequest sendPayment(
      Address sender, Address recipient, long amount, int expiryBlocks) {
    return submitRequest(
        signRequest(sender, new Action.Transfer(recipient, amount, MAX_FEE, ""), expiryBlocks));
  }

  /** Pays each recipient under one signature. */
  void sendBatch(Address sender, List<Address> recipients, long amount) {
    long expiry = world.getChain().getHeight() + Limits.MAX_EXPIRY_BLOCKS / 2;
    List<Request> requests =
        recipients.stream()
            .map(
                recipient ->
                    new Request(
                        sender,
                        createId(),
                        expiry,
                        new Action.Transfer(recipient, amount, MAX_FEE, "")))
            .toList();
    signRequests(sender, requests).forEach(this::submitRequest);
  }

  private List<SignedRequest> signRequests(Address wallet, List<Request> requests) {
    return signWithKey(Objects.requireNonNull(signers.get(wallet)), requests);
  }

  List<SignedRequest> signWithKey(Signer key, List<Request> requests) {
    return session == null
        ? SignedRequest.signRequests(key, requests)
        : session.signRequests(key, requests);
  }

  /** Signs a MultiTransfer with a row of amount for each recipient. Its ids are of version 7. */
  public SignedRequest signMultiTransfer(
      Address sender, List<Address> recipients, long amount, boolean isAtomic) {
    List<Action.Row> rows =
        recipients.stream()
            .map(recipient -> new Action.Row(createDatedId(), recipient, amount, ""))
            .toList();
    return signRequest(
        sender,
        createDatedId(),
        new Action.MultiTransfer(rows, MAX_FEE, createId(), isAtomic),
        Limits.MAX_EXPIRY_BLOCKS / 2);
  }

  boolean hasEntries(Address wallet) {
    return !invariants.getLinearHistory().listEntries(wallet).isEmpty();
  }

  public SimulatedRequest withdrawFunds(Address wallet, long amount) {
    return submitRequest(
        signRequest(
            wallet,
            new Action.Withdraw(accounts.getPayoutAccount(), amount),
            Limits.MAX_EXPIRY_BLOCKS / 2));
  }

  public SignedRequest signRequest(Address wallet, Action action, int expiryBlocks) {
    return signRequest(wallet, createId(), action, expiryBlocks);
  }

  public SignedRequest signRequest(Address wallet, UUID id, Action action, int expiryBlocks) {
    Request request = new Request(wallet, id, world.getChain().getHeight() + expiryBlocks, action);
    return signRequests(wallet, List.of(request)).getFirst();
  }

  /** Sends signedRequest until its outcome is proven. It may have been sent before. */
  public SimulatedRequest submitRequest(SignedRequest signedRequest) {
    SimulatedRequest pending = new SimulatedRequest(signedRequest, world.getLoop());
    requestListener.accept(pending);
    invariants.recordSubmission(signedRequest.request());
    sendRequest(pending);
    return pending;
  }

  /** Sends a request that the ledger may refuse without a result, until any node answers. */
  void submitOnce(SignedRequest signed) {
    calls.startCall(signed.request().wallet().ledger(), new Call.Submit(signed), (_, _) -> true);
  }

  void readGrants(Address wallet) {
    Call.Read read = new Call.Read(wallet.key(), createId(), Call.Read.LATEST, 0, true);
    calls.startCall(
        wallet.ledger(),
        read,
        (node, answer) ->
            answer instanceof Answer.GrantsPage all
                && acceptAnswer(
                    node,
                    all.page().header(),
                    () -> GrantChecks.verifyGrants(proofs, wallet.ledger(), read, all)));
  }

  /** Reads the whole history in pages of pageSize, and passes it on with the last page's header. */
  public void readHistory(
      Address wallet, int pageSize, BiConsumer<List<Result.WalletEntry>, Header> consumer) {
    readPages(wallet, pageSize, new ArrayList<>(), consumer);
  }

  /** Appends to entries what the wallet receives, until there are entryCount of them. */
  public void followHistory(Address wallet, int entryCount, List<Result.WalletEntry> entries) {
    Call.Watch watch = new Call.Watch(wallet.key(), entries.size());
    calls.startCall(
        wallet.ledger(),
        watch,
        (node, answer) -> {
          if (!(answer instanceof Answer.WalletPage page)
              || !acceptAnswer(
                  node,
                  page.header(),
                  () -> PageChecks.verifyWatch(proofs, wallet.ledger(), watch, page))) {
            return false;
          }
          invariants.getLinearHistory().checkPage(wallet, entries.size(), page);
          entries.addAll(page.entries());
          if (entries.size() < entryCount) {
            followHistory(wallet, entryCount, entries);
          }
          return true;
        });
  }

  /** Requires node to serve the wallet's first entry from its own disk, if there is one by now. */
  public void checkOldestEntry(int node, Address wallet) {
    Call.Read read = new Call.Read(wallet.key(), null, 0, 1);
    world
        .getNode(node)
        .receiveCall(
            new LedgerCall(wallet.ledger(), true, read),
            answer -> {
              if (!(answer instanceof Answer.WalletPage page)) {
                throw new InvariantViolation(
                    "NewcomersGetTheWholeHistory",
                    "node=%d answered a read of wallet=%s on ledger=%d with %s",
                    node,
                    wallet,
                    wallet.ledger(),
                    answer);
              }
              acceptAnswer(
                  node,
                  page.header(),
                  () -> PageChecks.verifyRead(proofs, wallet.ledger(), read, page));
              invariants.getLinearHistory().checkPage(wallet, 0, page);
            });
  }

  public void readBalance(Address wallet) {
    readPage(wallet, Call.Read.LATEST, world.getRandom().nextInt(3), _ -> {});
  }

  private void sendRequest(SimulatedRequest pending) {
    Request request = pending.getRequest();
    calls.startCall(
        request.wallet().ledger(),
        new Call.Submit(pending.getSignedRequest()),
        (node, answer) -> {
          if (answer instanceof Answer.Problem problem && problem.code() == ProblemCode.EXPIRED) {
            proveExpiry(pending);
            return true;
          }
          if (!(answer instanceof Answer.Outcome outcome)
              || !acceptAnswer(
                  node,
                  outcome.proof().header(),
                  () ->
                      OutcomeChecks.verifyOutcome(
                          proofs, request.wallet(), request.id(), outcome))) {
            return false;
          }
          invariants.getNoSilentLoss().checkOutcome(request, outcome.proof().result());
          handleOutcome(pending, outcome);
          return true;
        });
  }

  private void handleOutcome(SimulatedRequest pending, Answer.Outcome outcome) {
    if (outcome.proof().result() instanceof Result.RowOutcomes rows) {
      pending.setState(SimulatedRequest.State.COMPLETED);
      // Each row has the outcome of a transfer, which a repeat as a transfer must return.
      Signer signer = Objects.requireNonNull(signers.get(rows.request().wallet()));
      Request row = rows.request().listRowRequests().getLast();
      submitRequest(SignedRequest.signRequest(signer, row));
    } else if (outcome.proof().result() instanceof Result.GrantOutcome) {
      pending.setState(SimulatedRequest.State.COMPLETED);
    } else if (!(outcome.proof().result() instanceof Result.Posting entry)) {
      pending.setState(SimulatedRequest.State.REJECTED);
    } else if (entry.type() == EntryType.WITHDRAWAL) {
      // The ledger's nodes must bring the payout to the chain, so the wallet does nothing more.
      pending.setState(SimulatedRequest.State.COMPLETED);
    } else if (entry.channelSequence() != 0) {
      awaitCredit(pending, entry, outcome.proof());
    } else {
      pending.setState(SimulatedRequest.State.COMPLETED);
    }
  }

  private void awaitCredit(SimulatedRequest pending, Result.Posting debit, ResultProof debitProof) {
    int source = pending.getRequest().wallet().ledger();
    calls.startCall(
        Objects.requireNonNull(debit.counterparty()).ledger(),
        new Call.GetCredit(source, debit.channelSequence()),
        (node, answer) -> {
          if (!(answer instanceof Answer.Outcome outcome)
              || !acceptAnswer(
                  node,
                  outcome.proof().header(),
                  () -> OutcomeChecks.verifyDecision(proofs, debitProof, outcome.proof()))) {
            return false;
          }
          boolean refused = outcome.proof().result() instanceof Result.Refusal;
          pending.setState(
              refused ? SimulatedRequest.State.REFUNDED : SimulatedRequest.State.COMPLETED);
          return true;
        });
  }

  /** An EXPIRED answer proves nothing; a majority's statements from past the expiry do. */
  private void proveExpiry(SimulatedRequest pending) {
    Request request = pending.getRequest();
    int ledger = request.wallet().ledger();
    Map<Integer, StatementTally> talliesByEpoch = new HashMap<>();
    int[] answerCount = {0};
    calls.startCall(
        ledger,
        new Call.GetAbsence(request.wallet().key(), List.of(request.id())),
        (node, answer) -> {
          EpochRecord epoch = world.getChain().getCurrentEpoch(ledger);
          if (!(answer instanceof Answer.SignedStatement statement)
              || epoch.findSeat(node) == null) {
            return false;
          }
          StatementTally tally =
              talliesByEpoch.computeIfAbsent(
                  epoch.epoch(), _ -> new StatementTally(epoch, world.getVerifier()));
          tally.addAnswer(statement);
          if (tally.isAbsent(
              request.wallet(), request.id(), AbsenceBound.createForExpiry(request))) {
            invariants.getNoSilentLoss().checkExpired(request);
            pending.setState(SimulatedRequest.State.EXPIRED);
            world.logEvent("request_expired", "id=" + request.id());
            return true;
          }
          if (++answerCount[0] < 2 * epoch.members().size()) {
            return false;
          }
          sendRequest(pending);
          return true;
        });
  }

  private void readPages(
      Address wallet,
      int pageSize,
      List<Result.WalletEntry> entries,
      BiConsumer<List<Result.WalletEntry>, Header> consumer) {
    // The pages grow, so that the number of reads stays small for a long history.
    readPage(
        wallet,
        entries.size(),
        Math.clamp(entries.size() / 2, pageSize, Limits.MAX_HISTORY_PAGE_ENTRIES),
        page -> {
          entries.addAll(page.entries());
          if (entries.size() < page.state().sequence()) {
            readPages(wallet, pageSize, entries, consumer);
          } else if (entries.equals(
              invariants.getLinearHistory().listEntries(wallet).subList(0, entries.size()))) {
            consumer.accept(entries, page.header().getHeader());
          } else {
            throw new InvariantViolation(
                "LinearHistory", "the pages of wallet=%s have a gap or an overlap", wallet);
          }
        });
  }

  private void readPage(
      Address wallet, long after, int limit, Consumer<Answer.WalletPage> consumer) {
    long minimumSequence = invariants.getLinearHistory().listEntries(wallet).size();
    Call.Read read = new Call.Read(wallet.key(), createId(), after, limit);
    calls.startCall(
        wallet.ledger(),
        read,
        (node, answer) -> {
          // With a Byzantine minority, one honest denial is the majority that the SDKs believe.
          if (answer instanceof Answer.Problem problem
              && problem.code() == ProblemCode.NOT_FOUND
              && !model.isByzantine(node)) {
            throw new InvariantViolation(
                "HonestAnswersVerify", "node=%d denied the open wallet=%s", node, wallet);
          }
          if (!(answer instanceof Answer.WalletPage page)
              || !acceptAnswer(
                  node,
                  page.header(),
                  () -> PageChecks.verifyRead(proofs, wallet.ledger(), read, page))) {
            return false;
          }
          invariants.getLinearHistory().checkPage(wallet, minimumSequence, page);
          consumer.accept(page);
          return true;
        });
  }

  private boolean acceptAnswer(int node, HeaderProof header, Runnable verification) {
    try {
      verification.run();
    } catch (VerificationException exception) {
      if (!model.isByzantine(node)) {
        throw new InvariantViolation(
            "HonestAnswersVerify", "node=%d: %s", node, String.valueOf(exception.getMessage()));
      }
      return false;
    }
    invariants.getDurability().checkAcknowledged(header);
    return true;
  }

  /** Returns a version 7 id with the current time, as the SDKs choose. */
  public UUID createDatedId() {
    return new UUID(
        (world.getEpochMillis() << 16) | 0x7000,
        (world.getRandom().nextLong() >>> 2) | Long.MIN_VALUE);
  }

  /** Returns a version 4 id, which has no date and so needs the history. */
  private UUID createId() {
    return new UUID(
        (world.getRandom().nextLong() & ~0xf000) | 0x4000, world.getRandom().nextLong());
  }
}
