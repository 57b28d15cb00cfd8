package org.tarnwell.client;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Precondition;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * Sends a reviewed batch's open rows as its next parts. Each part is computed from all parts before
 * it, and the ledger applies one request per id, so any signature may be abandoned. Its methods
 * block a virtual thread.
 */
final class PartSender {
  /**
   * What one run needs to sign.
   *
   * @param checkFee throws if the ledger's fee exceeds maxFee
   * @param isAtomic whether all open rows go into one atomic part
   * @param batchId see {@link BatchIds#formatStoredId}
   */
  record Payer(
      WalletReader wallet,
      Signer signer,
      RequestSender sender,
      long maxFee,
      LongConsumer checkFee,
      boolean isAtomic,
      String batchId) {}

  /** Repeats the review for the debits since the last one, and throws to stop the run. */
  interface Reviewer {
    void reviewNewDebits() throws InterruptedException;
  }

  /** Bounds the memory of their proofs. */
  private static final int MAX_PENDING_FAILURES = 8192;

  private final NetworkClient client;
  private final Payer payer;
  private final UUID batchUuid;
  private final BatchPlan plan;
  private final BatchReader reader;

  /** Null for a split, which has no review and no counterpart in a client without parts. */
  private final @Nullable Reviewer reviewer;

  private final UUID nonce = UUID.randomUUID();
  private final Set<Integer> deferredLedgers = new HashSet<>();

  /** Without the part's claim. */
  private int maxRowCount = Limits.MAX_TRANSFER_ROWS - 1;

  /**
   * The last epoch that may execute a part that skips a used slot. A declared base can void that
   * slot, and a repeat then pays a row there that the part pays in a later one.
   */
  private int lastEpoch;

  private boolean separatesLedgers;
  private boolean isConflictRefuted;
  private boolean hasSubmittedPart;

  PartSender(
      NetworkClient client,
      Payer payer,
      UUID batchUuid,
      BatchPlan plan,
      BatchReader reader,
      @Nullable Reviewer reviewer) {
    this.reviewer = reviewer;
    this.client = client;
    this.payer = payer;
    this.batchUuid = batchUuid;
    this.plan = plan;
    this.reader = reader;
    lastEpoch = reader.getFirstView().header().epoch();
  }

  /** Gives every open row a result, or throws. */
  void sendParts() throws InterruptedException {
    reader.startSending();
    try {
      while (plan.hasOpenRows() && reviewOpenRows()) {
        requireNoConflict();
        sendNextPart();
        if (reader.countPendingFailures() > MAX_PENDING_FAILURES) {
          reader.reportFailures();
        }
      }
    } catch (ClientException exception) {
      // Once a part is submitted, the caller needs the results, which an exception would discard.
      // But a repeat of conflicting rows would be refused, so they are not merely unknown.
      if (!hasSubmittedPart || exception.getCode() == ProblemCode.CONFLICT) {
        reader.reportFailures();
        throw exception;
      }
      closeAsUnknown(_ -> true, exception);
    }
    reader.reportFailures();
  }

  /** Returns whether rows are still open. After the first part, a refusal ends them as unknown. */
  private boolean reviewOpenRows() throws InterruptedException {
    try {
      if (reviewer != null) {
        reviewer.reviewNewDebits();
      }
    } catch (RuntimeException refusal) {
      if (!hasSubmittedPart) {
        reader.reportFailures();
        throw refusal;
      }
      closeAsUnknown(_ -> true, refusal);
    }
    return plan.hasOpenRows();
  }

  private void requireNoConflict() throws InterruptedException {
    reader.getClaims().requireNoConflict();
    Payment unmatched = reader.findNewUnmatchedPayment();
    if (unmatched != null) {
      throw new ClientException(
          ProblemCode.CONFLICT,
          "another run of this batch has sent amount=%d with memo='%s' to %s, and no row has that payment"
              .formatted(unmatched.amount(), unmatched.memo(), unmatched.recipient()));
    }
  }

  private void sendNextPart() throws InterruptedException {
    int ledger =
        plan.listOpenLedgers()
            .filter(candidate -> !deferredLedgers.contains(candidate))
            .findFirst()
            .orElse(plan.listOpenLedgers().findFirst().orElseThrow());
    boolean isDeferred = deferredLedgers.contains(ledger);
    IntPredicate isSelected = candidate -> !separatesLedgers || candidate == ledger;
    List<Action.Row> rows =
        plan.planPart(payer.isAtomic ? Limits.MAX_TRANSFER_ROWS : maxRowCount, isSelected);

    // A problem proves nothing. So one ends the call only if the next attempt then differs, or no
    // longer ends at that problem.
    Set<ProblemCode> finalCodes = EnumSet.noneOf(ProblemCode.class);
    if (!isDeferred && !payer.isAtomic) {
      finalCodes.add(ProblemCode.DESTINATION_UNAVAILABLE);
    }
    if (!isConflictRefuted) {
      finalCodes.add(ProblemCode.CONFLICT);
    }
    if (rows.size() > 1 && !payer.isAtomic) {
      finalCodes.add(ProblemCode.TOO_LARGE);
    }
    Precondition precondition =
        plan.skipsUsedSlot(rows) ? new Precondition(lastEpoch, List.of()) : null;
    ResultProof outcome;
    try {
      outcome = submitPart(rows, precondition, finalCodes);
    } catch (ClientException exception) {
      switch (exception.getCode()) {
        case TOO_LARGE -> maxRowCount = rows.size() / 2;
        case CONFLICT -> {
          reader.getClaims().requireNoConflict();
          isConflictRefuted = !findConflict(rows);
        }
        case DESTINATION_UNAVAILABLE -> {
          if (separatesLedgers) {
            deferredLedgers.add(ledger);
          }
          separatesLedgers = true;
        }
        default -> {
          if (!isDeferred || exception.getCode() != ProblemCode.TIMEOUT) {
            throw exception;
          }
          closeAsUnknown(isSelected, exception);
        }
      }
      return;
    }
    isConflictRefuted = false;
    addOutcome(outcome);
    if (precondition != null) {
      adoptEpoch(outcome.header().getHeader());
    }
  }

