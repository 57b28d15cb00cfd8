package org.tarnwell.cli.audit;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.tarnwell.cli.audit.AuditReport.Check;
import org.tarnwell.ledger.EntryChecks;
import org.tarnwell.ledger.InvalidUpdateException;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Verifies and executes one ledger's updates, as one node serves them. */
final class LedgerReplay {
  /**
   * What the checks between ledgers need; the wallets are not retained.
   *
   * @param timeMillis that of the audited head
   * @param cutChannels the channels after the last update before the audit's cut. No update
   *     precedes a message that it delivers, so those of all ledgers are consistent.
   */
  record Outcome(
      AuditReport.LedgerSummary summary,
      long chainHeight,
      HeaderChain headers,
      Map<Integer, ChannelTally> channels,
      long timeMillis,
      Map<Integer, ChannelTally> cutChannels) {}

  private final int ledgerId;
  private final ChainHistory chain;
  private final Verifier verifier;
  private final Ledger ledger;
  private final Map<Integer, ChannelTally> channels = new TreeMap<>();
  private final long cutMillis;
  private final Map<Integer, ChannelTally> cutChannels = new TreeMap<>();
  private boolean isPastCut;
  private long signatureCount;

  LedgerReplay(int ledgerId, long cutMillis, ChainHistory chain, Verifier verifier) {
    this.cutMillis = cutMillis;
    this.ledgerId = ledgerId;
    this.chain = chain;
    this.verifier = verifier;
    ledger = Ledger.createEmpty(ledgerId);
  }

  /** Replays up to targetHeight, and requires each checkpoint up to it to be in the history. */
  Outcome replayHistory(
      HeaderChain headers,
      long targetHeight,
      Collection<UpdateId> checkpoints,
      IntConsumer progress) {
    headers.extendTo(
        targetHeight,
        page -> {
          replayPage(page);
          progress.accept(page.size());
        });
    for (UpdateId checkpoint : checkpoints) {
      if (checkpoint.height() <= targetHeight && !headers.containsUpdate(checkpoint)) {
        throw createViolation(
            checkpoint.height(), "the history lacks the saved update hash=" + checkpoint.hash());
      }
    }
    readChannelEnds();
    AuditReport.LedgerSummary summary =
        new AuditReport.LedgerSummary(
            ledgerId,
            ledger.getHeadId().epoch(),
            targetHeight,
            ledger.getWalletCount(),
            signatureCount,
            ledger.getTotals());
    Header head = ledger.getHead();
    return new Outcome(
        summary,
        ledger.getChainHeight(),
        headers,
        channels,
        head == null ? 0 : head.timeMillis(),
        cutChannels);
  }

  private void readChannelEnds() {
    channels.forEach(
        (peer, tally) -> {
          tally.inboundSequence = ledger.getInboundSequence(peer);
          tally.inboundHead = ledger.getInboundHead(peer);
          tally.acknowledgedSequence = ledger.getAcknowledgedSequence(peer);
          tally.outbox = ledger.listOutbound(peer, 0, Long.MAX_VALUE);
        });
  }

  private void replayPage(List<Update> page) {
    // Signatures dominate the cost, and one ledger may carry most of the network's traffic.
    List<Integer> signatureCounts = page.parallelStream().map(this::verifySignatures).toList();
    for (int index = 0; index < page.size(); index++) {
      Update update = page.get(index);
      long height = update.header().height();
      checkEpoch(update.header());
      if (signatureCounts.get(index) < 0) {
        throw createViolation(height, "the update has an invalid signature or body hash");
      }
      if (chain.conflictsWith(update)) {
        throw createViolation(
            height,
            "the update names another block at chainHeight=" + update.header().chainHeight());
      }
      signatureCount += signatureCounts.get(index);
      if (!isPastCut && update.header().timeMillis() >= cutMillis) {
        isPastCut = true;
        readChannelEnds();
        channels.forEach((peer, tally) -> cutChannels.put(peer, tally.createCopy()));
      }
      try {
        ledger.executeUpdate(update, chain).results().forEach(this::tallyResult);
      } catch (InvalidUpdateException exception) {
        throw createViolation(height, "the update is invalid: " + exception.getMessage());
      }
      for (Entry entry : update.body().entries()) {
        if (entry instanceof Entry.Delivery delivery) {
          // The source repeats the messages of a void proof, which the channel check verifies.
          UpdateId certified = delivery.proof().header().certificate().header().computeId();
          getTally(delivery.getSource()).lastProof =
              chain.isVoidedByDeclaration(certified) ? null : certified;
        } else if (entry instanceof Entry.PrunedDelivery pruned) {
          getTally(pruned.source()).lastPrunedMillis = update.header().timeMillis();
        }
      }
    }
  }

