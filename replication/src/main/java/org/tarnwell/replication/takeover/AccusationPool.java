package org.tarnwell.replication.takeover;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.SignedAccusation;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.message.PeerMessage;

/** The members' unexpired accusations in one epoch. It submits those that a majority shares. */
final class AccusationPool {
  private static final int LIFETIME_BLOCKS = 2;

  /** What accusations must share to count together. Censorship counts as silence. */
  private record Charge(int accused, Accusation.Kind kind) {}

  private final NodeContext context;
  private final LedgerEpochs epochs;
  private final EpochRecord record;
  private final Map<Charge, Map<Integer, SignedAccusation>> byCharge = new LinkedHashMap<>();

  /** How many accusations of each charge this node has submitted since the last block. */
  private final Map<Charge, Integer> submittedCounts = new HashMap<>();

  AccusationPool(NodeContext context, LedgerEpochs epochs, EpochRecord record) {
    this.context = context;
    this.epochs = epochs;
    this.record = record;
  }

  private static Charge getCharge(int accused, Accusation.Kind kind) {
    return new Charge(accused, kind.getCharge());
  }

  /** Signs and sends this member's accusation. It expires unless it is repeated. */
  void accuseParticipant(int accused, Accusation.Kind kind) {
    Accusation accusation =
        new Accusation(
            record.ledger(),
            record.epoch(),
            context.self(),
            accused,
            kind,
            context.chain().getHeight() + LIFETIME_BLOCKS);
    SignedAccusation held = findHeld(accusation);
    if (held == null) {
      context
          .host()
          .logEvent(
              "accusation",
              record.ledger(),
              "epoch=%d kind=%s accused=%d".formatted(record.epoch(), kind, accused));
    }
    SignedAccusation signed =
        held != null && held.accusation().equals(accusation)
            ? held
            : new SignedAccusation(accusation, context.signRecord(accusation));
    context.broadcastMessage(
        record.listMembers(), new PeerMessage.Accuse(record.ledger(), List.of(signed)));
    addAccusation(signed);
  }

  private @Nullable SignedAccusation findHeld(Accusation accusation) {
    return byCharge
        .getOrDefault(getCharge(accusation.accused(), accusation.kind()), Map.of())
        .get(accusation.accuser());
  }

  void offerAccusations(List<SignedAccusation> received) {
    long height = context.chain().getHeight();
    for (SignedAccusation signed :
        received.subList(0, Math.min(received.size(), record.members().size()))) {
      Accusation accusation = signed.accusation();
      SignedAccusation held = findHeld(accusation);
      if (accusation.ledger() == record.ledger()
          && accusation.epoch() == record.epoch()
          && record.findSeat(accusation.accuser()) != null
          && (accusation.kind() == Accusation.Kind.ABSENCE
              ? epochs.listParticipants().contains(accusation.accused())
              : accusation.accused() == record.operator())
          && accusation.expiry() > height
          && accusation.expiry() <= height + Accusation.MAX_EXPIRY_BLOCKS
          && (held == null || accusation.expiry() > held.accusation().expiry())
          && context.verifySignature(accusation.accuser(), accusation, signed.signature())) {
        addAccusation(signed);
        supportSelfAccusation(accusation);
      }
    }
  }

  /** A member that reports its own absence gets the same redraw as one that stops. */
  private void supportSelfAccusation(Accusation accusation) {
    if (accusation.kind() == Accusation.Kind.ABSENCE
        && accusation.accuser() == accusation.accused()
        && accusation.accuser() != context.self()
        && record.findSeat(context.self()) != null) {
      accuseParticipant(accusation.accused(), Accusation.Kind.ABSENCE);
    }
  }

  private void addAccusation(SignedAccusation signed) {
    Charge charge = getCharge(signed.accusation().accused(), signed.accusation().kind());
    Map<Integer, SignedAccusation> byAccuser =
        byCharge.computeIfAbsent(charge, _ -> new TreeMap<>());
    byAccuser.put(signed.accusation().accuser(), signed);
    int majority = record.getThresholds().majority();
    // A member that MISSING_VOTES omits must prove its presence.
    int count = charge.kind() == Accusation.Kind.MISSING_VOTES ? byAccuser.size() : majority;
    if (charge.kind() != Accusation.Kind.STALL
        && byAccuser.size() >= majority
        && count > submittedCounts.getOrDefault(charge, 0)) {
      submittedCounts.put(charge, count);
      context
          .host()
          .submitTransaction(
              new Transaction.Accuse(byAccuser.values().stream().limit(count).toList()));
    }
  }

  List<SignedAccusation> listStallAccusations() {
    return List.copyOf(
        byCharge
            .getOrDefault(new Charge(record.operator(), Accusation.Kind.STALL), Map.of())
            .values());
  }

  /** Returns how many members accuse the operator or the epoch. */
  int countAccusers() {
    return (int)
        byCharge.entrySet().stream()
            .filter(
                entry ->
                    entry.getKey().kind() == Accusation.Kind.SILENCE
                        || entry.getKey().kind() == Accusation.Kind.STALL)
            .flatMap(entry -> entry.getValue().keySet().stream())
            .distinct()
            .count();
  }

  void onChainAdvanced() {
    submittedCounts.clear();
    byCharge
        .values()
        .forEach(
            byAccuser ->
                byAccuser
                    .values()
                    .removeIf(
                        signed -> signed.accusation().expiry() <= context.chain().getHeight()));
    byCharge.values().removeIf(Map::isEmpty);
  }
}
