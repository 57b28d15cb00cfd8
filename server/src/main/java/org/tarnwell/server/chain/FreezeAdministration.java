package org.tarnwell.server.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LossDeclaration;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.runtime.Log;
import org.tarnwell.settlement.BaseSearch;
import org.tarnwell.settlement.Chain;
import org.tarnwell.settlement.FreezeStatus;
import org.tarnwell.settlement.LossSearch;

/** The admin routes that show what ledgers wait for, and declare operators lost. */
final class FreezeAdministration {
  private static final FreezeStatus NOT_FROZEN =
      new FreezeStatus(0, List.of(), List.of(), List.of(), false, false);

  private final Chain chain;
  private final NodeMonitor monitor;
  private final AdminTransactions transactions;
  private final HolderClient holders;

  FreezeAdministration(
      Chain chain, NodeMonitor monitor, AdminTransactions transactions, HolderClient holders) {
    this.chain = chain;
    this.monitor = monitor;
    this.transactions = transactions;
    this.holders = holders;
  }

  void handleStatus(Exchange exchange) {
    readStatus(status -> exchange.sendResponse(200, BlockedLedgers.class, status));
  }

  /**
   * Asks the members of each stalled ledger whether they hold its base, and what a recovery awaits.
   */
  void readStatus(Consumer<BlockedLedgers> onStatus) {
    List<BaseSearch> searches =
        IntStream.range(0, chain.getSummary().ledgerCount())
            .filter(
                id ->
                    isRecovering(id)
                        || monitor.getLedgerHealth(getEpoch(id), null).health() == Health.STALLED)
            .mapToObj(id -> chain.beginBaseSearch(id, List.of()))
            .toList();
    int[] unfinishedCount = {searches.size() + 1};
    Runnable finishSearch =
        () -> {
          if (--unfinishedCount[0] == 0) {
            onStatus.accept(listBlockedLedgers(searches));
          }
        };
    searches.forEach(search -> holders.runRound(search, finishSearch));
    finishSearch.run();
  }

  /** Returns the registered operators that a query parameter lists; none if it is absent. */
  static List<Integer> parseOperators(Exchange exchange, String name, Chain chain) {
    List<Integer> operators =
        exchange
            .parseQueryParameter(
                name,
                text ->
                    Stream.of(text.split(",", -1))
                        .map(Integer::valueOf)
                        .distinct()
                        .sorted()
                        .toList())
            .orElse(List.of());
    for (int operator : operators) {
      if (chain.getReader().findOperator(operator) == null) {
        throw new ApiException(
            ProblemCode.NOT_FOUND, "operator=" + operator + " is not registered");
      }
    }
    return operators;
  }

  /** Answers once a block has applied the declaration, or at once if it is refused. */
  void handleDeclaration(Exchange exchange) {
    List<Integer> operators = parseOperators(exchange, "operators", chain);
    if (operators.isEmpty()) {
      throw new ApiException(ProblemCode.MALFORMED, "operators is required");
    }
    boolean isForced = exchange.parseQueryFlag("force");
    List<Integer> excludedNodes = parseOperators(exchange, "without", chain);
    List<Hash> keptUpdates =
        exchange
            .parseQueryParameter(
                "keep", text -> Stream.of(text.split(",", -1)).map(Hash::parseHex).toList())
            .orElse(List.of());
    boolean isWithheld = exchange.parseQueryFlag("withheld");
    Transaction.DeclareLost transaction =
        exchange
            .parseQueryParameter("ledger", Integer::valueOf)
            .map(ledger -> createLedgerDeclaration(ledger, operators, isWithheld, isForced))
            .orElseGet(() -> chain.createDeclaration(operators, isWithheld, isForced));
    BlockedLedgers blocked = listBlockedLedgers(List.of());
    List<Integer> runningOperators =
        operators.stream()
            .filter(id -> monitor.isAnswering(id) && !isAwaited(id, blocked))
            .toList();
    LossSearch search = chain.beginLossSearch(transaction.declaration());
    holders.runSearch(
        search,
        () ->
            submitDeclaration(
                exchange,
                search.completeDeclaration(monitor::isAnswering, excludedNodes, keptUpdates),
                runningOperators));
  }

  private void submitDeclaration(
      Exchange exchange, LossSearch.Outcome outcome, List<Integer> runningOperators) {
    LossDeclaration declaration = outcome.transaction().declaration();
    boolean isApplied =
        !outcome.needsChoice()
            && outcome.unnamedNodes().isEmpty()
            && (declaration.forced()
                || (outcome.lossRisks().isEmpty() && runningOperators.isEmpty()));
    Runnable respond =
        () ->
            exchange.sendResponse(
                200,
                DeclarationResult.class,
                new DeclarationResult(
                    isApplied,
                    outcome.lossRisks(),
                    outcome.silentHolders(),
                    outcome.needsChoice(),
                    outcome.unnamedNodes(),
                    runningOperators,
                    listBlockedLedgers(List.of())));
    if (!isApplied) {
      respond.run();
      return;
    }
    transactions.submitTransaction(
        exchange,
        outcome.transaction(),
        () -> {
          Log.logInfo("operators_declared_lost", declaration.toString());
          respond.run();
        });
  }

