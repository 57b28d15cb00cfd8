package org.tarnwell.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Header;

/**
 * The inverse of each change to a {@link LedgerState} since its recent heads (journal/rollback.md).
 * Every method of a table that changes it adds an action. The actions run in reverse order, so each
 * finds its table as the change left it.
 */
final class UndoLog {
  /** A head, and the actions for the changes between it and the next checkpoint. */
  private record Checkpoint(Header header, List<Runnable> actions) {}

  /** Oldest first. */
  private final Deque<Checkpoint> checkpoints = new ArrayDeque<>();

  private final Set<Object> changedObjects = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Those of the newest checkpoint; null without one, and while actions run. */
  private @Nullable List<Runnable> actions;

  boolean isRecording() {
    return actions != null;
  }

  void addAction(Runnable action) {
    if (actions != null) {
      actions.add(action);
    }
  }

  /** Returns true once per checkpoint and object, for an object that one action restores whole. */
  boolean markChanged(Object object) {
    return actions != null && changedObjects.add(object);
  }

  /** The state must be that after header. */
  void addCheckpoint(Header header) {
    actions = new ArrayList<>();
    checkpoints.addLast(new Checkpoint(header, actions));
    changedObjects.clear();
  }

  void discardBelow(long height) {
    while (!checkpoints.isEmpty() && checkpoints.getFirst().header().height() < height) {
      checkpoints.removeFirst();
    }
    if (checkpoints.isEmpty()) {
      actions = null;
    }
  }

  /**
   * Reverts the changes since the checkpoint at height, removes it and returns its header. Returns
   * null, and changes nothing, if there is no such checkpoint.
   */
  @Nullable Header revertChanges(long height) {
    if (checkpoints.stream().noneMatch(checkpoint -> checkpoint.header().height() == height)) {
      return null;
    }
    actions = null;
    while (true) {
      Checkpoint checkpoint = checkpoints.removeLast();
      checkpoint.actions().reversed().forEach(Runnable::run);
      if (checkpoint.header().height() == height) {
        return checkpoint.header();
      }
    }
  }
}
