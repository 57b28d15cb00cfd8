package org.tarnwell.replication.channel;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.tarnwell.ledger.Admission;
import org.tarnwell.ledger.EntryChecks;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.UpdateBuilder;
import org.tarnwell.ledger.UpdateTimes;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;

/** Holds verified channel messages until an update includes them, and pulls the missing ones. */
public final class InboundChannels {
  /** An expectation that no source satisfies is dropped after this many ticks. */
  private static final int EXPECTATION_TICKS = 3 * NodeContext.TICKS_PER_BLOCK;

  /** Load alone delays a pushed delivery by less, so it causes no second copy of a backlog. */
  private static final long MIN_REPEAT_MICROS = 700_000;

  /** The unverified belief that a source has committed messages up to sequence. */
  private static final class Expectation {
    long sequence;

    /** The sequence when tickCount started. On a busy channel a newer one is always open. */
    long timedSequence;

    int preferredPeer;
    int tickCount;
    int remainingTickCount;
  }

  private final NodeContext context;
  private final LedgerHead log;
  private final Leadership leadership;
  private final Map<Integer, HeldDelivery> held = new LinkedHashMap<>();
  private final Map<Integer, Expectation> expectations = new TreeMap<>();

  /** The sources that were pulled for a gap since the last poll. */
  private final Set<Integer> gapPulledSources = new HashSet<>();

  private final SourceCertificates sourceCertificates;

  private final SourceRates sourceRates = new SourceRates(this::sendRate);

  private int messageCount;
  private long firstArrivalMicros;
  private long lateWaitMicros;

  /** Whether other deliveries have filled an update since the last tick, while one was timed. */
  private boolean hasDisplacedDelivery;

  public InboundChannels(NodeContext context, LedgerHead log, Leadership leadership) {
    this.context = context;
    this.log = log;
    this.leadership = leadership;
    sourceCertificates = new SourceCertificates(context, log.getLedgerId());
  }

  private static long getLastSequence(Entry.Delivery delivery) {
    return delivery.messages().getLast().sequence();
  }

  /** Returns whether an unverified delivery has messages that are neither processed nor held. */
  public boolean isNew(Entry.Delivery received) {
    Ledger ledger = log.findLedger();
    int source = received.getSource();
    if (ledger == null
        || received.messages().isEmpty()
        || context.chain().findLedger(source) == null) {
      return false;
    }
    return getLastSequence(received) > getReceivedSequence(ledger, source);
  }

  /** Returns the last sequence of source that is processed, or held with a proof that counts. */
  private long getReceivedSequence(Ledger ledger, int source) {
    HeldDelivery waiting = held.get(source);
    return Math.max(
        ledger.getInboundSequence(source),
        waiting != null && isLive(waiting.delivery) ? waiting.getLastSequence() : 0);
  }

  /** Handles a delivery whose certificate's signatures are valid. */
  public void onDelivery(int peer, Entry.Delivery received) {
    if (!isNew(received)) {
      return;
    }
    Ledger ledger = Objects.requireNonNull(log.findLedger());
    int source = received.getSource();
    HeldDelivery earlier = held.get(source);
    List<ChannelMessage> messages = new ArrayList<>();
    long sequence = ledger.getInboundSequence(source);
    if (earlier != null) {

      sequence =
          appendAfter(messages, earlier.delivery.messages(), sequence, getLastSequence(received));
    }
    if (received.messages().getFirst().sequence() > sequence + 1) {
      // A replica that lags gets the same gap again, as the source drops acknowledged messages.
      if (gapPulledSources.add(source)) {
        pullMessages(peer, source);
      }
      expectMessages(source, getLastSequence(received), peer);
      return;
    }
    appendAfter(messages, received.messages(), sequence, Long.MAX_VALUE);
    if (messages.isEmpty()) {
      return;
    }
    Entry.Delivery delivery = new Entry.Delivery(messages, received.proof());
    if (!isLive(delivery) || ledger.isChannelHeld(source)) {
      expectMessages(source, getLastSequence(received), peer);
      return;
    }

    if (!ledger.isDeliverable(delivery, context.chain())) {
      return;
    }
    sourceCertificates.addCertificate(delivery);
    int newCount = (int) (getLastSequence(delivery) - sequence);
    if (leadership.isLeading()) {
      firstArrivalMicros = getFirstArrivalMicros();
      messageCount += newCount;
      sourceRates.recordArrivals(source, newCount);
    }
    HeldDelivery waiting = held.computeIfAbsent(source, _ -> new HeldDelivery(delivery));
    waiting.delivery = delivery;
    waiting.checkedHead = ledger.getInboundHead(source);
    passToLeader(delivery);
  }

