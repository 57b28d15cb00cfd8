package org.tarnwell.replication.call;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Admission;
import org.tarnwell.ledger.EntryChecks;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.GrantIds;
import org.tarnwell.protocol.wallet.GrantUse;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.WalletState;
import org.tarnwell.replication.channel.DivergedChannels;
import org.tarnwell.replication.channel.InboundChannels;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.HistoryIndex;

/** The requests and reads that wallets escalated to this member, and how long each has waited. */
public final class Escalations {
  /**
   * How many escalations of one ledger a member watches at a time, and how many it admits per tick.
   * The second limit keeps an honest member within the operator's quota of forwarded calls; past
   * that quota it would blame the operator for calls that the operator rightly dropped.
   */
  public static final int MAX_OPEN = 64;

  private final NodeContext context;
  private final LedgerHead log;
  private final Leadership leadership;
  private final InboundChannels inbound;
  private final DivergedChannels divergedChannels;
  private final Map<SignedRequest, Long> requests = new LinkedHashMap<>();
  private final Map<ReadNonce, Long> nonces = new LinkedHashMap<>();

  /**
   * The requests that are forwarded but not timed, because an honest leader may have to omit them.
   */
  private final Set<SignedRequest> paused = new LinkedHashSet<>();

  /**
   * The only MultiTransfer among requests that is forwarded, and timed unless it is paused. One
   * from each member fits in an update, whereas MAX_OPEN would not. The others wait in order of
   * arrival.
   */
  private @Nullable SignedRequest currentPart;

  private int partRotationCount;
  private boolean hasResumedRequest;
  private int admittedInTickCount;

  public Escalations(
      NodeContext context,
      LedgerHead log,
      Leadership leadership,
      InboundChannels inbound,
      DivergedChannels divergedChannels) {
    this.context = context;
    this.log = log;
    this.leadership = leadership;
    this.inbound = inbound;
    this.divergedChannels = divergedChannels;
  }

  public boolean isFull() {
    return requests.size() - paused.size() + nonces.size() >= MAX_OPEN
        || admittedInTickCount >= MAX_OPEN;
  }

  public void onTick() {
    admittedInTickCount = 0;
  }

  public void addRequest(SignedRequest request) {
    if (requests.putIfAbsent(request, 0L) == null) {
      countAdmission();
      if (!isPart(request)) {
        forwardRequest(request);
      } else if (currentPart == null) {
        setCurrentPart(request);
      }
    }
  }

  private static boolean isPart(SignedRequest signed) {
    return signed.request().action() instanceof Action.MultiTransfer;
  }

  private void setCurrentPart(SignedRequest part) {
    if (!part.equals(currentPart)) {
      currentPart = part;
      forwardRequest(part);
    }
  }

  private void forwardRequest(SignedRequest request) {
    sendToLeader(new PeerMessage.Forward(log.getLedgerId(), List.of(request), List.of()));
  }

  public void addNonce(ReadNonce nonce) {
    if (nonces.putIfAbsent(nonce, 0L) == null) {
      countAdmission();
      sendToLeader(new PeerMessage.Forward(log.getLedgerId(), List.of(), List.of(nonce)));
    }
  }

  private void countAdmission() {
    admittedInTickCount++;
    Iterator<SignedRequest> oldest = paused.iterator();
    if (requests.size() + nonces.size() > MAX_OPEN && oldest.hasNext()) {
      requests.remove(oldest.next());
      oldest.remove();
    }
  }

  public void onExecuted(Execution execution) {
    inbound.restartTimersWithoutHeadroom();
    if (EntryChecks.isMostlyFull(execution.body().entries())) {

      inbound.onFullUpdate(execution.body().entries());
    }
    if (!nonces.isEmpty()) {
      execution.body().nonces().forEach(nonces::remove);
    }
    if (!requests.isEmpty()) {
      for (Result result : execution.results()) {
        if (result instanceof Result.WalletEntry entry
            && (entry.type() == EntryType.SIGNING_KEY_SET
                || entry.type() == EntryType.RECOVERY_KEY_SET)) {
          restartTimers(entry);
        } else if (result instanceof Result.GrantOutcome(Request request)
            && request.action() instanceof Action.CreateGrant) {
          restartUnauthorizedTimers(request);
        } else if (result instanceof Result.KeySuccession succession) {
          restartGranteeTimers(succession);
        }
      }
    }
  }