  private Transaction.DeclareLost createLedgerDeclaration(
      int ledger, List<Integer> members, boolean isWithheld, boolean isForced) {
    if (isWithheld) {
      throw new ApiException(
          ProblemCode.MALFORMED, "withheld convicts on all ledgers, and so excludes ledger");
    }
    if (chain.findRoute(ledger) == null) {
      throw new ApiException(ProblemCode.NOT_FOUND, "ledger=" + ledger + " does not exist");
    }
    if (chain.findFreezeStatus(ledger) == null) {
      throw new ApiException(ProblemCode.CONFLICT, "ledger=" + ledger + " is not frozen");
    }
    List<Integer> seated = getEpoch(ledger).listMembers();
    if (!seated.containsAll(members)) {
      throw new ApiException(
          ProblemCode.CONFLICT,
          "operators=%s must be among the members=%s of ledger=%d"
              .formatted(members, seated, ledger));
    }
    return chain.createLedgerDeclaration(ledger, members, isForced);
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

  private boolean isRecovering(int ledger) {
    FreezeStatus freeze = chain.findFreezeStatus(ledger);
    return freeze != null && freeze.isRecovering();
  }

  private EpochRecord getEpoch(int ledger) {
    return Objects.requireNonNull(chain.findRoute(ledger)).epochs().getFirst();
  }

  private BlockedLedgers listBlockedLedgers(List<BaseSearch> searches) {
    Map<Integer, Long> missingHeights =
        searches.stream()
            .filter(BaseSearch::isBaseMissing)
            .map(BaseSearch::getAwaitedBase)
            .collect(Collectors.toMap(UpdateId::ledger, UpdateId::height));
    List<BlockedLedgers.Ledger> ledgers = new ArrayList<>();
    for (int id = 0, count = chain.getSummary().ledgerCount(); id < count; id++) {
      EpochRecord epoch = getEpoch(id);
      FreezeStatus freeze = Objects.requireNonNullElse(chain.findFreezeStatus(id), NOT_FROZEN);
      List<Integer> unreachableMembers = listUnreachable(epoch.listMembers());
      int answeringCount = epoch.members().size() - unreachableMembers.size();
      if (freeze.frozenAt() == 0
          && !missingHeights.containsKey(id)
          && answeringCount >= epoch.getThresholds().voteThreshold()
          && !isStalled(id)) {
        continue;
      }
      WitnessSet witnessSet = chain.findWitnessSet(id);
      List<Integer> witnesses = witnessSet == null ? List.of() : witnessSet.witnesses();
      List<Integer> unreachableWitnesses = listUnreachable(witnesses);
      List<Integer> silentWitnesses =
          witnesses.stream()
              .filter(
                  witness ->
                      monitor.isAnswering(witness) && monitor.isAwaitedWitness(epoch, witness))
              .toList();
      int answerCount = witnesses.size() - unreachableWitnesses.size() - silentWitnesses.size();
      int readThreshold =
          witnessSet == null || witnesses.isEmpty() ? 0 : witnessSet.readThreshold();
      int ledger = id;
      BaseSearch recovery =
          searches.stream()
              .filter(search -> freeze.isRecovering() && search.getAwaitedBase().ledger() == ledger)
              .findFirst()
              .orElse(null);
      ledgers.add(
          new BlockedLedgers.Ledger(
              id,
              epoch.epoch(),
              epoch.listMembers(),
              freeze.frozenAt(),
              unreachableMembers,
              freeze.frozenAt() == 0 ? monitor.listStalledMembers(epoch) : List.of(),
              freeze.missingMembers(),
              freeze.recoveredMembers(),
              freeze.lostMembers(),
              freeze.isEndorsed(),
              unreachableWitnesses,
              silentWitnesses,
              Math.max(0, readThreshold - answerCount),
              missingHeights.getOrDefault(id, 0L),
              freeze.isRecovering(),
              recovery == null ? List.of() : recovery.listAwaitedNodes(),
              recovery != null && recovery.hasFork()));
    }
    return new BlockedLedgers(chain.getReader().getHeight(), ledgers);
  }

  /** Agrees with the health in the overview. */
  private boolean isStalled(int ledger) {
    List<EpochRecord> epochs = Objects.requireNonNull(chain.findRoute(ledger)).epochs();
    return epochs.getFirst().state() != EpochRecord.State.FORMING
        && monitor
                .getLedgerHealth(epochs.getFirst(), epochs.size() > 1 ? epochs.getLast() : null)
                .health()
            == Health.STALLED;
  }

  private List<Integer> listUnreachable(List<Integer> operators) {
    return operators.stream().filter(operator -> !monitor.isAnswering(operator)).toList();
  }
}
