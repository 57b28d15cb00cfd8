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
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestTerms;

/**
 * A payment request is credited at most once, and only before its expiry. A void update may have
 * credited a payment that was in flight at a declared base, so that one counts from its debit.
 */
final class PaymentRequests implements CommittedUpdateListener, SimulationObserver {
  private record PaymentKey(@Nullable Address payer, UUID id) {}

  private final Map<PaymentKey, Action.Transfer> transfers = new HashMap<>();
  private final Map<PaymentKey, Long> creditTimesMillis = new HashMap<>();
  private final Set<UUID> paidRequestIds = new HashSet<>();
  private final Map<PaymentKey, Header> debitHeaders = new HashMap<>();

  /** By request id, the payment that was in flight at a declared base and has paid it since. */
  private final Map<UUID, PaymentKey> racingPayments = new HashMap<>();

  /** By ledger, the height of the last block with a declared base that may have voided commits. */
  private final Map<Integer, Long> declarationHeights = new HashMap<>();

  @Override
  public void onBlock(Block block) {
    block.vaultEvents().stream()
        .filter(event -> event.kind() == VaultEvent.Kind.BASE_DECLARED && !event.hasSurvivors())
        .forEach(event -> declarationHeights.put(event.ledger(), block.height()));
  }

  @Override
  public void onCommitted(Update update, List<Result> results) {
    for (Entry entry : update.body().entries()) {
      if (entry instanceof Entry.Submission submission) {
        Request request = submission.request().request();
        if (request.action() instanceof Action.Transfer transfer && transfer.terms() != null) {
          PaymentKey key = new PaymentKey(request.wallet(), request.id());
          transfers.put(key, transfer);
          debitHeaders.put(key, update.header());
        }
      }
    }
    for (Result result : results) {
      if (result instanceof Result.WalletEntry credit && credit.type() == EntryType.CREDIT) {
        PaymentKey key = new PaymentKey(credit.counterparty(), credit.id());
        Action.Transfer transfer = transfers.get(key);
        if (transfer != null) {
          Header debit = Objects.requireNonNull(debitHeaders.get(key));
          boolean wasInFlight =
              debit.chainHeight() <= declarationHeights.getOrDefault(update.header().ledger(), -1L);
          if (wasInFlight) {
            racingPayments.put(computeRequestId(transfer), key);
          }
          long timeMillis = (wasInFlight ? debit : update.header()).timeMillis();
          // A repair repeats a void credit, possibly after the expiry.
          checkPayment(transfer, creditTimesMillis.computeIfAbsent(key, _ -> timeMillis));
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

  /**
   * Returns whether the request of this payment was paid, after a declared base, by another payment
   * that was in flight then.
   */
  boolean hasLostRace(Address payer, UUID id) {
    PaymentKey key = new PaymentKey(payer, id);
    Action.Transfer transfer = transfers.get(key);
    return transfer != null
        && !racingPayments.getOrDefault(computeRequestId(transfer), key).equals(key);
  }

  private static UUID computeRequestId(Action.Transfer transfer) {
    return Objects.requireNonNull(transfer.terms())
        .computeRequestId(transfer.recipient(), transfer.amount(), transfer.memo());
  }

  private void checkPayment(Action.Transfer transfer, long timeMillis) {
    RequestTerms terms = Objects.requireNonNull(transfer.terms());
    if (!paidRequestIds.add(computeRequestId(transfer)) || timeMillis >= terms.expires() * 1000) {
      throw new InvariantViolation(
          "RequestsArePaidOnce",
          "transfer=%s paid its request again or late, at timeMillis=%d",
          transfer,
          timeMillis);
    }
  }
}
