package org.tarnwell.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SecondaryLoopTest {
  @Test
  void mailboxesKeepTheOrderOfTasksInBothDirections() throws Exception {
    List<String> threadNames = new ArrayList<>();
    List<Integer> returned = new ArrayList<>();
    try (CoreLoop core = new CoreLoop();
        SecondaryLoop secondary = new SecondaryLoop(core, "secondary")) {
      Mailbox outbound = new Mailbox(core, secondary.getLoop());
      Mailbox inbound = new Mailbox(secondary.getLoop(), core);
      for (int index = 0; index < 1000; index++) {
        int value = index;
        Runnable echo =
            () -> {
              threadNames.add(Thread.currentThread().getName());
              inbound.sendTask(() -> returned.add(value));
            };
        core.deferEvent(() -> outbound.sendTask(echo));
      }
      core.deferEvent(() -> outbound.sendTask(() -> inbound.sendTask(core::stopLoop)));
      assertThat(core.runUntilStopped()).isNull();
    }
    assertThat(returned).isEqualTo(IntStream.range(0, 1000).boxed().toList());
    assertThat(threadNames).containsOnly("secondary");
  }

  /** The test ends by its timeout if the task waits for the end of the sender's turn. */
  @Test
  void taskDoesNotWaitForTheSendersNextEvent() throws Exception {
    Semaphore received = new Semaphore(0);
    try (CoreLoop core = new CoreLoop();
        SecondaryLoop secondary = new SecondaryLoop(core, "secondary")) {
      core.deferEvent(() -> new Mailbox(core, secondary.getLoop()).sendTask(received::release));
      core.deferEvent(received::acquireUninterruptibly);
      core.deferEvent(core::stopLoop);
      assertThat(core.runUntilStopped()).isNull();
    }
  }

  @Test
  void failureStopsTheCoreLoop() throws Exception {
    RuntimeException failure = new IllegalStateException("expected failure");
    try (CoreLoop core = new CoreLoop();
        SecondaryLoop secondary = new SecondaryLoop(core, "secondary")) {
      secondary
          .getLoop()
          .postEvent(
              () -> {
                throw failure;
              });
      assertThat(core.runUntilStopped()).isSameAs(failure);
    }
  }

  @Test
  void failedSetUpThrowsItsOwnException() throws Exception {
    IOException failure = new IOException("expected failure");
    try (CoreLoop core = new CoreLoop();
        SecondaryLoop secondary = new SecondaryLoop(core, "secondary")) {
      assertThatThrownBy(
              () ->
                  secondary.callBeforeStart(
                      () -> {
                        throw failure;
                      }))
          .isSameAs(failure);
    }
  }
}
