package org.tarnwell.replication.repair;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Admission;
import org.tarnwell.ledger.EntryChecks;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.update.ChannelCursor;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.RepairStep;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.PeerMessage;

/** Builds the first step of a channel's repair from the answers of the peer ledger's nodes. */
final class CursorCollector {
  private final NodeContext context;
  private final PeerMessage.FetchCursor request;

  /** Each member's newest answer with a valid signature. */
  private final Map<Integer, PeerMessage.SignedCursor> answers = new TreeMap<>();

  // Only one answer per request is checked.
  private final Set<Integer> askedMembers = new HashSet<>();
  private final Set<Integer> askedHolders = new HashSet<>();

  /** The newest cursor of a majority, without a void head. */
  private RepairStep.@Nullable Cursor agreedStep;

  /** Its signatures are valid. */
  private Entry.@Nullable ChannelRepair entry;

  /** The newest inbound head that led to a void certificate with valid signatures. */
  private @Nullable Hash provenHead;

  CursorCollector(NodeContext context, PeerMessage.FetchCursor request) {
    this.context = context;
    this.request = request;
  }

  /** Returns the entry if it would apply to ledger now. */
  Entry.@Nullable ChannelRepair findEntry(Ledger ledger) {
    return entry != null && ledger.checkRepair(entry, context.chain()) == Admission.APPLIED
        ? entry
        : null;
  }

  /** Returns null unless a majority of a live epoch has signed one. */
  @Nullable ChannelCursor findAgreedCursor() {
    ChannelCursor cursor = agreedStep == null ? null : agreedStep.cursor();
    EpochRecord epoch =
        cursor == null ? null : context.chain().findEpoch(cursor.ledger(), cursor.epoch());
    return epoch != null && epoch.isLiveAt(context.chain().getHeight()) ? cursor : null;
  }

  /** Returns whether a void certificate proves the agreed cursor, but has come too late. */
  boolean hasLateProof() {
    return agreedStep != null && agreedStep.cursor().inboundHead().equals(provenHead);
  }

  void requestCursors() {
    EpochRecord epoch = context.chain().findCurrentEpoch(request.ledger());
    askedMembers.clear();
    if (epoch != null && epoch.state() == EpochRecord.State.ACTIVE) {
      askedMembers.addAll(epoch.listMembers());
      answers.keySet().retainAll(askedMembers);
      epoch.listMembers().forEach(member -> context.sendMessage(member, request));
    }
  }

  /** Returns whether the answer has completed an entry. */
  boolean onCursor(Ledger ledger, int member, PeerMessage.SignedCursor answer) {
    ChannelCursor cursor = answer.cursor();
    EpochRecord epoch = context.chain().findCurrentEpoch(request.ledger());
    if (epoch == null
        || !askedMembers.remove(member)
        || cursor.epoch() != epoch.epoch()
        || !context.verifySignature(member, cursor, answer.signature())) {
      return false;
    }
    answers.put(member, answer);
    int majority = epoch.getThresholds().majority();
    List<NodeSignature> signatures =
        answers.entrySet().stream()
            .filter(other -> other.getValue().cursor().equals(cursor))
            .map(other -> new NodeSignature(other.getKey(), other.getValue().signature()))
            .limit(majority)
            .toList();
    if (signatures.size() < majority) {
      return false;
    }
    askedMembers.clear();
    agreedStep = new RepairStep.Cursor(cursor, signatures, null, List.of());
    if (offerStep(ledger, agreedStep)) {
      return true;
    }
    requestVoidHeads(epoch.epoch(), cursor);
    return false;
  }

  /** A newcomer has no proof of an earlier delivery, so every former participant is asked. */
  private void requestVoidHeads(int currentEpoch, ChannelCursor cursor) {
    askedHolders.clear();
    PeerMessage fetch =
        new PeerMessage.FetchVoidHead(
            request.ledger(), request.peerLedger(), cursor.inboundSequence());
    for (int number = currentEpoch; number >= 1; number--) {
      EpochRecord epoch = context.chain().findEpoch(request.ledger(), number);
      for (int node : epoch == null ? List.<Integer>of() : epoch.listParticipants()) {
        if (askedHolders.add(node)) {
          context.sendMessage(node, fetch);
        }
      }
    }
  }

  /** Returns whether the answer has completed an entry. */
  boolean onVoidHead(Ledger ledger, int sender, PeerMessage.VoidHeadProof answer) {
    return agreedStep != null
        && askedHolders.remove(sender)
        && offerStep(
            ledger,
            new RepairStep.Cursor(
                agreedStep.cursor(),
                agreedStep.signatures(),
                answer.proof(),
                answer.laterMessages()));
  }

  private boolean offerStep(Ledger ledger, RepairStep.Cursor step) {
    Entry.ChannelRepair candidate = new Entry.ChannelRepair(request.ledger(), step);
    List<SignatureCheck> checks = EntryChecks.listChecks(candidate, context.chain());
    boolean isApplicable = ledger.checkRepair(candidate, context.chain()) == Admission.APPLIED;
    boolean isNewProof = !hasLateProof() && ledger.hasVoidHead(step, context.chain());
    if (checks == null
        || !(isApplicable || isNewProof)
        || !checks.stream().allMatch(context.settings().verifier()::verifySignature)) {
      return false;
    }
    if (isNewProof) {
      provenHead = step.cursor().inboundHead();
    }
    if (!isApplicable) {
      return false;
    }
    entry = candidate;
    askedHolders.clear();
    return true;
  }
}
