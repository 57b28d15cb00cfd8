package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerHolder;
import org.tarnwell.protocol.chain.LossDeclaration;
import org.tarnwell.protocol.chain.LostMembers;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;

/** Applies the administrator's declarations that operators are lost, which end a freeze's wait. */
final class Declarations {
  /** How long after it was signed a declaration can apply. */
  static final int EXPIRY_BLOCKS = 10;

  private final ChainState state;
  private final SignatureCache signatures;
  private final Epochs epochs;
  private final Vacancies vacancies;
  private final Convictions convictions;

  Declarations(
      ChainState state,
      SignatureCache signatures,
      Epochs epochs,
      Vacancies vacancies,
      Convictions convictions) {
    this.state = state;
    this.signatures = signatures;
    this.epochs = epochs;
    this.vacancies = vacancies;
    this.convictions = convictions;
  }

  @Nullable Effect prepareDeclaration(Transaction.DeclareLost transaction) {
    LossDeclaration declaration = transaction.declaration();
    signatures.requireValid(state.parameters.chainKey(), declaration, transaction.signature());
    if (declaration.operators().isEmpty() && declaration.recoveredOperators().isEmpty()) {
      throw new RefusedException("expected at least one operator id");
    }
    for (List<Integer> ids : List.of(declaration.operators(), declaration.recoveredOperators())) {
      if (!ids.equals(ids.stream().sorted().distinct().toList())) {
        throw new RefusedException("expected ascending operator ids: operators=" + ids);
      }
      ids.forEach(state::requireOperator);
    }
    requireUnexpired(state, declaration.chainHeight());
    List<Integer> affected = listAffectedOperators(state, declaration);
    List<LedgerState> released =
        state.ledgers.stream()
            .filter(ledger -> !listRecoveredMembers(ledger, declaration).isEmpty())
            .toList();
    List<LedgerState> searched =
        listSearchedLedgers(state, declaration).stream()
            .filter(
                ledger ->
                    state.hasFormatFiveRules() && declaration.chainHeight() > ledger.declaredAt)
            .toList();
    if (affected.isEmpty()
        && released.isEmpty()
        && searched.stream().noneMatch(ledger -> changesRecovery(ledger, declaration))) {
      return null;
    }
    if (!declaration.withheld()) {
      affected.forEach(id -> requireNoPresenceAfter(id, declaration.chainHeight()));
    }
    List<String> risks = declaration.forced() ? List.of() : listRisks(state, declaration);
    if (!risks.isEmpty()) {
      throw new RefusedException(
          ProblemCode.CONFLICT,
          "the declaration can lose completed payments: " + String.join("; ", risks));
    }
    return Effect.createEffect(
        Priority.EVIDENCE,
        0,
        () -> {
          for (LedgerState ledger : searched) {
            ledger.declaredAt = declaration.chainHeight();
            ledger.ignoredNodes = declaration.ignoredNodes();
            ledger.otherHolders = listOtherHolders(ledger, declaration);
            ledger.preferredUpdates = listPreferredUpdates(ledger, declaration);
          }
          released.forEach(
              ledger -> recordLostMembers(ledger, listRecoveredMembers(ledger, declaration)));
          affected.forEach(id -> declareLost(id, declaration.withheld()));
        });
  }

  /** Returns the ledgers whose current epoch may need a recovery without the declared operators. */
  static List<LedgerState> listSearchedLedgers(ChainState state, LossDeclaration declaration) {
    return state.ledgers.stream()
        .filter(ledger -> declaration.ledger() == null || declaration.ledger() == ledger.id)
        .filter(
            ledger -> {
              EpochRecord epoch = ledger.getCurrentEpoch();
              return !ledger.isForming()
                  && (!Collections.disjoint(epoch.listParticipants(), declaration.operators())
                      || (ledger.isFrozen()
                          && epoch.stoppedAt() <= declaration.chainHeight()
                          && !Collections.disjoint(
                              epoch.listMembers(), declaration.recoveredOperators())));
            })
        .toList();
  }

  private static boolean changesRecovery(LedgerState ledger, LossDeclaration declaration) {
    return !ledger.ignoredNodes.equals(declaration.ignoredNodes())
        || !ledger.otherHolders.equals(listOtherHolders(ledger, declaration))
        || !ledger.preferredUpdates.equals(listPreferredUpdates(ledger, declaration));
  }

  private static List<Integer> listOtherHolders(LedgerState ledger, LossDeclaration declaration) {
    return declaration.otherHolders().stream()
        .filter(holder -> holder.ledger() == ledger.id)
        .map(LedgerHolder::node)
        .toList();
  }

  private static List<Hash> listPreferredUpdates(LedgerState ledger, LossDeclaration declaration) {
    return declaration.preferredUpdates().stream()
        .filter(update -> update.ledger() == ledger.id)
        .map(UpdateId::hash)
        .toList();
  }

