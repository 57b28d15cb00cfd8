package org.tarnwell.lab.age;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Sends payments with Poisson arrivals until it is stopped, and times each from its arrival. */
final class LatencyProbe {
  private record Sample(long arrivalNs, CompletableFuture<Long> latencyNs) {}

  /** In milliseconds, over count payments. */
  record Quantiles(int count, double p50Ms, double p99Ms) {}

  private final List<Sample> samples = new ArrayList<>();
  private final Thread sender;
  private volatile boolean isStopped;

  LatencyProbe(TransferFiller filler, int transfersPerSecond) {
    sender = Thread.ofPlatform().daemon().start(() -> sendPayments(filler, transfersPerSecond));
  }

  private void sendPayments(TransferFiller filler, int transfersPerSecond) {
    SplittableRandom random = FilledNetwork.SEEDS.createRandom("arrivals", 0);
    for (long nextNs = System.nanoTime(); !isStopped; ) {
      nextNs += Math.round(random.nextExponential() * 1e9 / transfersPerSecond);
      long arrivalNs = nextNs;
      while (arrivalNs - System.nanoTime() > 0) {
        LockSupport.parkNanos(arrivalNs - System.nanoTime());
      }
      samples.add(
          new Sample(
              arrivalNs, filler.sendNextTransfer().thenApply(_ -> System.nanoTime() - arrivalNs)));
    }
  }

  void stopProbe() throws InterruptedException {
    isStopped = true;
    sender.join();
    samples.forEach(sample -> sample.latencyNs().join());
  }

  /** Covers the arrivals between two values of System.nanoTime. The probe must be stopped. */
  Quantiles computeQuantiles(long fromNs, long toNs) {
    long[] latenciesNs =
        samples.stream()
            .filter(sample -> sample.arrivalNs() - fromNs >= 0 && toNs - sample.arrivalNs() > 0)
            .mapToLong(sample -> sample.latencyNs().join())
            .sorted()
            .toArray();
    int count = latenciesNs.length;
    return new Quantiles(count, latenciesNs[count / 2] / 1e6, latenciesNs[count * 99 / 100] / 1e6);
  }
}
