package org.tarnwell.server.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.runtime.Log;
import org.tarnwell.settlement.Chain;
import org.tarnwell.settlement.FreezeStatus;

/** The admin routes that show what ledgers wait for, and declare operators lost. */
final class FreezeAdministration {
  private static final FreezeStatus NOT_FROZEN =
      new FreezeStatus(0, List.of(), List.of(), List.of(), false);

  private record PendingDeclaration(
      Exchange exchange,
      Transaction.DeclareLost transaction,
      List<String> lossRisks,
      List<Integer> runningOperators) {}

  private final Chain chain;
  private final IntPredicate isAnswering;
  private final List<PendingDeclaration> pendingDeclarations = new ArrayList<>();

  FreezeAdministration(Chain chain, IntPredicate isAnswering) {
    this.chain = chain;
    this.isAnswering = isAnswering;
  }

  void handleStatus(Exchange exchange) {
    exchange.sendResponse(200, BlockedLedgers.class, listBlockedLedgers());
  }

  /** Answers once a block has applied the declaration, or at once if it is refused. */
  void handleDeclaration(Exchange exchange) {
    List<Integer> operators =
        exchange
            .parseQueryParameter(
                "operators",
                text ->
                    Stream.of(text.split(",", -1))
                        .map(Integer::valueOf)
                        .distinct()
                        .sorted()
                        .toList())
            .orElseThrow(() -> new ApiException(ProblemCode.MALFORMED, "operators is required"));
    for (int operator : operators) {
      if (chain.getReader().findOperator(operator) == null) {
        throw new ApiException(
            ProblemCode.NOT_FOUND, "operator=" + operator + " is not registered");
      }
    }
    boolean isForced = exchange.parseQueryFlag("force");
    BlockedLedgers blocked = listBlockedLedgers();
    Transaction.DeclareLost transaction =
        chain.createDeclaration(operators, exchange.parseQueryFlag("withheld"), isForced);
    List<String> lossRisks = chain.listLossRisks(transaction.declaration());
    List<Integer> runningOperators =
        operators.stream().filter(id -> isAnswering.test(id) && !isAwaited(id, blocked)).toList();
    if (!isForced && !(lossRisks.isEmpty() && runningOperators.isEmpty())) {
      exchange.sendResponse(
          200,
          DeclarationResult.class,
          new DeclarationResult(false, lossRisks, runningOperators, blocked));
      return;
    }
    submitDeclaration(new PendingDeclaration(exchange, transaction, lossRisks, runningOperators));
  }

  private void submitDeclaration(PendingDeclaration pending) {
    Answer.Problem problem = chain.submitTransaction(pending.transaction());
    if (problem != null) {
      pending.exchange().respondProblem(problem);
    } else if (chain.isQueued(pending.transaction())) {
      pendingDeclarations.add(pending);
    } else {
      respondApplied(pending);
    }
  }

  /** Call it after each new block, within the same event. */
  void answerDeclarations(Block block) {
    List<PendingDeclaration> unanswered = List.copyOf(pendingDeclarations);
    pendingDeclarations.clear();
    for (PendingDeclaration pending : unanswered) {
      if (block.transactions().contains(pending.transaction())) {
        Log.logInfo("operators_declared_lost", pending.transaction().declaration().toString());
        respondApplied(pending);
      } else {
        submitDeclaration(pending);
      }
    }
  }

  private void respondApplied(PendingDeclaration pending) {
    pending
        .exchange()
        .sendResponse(
            200,
            DeclarationResult.class,
            new DeclarationResult(
                true, pending.lossRisks(), pending.runningOperators(), listBlockedLedgers()));
  }

  private static boolean isAwaited(int operator, BlockedLedgers blocked) {
    return blocked.ledgers().stream()
        .anyMatch(
            ledger ->
                ledger.lostMembers().contains(operator)
                    || (!ledger.isEndorsed()
                        && (ledger.missingMembers().contains(operator)
                            || ledger.recoveredMembers().contains(operator))));
  }

  private BlockedLedgers listBlockedLedgers() {
    List<BlockedLedgers.Ledger> ledgers = new ArrayList<>();
    for (int id = 0, count = chain.getSummary().ledgerCount(); id < count; id++) {
      EpochRecord epoch = Objects.requireNonNull(chain.findRoute(id)).epochs().getFirst();
      FreezeStatus freeze = Objects.requireNonNullElse(chain.findFreezeStatus(id), NOT_FROZEN);
      List<Integer> unreachableMembers = listUnreachable(epoch.listMembers());
      int answeringCount = epoch.members().size() - unreachableMembers.size();
      if (freeze.frozenAt() == 0 && answeringCount >= epoch.getThresholds().voteThreshold()) {
        continue;
      }
      WitnessSet witnessSet = chain.findWitnessSet(id);
      List<Integer> witnesses = witnessSet == null ? List.of() : witnessSet.witnesses();
      List<Integer> unreachableWitnesses = listUnreachable(witnesses);
      int readThreshold =
          witnessSet == null || witnesses.isEmpty() ? 0 : witnessSet.readThreshold();
      ledgers.add(
          new BlockedLedgers.Ledger(
              id,
              epoch.epoch(),
              epoch.listMembers(),
              freeze.frozenAt(),
              unreachableMembers,
              freeze.missingMembers(),
              freeze.recoveredMembers(),
              freeze.lostMembers(),
              freeze.isEndorsed(),
              unreachableWitnesses,
              Math.max(0, readThreshold - (witnesses.size() - unreachableWitnesses.size()))));
    }
    return new BlockedLedgers(chain.getReader().getHeight(), ledgers);
  }

  private List<Integer> listUnreachable(List<Integer> operators) {
    return operators.stream().filter(operator -> !isAnswering.test(operator)).toList();
  }
}
