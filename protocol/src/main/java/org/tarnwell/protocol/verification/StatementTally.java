package org.tarnwell.protocol.verification;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Statement;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Address;

/** Counts the statements of one epoch's members. Thread-safe. */
public final class StatementTally {
  private record AbsentId(Address wallet, UUID id) {}

  private final EpochRecord epoch;
  private final Verifier verifier;

  /** Each member's statement with the highest chain height. */
  private final Map<AbsentId, Map<Integer, Statement.Absence>> absences = new HashMap<>();

  private final Map<UpdateId, Set<Integer>> commits = new HashMap<>();
  private final Map<Integer, Statement.Declaration> declarations = new HashMap<>();

  /** epoch must be its ledger's current epoch. */
  public StatementTally(EpochRecord epoch, Verifier verifier) {
    this.epoch = epoch;
    this.verifier = verifier;
  }

  /** Throws {@link VerificationException} unless a member signed the statement about its ledger. */
  public synchronized void addAnswer(Answer.SignedStatement answer) {
    int signer = answer.signature().signer();
    Seat seat = epoch.findSeat(signer);
    if (seat == null
        || !verifier.verifySignature(
            seat.key(), (Record) answer.statement(), answer.signature().signature())) {
      throw new VerificationException(
          "statement of signer=%d is not signed by a member of epoch=%d"
              .formatted(signer, epoch.epoch()));
    }
    switch (answer.statement()) {
      case Statement.Absence absence -> {
        VerificationException.requireEqual(
            "wallet.ledger", epoch.ledger(), absence.wallet().ledger());
        for (UUID id : absence.ids()) {
          absences
              .computeIfAbsent(new AbsentId(absence.wallet(), id), _ -> new HashMap<>())
              .merge(
                  signer,
                  absence,
                  (old, added) -> added.chainHeight() < old.chainHeight() ? old : added);
        }
      }
      case Statement.Commit commit -> {
        VerificationException.requireEqual(
            "update.ledger", epoch.ledger(), commit.update().ledger());
        commits.computeIfAbsent(commit.update(), _ -> new HashSet<>()).add(signer);
      }
      case Statement.Declaration declaration -> {
        VerificationException.requireEqual("ledger", epoch.ledger(), declaration.ledger());
        declarations.put(signer, declaration);
      }
    }
  }

  /** Returns whether it is certain that no update below minChainHeight has a result for the id. */
  public boolean isAbsent(Address wallet, UUID id, long minChainHeight) {
    return isAbsent(wallet, id, AbsenceBound.createBelow(minChainHeight));
  }

  /** Returns whether a majority has stated an absence of the id that covers bound. */
  public synchronized boolean isAbsent(Address wallet, UUID id, AbsenceBound bound) {
    return absences.getOrDefault(new AbsentId(wallet, id), Map.of()).values().stream()
            .filter(bound::isCoveredBy)
            .count()
        >= epoch.getThresholds().majority();
  }

  /** Returns whether a majority has stated hasDeclaredBase, at minChainHeight or above. */
  public synchronized boolean confirmsDeclaration(boolean hasDeclaredBase, long minChainHeight) {
    return declarations.values().stream()
            .filter(stated -> stated.hasDeclaredBase() == hasDeclaredBase)
            .filter(stated -> stated.chainHeight() >= minChainHeight)
            .count()
        >= epoch.getThresholds().majority();
  }

  public synchronized boolean isCommitted(UpdateId update) {
    return commits.getOrDefault(update, Set.of()).size() >= epoch.getThresholds().majority();
  }
}
