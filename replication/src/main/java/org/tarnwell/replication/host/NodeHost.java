package org.tarnwell.replication.host;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tarnwell.protocol.Workers;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signed;
import org.tarnwell.protocol.update.EncodedBody;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.replication.message.PeerMessage;

/**
 * The effects of a node. The node calls it from one thread, and every callback runs later on that
 * thread as an event of its own, never within the call.
 */
public interface NodeHost {
  /** The event of {@link #logEvent} that reports the loss of committed updates. */
  String CERTIFIED_ROLLBACK_EVENT = "certified_rollback";

  /** An undone update left a wrong state root, which is a bug. The node has reloaded the state. */
  String UNDO_FAILED_EVENT = "undo_failed";

  /** Returns monotonic time with an arbitrary origin. */
  long getTimeMicros();

  /** Returns the wall clock's Unix time, which may jump. */
  long getEpochMillis();

  /** Runs task after delayMicros; with 0, after the events that are already queued. */
  void scheduleTask(long delayMicros, Runnable task);

  /**
   * Sends to another operator, in order, over an authenticated connection opened on demand. If a
   * message may have been dropped the host later calls {@link NodeEvents#onPeerReset}.
   */
  void sendMessage(int peer, PeerMessage message);

  /** Offers a transaction to the chain once. The node repeats it until a block shows its effect. */
  void submitTransaction(Transaction transaction);

  /** Asks the chain for an account once. callback does not run if the chain does not answer. */
  void fetchAccount(PublicKey key, Consumer<ChainFact.Account> callback);

  CheckpointSource getCheckpointSource();

  /** Runs callback once all earlier writes are durable. Callbacks run in order. */
  void syncStore(Runnable callback);

  /**
   * Hashes and verifies values, on any cores. Bit i is set if check i passed. Callbacks run in any
   * order.
   */
  void verifySignatures(List<? extends Signed> checks, Consumer<BitSet> callback);

  /**
   * Runs task on a spare core, and passes its result to callback. Callbacks run in any order. task
   * may use only immutable values and its argument: a tolerant view of the store that bypasses the
   * node's caches, holds all writes before the last completed {@link #syncStore}, and may see later
   * ones appear.
   */
  <T> void runInBackground(Function<Store, T> task, Consumer<T> callback);

  /** Returns the cores that may help the node's thread with a computation while it waits. */
  Workers getWorkers();

  /** A task of {@link #offloadTask}. */
  interface OffloadedTask {
    /** Blocks until the task has ended, and throws if it has failed. */
    void awaitCompletion();
  }

  /** Returns whether hashing an update of itemCount items is worth {@link #offloadTask}. */
  default boolean shouldOffload(int itemCount) {
    return false;
  }

  /**
   * Runs task on another core without delay, and then passes callback the returned value. The node
   * sees the task's effects after {@link OffloadedTask#awaitCompletion}.
   */
  default OffloadedTask offloadTask(Runnable task, Consumer<OffloadedTask> callback) {
    throw new UnsupportedOperationException("this host offloads no task");
  }

  /** Announces a registry row: every known one at start, then each change. */
  void updatePeer(OperatorRecord operator);

  /**
   * Announces, after each block, the ids of the operators and members of all open epochs. The host
   * may delay the messages of any other peer.
   */
  void updateParticipants(BitSet participants);

  /**
   * Reports that the node has just executed or reloaded entryCount entries. The simulator advances
   * the node's clock by their cost, which on a real machine has already passed.
   */
  default void recordExecution(int entryCount) {}

  /** Records a notable event, as a name in snake_case and key=value details. */
  void logEvent(String event, int ledger, String detail);

  /** Returns the share of the last half second in which the node's thread was not idle. */
  int getLoadPercent();

  /** Returns the share of recent time in which the node's thread had work, but no core. */
  int getCpuWaitPercent();

  /** Returns the total time in which the process could not run, for reasons outside its threads. */
  long getStalledMicros();

  /** Returns the number of processors that the process may use. */
  int getCoreCount();

  /** Returns for how long the oldest call that the host has not yet passed on has waited. */
  long getCallDelayMicros();

  /** Returns whether the heap may soon be too full for a further copy of a ledger's state. */
  default boolean isHeapLow() {
    return false;
  }

  /** Returns {@link UpdateBody#encodeBody}, which a host may have computed on another thread. */
  default EncodedBody encodeBody(UpdateBody body) {
    return body.encodeBody();
  }

  /** Returns whether a few more MiB of live data may end the process. */
  default boolean isHeapExhausted() {
    return false;
  }
}
