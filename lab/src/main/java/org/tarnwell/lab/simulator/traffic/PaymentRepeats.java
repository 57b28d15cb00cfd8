package org.tarnwell.lab.simulator.traffic;

import java.util.ArrayList;
import java.util.List;
import org.tarnwell.lab.simulator.invariant.Invariants;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;

/**
 * Repeats each completed payment after a repair. A payment of which an entry has survived must have
 * exactly one debit and one credit before and after that, and its repeat must complete.
 */
public final class PaymentRepeats {
  private static final String NAME = "CompletedPaymentsStayCompleted";
  private static final List<EntryType> COMPLETED_TYPES = List.of(EntryType.DEBIT, EntryType.CREDIT);

  private final SimulatedWallets wallets;
  private final Invariants invariants;
  private final List<SimulatedRequest> requests = new ArrayList<>();
  private final List<SimulatedRequest> repeats = new ArrayList<>();

  public PaymentRepeats(SimulatedWallets wallets, Invariants invariants) {
    this.wallets = wallets;
    this.invariants = invariants;
    wallets.setRequestListener(requests::add);
  }

  /** Sends the signed bytes again, or signs the id with a new expiry. Nothing may be in flight. */
  public void repeatPayments() {
    for (SimulatedRequest payment : List.copyOf(requests)) {
      Request request = payment.getRequest();
      // DeclaredLosses has judged a payment that has no entry left, and Atomicity a lost race.
      if (payment.getState() == State.COMPLETED
          && request.action() instanceof Action.Transfer
          && !invariants.hasLostRace(request)
          && !listEntryTypes(request).isEmpty()) {
        checkEntries(request);
        repeats.add(
            wallets.submitRequest(
                repeats.size() % 2 == 0
                    ? payment.getSignedRequest()
                    : wallets.signRequest(
                        request.wallet(),
                        request.id(),
                        request.action(),
                        Limits.MAX_EXPIRY_BLOCKS / 2)));
      }
    }
  }

  public void checkOutcomes() {
    for (SimulatedRequest repeat : repeats) {
      checkEntries(repeat.getRequest());
      if (repeat.getState() != State.COMPLETED) {
        throw new InvariantViolation(
            NAME, "the repeat of request=%s is %s", repeat.getRequest(), repeat.getState());
      }
    }
  }

  private void checkEntries(Request request) {
    List<EntryType> types = listEntryTypes(request);
    if (!types.equals(COMPLETED_TYPES)) {
      throw new InvariantViolation(
          NAME,
          "completed request=%s has entries=%s, expected %s",
          request,
          types,
          COMPLETED_TYPES);
    }
  }

  private List<EntryType> listEntryTypes(Request request) {
    List<Address> owners = new ArrayList<>(List.of(request.wallet()));
    owners.addAll(request.action().listRecipients());
    return owners.stream()
        .distinct()
        .flatMap(owner -> invariants.getLinearHistory().listEntries(owner).stream())
        .filter(entry -> entry.id().equals(request.id()))
        .map(Result.WalletEntry::type)
        .filter(type -> COMPLETED_TYPES.contains(type) || type == EntryType.REFUND)
        .toList();
  }
}
