package org.tarnwell.replication.call;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tarnwell.ledger.Admission;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.UpdateBuilder;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.channel.DivergedChannels;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.HistoryIndex;

/** The verified requests and the read nonces that wait for the leader's next update. */
public final class RequestQueue {
  private static final int MAX_QUEUED_CALLS = 2 * Limits.MAX_UPDATE_ENTRIES;

  /** A request is admitted if fewer than this many commit windows are queued. */
  private static final int MAX_QUEUED_WINDOWS = 2;

  /** The queue's bound when the window shrinks. A small decrease refuses no admitted request. */
  private static final int MAX_RETAINED_WINDOWS = 3;

  /** An honest member forwards about two per tick. Each costs a lookup per row. */
  private static final int MAX_FORWARDED_PARTS_PER_TICK = 8;

  private final NodeContext context;
  private final LedgerHead log;
  private final Leadership leadership;
  private final PendingCalls pendingCalls;
  private final DivergedChannels divergedChannels;
  private final DebitLimiter limiter;

  /** Escalated requests go first, so that overload never looks like censorship. */
  private final ForwardedItems<SignedRequest> escalated =
      new ForwardedItems<>(ForwardedItems.MAX_PER_MEMBER);

  /** A member times only the last MultiTransfer that it has forwarded. */
  private final ForwardedItems<SignedRequest> escalatedParts = new ForwardedItems<>(1);

  private final Map<Integer, Integer> forwardedPartCounts = new HashMap<>();

  private final Map<Integer, Integer> forwardedCounts = new HashMap<>();
  private final ForwardedItems<ReadNonce> escalatedNonces =
      new ForwardedItems<>(ForwardedItems.MAX_PER_MEMBER);
  private final Deque<SignedRequest> requests = new ArrayDeque<>();
  private final Deque<ReadNonce> nonces = new ArrayDeque<>();

  /** The sum of {@link Request#getWeight} over requests. */
  private int queuedWeight;

  private int maxQueuedWeight = MAX_QUEUED_CALLS;
  private boolean hasRefused;
  private long directArrivalCount;
  private long forwardedArrivalCount;
  private final Map<Integer, Long> forwardCountsByMember = new HashMap<>();
  private long followerArrivalMicros = Long.MIN_VALUE;

  public RequestQueue(
      NodeContext context,
      LedgerHead log,
      Leadership leadership,
      PendingCalls pendingCalls,
      DivergedChannels divergedChannels) {
    this.context = context;
    this.log = log;
    this.leadership = leadership;
    this.pendingCalls = pendingCalls;
    this.divergedChannels = divergedChannels;
    limiter =
        new DebitLimiter(
            context.leaders()::getLeader,
            this::appendRequest,
            signed -> pendingCalls.refuseAsAboveRate(signed.request()));
  }

  void countDirectArrival() {
    directArrivalCount++;
    if (!leadership.isLeading()) {
      followerArrivalMicros = context.getTimeMicros();
    }
  }

  public ArrivalCounts getArrivalCounts() {
    return new ArrivalCounts(
        directArrivalCount,
        forwardedArrivalCount,
        Map.copyOf(forwardCountsByMember),
        followerArrivalMicros);
  }

  /** Counts each row of a queued MultiTransfer. */
  public int getRequestCount() {
    return queuedWeight + escalated.getCount() + escalatedParts.getCount();
  }

  public boolean isEmpty() {
    return getRequestCount() == 0 && nonces.isEmpty() && escalatedNonces.getCount() == 0;
  }

  /**
   * Sets the number of items that the quorum commits in a fraction of a second, and refuses the
   * newest requests if a much larger window admitted them.
   */
  public void setWindowSize(int size) {
    maxQueuedWeight = Math.min(MAX_QUEUED_CALLS, MAX_QUEUED_WINDOWS * size);
    while (!requests.isEmpty()
        && queuedWeight - requests.getLast().request().getWeight() >= MAX_RETAINED_WINDOWS * size) {
      Request refused = requests.removeLast().request();
      queuedWeight -= refused.getWeight();
      pendingCalls.refuseAsOverloaded(refused);
    }
  }

  /** verifyingCount is the weight of admitted requests that have yet to arrive here. */
  boolean hasRoomForRequest(int verifyingCount) {
    boolean hasRoom = queuedWeight + verifyingCount < maxQueuedWeight;
    hasRefused |= !hasRoom;
    return hasRoom;
  }

  /** Returns whether a request has found no room since the last call. */
  public boolean takeHasRefused() {
    boolean result = hasRefused;
    hasRefused = false;
    return result;
  }

  boolean hasRoomForNonce() {
    return nonces.size() < MAX_QUEUED_CALLS;
  }

  void addRequest(Object client, SignedRequest request) {
    limiter.addRequest(client, request, context.getTimeMicros());
    leadership.scheduleProposal();
  }

  private void appendRequest(SignedRequest request) {
    requests.add(request);
    queuedWeight += request.request().getWeight();
  }

  /** A false rate slows only debits to the sender's own ledger, until their wallets escalate. */
  public void onChannelRate(int peer, PeerMessage.ChannelRate rate) {
    if (leadership.isLeading() && rate.destination() != log.getLedgerId()) {
      limiter.setRate(peer, rate.destination(), rate.debitsPerSecond(), context.getTimeMicros());
      leadership.scheduleProposal();
    }
  }

  public void expireWaitingDebits() {
    limiter.expireRequests(context.getTimeMicros());
  }

  /** Queues the debits that have waited for the rates of their destinations. */
  public void releaseDueDebits() {
    limiter.releaseDueRequests(context.getTimeMicros());
  }