  /**
   * Restarts the timers of the requests whose signer keyChange may have replaced. The leader
   * rightly dropped them, even if the wallet restores that key before the next tick. A thief's
   * rotation does not restart the timer of a recovery, nor a payer's that of a capture.
   */
  private void restartTimers(Result.WalletEntry keyChange) {
    WalletState wallet = Objects.requireNonNull(log.findLedger()).findWallet(keyChange.wallet());
    PublicKey unaffectedKey =
        keyChange.type() == EntryType.SIGNING_KEY_SET
            ? Objects.requireNonNull(wallet).getKeys().recoveryKey()
            : null;
    requests.replaceAll(
        (signed, micros) ->
            signed.request().wallet().key().equals(keyChange.wallet())
                    && signed.request().grant() == null
                    && !signed.getSigner().equals(unaffectedKey)
                ? 0L
                : micros);
  }

  /** Restarts the timers of the requests under the grants of succession's replaced keys. */
  private void restartGranteeTimers(Result.KeySuccession succession) {
    requests.replaceAll(
        (signed, micros) -> {
          GrantUse use = signed.request().grant();
          return use != null
                  && succession.replacedKeys().contains(use.getGrantKey(signed.getSigner()))
              ? 0L
              : micros;
        });
  }

  /**
   * Restarts the timers of the requests whose id the new grant has taken into its scope. The leader
   * rightly dropped them, even if the grant ends before the next tick.
   */
  private void restartUnauthorizedTimers(Request creation) {
    PublicKey key = ((Action.CreateGrant) creation.action()).terms().key();
    long scope = GrantIds.computeScope(creation.wallet().key(), key, creation.id());
    requests.replaceAll(
        (signed, micros) -> {
          Request request = signed.request();
          boolean isOwn =
              request.grant() != null
                  && request.grant().grantId().equals(creation.id())
                  && request.grant().getGrantKey(signed.getSigner()).equals(key);
          return !isOwn
                  && request.wallet().equals(creation.wallet())
                  && request.listIds().stream().anyMatch(id -> GrantIds.isInScope(scope, id))
              ? 0L
              : micros;
        });
  }

  /**
   * Forwards everything again, since a message may be lost and the leader may have changed. Omits
   * deferred debits, because an escalation outlasts a freeze and the leader does not defer it.
   */
  public void forwardAll() {
    List<SignedRequest> forwarded =
        requests.keySet().stream()
            .filter(signed -> !isPart(signed) || signed.equals(currentPart))
            .filter(signed -> !divergedChannels.isDeferred(signed))
            .toList();
    if (!forwarded.isEmpty() || !nonces.isEmpty()) {
      sendToLeader(
          new PeerMessage.Forward(log.getLedgerId(), forwarded, List.copyOf(nonces.keySet())));
    }
  }

