package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class PendingFuturesTest {
  @Test
  void listsExactlyTheFuturesThatAreNotDone() {
    PendingFutures pending = new PendingFutures();
    List<CompletableFuture<Integer>> futures = new ArrayList<>();
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 2000; step++) {
      futures.add(pending.createFuture());
      // Some futures are chosen again after they are done.
      CompletableFuture<Integer> future = futures.get(random.nextInt(futures.size()));
      switch (random.nextInt(3)) {
        case 0 -> future.complete(step);
        case 1 -> future.completeExceptionally(new IllegalStateException());
        default -> future.cancel(false);
      }
    }
    List<CompletableFuture<Integer>> expected =
        futures.stream().filter(future -> !future.isDone()).toList();
    assertThat(pending.listFutures()).isNotEmpty().containsExactlyInAnyOrderElementsOf(expected);
  }
}