  /** Continues in header's epoch, or throws if a declared base may have voided the run's reads. */
  private void adoptEpoch(Header header) throws InterruptedException {
    if (header.epoch() <= lastEpoch) {
      return;
    }
    if (client.getGapScanner().mayHaveGaps(header.ledger(), header.chainHeight())) {
      throw new ClientException(
          ProblemCode.UNAVAILABLE, "the ledger has started a new epoch; repeat the batch");
    }
    lastEpoch = header.epoch();
  }

  /** Returns whether an id of a part that the leader has refused is used. */
  private boolean findConflict(List<Action.Row> rows) throws InterruptedException {
    reader.rereadSlots(rows.stream().map(Action.Row::recipient));
    return reader.readClaims() || rows.stream().anyMatch(row -> plan.isUsed(row.id()));
  }

  /** Returns the outcome of the next part's id, which may be that of any run's request. */
  private ResultProof submitPart(
      List<Action.Row> rows, @Nullable Precondition precondition, Set<ProblemCode> finalCodes)
      throws InterruptedException {
    WalletReader wallet = payer.wallet;
    long deadlineNs = client.computeDeadlineNs();
    for (Action.Row row : rows) {
      if (DerivedIds.needsMarker(row.id())) {
        commitMarker(row.id(), deadlineNs);
      }
    }
    UUID id = RequestIds.derivePartId(batchUuid, reader.getPartCount());
    List<Action.Row> claimedRows = new ArrayList<>(rows);
    // A claim is a rejected row, which would reject an atomic part.
    if (!payer.isAtomic) {
      claimedRows.add(reader.getClaims().createClaimRow(wallet.address(), nonce));
    }
    Action part =
        new Action.MultiTransfer(claimedRows, payer.maxFee, nonce, payer.isAtomic, payer.batchId);
    while (true) {
      long expiry =
          Scheduler.awaitResult(client.chooseExpiry(wallet.address().ledger(), deadlineNs));
      if (payer.isAtomic && reviewer != null) {
        commitClaim(expiry, deadlineNs);
      }
      SignedRequest signed =
          SignedRequest.signRequest(
              payer.signer,
              new Request(wallet.address(), id, expiry, part, null, null, precondition));
      hasSubmittedPart = true;
      CompletableFuture<Optional<Answer.Outcome>> outcome =
          client.getRequestTracker().submitRequest(wallet, signed, finalCodes, deadlineNs);
      reader.getWindow().awaitCompletion(outcome);
      Optional<Answer.Outcome> saved = Scheduler.awaitResult(outcome);
      if (saved.isPresent()) {
        return saved.get().proof();
      }
    }
  }

  /** Announces an atomic part, which cannot hold a claim, to the clients without parts. */
  private void commitClaim(long expiry, long deadlineNs) throws InterruptedException {
    LegacyClaims claims = reader.getClaims();
    Address address = payer.wallet.address();
    while (true) {
      Action.Row row = claims.createClaimRow(address, nonce);
      Action claim = new Action.Transfer(row.recipient(), row.amount(), payer.maxFee, row.memo());
      Request request = new Request(address, row.id(), expiry, claim);
      SignedRequest signed = SignedRequest.signRequest(payer.signer, request);
      Optional<Answer.Outcome> record =
          Scheduler.awaitResult(
              client.getRequestTracker().submitRequest(payer.wallet, signed, Set.of(), deadlineNs));
      if (record.isEmpty()) {
        return; // The part has the same expiry, so it cannot apply either.
      }
      claims.addRecord(record.get().proof());
      claims.requireNoConflict();
      if (request.equals(record.get().proof().result().findRequest())) {
        return;
      }
    }
  }

  private void commitMarker(UUID rowId, long deadlineNs) throws InterruptedException {
    RequestResult marker =
        Scheduler.awaitResult(
            payer.sender.sendIfAbsent(
                DerivedIds.deriveMarkerId(rowId), new Action.Cancel(), deadlineNs));
    if (marker.outcome() == null) {
      throw new ClientException(ProblemCode.TIMEOUT, marker.detail());
    }
  }

  private void addOutcome(ResultProof outcome) throws InterruptedException {
    Result part = outcome.result();
    reader.addPart(part, !(part instanceof Result.RowOutcomes applied && isOwn(applied.request())));
    if (part instanceof Result.Rejection rejection && isOwn(rejection.request())) {
      // The reason concerns the payer, such as its balance, so it holds for the later parts too.
      closeRows(
          _ -> true,
          new RequestResult(rejection.request().id(), Status.REJECTED, outcome, null, ""));
    }
  }

  private boolean isOwn(Request request) {
    return request.action() instanceof Action.MultiTransfer part && part.nonce().equals(nonce);
  }

  private void closeAsUnknown(IntPredicate isSelected, RuntimeException cause) {
    closeRows(isSelected, RequestResult.createUnknown(batchUuid, "" + cause.getMessage()));
  }

  private void closeRows(IntPredicate isSelected, RequestResult result) {
    plan.closeRows(isSelected).forEach(rowIndex -> reader.reportRow(rowIndex, result));
  }
}
