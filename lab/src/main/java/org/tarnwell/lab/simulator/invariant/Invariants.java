package org.tarnwell.lab.simulator.invariant;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.fault.FaultInjector;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.wallet.Request;

/** Attaches every safety checker to a world. */
public final class Invariants {
  private final LinearHistory linearHistory = new LinearHistory();
  private final PaymentRequests paymentRequests = new PaymentRequests();
  private final Atomicity atomicity;
  private final TransferDeadline transferDeadline;
  private final Solvency solvency;
  private final Progress progress;
  private final SeatRetention seatRetention;
  private final NoSilentLoss noSilentLoss;
  private final Durability durability;
  private final HonestNodeSafety honestNodeSafety;

  public Invariants(World world, FaultModel model, FaultInjector faults) {
    atomicity =
        new Atomicity(
            world,
            model,
            faults::areLinksHealthy,
            paymentRequests,
            (ledger, peer) -> getDurability().getReferenceLedger(ledger).isChannelHeld(peer));
    solvency =
        new Solvency(
            world, model, linearHistory, ledger -> getDurability().getReferenceLedger(ledger));
    progress = new Progress(world, model, faults::isNetworkHealthy);
    noSilentLoss = new NoSilentLoss(world.getVerifier());
    transferDeadline =
        new TransferDeadline(
            world,
            model,
            new TransferConditions(
                world,
                model,
                ledger -> getDurability().getReferenceLedger(ledger),
                noSilentLoss::hasResult));
    durability =
        new Durability(
            world,
            model,
            List.of(
                linearHistory,
                paymentRequests,
                atomicity,
                transferDeadline,
                solvency,
                noSilentLoss,
                progress,
                new GrantLimits(model, ledger -> getDurability().getReferenceLedger(ledger))));
    seatRetention = new SeatRetention(world, model);
    honestNodeSafety = new HonestNodeSafety(world, model);
    world
        .getObservers()
        .addAll(
            List.of(
                honestNodeSafety,
                solvency,
                durability,
                atomicity,
                progress,
                seatRetention,
                paymentRequests,
                new PrevoteChain(world, model),
                new LockVisibility(world, model)));
  }

  public Durability getDurability() {
    return durability;
  }

  public TransferDeadline getTransferDeadline() {
    return transferDeadline;
  }

  /** Starts the deadline of a request that its wallet repeats until it has a result. */
  public void recordSubmission(Request request) {
    if (!noSilentLoss.hasResult(request)) {
      transferDeadline.recordSubmission(request);
    }
  }

  /** See {@link PaymentRequests#hasLostRace}. */
  public boolean hasLostRace(Request payment) {
    return paymentRequests.hasLostRace(payment.wallet(), payment.id());
  }

  public LinearHistory getLinearHistory() {
    return linearHistory;
  }

  public SeatRetention getSeatRetention() {
    return seatRetention;
  }

  public Progress getProgress() {
    return progress;
  }

  public NoSilentLoss getNoSilentLoss() {
    return noSilentLoss;
  }

  /** Describes value that is still on its way, or returns null. */
  public @Nullable String findUnsettledValue() {
    String transfer = atomicity.findOpenTransfer();
    if (transfer != null) {
      return "transfer " + transfer;
    }
    String withdrawal = progress.findUnpaidWithdrawal();
    if (withdrawal != null) {
      return withdrawal;
    }
    int operator = honestNodeSafety.findOperatorAwaitingStake();
    if (operator >= 0) {
      return "the escrowed stake of operator=" + operator;
    }
    String repair = solvency.findOpenRepair();
    if (repair != null) {
      return repair;
    }
    return solvency.hasUnbookedDeposit() ? "a deposit that no ledger has booked" : null;
  }
}
