package org.tarnwell.lab.simulator.scale;

import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.load.TrafficModel;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.network.WalletLayout;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.simulator.traffic.WalletCalls;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.lab.workload.WorkloadException;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.verification.PageChecks;
import org.tarnwell.protocol.verification.ProofVerifier;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Poisson arrivals of a workload's transfers and reads. Every answer is verified. */
final class ScaleTraffic {
  private static final int MAX_SENDER_DRAWS = 64;

  /** completedAmount is the value of the completed transfers. */
  record Counts(long started, long completed, long refunded, long completedAmount) {}

  private final World world;
  private final Workload.NetworkSpec network;
  private final Workload.Mix mix;
  private final WalletLayout layout;
  private final TrafficModel model;
  private final WalletCalls calls;
  private final ProofVerifier proofs;
  private final SplittableRandom random;
  private final double transfersPerS;

  /** The change of each wallet's balance, counting debits early and credits late. */
  private final long[] balanceChanges;

  private double nextArrivalMicros;
  private int mergeCount = 1;
  private boolean isStopped;
  private long startedCount;
  private long completedCount;
  private long refundedCount;
  private long completedAmount;

  ScaleTraffic(World world, Workload workload) {
    this.world = world;
    network = workload.network();
    mix = workload.phases().getLast().mix();
    layout = WalletLayout.createLayout(network);
    model = new TrafficModel(workload, layout);
    calls = new WalletCalls(world);
    proofs = new ProofVerifier(world.getChain()::findEpoch, world.getVerifier());
    random = new Seeds(workload.seed()).createRandom("arrivals", 0);
    transfersPerS = workload.phases().getLast().rate();
    balanceChanges = new long[network.wallets()];
  }

  /** From now on one transfer carries the amounts of count transfers of the workload. */
  void setMergeCount(int count) {
    mergeCount = count;
  }

  void startArrivals() {
    nextArrivalMicros = (double) world.getLoop().getTimeMicros();
    handleArrival();
  }

  void stopArrivals() {
    isStopped = true;
  }

  @Nullable String findPendingCall() {
    return calls.findPendingCall();
  }

  Counts getCounts() {
    return new Counts(startedCount, completedCount, refundedCount, completedAmount);
  }

  private void handleArrival() {
    if (isStopped) {
      return;
    }
    startTransfer();
    for (double reads = mix.readsPerTransfer(); reads > random.nextDouble(); reads--) {
      startRead();
    }
    nextArrivalMicros += random.nextExponential() * 1e6 * mergeCount / transfersPerS;
    world
        .getLoop()
        .scheduleTask(
            (long) nextArrivalMicros - world.getLoop().getTimeMicros(), this::handleArrival);
  }

  /** Redraws a sender that has run out of funds. */
  private void startTransfer() {
    long amount = 0;
    for (int index = 0; index < mergeCount; index++) {
      amount += TrafficModel.drawAmount(random, mix, network.initialBalance());
    }
    for (int attempt = 0; attempt < MAX_SENDER_DRAWS; attempt++) {
      TrafficModel.Parties parties = model.drawParties(random, mix);
      if (network.initialBalance() + balanceChanges[parties.sender()] >= amount + network.fee()) {
        submitTransfer(parties, amount);
        return;
      }
    }
    throw new WorkloadException("--merge", "no sender can pay amount=" + amount);
  }

  private void submitTransfer(TrafficModel.Parties parties, long amount) {
    startedCount++;
    balanceChanges[parties.sender()] -= amount + network.fee();
    Address sender = getAddress(parties.sender());
    Address recipient = getAddress(parties.receiver());
    Request request =
        new Request(
            sender,
            createId(),
            world.getChain().getHeight() + Limits.MAX_EXPIRY_BLOCKS / 2,
            new Action.Transfer(recipient, amount, network.fee(), ""));
    Signer signer =
        world.createWalletSigner(
            sender.ledger(), parties.sender() - layout.getFirstWallet(sender.ledger()));
    awaitProof(
        sender.ledger(),
        new Call.Submit(new SignedRequest(request, signer.signRecord(request))),
        debit -> {
          OutcomeChecks.verifyOutcome(proofs, sender, request.id(), debit);
          if (!(debit.proof().result() instanceof Result.Posting entry)) {
            throw new InvariantViolation(
                "FundedTransfersApply",
                "request=%s has result=%s",
                request,
                debit.proof().result());
          }
          if (entry.channelSequence() == 0) {
            recordDecision(entry, parties, amount);
            return;
          }
          awaitProof(
              recipient.ledger(),
              new Call.GetCredit(sender.ledger(), entry.channelSequence()),
              credit -> {
                OutcomeChecks.verifyDecision(proofs, debit.proof(), credit.proof());
                recordDecision(credit.proof().result(), parties, amount);
              });
        });
  }

  private void recordDecision(Result decision, TrafficModel.Parties parties, long amount) {
    if (decision instanceof Result.Refusal) {
      refundedCount++;
    } else {
      completedCount++;
      completedAmount += amount;
      balanceChanges[parties.receiver()] += amount;
    }
  }

  private void awaitProof(int ledger, Call call, Consumer<Answer.Outcome> consumer) {
    calls.startCall(
        ledger,
        call,
        (_, answer) -> {
          if (answer instanceof Answer.Outcome outcome) {
            consumer.accept(outcome);
          }
          return answer instanceof Answer.Outcome;
        });
  }

  private void startRead() {
    Address wallet = getAddress(model.drawSender(random, mix));
    Call.Read read = new Call.Read(wallet.key(), createId(), Call.Read.LATEST, 0);
    calls.startCall(
        wallet.ledger(),
        read,
        (_, answer) -> {
          if (answer instanceof Answer.WalletPage page) {
            PageChecks.verifyRead(proofs, wallet.ledger(), read, page);
          }
          return answer instanceof Answer.WalletPage;
        });
  }

  private Address getAddress(int wallet) {
    int ledger = layout.getLedger(wallet);
    return new Address(
        ledger, World.deriveWalletKey(ledger, wallet - layout.getFirstWallet(ledger)));
  }

  private UUID createId() {
    return new UUID(random.nextLong(), random.nextLong());
  }
}