  /**
   * Adds to the waiting times, channel messages included, and returns the longest. They restart
   * with neither a rotation nor a view change, which a censor's accomplice can cause again and
   * again.
   */
  public long advanceTimers(long watchedMicros) {
    Set<SignedRequest> pausedBefore = Set.copyOf(paused);
    paused.clear();
    long longestMicros = 0;
    hasResumedRequest = false;
    for (SignedRequest signed : List.copyOf(requests.keySet())) {
      switch (checkRequest(signed)) {
        case APPLIED -> {
          if (!HistoryGap.canMajorityCheckIds(context, log, leadership, signed.request())) {
            paused.add(signed);
          }
        }
        // The leader can cause this at will, and must not reset a timer that way.
        case DESTINATION_UNAVAILABLE -> paused.add(signed);
        // Any client can keep an honest leader from admitting these, so their time never adds up.
        case RATIONED -> {
          paused.add(signed);
          requests.put(signed, 0L);
        }
        default -> requests.remove(signed);
      }
    }
    SignedRequest previousPart = currentPart;
    chooseCurrentPart();
    for (Map.Entry<SignedRequest, Long> request : requests.entrySet()) {
      SignedRequest signed = request.getKey();
      if (!paused.contains(signed) && (!isPart(signed) || signed.equals(currentPart))) {
        hasResumedRequest |=
            pausedBefore.contains(signed)
                || (isPart(signed) && !signed.equals(previousPart) && request.getValue() > 0);
        request.setValue(request.getValue() + watchedMicros);
        longestMicros = Math.max(longestMicros, request.getValue());
      }
    }
    nonces.replaceAll((_, micros) -> micros + watchedMicros);
    long deliveryMicros = inbound.advanceTimers(watchedMicros);
    longestMicros =
        nonces.values().stream().reduce(Math.max(longestMicros, deliveryMicros), Math::max);
    long warningMicros = context.getTimeouts().getProgressMicros() / 2;
    if (longestMicros >= warningMicros && longestMicros - watchedMicros < warningMicros) {
      context
          .host()
          .logEvent(
              "escalation_overdue",
              log.getLedgerId(),
              "requests=%d nonces=%d delivery_wait_ms=%d"
                  .formatted(requests.size(), nonces.size(), deliveryMicros / 1000));
    }
    return longestMicros;
  }

  /** Keeps a part that can be timed, so that no other part can stop its timer. */
  private void chooseCurrentPart() {
    List<SignedRequest> parts = requests.keySet().stream().filter(Escalations::isPart).toList();
    List<SignedRequest> timeable = parts.stream().filter(part -> !paused.contains(part)).toList();
    List<SignedRequest> forwardable =
        parts.stream().filter(part -> !divergedChannels.isDeferred(part)).toList();
    if (currentPart != null && timeable.contains(currentPart)) {
      return;
    }
    if (!timeable.isEmpty()) {
      setCurrentPart(timeable.getFirst());
    } else if (!forwardable.isEmpty()) {
      setCurrentPart(forwardable.get(Math.floorMod(partRotationCount++, forwardable.size())));
    } else {
      currentPart = null;
    }
  }

  /** See {@link InboundChannels#getLateWaitMicros}. */
  public long getLateDeliveryWaitMicros() {
    return inbound.getLateWaitMicros();
  }

  private Admission checkRequest(SignedRequest signed) {
    Ledger ledger = log.findLedger();
    // The state forgets an id after its replay window, but the leader's index does not.
    if (ledger == null
        || HistoryIndex.RequestKey.listKeys(signed.request()).stream()
            .anyMatch(log::mayHaveOutcome)) {
      return Admission.DUPLICATE;
    }
    Admission admission = ledger.checkEscalation(signed, context.chain());
    return admission == Admission.APPLIED && divergedChannels.isDeferred(signed)
        ? Admission.DESTINATION_UNAVAILABLE
        : admission;
  }

  private void sendToLeader(PeerMessage.Forward forward) {
    if (leadership.getLeader() != Leadership.NO_LEADER) {
      context.sendMessage(leadership.getLeader(), forward);
    }
  }

  /**
   * Returns whether an honest leader may have deferred work that the last {@link #advanceTimers}
   * timed: a request that was paused until then, a credit whose wait only a local timer ended, or a
   * delivery for which an update had no room. While any member lacks history, that is every
   * request, because dishonest members can tell the leader alone that they lack it too.
   */
  public boolean hasDeferrableWork() {
    return hasResumedRequest
        || (requests.size() > paused.size() && leadership.hasMemberWithoutHistory())
        || inbound.hasExpiredHeadroomWait()
        || inbound.hasDisplacedDelivery();
  }
}
