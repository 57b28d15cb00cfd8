package org.tarnwell.server.chain;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.ChainRecords;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.server.chain.Overview.BlockUsage;
import org.tarnwell.server.chain.Overview.Event;
import org.tarnwell.server.chain.Overview.History;
import org.tarnwell.server.chain.Overview.Timeline;

/** Folds blocks into the bounded history that the explorer shows. */
final class OverviewIndex {
  static final int MAX_BLOCKS = 90;
  static final int MAX_TAKEOVERS = 100;
  private static final int VERSION = 1;

  private final List<BlockUsage> blocks = new ArrayList<>();
  private final List<Timeline> takeovers = new ArrayList<>();

  /** Fraud evidence precedes the takeovers that it causes, possibly on other ledgers. */
  private final List<Event> evidence = new ArrayList<>();

  /** The index is only for display, so one of another version is dropped. */
  void restoreSnapshot(byte @Nullable [] snapshot) {
    if (snapshot != null && ByteBuffer.wrap(snapshot).getInt() == VERSION) {
      History history = Encoding.decodeValue(History.class, snapshot);
      blocks.addAll(history.blocks());
      takeovers.addAll(history.takeovers());
      evidence.addAll(history.evidence());
    }
  }

  History getHistory() {
    return new History(VERSION, List.copyOf(blocks), List.copyOf(takeovers), List.copyOf(evidence));
  }

  /** Call it once chain has applied block, and no later one. */
  void addBlock(Block block, ChainRecords chain) {
    addTransactions(block, chain);
    for (TakeoverOutcome outcome : block.outcomes()) {
      if (!outcome.ranking().isEmpty()) {
        addLottery(block, outcome.base().ledger(), outcome.ranking(), outcome.verdict());
      }
    }
    block.ledgers().forEach(ledger -> addLedger(block, chain, ledger));
    addStakeEvents(block);
    dropOldest(blocks, MAX_BLOCKS);
    dropOldest(takeovers, MAX_TAKEOVERS);
    dropOldest(evidence, MAX_TAKEOVERS);
  }

  /** A timeline begins with a freeze or a vacancy, and ends with an epoch that has neither. */
  private void addLedger(Block block, ChainRecords chain, LedgerRecord ledger) {
    EpochRecord current =
        Objects.requireNonNull(chain.findEpoch(ledger.id(), ledger.currentEpoch()));
    Vacancy vacancy = ledger.vacancy();
    appendEvent(
        matchOpen(ledger.id())
            .and(
                timeline ->
                    timeline.epoch() < current.epoch()
                        && (vacancy == null || timeline.operator() != current.operator())),
        createEvent(block, Event.Kind.WINNER, List.of(current.operator()), null, 0));
    if (vacancy != null || current.state() == EpochRecord.State.FROZEN) {
      openTimeline(current);
    }
    if (vacancy != null && !vacancy.ranking().isEmpty()) {
      Verdict verdict =
          switch (vacancy.cause()) {
            case RESIGNATION -> Verdict.BLAMELESS;
            case SILENCE, CENSORSHIP -> Verdict.UNRESPONSIVE;
            case FRAUD -> Verdict.FRAUD;
          };
      addLottery(block, ledger.id(), vacancy.ranking(), verdict);
    }
  }

  private void addLottery(Block block, int ledger, List<Integer> ranking, Verdict verdict) {
    appendEvent(
        matchOpen(ledger).and(timeline -> !hasEvent(timeline, Event.Kind.LOTTERY)),
        createEvent(block, Event.Kind.LOTTERY, ranking, verdict, 0));
  }

