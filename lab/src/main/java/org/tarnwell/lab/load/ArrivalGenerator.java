package org.tarnwell.lab.load;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.tarnwell.lab.load.TrafficModel.Parties;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.record.ClientRecord;
import org.tarnwell.lab.record.RunClock;
import org.tarnwell.lab.record.TransferLog.Kind;
import org.tarnwell.lab.record.TransferLog.Transfer;
import org.tarnwell.lab.report.Latencies;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.lab.workload.Workload.Mix;
import org.tarnwell.lab.workload.Workload.Phase;

/**
 * One thread's open-loop Poisson arrivals. It draws arrivals for the whole network and keeps those
 * whose wallet its shard owns, so the shards together offer exactly the workload's distribution.
 */
final class ArrivalGenerator {
  /** Bounds the wake-ups per thread. The delay that it adds counts as latency. */
  private static final long MIN_SLEEP_US = 1000;

  /** The threads take turns of this length, so that their wake-ups do not add up. */
  private static final double TURN_S = MIN_SLEEP_US / 1e6;

  private static final int MAX_SENDER_REDRAWS = 256;
  private static final double HISTORY_READ_FRACTION = 0.2;

  private final Workload workload;
  private final TrafficModel model;
  private final ClientRecord record;
  private final SpendableBalances balances;
  private final WalletDriver driver;
  private final SplittableRandom random;
  private final long totalBalance;
  private final int thread;
  private final List<Latencies> sendLags;

  ArrivalGenerator(
      Workload workload,
      TrafficModel model,
      ClientRecord record,
      SpendableBalances balances,
      WalletDriver driver,
      int thread) {
    this.workload = workload;
    this.model = model;
    this.record = record;
    this.balances = balances;
    this.driver = driver;
    this.thread = thread;
    random =
        new Seeds(workload.seed()).createRandom("arrivals/" + record.shard().getIdPrefix(), thread);
    totalBalance = workload.network().initialBalance() * workload.network().wallets();
    sendLags = Stream.generate(() -> new Latencies(2)).limit(workload.phases().size()).toList();
  }

  Latencies getSendLag(int phase) {
    return sendLags.get(phase);
  }

  /** Generates the shard's arrivals in one of every threadCount turns of each phase. */
  void generateArrivals(RunClock clock, int threadCount) throws InterruptedException {
    for (int index = 0; index < workload.phases().size(); index++) {
      Phase phase = workload.phases().get(index);
      double operationsPerTransfer = 1 + phase.mix().readsPerTransfer();
      double meanGapS = 1 / (phase.rate() * operationsPerTransfer);
      double ownTimeS = 0;
      while (true) {
        ownTimeS += meanGapS * random.nextExponential();
        double timeS = phase.startS() + computeElapsedS(ownTimeS, threadCount);
        if (!(timeS < phase.getEndS())) {
          break;
        }
        long scheduledUs = (long) (timeS * 1e6);
        if (random.nextDouble() * operationsPerTransfer < 1) {
          Parties parties = model.drawParties(random, phase.mix());
          if (record.shard().ownsWallet(parties.sender())) {
            waitForArrival(clock, index, scheduledUs);
            sendTransfer(index, phase.mix(), parties, scheduledUs);
          }
        } else {
          int reader = model.drawSender(random, phase.mix());
          if (record.shard().ownsWallet(reader)) {
            waitForArrival(clock, index, scheduledUs);
            // A read right after the wallet's own payment is the one that exposes a stale answer.
            int lastPayer = driver.getLastPayer();
            driver.sendRead(
                index,
                lastPayer >= 0 && random.nextBoolean() ? lastPayer : reader,
                scheduledUs,
                random.nextDouble() < HISTORY_READ_FRACTION);
          }
        }
      }
    }
  }

