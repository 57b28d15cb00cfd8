package org.tarnwell.lab.fault;

import java.util.ArrayDeque;
import java.util.Deque;
import org.tarnwell.replication.host.NodeHost;

/** Runs tasks on a node's thread after a delay, in order, with one timer for the whole queue. */
final class DelayLine {
  private record DelayedTask(long dueUs, Runnable task) {}

  private final NodeHost host;
  private final Deque<DelayedTask> queue = new ArrayDeque<>();

  DelayLine(NodeHost host) {
    this.host = host;
  }

  void runAfter(long delayUs, Runnable task) {
    if (queue.isEmpty() && delayUs == 0) {
      task.run();
      return;
    }
    if (queue.isEmpty()) {
      host.scheduleTask(delayUs, this::runDueTasks);
    }
    queue.add(new DelayedTask(host.getTimeMicros() + delayUs, task));
  }

  private void runDueTasks() {
    long nowUs = host.getTimeMicros();
    while (!queue.isEmpty() && queue.getFirst().dueUs() <= nowUs) {
      // The task stays queued while it runs, so that a nested runAfter starts no second timer.
      queue.getFirst().task().run();
      queue.removeFirst();
    }
    if (!queue.isEmpty()) {
      host.scheduleTask(
          Math.max(0, queue.getFirst().dueUs() - host.getTimeMicros()), this::runDueTasks);
    }
  }
}