  private void addTransactions(Block block, ChainRecords chain) {
    int rotationCount = 0;
    int anchorCount = 0;
    int otherCount = 0;
    for (Transaction transaction : block.transactions()) {
      switch (transaction) {
        case Transaction.Equivocation fraud ->
            evidence.add(
                createEvent(
                    block, Event.Kind.EQUIVOCATION, List.of(fraud.first().signer()), null, 0));
        case Transaction.InvalidUpdate fraud ->
            evidence.add(
                createEvent(
                    block,
                    Event.Kind.INVALID_UPDATE,
                    fraud.attestations().stream()
                        .map(SignedAttestation::signer)
                        .distinct()
                        .toList(),
                    null,
                    0));
        case Transaction.Freeze freeze -> addReports(block, chain, freeze.reports());
        case Transaction.Claim _,
            Transaction.Succeed _,
            Transaction.Redeem _,
            Transaction.DeclareLost _,
            Transaction.DeclareBase _,
            Transaction.SelectBase _,
            Transaction.ApproveRepair _,
            Transaction.SetCapacity _,
            Transaction.ReportLoad _,
            Transaction.Accuse _,
            Transaction.Reveal _ -> {}
        case Transaction.RequestEpoch _,
            Transaction.AcceptSeats _,
            Transaction.ProvePresence _,
            Transaction.Rotation _,
            Transaction.AcceptSeat _,
            Transaction.AddCertificate _ ->
            rotationCount++;
        case Transaction.Anchor _ -> anchorCount++;
        case Transaction.SubmitOrder _,
            Transaction.ApprovePayout _,
            Transaction.TopUp _,
            Transaction.Order _,
            Transaction.Withdrawal _ ->
            otherCount++;
      }
    }
    int takeoverCount = block.transactions().size() - rotationCount - anchorCount - otherCount;
    blocks.add(
        new BlockUsage(
            block.height(),
            block.timestampMs(),
            takeoverCount,
            rotationCount,
            anchorCount,
            otherCount));
  }

  private void addReports(Block block, ChainRecords chain, List<SignedReport> reports) {
    if (reports.isEmpty()) {
      return;
    }
    Report first = reports.getFirst().report();
    EpochRecord epoch = chain.findEpoch(first.ledger(), first.epoch());
    if (epoch == null) {
      return;
    }
    openTimeline(epoch);
    for (Verdict verdict : Verdict.values()) {
      List<Integer> members =
          reports.stream()
              .map(SignedReport::report)
              .filter(report -> report.verdict() == verdict)
              .map(Report::member)
              .toList();
      if (!members.isEmpty()) {
        appendEvent(
            matchOpen(epoch.ledger()), createEvent(block, Event.Kind.REPORTS, members, verdict, 0));
      }
    }
  }

  private void addStakeEvents(Block block) {
    for (StakeEvent stake : block.stakeEvents()) {
      Event.Kind kind =
          switch (stake.kind()) {
            case POSTED -> null;
            case SEIZED -> Event.Kind.STAKE_SEIZED;
            case FORFEITED -> Event.Kind.STAKE_FORFEITED;
            case AWARDED -> Event.Kind.STAKE_AWARDED;
            case RETURNED -> Event.Kind.STAKE_RETURNED;
          };
      if (kind != null) {
        appendEvent(
            timeline -> timeline.ledger() == stake.ledger() && timeline.epoch() <= stake.epoch(),
            createEvent(block, kind, List.of(stake.operator()), null, stake.amount()));
      }
    }
  }

  private void openTimeline(EpochRecord epoch) {
    if (takeovers.stream().noneMatch(matchOpen(epoch.ledger()))) {
      List<Event> events =
          evidence.stream()
              .filter(event -> event.operators().contains(epoch.operator()))
              .limit(1)
              .toList();
      takeovers.add(new Timeline(epoch.ledger(), epoch.epoch(), epoch.operator(), events));
    }
  }

  /** Appends event to the newest timeline that matches, if any. */
  private void appendEvent(Predicate<Timeline> isMatch, Event event) {
    for (int index = takeovers.size() - 1; index >= 0; index--) {
      Timeline timeline = takeovers.get(index);
      if (isMatch.test(timeline)) {
        List<Event> events = Stream.concat(timeline.events().stream(), Stream.of(event)).toList();
        takeovers.set(
            index, new Timeline(timeline.ledger(), timeline.epoch(), timeline.operator(), events));
        return;
      }
    }
  }

  private static Predicate<Timeline> matchOpen(int ledger) {
    return timeline -> timeline.ledger() == ledger && !hasEvent(timeline, Event.Kind.WINNER);
  }

  private static boolean hasEvent(Timeline timeline, Event.Kind kind) {
    return timeline.events().stream().anyMatch(event -> event.kind() == kind);
  }

  private static Event createEvent(
      Block block,
      Event.Kind kind,
      List<Integer> operators,
      @Nullable Verdict verdict,
      long amount) {
    return new Event(kind, block.height(), block.timestampMs(), operators, verdict, amount);
  }

  private static void dropOldest(List<?> items, int maxCount) {
    items.subList(0, Math.max(0, items.size() - maxCount)).clear();
  }
}
