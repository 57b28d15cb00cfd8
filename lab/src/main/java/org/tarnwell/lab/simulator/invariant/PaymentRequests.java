package org.tarnwell.lab.simulator.invariant;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestTerms;

/** A payment request is credited at most once, and only before its expiry. */
final class PaymentRequests implements CommittedUpdateListener {
  private record PaymentKey(@Nullable Address payer, UUID id) {}

  private final Map<PaymentKey, Action.Transfer> transfers = new HashMap<>();
  private final Map<PaymentKey, Long> creditTimesMillis = new HashMap<>();
  private final Set<UUID> paidRequestIds = new HashSet<>();

  @Override
  public void onCommitted(Update update, List<Result> results) {
    for (Entry entry : update.body().entries()) {
      if (entry instanceof Entry.Submission submission) {
        Request request = submission.request().request();
        if (request.action() instanceof Action.Transfer transfer && transfer.terms() != null) {
          transfers.put(new PaymentKey(request.wallet(), request.id()), transfer);
        }
      }
    }
    for (Result result : results) {
      if (result instanceof Result.WalletEntry credit && credit.type() == EntryType.CREDIT) {
        PaymentKey key = new PaymentKey(credit.counterparty(), credit.id());
        Action.Transfer transfer = transfers.get(key);
        if (transfer != null) {
          // A repair repeats a void credit, possibly after the expiry.
          checkPayment(
              transfer, creditTimesMillis.computeIfAbsent(key, _ -> update.header().timeMillis()));
        }
      }
    }
  }

  @Override
  public void onVoided(Update update, List<Result> results) {
    for (Result result : results) {
      if (result instanceof Result.RequestPayment payment) {
        paidRequestIds.remove(payment.requestId());
      }
    }
  }

  private void checkPayment(Action.Transfer transfer, long timeMillis) {
    RequestTerms terms = Objects.requireNonNull(transfer.terms());
    UUID requestId =
        terms.computeRequestId(transfer.recipient(), transfer.amount(), transfer.memo());
    if (!paidRequestIds.add(requestId) || timeMillis >= terms.expires() * 1000) {
      throw new InvariantViolation(
          "RequestsArePaidOnce",
          "transfer=%s paid its request again or late, at timeMillis=%d",
          transfer,
          timeMillis);
    }
  }
}