  /** Returns the time at which this thread has spent ownTimeS in its turns. */
  private double computeElapsedS(double ownTimeS, int threadCount) {
    double otherTurnCount = Math.floor(ownTimeS / TURN_S) * (threadCount - 1) + thread;
    return ownTimeS + otherTurnCount * TURN_S;
  }

  private void waitForArrival(RunClock clock, int phase, long scheduledUs)
      throws InterruptedException {
    long nowUs = clock.getTimeUs();
    for (;
        nowUs < scheduledUs && !Thread.currentThread().isInterrupted();
        nowUs = clock.getTimeUs()) {
      LockSupport.parkNanos(Math.max(MIN_SLEEP_US, scheduledUs - nowUs) * 1000);
    }
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    sendLags.get(phase).addSample(nowUs - scheduledUs);
  }

  private void sendTransfer(int phase, Mix mix, Parties firstParties, long scheduledUs) {
    double kindDraw = random.nextDouble();
    boolean duplicated = random.nextDouble() < mix.duplicateFraction();
    if (kindDraw >= mix.overdraftFraction()) {
      // A double spend is two transfers; it falls back on one if no sender is idle and funded.
      if (kindDraw < mix.overdraftFraction() + mix.doubleSpendFraction()
          && sendDoubleSpend(phase, mix, firstParties, scheduledUs)) {
        return;
      }
      long amount = TrafficModel.drawAmount(random, mix, Math.max(1, totalBalance));
      Parties parties = firstParties;
      for (int attempt = 0;
          attempt < MAX_SENDER_REDRAWS;
          attempt++, parties = drawOwnParties(mix, firstParties)) {
        if (balances.reserveAmount(parties.sender(), amount + record.fee())) {
          Transfer transfer =
              new Transfer(
                  Kind.PAYABLE, phase, parties.sender(), parties.receiver(), amount, scheduledUs);
          driver.sendTransfer(driver.appendTransfer(transfer), transfer, duplicated);
          return;
        }
      }
    }
    // Credits may arrive at any time, so only more than all balances together is a certain
    // overdraft.
    // An arrival for which no sender can pay becomes one too.
    Transfer overdraft =
        new Transfer(
            Kind.OVERDRAFT,
            phase,
            firstParties.sender(),
            firstParties.receiver(),
            totalBalance + 1,
            scheduledUs);
    driver.sendTransfer(driver.appendTransfer(overdraft), overdraft, duplicated);
  }

  private boolean sendDoubleSpend(int phase, Mix mix, Parties firstParties, long scheduledUs) {
    Parties parties = firstParties;
    for (int attempt = 0;
        attempt < MAX_SENDER_REDRAWS;
        attempt++, parties = drawOwnParties(mix, firstParties)) {
      long balance = balances.reserveBalanceTwice(parties.sender(), record.fee() + 1);
      if (balance > 0) {
        int otherReceiver = model.drawParties(random, mix).receiver();
        Transfer first =
            new Transfer(
                Kind.DOUBLE_SPEND,
                phase,
                parties.sender(),
                parties.receiver(),
                balance - record.fee(),
                scheduledUs);
        Transfer second =
            new Transfer(
                Kind.DOUBLE_SPEND,
                phase,
                parties.sender(),
                otherReceiver == parties.sender() ? parties.receiver() : otherReceiver,
                first.amount(),
                scheduledUs);
        int firstRow = driver.appendTransfer(first);
        int secondRow = driver.appendTransfer(second);
        record.transfers().linkPartners(firstRow, secondRow);
        driver.sendTransfer(firstRow, first, false);
        driver.sendTransfer(secondRow, second, false);
        return true;
      }
    }
    return false;
  }

  /** Returns fallback if the shard's senders have too little weight to be drawn. */
  private Parties drawOwnParties(Mix mix, Parties fallback) {
    for (int attempt = 0; attempt < 8 * record.shard().count(); attempt++) {
      Parties parties = model.drawParties(random, mix);
      if (record.shard().ownsWallet(parties.sender())) {
        return parties;
      }
    }
    return fallback;
  }
}