  private void passToLeader(Entry.Delivery delivery) {
    if (leadership.isLeading()) {
      leadership.scheduleProposal();
    } else if (leadership.getLeader() != Leadership.NO_LEADER) {
      context.sendMessage(
          leadership.getLeader(), new PeerMessage.Deliver(log.getLedgerId(), delivery));
    }
  }

  public void onLeaderChanged() {
    gapPulledSources.clear();
    firstArrivalMicros = context.getTimeMicros();
    held.values().forEach(waiting -> passToLeader(waiting.delivery));
  }

  /** Handles an update that has been executed, for the first time or in a replay. */
  public void onExecuted(Execution execution) {
    for (Entry entry : execution.body().entries()) {
      if (entry instanceof Entry.Delivery delivery) {
        sourceCertificates.addCertificate(delivery);
      }
    }
  }

  /** Appends the messages in (afterSequence, throughSequence], and returns the last sequence. */
  private static long appendAfter(
      List<ChannelMessage> target,
      List<ChannelMessage> messages,
      long afterSequence,
      long throughSequence) {
    long last = afterSequence;
    for (ChannelMessage message : messages) {
      if (message.sequence() > afterSequence && message.sequence() <= throughSequence) {
        target.add(message);
        last = message.sequence();
      }
    }
    return last;
  }

  private boolean isLive(Entry.Delivery delivery) {
    return isLiveAt(delivery, context.chain().getHeight());
  }

  private boolean isLiveAt(Entry.Delivery delivery, long chainHeight) {
    Header header = delivery.proof().header().certificate().header();
    EpochRecord epoch = context.chain().findEpoch(header.ledger(), header.epoch());
    return epoch != null && epoch.isLiveAt(chainHeight);
  }

  /** Returns how many messages have arrived since the last update. */
  public int getMessageCount() {
    return messageCount;
  }

  /** Returns when the first of those messages arrived, or the present time if none has. */
  public long getFirstArrivalMicros() {
    return messageCount == 0 ? context.getTimeMicros() : firstArrivalMicros;
  }

  /** Returns the time of the next proposal: the clock, raised to the times of held deliveries. */
  public long chooseTimeMillis() {
    long clockMillis = context.clock().getEpochMillis();
    long timeMillis = clockMillis;
    for (HeldDelivery waiting : held.values()) {
      if (UpdateTimes.canPropose(waiting.delivery, clockMillis)) {
        timeMillis = Math.max(timeMillis, waiting.delivery.getTimeMillis());
      }
    }
    return timeMillis;
  }

  /** Returns whether an update at chainHeight could include a held delivery. */
  public boolean hasDeliveries(long chainHeight) {
    for (HeldDelivery waiting : held.values()) {
      if (isDue(waiting, chainHeight)) {
        return true;
      }
    }
    return false;
  }

  private boolean isDue(HeldDelivery waiting, long chainHeight) {
    return chainHeight > waiting.deferredAtChainHeight && isLiveAt(waiting.delivery, chainHeight);
  }

  /**
   * Adds the held deliveries, and returns the number of their messages. One that does not fit stays
   * ahead of those that did. Members excuse that only after half an update of deliveries, so before
   * that it is split.
   */
  public int addDeliveries(UpdateBuilder builder, long chainHeight) {
    List<Entry.Delivery> added = new ArrayList<>();
    boolean canSplit = true;
    Ledger ledger = Objects.requireNonNull(log.findLedger());
    messageCount = 0;
    Iterator<HeldDelivery> iterator = held.values().iterator();
    while (iterator.hasNext()) {
      HeldDelivery waiting = iterator.next();
      if (!isDue(waiting, chainHeight)) {
        continue;
      }
      Entry.Delivery part = waiting.createReadyPart(ledger, chainHeight);
      Admission admission = addPart(builder, part, added);
      if (admission == Admission.DEFERRED
          || (admission == Admission.APPLIED && !part.laterMessages().isEmpty())) {
        waiting.deferredAtChainHeight = chainHeight;
      } else if (admission != Admission.UPDATE_FULL) {
        iterator.remove();
      } else if (canSplit) {
        canSplit = !EntryChecks.isMostlyFull(added);
        if (canSplit) {
          addPart(builder, waiting.createPart(ledger, builder.countFittingMessages(part)), added);
        }
      }
    }
    return added.stream().mapToInt(delivery -> delivery.messages().size()).sum();
  }

