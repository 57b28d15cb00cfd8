package org.tarnwell.server.runtime;

import java.util.ArrayList;
import java.util.List;

/**
 * Passes tasks from one loop to another, in order. The tasks of one event share a wake-up of the
 * receiver, and become one event there. Confined to the sender.
 */
public final class Mailbox {
  private final CoreLoop sender;
  private final CoreLoop receiver;
  private List<Runnable> tasks = new ArrayList<>();

  public Mailbox(CoreLoop sender, CoreLoop receiver) {
    this.sender = sender;
    this.receiver = receiver;
  }

  /** Runs task within this call if the sender is the receiver. */
  public void sendTask(Runnable task) {
    if (sender == receiver) {
      task.run();
      return;
    }
    tasks.add(task);
    if (tasks.size() == 1) {
      sender.runAfterEvent(this::postTasks);
    }
  }

  private void postTasks() {
    List<Runnable> posted = tasks;
    tasks = new ArrayList<>();
    receiver.postEvent(() -> posted.forEach(Runnable::run));
  }
}