  static void requireUnexpired(ChainState state, long signedAt) {
    long height = state.getHeight();
    if (signedAt > height || signedAt < height - EXPIRY_BLOCKS) {
      throw new RefusedException(
          "chainHeight=%d must be from %d to %d"
              .formatted(signedAt, height - EXPIRY_BLOCKS, height));
    }
  }

  /** An operator that lost only its data keeps its ledgers and seats, unless it is a withholder. */
  static LossDeclaration createDeclaration(
      ChainState state, List<Integer> operators, boolean isWithheld, boolean isForced) {
    List<Integer> ids = operators.stream().distinct().sorted().toList();
    List<Integer> recovered =
        ids.stream()
            .filter(
                id ->
                    !isWithheld
                        && state.ledgers.stream()
                            .anyMatch(
                                ledger -> ledger.hasReport(id) && !ledger.hasIntactReport(id)))
            .toList();
    return new LossDeclaration(
        ids.stream().filter(id -> !recovered.contains(id)).toList(),
        recovered,
        null,
        isWithheld,
        isForced,
        state.getHeight());
  }

  /** Ends the wait of one frozen ledger, and leaves the members' other seats alone. */
  static LossDeclaration createLedgerDeclaration(
      ChainState state, int ledger, List<Integer> members, boolean isForced) {
    return new LossDeclaration(
        List.of(),
        members.stream().distinct().sorted().toList(),
        ledger,
        false,
        isForced,
        state.getHeight());
  }

  private static List<Integer> listAffectedOperators(
      ChainState state, LossDeclaration declaration) {
    return declaration.operators().stream()
        .filter(
            id ->
                !state.lostOperators.contains(id)
                    || (declaration.withheld() && !state.isConvicted(id)))
        .toList();
  }

  /** Returns the awaited members that declaration names as having lost their data. */
  private static List<Integer> listRecoveredMembers(
      LedgerState ledger, LossDeclaration declaration) {
    return (declaration.ledger() == null || declaration.ledger() == ledger.id)
            && ledger.isFrozen()
            && ledger.getCurrentEpoch().stoppedAt() <= declaration.chainHeight()
        ? Bases.listAwaitedMembers(ledger).stream()
            .filter(declaration.recoveredOperators()::contains)
            .toList()
        : List.of();
  }

  /** Anyone can resubmit a declaration, which must not hit an operator that has returned. */
  private void requireNoPresenceAfter(int operator, long signedAt) {
    long presentAt = state.presences.getOrDefault(operator, 0L);
    if (presentAt > signedAt) {
      throw new RefusedException(
          "operator=%d proved its presence at height=%d, after the declaration's chainHeight=%d"
              .formatted(operator, presentAt, signedAt));
    }
  }

  static List<String> listRisks(ChainState state, LossDeclaration declaration) {
    return listRisks(state, declaration, List.of());
  }

  /**
   * Describes the epochs that would keep so few members that a commit can lack them all. A pending
   * epoch counts, because it commits before its handover reaches the chain. The members that
   * queuedDeclarations name count as declared, because no block checks a forced declaration.
   */
  static List<String> listRisks(
      ChainState state, LossDeclaration declaration, List<LossDeclaration> queuedDeclarations) {
    List<Integer> affected = listAffectedOperators(state, declaration);
    List<LedgerState> searched = listSearchedLedgers(state, declaration);
    List<String> risks = new ArrayList<>();
    for (LedgerState ledger : state.ledgers) {
      for (EpochRecord epoch : ledger.listOpenEpochs()) {
        boolean isCurrent = epoch.epoch() == ledger.currentEpoch;
        List<Integer> added = new ArrayList<>(affected);
        List<Integer> survivors = new ArrayList<>(epoch.listMembers());
        if (isCurrent) {
          added.addAll(listRecoveredMembers(ledger, declaration));
        }
        List<Integer> queuedMembers = new ArrayList<>();
        for (LossDeclaration queued : queuedDeclarations) {
          queuedMembers.addAll(queued.operators());
          if (isCurrent) {
            queuedMembers.addAll(listRecoveredMembers(ledger, queued));
          }
        }
        IntPredicate isDeclared =
            member ->
                added.contains(member)
                    || queuedMembers.contains(member)
                    || state.lostOperators.contains(member)
                    || (isCurrent && ledger.lostMembers.contains(member));
        IntPredicate isConvicted =
            member ->
                state.isConvicted(member) || (declaration.withheld() && affected.contains(member));
        IntPredicate isGivenUp =
            member -> {
              if (isCurrent && ledger.hasIntactReport(member)) {
                return declaration.ignoredNodes().contains(member);
              }
              return isDeclared.test(member);
            };
        survivors.removeIf(isConvicted.or(isGivenUp)::test);
        List<Integer> convicted =
            epoch.listMembers().stream()
                .filter(member -> isConvicted.test(member) && !isDeclared.test(member))
                .toList();
        Thresholds thresholds = epoch.getThresholds();
        // Only a majority's reports outweigh one that omits a unanimous commit.
        int requiredCount =
            state.hasFormatFiveRules()
                    || !convicted.isEmpty()
                    || mayHaveUnacknowledgedCommit(ledger, epoch)
                ? thresholds.majority()
                : thresholds.memberCount() - thresholds.voteThreshold() + 1;
        if (!ledger.isForming()
            && (!Collections.disjoint(epoch.listMembers(), added)
                || (isCurrent
                    && ledger.isFrozen()
                    && searched.contains(ledger)
                    && changesRecovery(ledger, declaration)))
            && survivors.size() < requiredCount) {
          risks.add(
              "ledger=%d epoch=%d keeps only members=%s, and needs %d to hold every commit%s"
                  .formatted(
                      ledger.id,
                      epoch.epoch(),
                      survivors,
                      requiredCount,
                      convicted.isEmpty() ? "" : " beside the convicted members=" + convicted));
        }
      }
    }
    return risks;
  }

