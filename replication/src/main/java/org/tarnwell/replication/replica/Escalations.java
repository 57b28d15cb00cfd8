package org.tarnwell.replication.replica;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.tarnwell.ledger.Admission;
import org.tarnwell.ledger.EntryChecks;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.HistoryIndex;

/** The requests and reads that wallets escalated to this member, and how long each has waited. */
final class Escalations {
  /**
   * How many escalations of one ledger a member watches at a time, and how many it admits per tick.
   * The second limit keeps an honest member within the operator's quota of forwarded calls; past
   * that quota it would blame the operator for calls that the operator rightly dropped.
   */
  static final int MAX_OPEN = 64;

  private final Replica replica;
  private final Map<SignedRequest, Long> requests = new LinkedHashMap<>();
  private final Map<ReadNonce, Long> nonces = new LinkedHashMap<>();
  private int timedOperator = -1;
  private int admittedInTickCount;
  private int ticksSinceFullUpdate = NodeContext.TICKS_PER_BLOCK;

  Escalations(Replica replica) {
    this.replica = replica;
  }

  boolean isFull() {
    return requests.size() + nonces.size() >= MAX_OPEN || admittedInTickCount >= MAX_OPEN;
  }

  void onTick() {
    admittedInTickCount = 0;
    ticksSinceFullUpdate = Math.min(ticksSinceFullUpdate + 1, NodeContext.TICKS_PER_BLOCK);
  }

  /**
   * Returns the wait that counts as censorship. Full updates that were already in flight may delay
   * an honest operator. The extension is fixed, because any operator can fill its updates.
   */
  long getTimeoutMicros() {
    boolean isOverloaded = ticksSinceFullUpdate < NodeContext.TICKS_PER_BLOCK;
    return (isOverloaded ? 2 : 1) * replica.context.getBlockMicros();
  }

  void addRequest(int currentOperator, SignedRequest request) {
    if (requests.putIfAbsent(request, 0L) == null) {
      admittedInTickCount++;
      replica.context.sendMessage(
          currentOperator, new PeerMessage.Forward(replica.id, List.of(request), List.of()));
    }
  }

  void addNonce(int currentOperator, ReadNonce nonce) {
    if (nonces.putIfAbsent(nonce, 0L) == null) {
      admittedInTickCount++;
      replica.context.sendMessage(
          currentOperator, new PeerMessage.Forward(replica.id, List.of(), List.of(nonce)));
    }
  }

  void onExecuted(Execution execution) {
    if (EntryChecks.isMostlyFull(execution.body().entries())) {
      ticksSinceFullUpdate = 0;
      replica.inbound.onFullUpdate(execution.body().entries());
    }
    if (!nonces.isEmpty()) {
      execution.body().nonces().forEach(nonces::remove);
    }
  }

  /** Forwards everything again, since a message may be lost and the operator may have changed. */
  void forwardAll(int currentOperator) {

    if (!requests.isEmpty() || !nonces.isEmpty()) {
      replica.context.sendMessage(
          currentOperator,
          new PeerMessage.Forward(
              replica.id, List.copyOf(requests.keySet()), List.copyOf(nonces.keySet())));
    }
  }

  /**
   * Adds to the waiting times, channel messages included, and returns the longest. They restart
   * with each operator, which has not been sent what its predecessor ignored, but not with a
   * rotation, which a censor's accomplice can cause again and again.
   */
  long advanceTimers(int operator, long watchedMicros) {
    if (operator != timedOperator) {
      timedOperator = operator;
      replica.inbound.resetTimers();
      requests.replaceAll((_, _) -> 0L);
      nonces.replaceAll((_, _) -> 0L);
    }
    Ledger ledger = replica.head.findLedger();
    // The state forgets an id after its replay window, but the operator's index does not.
    HistoryIndex index = replica.head.getLog().getIndex();
    requests
        .keySet()
        .removeIf(
            signed ->
                ledger == null
                    || index.findRequest(HistoryIndex.RequestKey.createKey(signed.request()))
                        != null
                    || ledger.checkRequest(signed.request(), replica.context.chain())
                        != Admission.APPLIED);
    requests.replaceAll((_, micros) -> micros + watchedMicros);
    nonces.replaceAll((_, micros) -> micros + watchedMicros);
    long deliveryMicros = replica.inbound.advanceTimers(watchedMicros);
    long longestMicros =
        Stream.concat(requests.values().stream(), nonces.values().stream())
            .reduce(deliveryMicros, Math::max);
    long warningMicros = replica.context.getBlockMicros() / 2;
    if (longestMicros >= warningMicros && longestMicros - watchedMicros < warningMicros) {
      replica
          .context
          .host()
          .logEvent(
              "escalation_overdue",
              replica.id,
              "requests=%d nonces=%d delivery_wait_ms=%d"
                  .formatted(requests.size(), nonces.size(), deliveryMicros / 1000));
    }
    return longestMicros;
  }
}
