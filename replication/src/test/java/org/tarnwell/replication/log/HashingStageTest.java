package org.tarnwell.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.tarnwell.replication.chain.ChainFixture;
import org.tarnwell.replication.host.ForwardingHost;
import org.tarnwell.replication.host.NodeHost;

final class HashingStageTest {
  private final List<String> trace = new ArrayList<>();
  private final Queue<Runnable> hostEvents = new ArrayDeque<>();
  private long timeMicros;
  private final NodeHost host =
      new ForwardingHost(new ChainFixture().host) {
        @Override
        public void scheduleTask(long delayMicros, Runnable task) {
          hostEvents.add(task);
        }

        @Override
        public long getTimeMicros() {
          return timeMicros;
        }

        @Override
        public boolean shouldOffload(int itemCount) {
          return true;
        }

        @Override
        public OffloadedTask offloadTask(Runnable task, Consumer<OffloadedTask> callback) {
          OffloadedTask offloaded = task::run;
          hostEvents.add(() -> callback.accept(offloaded));
          return offloaded;
        }
      };
  private final HashingStage stage =
      new HashingStage(host, createStep("finish"), createStep("chain"));

  private Runnable createStep(String name) {
    return () -> trace.add(name);
  }

  private void startHashing() {
    stage.startHashing(createStep("hash"), createStep("append"));
  }

  /** Each of the two steps takes a second. */
  private void startLoad(String name, Runnable onLoaded) {
    Queue<Boolean> results = new ArrayDeque<>(List.of(false, true));
    stage.startLoad(
        () -> {
          trace.add(name);
          timeMicros += 1_000_000;
          return results.remove();
        },
        onLoaded);
  }

  /** As a forged snapshot does, the first load ends in a second one. */
  @Test
  void eventsAndTheChainWaitForConsecutiveLoads() {
    startLoad("restore", () -> startLoad("reload", createStep("loaded")));
    stage.runEvent(createStep("event"));
    stage.joinStage();
    assertThat(stage.isLoading()).isTrue();
    assertThat(trace).containsExactly("restore");

    while (!hostEvents.isEmpty()) {
      hostEvents.remove().run();
    }

    assertThat(trace)
        .containsExactly("restore", "restore", "reload", "reload", "loaded", "chain", "event");
  }

  @Test
  void replacedLoadRunsNoFurtherStep() {
    startLoad("first", createStep("first loaded"));
    startLoad("second", createStep("second loaded"));

    while (!hostEvents.isEmpty()) {
      hostEvents.remove().run();
    }

    assertThat(trace).containsExactly("first", "second", "second", "second loaded", "chain");
  }

  @Test
  void eventThatArrivesAfterTheAppendWaitsBehindTheDeferredOnes() {
    startHashing();
    stage.runEvent(createStep("first"));
    hostEvents.remove().run();
    stage.runEvent(createStep("second"));
    assertThat(trace).containsExactly("hash", "append", "finish");

    hostEvents.remove().run();
    stage.runEvent(createStep("third"));

    assertThat(trace).containsExactly("hash", "append", "finish", "first", "second", "third");
  }

  @Test
  void deferredEventThatStartsHashingSuspendsTheRest() {
    startHashing();
    stage.runEvent(this::startHashing);
    stage.runEvent(createStep("event"));

    while (!hostEvents.isEmpty()) {
      hostEvents.remove().run();
    }

    assertThat(trace)
        .containsExactly("hash", "append", "finish", "hash", "append", "finish", "event");
  }

  @Test
  void joinLeavesNoWorkAndIgnoresTheLateCallback() {
    startHashing();
    stage.runEvent(() -> trace.add("accepts=" + stage.acceptsUpdate(1)));

    stage.joinStage();
    startHashing();
    hostEvents.remove().run();

    assertThat(trace).containsExactly("hash", "append", "finish", "accepts=false");
    assertThat(stage.isHashing()).isTrue();
  }

  @Test
  void queryWaitsForTheHashesAndRunsNoEvent() {
    startHashing();
    stage.runEvent(createStep("event"));

    stage.awaitHashes();

    assertThat(trace).containsExactly("hash");
    assertThat(stage.isSuspended()).isTrue();
  }

  @Test
  void floodOfEventsBlocksInsteadOfQueueing() {
    startHashing();
    for (int count = 0; count < HashingStage.MAX_DEFERRED_EVENTS; count++) {
      stage.runEvent(createStep("event"));
    }
    assertThat(trace).isEmpty();

    stage.runEvent(createStep("last"));

    assertThat(trace)
        .hasSize(HashingStage.MAX_DEFERRED_EVENTS + 4)
        .startsWith("hash", "append", "finish")
        .endsWith("event", "last");
  }
}
