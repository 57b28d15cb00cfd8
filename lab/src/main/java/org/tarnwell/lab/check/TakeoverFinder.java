package org.tarnwell.lab.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.check.ChainAudit.TakeoverRecord;
import org.tarnwell.lab.fault.FaultImpact;
import org.tarnwell.lab.record.ChainState;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.chain.Verdict;

/** Describes the freezes, and the changes of operator without a freeze, in a run's blocks. */
final class TakeoverFinder {
  private final List<Block> blocks;
  private final FaultImpact impact;
  private final long startAtMs;

  TakeoverFinder(List<Block> blocks, FaultImpact impact, long startAtMs) {
    this.blocks = blocks;
    this.impact = impact;
    this.startAtMs = startAtMs;
  }

  /** Returns the freezes that block closes and the vacancies that it opens. */
  List<TakeoverRecord> listTakeovers(ChainState previousState, Block block) {
    List<TakeoverRecord> takeovers = new ArrayList<>();
    for (TakeoverOutcome outcome : block.outcomes()) {
      takeovers.add(
          describeFreeze(previousState.getCurrentEpoch(outcome.base().ledger()), outcome, block));
    }
    for (LedgerRecord ledger : block.ledgers()) {
      Vacancy vacancy = ledger.vacancy();
      if (vacancy != null && vacancy.vacatedAt() == block.height()) {
        takeovers.add(describeVacancy(previousState.getCurrentEpoch(ledger.id()), vacancy, block));
      }
    }
    return takeovers;
  }

  /** Returns takeovers, with each vacancy that accompanies a freeze as part of that freeze. */
  static List<TakeoverRecord> joinVacancies(List<TakeoverRecord> takeovers) {
    return takeovers.stream()
        .filter(takeover -> takeovers.stream().noneMatch(other -> other.isFreezeOf(takeover)))
        .map(
            takeover ->
                takeovers.stream()
                    .filter(takeover::isFreezeOf)
                    .findFirst()
                    .map(takeover::addVacancy)
                    .orElse(takeover))
        .toList();
  }

  private TakeoverRecord describeFreeze(EpochRecord epoch, TakeoverOutcome outcome, Block block) {
    long frozenAtMs =
        epoch.stoppedAt() == 0 ? block.timestampMs() : getTimestampMs(epoch.stoppedAt());
    Optional<Long> operatorFaultAtMs =
        outcome.verdict() == Verdict.BLAMELESS
            ? Optional.empty()
            : findLastFaultMs(List.of(epoch.operator()), frozenAtMs);
    long faultAtMs =
        operatorFaultAtMs
            .or(() -> findLastFaultMs(epoch.listParticipants(), frozenAtMs))
            .map(timeMs -> Math.max(timeMs, getTimestampMs(Math.max(1, epoch.registeredAt()))))
            .orElse(frozenAtMs);
    return createRecord(
        epoch,
        outcome.verdict().name().toLowerCase(Locale.ROOT),
        true,
        faultAtMs,
        block,
        next -> next.epoch() > epoch.epoch());
  }

  private TakeoverRecord describeVacancy(EpochRecord epoch, Vacancy vacancy, Block block) {
    return createRecord(
        epoch,
        switch (vacancy.cause()) {
          case RESIGNATION -> "resigned";
          case SILENCE, CENSORSHIP -> "unresponsive";
          case FRAUD -> "fraud";
        },
        false,
        findLastFaultMs(List.of(epoch.operator()), block.timestampMs()).orElse(block.timestampMs()),
        block,
        next -> next.operator() != epoch.operator());
  }

  /** The takeover ends with the first active epoch, from firstBlock on, that isEnd accepts. */
  private TakeoverRecord createRecord(
      EpochRecord epoch,
      String verdict,
      boolean frozen,
      long faultAtMs,
      Block firstBlock,
      Predicate<EpochRecord> isEnd) {
    Long endedAtMs = null;
    Integer successor = null;
    int transactionCount = 0;
    for (Block block : blocks) {
      if (block.timestampMs() >= faultAtMs && endedAtMs == null) {
        transactionCount +=
            (int)
                block.transactions().stream()
                    .filter(transaction -> concernsTakeover(transaction, epoch, frozen))
                    .count();
        for (EpochRecord next : block.epochs()) {
          if (block.height() >= firstBlock.height()
              && next.ledger() == epoch.ledger()
              && next.state() == EpochRecord.State.ACTIVE
              && isEnd.test(next)) {
            endedAtMs = block.timestampMs();
            successor = next.operator();
          }
        }
      }
    }
    return new TakeoverRecord(
        epoch.ledger(),
        epoch.epoch(),
        verdict,
        frozen,
        faultAtMs,
        frozen ? endedAtMs : null,
        frozen ? null : endedAtMs,
        frozen ? null : successor,
        transactionCount);
  }

  private Optional<Long> findLastFaultMs(List<Integer> operators, long untilMs) {
    return operators.stream()
        .flatMap(impact::listFaults)
        .map(fault -> startAtMs + Math.round(fault.atS() * 1000))
        .filter(timeMs -> timeMs <= untilMs)
        .max(Comparator.naturalOrder());
  }

  private long getTimestampMs(long height) {
    return blocks.get(Math.toIntExact(height - 1)).timestampMs();
  }

  private static boolean concernsTakeover(
      Transaction transaction, EpochRecord epoch, boolean frozen) {
    Integer ledger = findLedger(transaction);
    return ledger != null
        && ledger == epoch.ledger()
        && (frozen || !(transaction instanceof Transaction.Freeze));
  }

  private static @Nullable Integer findLedger(Transaction transaction) {
    return switch (transaction) {
      case Transaction.Freeze freeze -> freeze.getLedger();
      case Transaction.Claim claim -> claim.configuration().configuration().ledger();
      case Transaction.AddCertificate addition -> addition.certificate().header().ledger();
      case Transaction.Accuse accuse -> accuse.accusations().getFirst().accusation().ledger();
      case Transaction.RequestEpoch request -> request.request().ledger();
      case Transaction.Reveal reveal -> reveal.ledger();
      case Transaction.Succeed succeed -> succeed.succession().ledger();
      default -> null;
    };
  }
}