  /** Adds part to builder and to added, unless it is empty. */
  private static Admission addPart(
      UpdateBuilder builder, Entry.Delivery part, List<Entry.Delivery> added) {
    if (part.messages().isEmpty()) {
      return Admission.APPLIED;
    }
    Admission admission = builder.addEntry(part);
    if (admission == Admission.APPLIED) {
      added.add(part);
    }
    return admission;
  }

  public SourceRates getSourceRates() {
    return sourceRates;
  }

  private void sendRate(int source, int debitsPerSecond) {
    context.sendMessage(
        context.leaders().getLeader(source),
        new PeerMessage.ChannelRate(source, log.getLedgerId(), debitsPerSecond));
  }

  /** Notes that source should have messages up to sequence. preferredPeer may be -1. */
  public void expectMessages(int source, long sequence, int preferredPeer) {
    Ledger ledger = log.findUnhashedLedger();
    if (ledger == null
        || source == log.getLedgerId()
        || context.chain().findLedger(source) == null
        || sequence <= ledger.getInboundSequence(source)) {
      return;
    }
    Expectation expectation = expectations.get(source);
    if (expectation == null) {
      expectation = new Expectation();
      expectation.preferredPeer = preferredPeer;
      expectation.timedSequence = sequence;
      expectations.put(source, expectation);
    }
    expectation.sequence = Math.max(expectation.sequence, sequence);
    expectation.remainingTickCount = EXPECTATION_TICKS;
  }

  private void pullMessages(int peer, int source) {
    long sequence = getReceivedSequence(Objects.requireNonNull(log.findLedger()), source);
    context.sendMessage(peer, new PeerMessage.ChannelPull(source, log.getLedgerId(), sequence));
  }

  public void onPoll() {
    gapPulledSources.clear();
  }

  public void onTick() {
    hasDisplacedDelivery = false;
    Ledger ledger = log.findLedger();
    EpochRecord epoch = leadership.findLiveEpoch();
    if (ledger == null || epoch == null) {
      return;
    }
    // Without a leader nothing can be included, and the next one is sent every backlog.
    boolean isServing = leadership.getLeader() != Leadership.NO_LEADER;
    if (isServing) {
      expectations
          .entrySet()
          .removeIf(entry -> !pullIfOverdue(entry.getKey(), entry.getValue(), ledger));
    }
    for (Map.Entry<Integer, HeldDelivery> entry : List.copyOf(held.entrySet())) {
      int source = entry.getKey();
      HeldDelivery waiting = entry.getValue();
      long sequence = ledger.getInboundSequence(source);
      waiting.onTick();
      // A source without an honest majority can certify two forks of a channel. The operator is
      // not blamed for omitting the fork that the ledger did not follow.
      if (!isStillDeliverable(ledger, waiting)) {
        held.remove(source);
        expectMessages(source, getLastSequence(waiting.delivery), -1);
      } else if (sequence >= waiting.timedSequence) {
        waiting.restartTimer();
      } else if (!leadership.isLeading()
          && isServing
          && ++waiting.tickCount % (3 * getRepeatTicks()) == 2 * getRepeatTicks()) {
        // The other members must time the operator too, since only a majority can depose it.
        context.broadcastMessage(
            epoch.listParticipants(), new PeerMessage.Deliver(log.getLedgerId(), waiting.delivery));
      }
    }
  }

  /** The whole check hashes every message, so it is repeated only when the channel has moved. */
  private boolean isStillDeliverable(Ledger ledger, HeldDelivery waiting) {
    Hash head = ledger.getInboundHead(waiting.delivery.getSource());
    boolean hasMoved = !head.equals(waiting.checkedHead);
    waiting.checkedHead = head;
    return hasMoved
        ? ledger.isDeliverable(waiting.delivery, context.chain())
        : isLive(waiting.delivery);
  }

  private int getRepeatTicks() {
    return (int) Math.ceilDiv(MIN_REPEAT_MICROS, context.getTickMicros());
  }