  /**
   * Returns the number of signatures, or -1 if one of them or the body hash is invalid. The hash
   * chain to a certified head vouches for a trimmed update, and the channel check for its
   * deliveries.
   */
  private int verifySignatures(Update update) {
    Header header = update.header();
    Set<SignatureCheck> checks = new HashSet<>();
    EpochRecord epoch = chain.findEpoch(ledgerId, header.epoch());
    boolean isSigned = epoch != null && !update.isTrimmed();
    if (epoch != null && isSigned && !isProposedByParticipant(update, epoch)) {
      return -1;
    }
    List<SignedRequest> requests = new ArrayList<>();
    int deliverySignatureCount = 0;
    for (Entry entry : update.body().entries()) {
      if (entry instanceof Entry.PrunedDelivery && update.body().isPruned()) {
        continue;
      }
      if (entry instanceof Entry.Submission(SignedRequest signed)) {
        requests.add(signed);
        continue;
      }
      List<SignatureCheck> entryChecks = EntryChecks.listChecks(entry, chain);
      if (entryChecks == null) {
        return -1;
      }
      if (!(entry instanceof Entry.Delivery delivery)) {
        checks.addAll(entryChecks);
      } else if (countInvalid(entryChecks) < getSourceMajority(delivery)) {
        deliverySignatureCount += entryChecks.size();
      } else {
        return -1;
      }
    }
    if (!update.hasMatchingCore()
        || !checks.stream().allMatch(verifier::verifySignature)
        || !requests.stream().allMatch(request -> request.verifySignatures(verifier))) {
      return -1;
    }
    int batchCount = (int) requests.stream().map(SignedRequest::signature).distinct().count();
    return checks.size() + batchCount + deliverySignatureCount + (isSigned ? 1 : 0);
  }

  private boolean isProposedByParticipant(Update update, EpochRecord epoch) {
    Hash digest =
        Hashing.hashRecord(new Attestation(Attestation.Kind.PROPOSE, update.header().computeId()));
    return Stream.concat(Stream.of(epoch.operatorKey()), epoch.members().stream().map(Seat::key))
        .anyMatch(
            key -> verifier.verifySignature(new SignatureCheck(key, digest, update.signature())));
  }

  private long countInvalid(List<SignatureCheck> checks) {
    return checks.stream().filter(check -> !verifier.verifySignature(check)).count();
  }

  /**
   * Members accept a dishonest signer's invalid signature by its MAC, so a minority of a delivery's
   * signatures may be invalid. The channel check finds a delivery that the source never saved.
   */
  private int getSourceMajority(Entry.Delivery delivery) {
    Header header = delivery.proof().header().certificate().header();
    return Objects.requireNonNull(chain.findEpoch(header.ledger(), header.epoch()))
        .getThresholds()
        .majority();
  }

  private void checkEpoch(Header header) {
    if (header.epoch() == 0) {
      return;
    }
    EpochRecord epoch = chain.findEpoch(ledgerId, header.epoch());
    if (epoch == null
        || epoch.state() == EpochRecord.State.CANCELLED
        || (epoch.end() != null && header.height() > epoch.end().height())
        || header.chainHeight() > chain.getHeight()) {
      throw createViolation(
          header.height(),
          "the chain has no epoch=%d at this height, or no block=%d"
              .formatted(header.epoch(), header.chainHeight()));
    }
    if (header.epoch() == ledger.getHeadId().epoch()) {
      return;
    }
    // The start of a rotation's successor is unknown until the handover reaches the chain.
    Header parent = ledger.getHead();
    boolean followsStart =
        epoch.start() == null
            ? parent != null && parent.handoverEpoch() == header.epoch()
            : epoch.start().equals(ledger.getHeadId());
    if (!followsStart) {
      throw createViolation(
          header.height(), "epoch=" + header.epoch() + " does not follow its recorded start");
    }
  }

  private void tallyResult(Result result) {
    if (result instanceof Result.Refusal refusal) {
      getTally(refusal.source()).refusedSequences.add(refusal.channelSequence());
    } else if (result instanceof Result.ChannelHead head) {
      getTally(head.destination()).outboundHead = head.head();
    } else if (result instanceof Result.WalletEntry entry && entry.channelSequence() != 0) {
      ChannelTally tally = getTally(Objects.requireNonNull(entry.counterparty()).ledger());
      switch (entry.type()) {
        case DEBIT -> tally.sentAmount += entry.amount();
        case REFUND -> tally.sentAmount -= entry.amount();
        default -> tally.creditedAmount += entry.amount();
      }
    }
  }

  private ChannelTally getTally(int peer) {
    return channels.computeIfAbsent(peer, _ -> new ChannelTally());
  }

  private FindingException createViolation(long height, String detail) {
    return new FindingException(Check.HISTORY, ledgerId, height, detail);
  }
}