  /** Returns whether each commit of the frozen epoch has a voter with an intact report. */
  static boolean hasSurvivors(ChainState state, LedgerState ledger) {
    EpochRecord epoch = ledger.getCurrentEpoch();
    Thresholds thresholds = epoch.getThresholds();
    List<Integer> members = epoch.listMembers();
    int requiredCount =
        members.stream().anyMatch(state::isConvicted) || mayHaveUnacknowledgedCommit(ledger, epoch)
            ? thresholds.majority()
            : thresholds.memberCount() - thresholds.voteThreshold() + 1;
    return ledger.preferredUpdates.isEmpty()
        && members.stream()
                .filter(member -> ledger.hasIntactReport(member) && !state.isConvicted(member))
                .filter(
                    member ->
                        ledger.recovery == null || !ledger.recovery.ignoredNodes().contains(member))
                .count()
            >= requiredCount;
  }

  /**
   * Returns whether epoch's last commit may predate format 4, so that only the co-signing majority
   * holds its lock.
   */
  private static boolean mayHaveUnacknowledgedCommit(LedgerState ledger, EpochRecord epoch) {
    WitnessSet witnessSet = ledger.witnessSets.get(epoch.epoch());
    long assignedAt = witnessSet == null ? Long.MAX_VALUE : witnessSet.assignedAt();
    return WitnessSelection.needsWitnesses(epoch)
        && assignedAt > epoch.registeredAt()
        && ledger.reports.stream()
            .flatMap(report -> Stream.ofNullable(report.proof()))
            .map(QuorumProof::header)
            .noneMatch(
                header -> header.epoch() == epoch.epoch() && header.chainHeight() >= assignedAt);
  }

  private void declareLost(int id, boolean isWithholder) {
    state.lostOperators.add(id);
    state.absences.put(id, state.getNextHeight());
    OperatorRecord operator = state.operators.get(id);
    state.putOperator(operator.withStanding(operator.convicted(), true));
    if (isWithholder) {
      convictions.convictOperator(id);
    }
    vacancies.deposeOperator(id);
    for (LedgerState ledger : state.ledgers) {
      ledger.removals.remove(id);
      Seats.vacateAbsentSeat(state, ledger, id);
      // At once, because a presence in this block would end the declaration.
      recordLostMembers(ledger);
    }
  }

  /**
   * Freezes the current epoch if too few members remain to do so, and records a frozen epoch's lost
   * members. They stay lost in it after a presence, which does not show that they kept their data.
   */
  void recordLostMembers(LedgerState ledger) {
    recordLostMembers(ledger, List.of());
  }

  private void recordLostMembers(LedgerState ledger, List<Integer> recoveredMembers) {
    EpochRecord epoch = ledger.getCurrentEpoch();
    List<Integer> lost =
        epoch.listMembers().stream()
            .filter(
                member ->
                    state.lostOperators.contains(member)
                        || ledger.lostMembers.contains(member)
                        || recoveredMembers.contains(member))
            .toList();
    if (epoch.state() == EpochRecord.State.ACTIVE
        && epoch.members().size() - lost.size() < epoch.getThresholds().majority()) {
      epochs.freezeEpoch(ledger);
    }
    if (ledger.isFrozen() && !lost.equals(ledger.lostMembers)) {
      ledger.lostMembers = lost;
      publishLostMembers(state, ledger);
    }
  }

  static void publishLostMembers(ChainState state, LedgerState ledger) {
    state.blockLostMembers.removeIf(
        earlier -> earlier.ledger() == ledger.id && earlier.epoch() == ledger.currentEpoch);
    state.blockLostMembers.add(
        new LostMembers(ledger.id, ledger.currentEpoch, ledger.lostMembers, ledger.recovery));
  }
}