  /** Pulls for an expectation that is overdue. Returns whether it is still open. */
  private boolean pullIfOverdue(int source, Expectation expectation, Ledger ledger) {
    // The source pushes nothing again when a repair releases the channel.
    if (ledger.isChannelHeld(source)) {
      return true;
    }
    HeldDelivery waiting = held.get(source);
    long sequence =
        waiting == null ? ledger.getInboundSequence(source) : getLastSequence(waiting.delivery);
    EpochRecord epoch = context.chain().findCurrentEpoch(source);
    if (epoch == null || sequence >= expectation.sequence || --expectation.remainingTickCount < 0) {
      return false;
    }
    if (sequence >= expectation.timedSequence) {
      expectation.timedSequence = expectation.sequence;
      expectation.tickCount = 0;
    }
    int tickCount = expectation.tickCount++;
    int attempt = tickCount % getRepeatTicks() == 0 ? tickCount / getRepeatTicks() : 0;
    if (attempt == 1 && expectation.preferredPeer >= 0) {
      pullMessages(expectation.preferredPeer, source);
    } else if (attempt >= 1 && epoch.state() == EpochRecord.State.ACTIVE) {
      pullMessages(
          epoch.members().get((attempt + context.self()) % epoch.members().size()).operator(),
          source);
    }
    return true;
  }

  /**
   * Restarts the timer of each delivery for which entries left no room. An honest operator serves
   * the sources in turn, so only a source's first turn during a wait counts as taking room.
   */
  public void onFullUpdate(List<Entry> entries) {
    List<Entry.Delivery> deliveries =
        entries.stream()
            .filter(Entry.Delivery.class::isInstance)
            .map(Entry.Delivery.class::cast)
            .toList();
    if (leadership.isLeading() || !EntryChecks.isMostlyFull(deliveries)) {
      return;
    }
    for (HeldDelivery waiting : held.values()) {
      if (waiting.watchedMicros == 0) {
        continue;
      }
      hasDisplacedDelivery = true;
      if (EntryChecks.isMostlyFull(
          deliveries.stream()
              .filter(delivery -> !waiting.servedSources.get(delivery.getSource()))
              .toList())) {
        waiting.watchedMicros = 0;
      }
      deliveries.forEach(delivery -> waiting.servedSources.set(delivery.getSource()));
    }
  }

  /**
   * Restarts the timer of each delivery that lacked headroom at some point of the newest update.
   * The leader may have tried it just then, whatever headroom this member finds at its ticks.
   */
  public void restartTimersWithoutHeadroom() {
    Ledger ledger = Objects.requireNonNull(log.findLedger());
    for (HeldDelivery waiting : held.values()) {
      if (waiting.watchedMicros > 0
          && !waiting.wasTimedPartReady(ledger, context.chain().getHeight())) {
        waiting.watchedMicros = 0;
      }
    }
  }

  /** Adds to the time that each held delivery has waited, and returns the longest. */
  public long advanceTimers(long watchedMicros) {
    Ledger ledger = log.findLedger();
    long longest = 0;
    lateWaitMicros = 0;
    for (HeldDelivery waiting : held.values()) {
      if (ledger != null
          && isLive(waiting.delivery)
          && UpdateTimes.isExpected(waiting.delivery, context.clock().getEpochMillis())
          && waiting.isTimedPartReady(ledger, context.chain().getHeight())) {
        if (waiting.watchedMicros == 0) {
          waiting.isLate = waiting.hasLateMessage(ledger, context.chain().getHeight());
        }
        waiting.watchedMicros += watchedMicros;
        lateWaitMicros = Math.max(lateWaitMicros, waiting.isLate ? waiting.watchedMicros : 0);
        longest = Math.max(longest, waiting.watchedMicros);
      }
    }
    return longest;
  }

  /**
   * The rest of a split delivery can grow and fill a second update, which restarts no timer but is
   * no censorship.
   */
  public boolean hasDisplacedDelivery() {
    return hasDisplacedDelivery;
  }

  /** A leader that received a delivery later than this node also ends its wait later. */
  public boolean hasExpiredHeadroomWait() {
    Ledger ledger = log.findLedger();
    return ledger != null
        && held.values().stream().anyMatch(waiting -> waiting.hasExpiredHeadroomWait(ledger));
  }

  /**
   * Returns the longest wait of a late delivery at the last {@link #advanceTimers}, plus a head
   * start, or 0. A lost push, a source's new epoch and a leader that serves only the oldest message
   * each start a timer anew. The head start may cost the lead, but no stake.
   */
  public long getLateWaitMicros() {
    return lateWaitMicros == 0
        ? 0
        : lateWaitMicros
            + context.getTimeouts().getProgressMicros()
            - context.getTimeouts().getLateProgressMicros();
  }

  /** Offers the sources' certificates to their open report windows, again in every block. */
  public void onChainAdvanced() {
    sourceCertificates.submitCertificates();
  }
}