  void addNonce(ReadNonce nonce) {
    nonces.add(nonce);
    leadership.scheduleProposal();
  }

  public void onForward(int member, PeerMessage.Forward forward) {
    int count = forward.requests().size() + forward.nonces().size();
    if (forwardedCounts.merge(member, count, Integer::sum) > 4 * Escalations.MAX_OPEN) {
      return;
    }
    if (!forward.requests().isEmpty()) {
      forwardCountsByMember.merge(member, 1L, Long::sum);
    }
    for (SignedRequest signed : forward.requests()) {
      boolean isPart = signed.request().action() instanceof Action.MultiTransfer;
      ForwardedItems<SignedRequest> items = isPart ? escalatedParts : escalated;
      if (items.containsItem(signed)
          || ((!isPart
                  || forwardedPartCounts.merge(member, 1, Integer::sum)
                      <= MAX_FORWARDED_PARTS_PER_TICK)
              && isAdmissible(signed))) {
        items.addItem(member, signed);
      }
    }
    forward.nonces().forEach(nonce -> escalatedNonces.addItem(member, nonce));
    leadership.scheduleProposal();
  }

  private boolean isAdmissible(SignedRequest signed) {
    Ledger ledger = log.findLedger();
    return ledger != null
        && ledger.checkRequest(signed, context.chain()) == Admission.APPLIED
        && HistoryIndex.RequestKey.listKeys(signed.request()).stream()
            .noneMatch(log::mayHaveOutcome)
        && signed.verifySignatures(context.settings().verifier());
  }

  public void onTick() {
    forwardedCounts.clear();
    forwardedPartCounts.clear();
  }

  public void addEscalatedRequests(UpdateBuilder builder) {
    escalatedParts.takeItems().forEach(request -> addEntry(builder, request));
    int entryCount = builder.getEntryCount();
    escalated.takeItems().forEach(request -> addEntry(builder, request));
    forwardedArrivalCount += builder.getEntryCount() - entryCount;
  }

  /** Adds the oldest requests until their weight reaches limit. Returns that weight. */
  public int addOtherRequests(UpdateBuilder builder, int limit) {
    int addedWeight = 0;
    while (!requests.isEmpty() && addedWeight < limit) {
      SignedRequest request = requests.getFirst();
      int entryCount = builder.getEntryCount();
      if (hasStalledDestination(request)) {
        pendingCalls.refuseRequest(request.request(), Admission.DESTINATION_UNAVAILABLE);
      } else if (!addEntry(builder, request)) {
        break;
      }
      int weight = requests.removeFirst().request().getWeight();
      queuedWeight -= weight;
      addedWeight += builder.getEntryCount() > entryCount ? weight : 0;
    }
    return addedWeight;
  }

  /**
   * Returns whether the debit should be deferred, because its credit could not follow. Nodes learn
   * of a stall at different times, so this never holds back a request that a member escalated.
   */
  boolean hasStalledDestination(SignedRequest signed) {
    for (Address recipient : signed.request().action().listRecipients()) {
      int destination = recipient.ledger();
      if (destination != log.getLedgerId()
          && context.leaders().getStallWatcher().isStalled(destination)) {
        return true;
      }
    }
    return divergedChannels.isDeferred(signed);
  }

  /**
   * Returns whether a new debit would be refused for its destination's stall or rate. Only the
   * leader obeys a rate, or a false one would make the members refuse every escalation too.
   */
  boolean isRefusingDestination(Object client, SignedRequest signed) {
    return hasStalledDestination(signed)
        || (leadership.isLeading() && limiter.isRefusing(client, signed, context.getTimeMicros()));
  }

  /** Returns false if the update has no room for the request, which then stays queued. */
  private boolean addEntry(UpdateBuilder builder, SignedRequest request) {
    // A dishonest member can forward a debit that the members would not sign.
    if (divergedChannels.mayLoseDebit(request)) {
      pendingCalls.refuseRequest(request.request(), Admission.DESTINATION_UNAVAILABLE);
      return true;
    }
    if (!mayProposeIds(request.request())) {
      pendingCalls.refuseAsUncheckable(request.request());
      return true;
    }
    Admission admission = builder.addEntry(new Entry.Submission(request));
    if (admission != Admission.APPLIED && admission != Admission.UPDATE_FULL) {
      pendingCalls.refuseRequest(request.request(), admission);
    }
    return admission != Admission.UPDATE_FULL;
  }

  /**
   * A dishonest member can forward a repeat. A leader with a seat votes for its own proposals, so
   * it must have checked the id itself.
   */
  private boolean mayProposeIds(Request request) {
    if (HistoryGap.mayHoldId(context, log, request)) {
      EpochRecord epoch = leadership.findLiveEpoch();
      if (epoch == null || epoch.findSeat(context.self()) != null) {
        return false;
      }
    }
    return HistoryGap.canMajorityCheckIds(context, log, leadership, request);
  }

  public boolean hasEscalatedNonces() {
    return escalatedNonces.getCount() > 0;
  }

  /** Removes and returns as many nonces as fit in an update. */
  public List<ReadNonce> takeNonces() {
    List<ReadNonce> included = new ArrayList<>(escalatedNonces.takeItems());
    while (!nonces.isEmpty() && included.size() < Limits.MAX_UPDATE_ENTRIES) {
      included.add(nonces.removeFirst());
    }
    return included;
  }

  void clearQueue() {
    limiter.clearRequests();
    requests.clear();
    queuedWeight = 0;
    escalatedParts.clearItems();
    nonces.clear();
    escalated.clearItems();
    escalatedNonces.clearItems();
  }
}
