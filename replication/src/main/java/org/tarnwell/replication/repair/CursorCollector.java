package org.tarnwell.replication.repair;

import java.util.ArrayList;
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
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.update.ChannelCursor;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.RepairStep;
import org.tarnwell.protocol.update.UpdateEvidence.DeliveryProof;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.PeerMessage;

/** Builds the first step of a channel's repair from the answers of the peer ledger's members. */
final class CursorCollector {
  private final NodeContext context;
  private final PeerMessage.FetchCursor request;

  /** Each member's newest answer with a valid signature. */
  private final Map<Integer, PeerMessage.SignedCursor> answers = new TreeMap<>();

  /** A member gets one signature check per request. */
  private final Set<Integer> askedMembers = new HashSet<>();

  /** The cursor of a majority. Its signatures are valid, but it may lack its void head. */
  private @Nullable ChannelCursor agreedCursor;

  /** Its signatures are valid. */
  private Entry.@Nullable ChannelRepair entry;

  CursorCollector(NodeContext context, PeerMessage.FetchCursor request) {
    this.context = context;
    this.request = request;
  }

  /** Returns the entry if it would apply to ledger now. */
  Entry.@Nullable ChannelRepair findEntry(Ledger ledger) {
    return entry != null && isApplicable(ledger, entry) ? entry : null;
  }

  @Nullable ChannelCursor findAgreedCursor() {
    return agreedCursor;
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
  boolean onAnswer(Ledger ledger, int member, PeerMessage.SignedCursor answer) {
    ChannelCursor cursor = answer.cursor();
    EpochRecord epoch = context.chain().findCurrentEpoch(request.ledger());
    if (epoch == null
        || !askedMembers.remove(member)
        || findEntry(ledger) != null
        || cursor.epoch() != epoch.epoch()
        || !context.verifySignature(member, cursor, answer.signature())) {
      return false;
    }
    answers.put(member, answer);
    List<NodeSignature> signatures = new ArrayList<>();
    List<@Nullable DeliveryProof> proofs = new ArrayList<>();
    proofs.add(null);
    answers.forEach(
        (signer, other) -> {
          if (other.cursor().equals(cursor)) {
            signatures.add(new NodeSignature(signer, other.signature()));
            proofs.add(other.voidHead());
          }
        });
    int majority = epoch.getThresholds().majority();
    if (signatures.size() < majority) {
      return false;
    }
    agreedCursor = cursor;
    entry = buildEntry(ledger, cursor, List.copyOf(signatures.subList(0, majority)), proofs);
    return entry != null;
  }

  /** Uses the first of proofs that is valid. Null stands for a step that needs none. */
  private Entry.@Nullable ChannelRepair buildEntry(
      Ledger ledger,
      ChannelCursor cursor,
      List<NodeSignature> signatures,
      List<@Nullable DeliveryProof> proofs) {
    for (DeliveryProof proof : proofs) {
      Entry.ChannelRepair candidate =
          new Entry.ChannelRepair(
              request.ledger(),
              proof == null
                  ? new RepairStep.Cursor(cursor, signatures, null, List.of())
                  : new RepairStep.Cursor(
                      cursor, signatures, proof.proof(), proof.laterMessages()));
      List<SignatureCheck> checks = EntryChecks.listChecks(candidate, context.chain());
      if (checks != null
          && isApplicable(ledger, candidate)
          && checks.stream().allMatch(context.settings().verifier()::verifySignature)) {
        return candidate;
      }
    }
    return null;
  }

  private boolean isApplicable(Ledger ledger, Entry.ChannelRepair candidate) {
    return ledger.checkRepair(candidate, context.chain()) == Admission.APPLIED;
  }
}
