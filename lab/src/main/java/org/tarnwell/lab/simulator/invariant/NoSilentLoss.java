package org.tarnwell.lab.simulator.invariant;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;

/**
 * P5, as far as it is safety: a request has at most one result, only if its wallet signed it and
 * only before its expiry, and what the sender learns is that result. {@code Simulation} checks that
 * every sender does learn it.
 */
public final class NoSilentLoss implements CommittedUpdateListener {
  private static final String NAME = "NoSilentLoss";

  private record RequestKey(Address wallet, UUID id) {}

  private final Verifier verifier;
  private final Set<RequestKey> committedRequests = new HashSet<>();
  private final Set<RequestKey> expiredRequests = new HashSet<>();
  private final Map<RequestKey, Result> results = new HashMap<>();

  public NoSilentLoss(Verifier verifier) {
    this.verifier = verifier;
  }

  @Override
  public void onCommitted(Update update, List<Result> committedResults) {
    int ledger = update.header().ledger();
    for (Entry entry : update.body().entries()) {
      if (entry instanceof Entry.Submission submission) {
        Request request = submission.request().request();
        RequestKey key = new RequestKey(request.wallet(), request.id());
        if (!submission.request().verifySignatures(verifier)) {
          throw new InvariantViolation(
              NAME, "request=%s was committed without its wallet's signature", request);
        }
        if (!committedRequests.add(key)
            || expiredRequests.contains(key)
            || update.header().chainHeight() > request.expiry()) {
          throw new InvariantViolation(
              NAME,
              "request=%s was committed twice or after its expiry, at chainHeight=%d",
              request,
              update.header().chainHeight());
        }
      }
    }
    for (Result result : committedResults) {
      RequestKey key = findRequestKey(ledger, result);
      if (key != null) {
        addResult(key, result);
      }
      if (result instanceof Result.RowOutcomes outcomes) {
        checkRows(outcomes);
      }
    }
  }

  @Override
  public void onVoided(Update update, List<Result> voidResults) {
    for (Result result : voidResults) {
      RequestKey key = findRequestKey(update.header().ledger(), result);
      if (key != null) {
        committedRequests.remove(key);
        results.remove(key);
      }
    }
  }

  private static @Nullable RequestKey findRequestKey(int ledger, Result result) {
    Request request = result.findRequest();
    if (request != null) {
      return new RequestKey(request.wallet(), request.id());
    }
    return result instanceof Result.WalletEntry entry && entry.type().isRequestOutcome()
        ? new RequestKey(new Address(ledger, entry.wallet()), entry.id())
        : null;
  }

  private void addResult(RequestKey key, Result result) {
    Result earlier = results.put(key, result);
    if (earlier != null) {
      throw new InvariantViolation(NAME, "%s has result=%s after result=%s", key, result, earlier);
    }
  }

  /** Each row has the outcome that outcomes states, and an atomic request has no rejected row. */
  private void checkRows(Result.RowOutcomes outcomes) {
    boolean isAtomic = ((Action.MultiTransfer) outcomes.request().action()).isAtomic();
    List<Request> rows = outcomes.request().listRowRequests();
    for (int index = 0; index < rows.size(); index++) {
      Request row = rows.get(index);
      Result result = results.get(new RequestKey(row.wallet(), row.id()));
      Result.RowOutcome actual =
          switch (result) {
            case Result.Rejection rejection when !isAtomic ->
                new Result.RowOutcome(rejection.reason(), 0);
            case Result.WalletEntry debit -> new Result.RowOutcome(null, debit.channelSequence());
            case null, default -> null;
          };
      if (result == null
          || !outcomes.rows().get(index).equals(actual)
          || !OutcomeChecks.hasSameContent(row, result)) {
        throw new InvariantViolation(
            NAME, "row=%s of %s has result=%s", row, outcomes, String.valueOf(result));
      }
    }
  }

  boolean hasResult(Request request) {
    return results.containsKey(new RequestKey(request.wallet(), request.id()));
  }

  /** Checks the result that the sender of request has accepted. */
  public void checkOutcome(Request request, Result accepted) {
    Result committed = results.get(new RequestKey(request.wallet(), request.id()));
    if (committed == null || !accepted.computeHash().equals(committed.computeHash())) {
      throw new InvariantViolation(
          NAME,
          "request=%s was answered with result=%s, expected %s",
          request,
          accepted,
          String.valueOf(committed));
    }
  }

  /** Checks the sender's conclusion that request has expired without moving value. */
  public void checkExpired(Request request) {
    RequestKey key = new RequestKey(request.wallet(), request.id());
    Result result = results.get(key);
    if (result != null && !(result instanceof Result.Rejection)) {
      throw new InvariantViolation(
          NAME, "request=%s was proven expired, but has result=%s", request, result);
    }
    expiredRequests.add(key);
  }
}
