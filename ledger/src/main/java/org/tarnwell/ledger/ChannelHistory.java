package org.tarnwell.ledger;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.ExecutedUpdate;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.RepairStep;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestKey;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * The messages of one channel in one stored update. They are derived from its body and results, so
 * that no payment has to store its message.
 *
 * @param inbound the messages that the update processed
 * @param outbound the messages that it queued
 * @param isExact false if the update may only have proven its backlog again, which looks like the
 *     backstop's acknowledgement. An earlier update then lists that sequence number's true message.
 */
public record ChannelHistory(
    long initialInboundSequence,
    List<ChannelMessage> inbound,
    List<ChannelMessage> outbound,
    boolean isExact) {
  private record Unnumbered(long acknowledged, ChannelMessage.Payload payload) {}

  /** The results of one update that concern the channel. */
  private static final class Outcomes {
    private final Set<RequestKey> rejectedRequests = new HashSet<>();
    private final Map<Request, ChannelMessage.KeyNotice> notices = new HashMap<>();
    private final Set<Long> refusedSequences = new HashSet<>();

    /** That of a credit, which is 0 in format 1. */
    private final long chainHeight;

    /** 0 without a ChannelHead. */
    private long headSequence;

    private long lastDebitSequence;
    private boolean hasFormatFiveDebit;

    Outcomes(ExecutedUpdate executed, int peer) {
      Header header = executed.update().header();
      chainHeight = header.timeMillis() == 0 ? 0 : header.chainHeight();
      for (Result result : executed.results()) {
        if (result instanceof Result.ChannelHead head && head.destination() == peer) {
          headSequence = head.sequence();
        } else if (result instanceof Result.Refusal refusal && refusal.source() == peer) {
          refusedSequences.add(refusal.channelSequence());
        } else if (result instanceof Result.SentKeyNotice sent) {
          notices.put(sent.request(), sent.notice());
        } else if (result instanceof Result.Rejection rejection) {
          rejectedRequests.add(createKey(rejection.request()));
        } else if (result instanceof Result.WalletEntry entry
            && entry.type() == EntryType.DEBIT
            && Objects.requireNonNull(entry.counterparty()).ledger() == peer) {
          lastDebitSequence = entry.channelSequence();
          hasFormatFiveDebit = !entry.predatesFormatFive();
        }
      }
    }

    /**
     * A repair's step stops at a debit or a received credit that lacks headroom. Its other messages
     * may never apply, because another cursor can replace the target.
     */
    boolean wasRepeated(ChannelMessage sent, long inboundSequenceAfterStep) {
      return sent.acknowledged() <= inboundSequenceAfterStep
          && !(sent.payload() instanceof ChannelMessage.Credit
              && sent.sequence() > lastDebitSequence);
    }
  }

  /** finalInboundSequence is the channel's inbound sequence after the update. */
  public static ChannelHistory deriveMessages(
      ExecutedUpdate executed, int peer, long finalInboundSequence) {
    Outcomes outcomes = new Outcomes(executed, peer);
    NavigableMap<Long, ChannelMessage> inbound = new TreeMap<>();
    NavigableMap<Long, ChannelMessage> outbound = new TreeMap<>();
    long inboundSequence = finalInboundSequence;
    long sequence = outcomes.headSequence;
    for (Entry entry : executed.update().body().entries().reversed()) {
      for (Unnumbered queued : listQueued(entry, peer, inboundSequence, outcomes).reversed()) {
        outbound.put(
            sequence, new ChannelMessage(sequence, queued.acknowledged(), queued.payload()));
        sequence--;
      }
      if (entry instanceof Entry.ChannelRepair(int source, RepairStep.Messages step)
          && source == peer) {
        for (ChannelMessage message : step.sent()) {
          if (!outcomes.wasRepeated(message, inboundSequence)) {
            break;
          }
          outbound.put(message.sequence(), message);
        }
      }
      for (ChannelMessage message : listInbound(entry, peer).reversed()) {
        if (message.sequence() <= inboundSequence) {
          inbound.put(message.sequence(), message);
          inboundSequence = message.sequence() - 1;
        }
      }
    }
    boolean isExact = !outbound.isEmpty();
    // The backstop acknowledges nothing in an update whose entries queue a new message.
    if (sequence > 0 && sequence == outcomes.headSequence) {
      outbound.putIfAbsent(
          sequence,
          new ChannelMessage(sequence, finalInboundSequence, new ChannelMessage.Acknowledgement()));
    }
    return new ChannelHistory(
        inboundSequence, List.copyOf(inbound.values()), List.copyOf(outbound.values()), isExact);
  }

  /** Returns whether no earlier update has queued an outbound message above afterSequence. */
  public boolean reachesOutbound(long afterSequence) {
    return !outbound.isEmpty()
        && outbound.getFirst().sequence() - (isExact ? 1 : 0) <= afterSequence;
  }

  /** Returns the consecutive messages from peer that entry holds, processed or not. */
  public static List<ChannelMessage> listInbound(Entry entry, int peer) {
    return switch (entry) {
      case Entry.Delivery delivery when delivery.getSource() == peer -> delivery.messages();
      case Entry.PrunedDelivery delivery when delivery.source() == peer -> delivery.messages();
      case Entry.ChannelRepair(int source, RepairStep.Messages step) when source == peer ->
          step.received();
      default -> List.of();
    };
  }

  /** Returns the new messages of entry, after which the channel is at inboundSequence. */
  private static List<Unnumbered> listQueued(
      Entry entry, int peer, long inboundSequence, Outcomes outcomes) {
    return switch (entry) {
      case Entry.Acknowledge(int source) when source == peer ->
          List.of(new Unnumbered(inboundSequence, new ChannelMessage.Acknowledgement()));
      case Entry.Submission(SignedRequest signed)
          when signed.request().action() instanceof Action.AnnounceKey(int ledger)
              && ledger == peer ->
          Stream.ofNullable(outcomes.notices.get(signed.request().removeNonce()))
              .map(notice -> new Unnumbered(inboundSequence, notice))
              .toList();
      case Entry.Submission(SignedRequest signed) ->
          listCredits(signed.request(), signed.request().nonce(), peer, outcomes).stream()
              .map(credit -> new Unnumbered(inboundSequence, credit))
              .toList();
      case Entry.ChannelRepair _ -> List.of();
      default ->
          listInbound(entry, peer).stream()
              .map(ChannelMessage::sequence)
              .filter(outcomes.refusedSequences::contains)
              .map(refused -> new Unnumbered(refused, new ChannelMessage.Refund(refused)))
              .toList();
    };
  }

  private static RequestKey createKey(Request request) {
    return new RequestKey(request.wallet().key(), request.id());
  }

  private static List<ChannelMessage.Credit> listCredits(
      Request request, @Nullable UUID nonce, int peer, Outcomes outcomes) {
    if (outcomes.rejectedRequests.contains(createKey(request))) {
      return List.of();
    }
    if (request.action() instanceof Action.Transfer transfer
        && transfer.recipient().ledger() == peer) {
      return List.of(
          new ChannelMessage.Credit(
              request.wallet().key(),
              transfer.recipient().key(),
              request.id(),
              transfer.amount(),
              transfer.memo(),
              outcomes.chainHeight,
              transfer.terms(),
              nonce,
              outcomes.hasFormatFiveDebit && request.grant() != null && request.grant().isFinal()));
    }
    UUID rowNonce = outcomes.hasFormatFiveDebit ? request.computeSplitNonce() : null;
    return request.listRowRequests().stream()
        .flatMap(row -> listCredits(row, rowNonce, peer, outcomes).stream())
        .toList();
  }
}
