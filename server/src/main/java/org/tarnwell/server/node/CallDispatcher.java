package org.tarnwell.server.node;

import java.net.InetAddress;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.server.runtime.CoreLoop;

/**
 * Shares the core loop's time among ledgers, each {@link CallClass} and clients
 * (journal/call-admission.md). Confined to the core loop.
 */
final class CallDispatcher {
  /** A ledger may always have this many submissions in progress, whoever fills the verifier. */
  private static final int MIN_STARTED_SUBMISSIONS = 256;

  /** Serves a call, and calls reply once. */
  interface Handler {
    /** fingerprint is that of the call's reader credential, if it has one. */
    void handleCall(
        InetAddress client, LedgerCall call, @Nullable UUID fingerprint, Consumer<Answer> reply);
  }

  /** A call that {@link CallAdmission} has admitted. */
  interface AdmittedCall {
    InetAddress getClient();

    long getArrivalNanos();

    @Nullable UUID getFingerprint();

    /** Returns true, and ends the call, if its client would not receive the answer. */
    boolean dropIfUnread();

    void sendAnswer(Answer answer);
  }

  private final Handler handler;
  private final BooleanSupplier verifierBacklogged;
  private final CallScheduler scheduler = new CallScheduler(System::nanoTime);
  private final Map<Integer, Map<CallClass, ClassQueue>> hostedLedgers = new HashMap<>();

  /** One for all, or a client could multiply its share by naming ledgers. */
  private final Map<CallClass, ClassQueue> otherLedgers = createQueues();

  /** A connection has one query at a time, and a health check must not be refused. */
  private final CallScheduler.Queue queries = scheduler.new Queue(Long.MAX_VALUE, () -> false);

  CallDispatcher(CoreLoop loop, Handler handler, BooleanSupplier verifierBacklogged) {
    this.handler = handler;
    this.verifierBacklogged = verifierBacklogged;
    loop.addBackgroundWork(scheduler);
  }

  private Map<CallClass, ClassQueue> createQueues() {
    Map<CallClass, ClassQueue> queues = new EnumMap<>(CallClass.class);
    for (CallClass type : CallClass.values()) {
      queues.put(type, new ClassQueue(type));
    }
    return queues;
  }

  void setHostedLedgers(Set<Integer> ledgers) {
    hostedLedgers.keySet().retainAll(ledgers);
    ledgers.forEach(ledger -> hostedLedgers.computeIfAbsent(ledger, _ -> createQueues()));
  }

  long getDelayNanos() {
    return scheduler.getDelayNanos();
  }

  /** Queues call, or refuses it within this method. */
  void offerCall(LedgerCall call, CallClass type, AdmittedCall admitted) {
    ClassQueue owner =
        Objects.requireNonNull(hostedLedgers.getOrDefault(call.ledger(), otherLedgers).get(type));
    long arrivalNanos = admitted.getArrivalNanos();
    // Otherwise thousands of clients would each find their own queue empty.
    boolean isOverdue = type == CallClass.SUBMISSION && owner.queue.isTurnOverdue(arrivalNanos);
    if (isOverdue
        || !owner.queue.offerTask(
            admitted.getClient(), new QueuedCall(owner, call, admitted), arrivalNanos)) {
      admitted.sendAnswer(CallAdmission.QUEUE_FULL);
    }
  }

  /** Runs query, which names no ledger, within the time share of client. */
  void offerQuery(InetAddress client, Runnable query) {
    queries.offerTask(
        client,
        new CallScheduler.Task() {
          @Override
          public void startCall() {
            query.run();
          }

          @Override
          public void expireCall() {
            throw new IllegalStateException("a query of client=" + client + " has expired");
          }
        },
        System.nanoTime());
  }

  private final class ClassQueue {
    final CallScheduler.Queue queue;
    int startedCount;

    ClassQueue(CallClass type) {
      boolean needsVerifier = type == CallClass.SUBMISSION || type == CallClass.ESCALATION;
      // Submissions wait here, where their time is bounded, and not in the verifier's queue.
      queue =
          scheduler
          .new Queue(
              type.getMaxWaitNanos(),
              () ->
                  needsVerifier
                      && startedCount >= MIN_STARTED_SUBMISSIONS
                      && verifierBacklogged.getAsBoolean());
    }
  }

  private final class QueuedCall implements CallScheduler.Task, Consumer<Answer> {
    private final ClassQueue owner;
    private final AdmittedCall admitted;

    /** Null once started. */
    private @Nullable LedgerCall call;

    QueuedCall(ClassQueue owner, LedgerCall call, AdmittedCall admitted) {
      this.owner = owner;
      this.call = call;
      this.admitted = admitted;
    }

    @Override
    public void startCall() {
      LedgerCall started = Objects.requireNonNull(call);
      call = null;
      if (!admitted.dropIfUnread()) {
        owner.startedCount++;
        handler.handleCall(admitted.getClient(), started, admitted.getFingerprint(), this);
      }
    }

    @Override
    public void expireCall() {
      admitted.sendAnswer(CallAdmission.QUEUE_FULL);
    }

    @Override
    public void accept(Answer answer) {
      owner.startedCount--;
      admitted.sendAnswer(answer);
    }
  }
}
