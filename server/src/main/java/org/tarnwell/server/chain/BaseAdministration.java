package org.tarnwell.server.chain;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.BaseDeclaration;
import org.tarnwell.protocol.chain.SignedSelection;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VoidHead;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Log;
import org.tarnwell.settlement.BaseSearch;
import org.tarnwell.settlement.Chain;
import org.tarnwell.settlement.VoidPayouts;

/** The admin routes for a ledger whose newest updates no node holds. Confined to the core loop. */
final class BaseAdministration {
  private static final int RETRY_MS = 250;
  private static final int BLOCKS_PER_EVENT = 256;

  private final CoreLoop loop;
  private final HolderClient holders;
  private final BlockLog log;
  private final Chain chain;
  private final AdminTransactions transactions;

  BaseAdministration(
      CoreLoop loop, HolderClient holders, BlockLog log, AdminTransactions transactions) {
    this.loop = loop;
    this.holders = holders;
    this.log = log;
    this.chain = log.getChain();
    this.transactions = transactions;
  }

  /** Answers once a block has applied the declaration, or when it is refused or not forced. */
  void handleDeclaration(Exchange exchange) {
    int ledger = parseLedger(exchange, "ledger");
    List<Integer> ignored = FreezeAdministration.parseOperators(exchange, "without", chain);
    boolean isForced = exchange.parseQueryFlag("force");
    searchBase(new Request(exchange, ledger, ignored, isForced), log.getHeight(), null);
  }

  private record Request(
      Exchange exchange, int ledger, List<Integer> ignoredHolders, boolean isForced) {}

  /** firstResult describes the whole loss, if an earlier step has declared a part of it. */
  private void searchBase(Request request, long startHeight, @Nullable BaseResult firstResult) {
    BaseSearch search = chain.beginBaseSearch(request.ledger(), request.ignoredHolders());
    holders.runSearch(
        search,
        () -> {
          Runnable refuse =
              () -> {
                if (search.isSelecting()
                    && log.getHeight() < startHeight + BaseSearch.MAX_SELECTION_BLOCKS) {
                  loop.runAfter(
                      RETRY_MS,
                      TimeUnit.MILLISECONDS,
                      () -> searchBase(request, startHeight, firstResult));
                } else {
                  request
                      .exchange()
                      .sendResponse(
                          200, BaseResult.class, BaseResult.createRefusal(search.listObstacles()));
                }
              };
          if (!search.listObstacles().isEmpty()) {
            refuse.run();
            return;
          }
          VoidPayouts payouts = search.createVoidPayouts();
          readBlocks(
              payouts,
              () -> {
                // The selections can expire during a long read.
                if (search.listObstacles().isEmpty()) {
                  declareBase(request, search, payouts, firstResult);
                } else {
                  refuse.run();
                }
              });
        });
  }

  /** Takes several steps if one declaration cannot list all paid withdrawals. */
  private void declareBase(
      Request request, BaseSearch search, VoidPayouts payouts, @Nullable BaseResult firstResult) {
    UpdateId lostBase = search.getAwaitedBase();
    List<SignedSelection> selections = search.listSelections();
    Transaction.DeclareBase whole =
        chain.createBaseDeclaration(lostBase, payouts, null, selections);
    BaseResult result =
        firstResult != null
            ? firstResult
            : createResult(search, payouts, whole.declaration(), request.isForced());
    Runnable respond = () -> request.exchange().sendResponse(200, BaseResult.class, result);
    HeaderProof intermediate = chain.findIntermediateBase(whole.declaration(), payouts);
    if (!request.isForced()) {
      respond.run();
    } else if (intermediate == null) {
      submitDeclaration(request, whole, respond);
    } else {
      VoidPayouts laterPayouts = new VoidPayouts(request.ledger(), intermediate.getHeader());
      readBlocks(
          laterPayouts,
          () ->
              submitDeclaration(
                  request,
                  chain.createBaseDeclaration(lostBase, laterPayouts, intermediate, selections),
                  () -> searchBase(request, log.getHeight(), result)));
    }
  }

  private void submitDeclaration(
      Request request, Transaction.DeclareBase transaction, Runnable done) {
    BaseDeclaration declaration = transaction.declaration();
    transactions.submitTransaction(
        request.exchange(),
        transaction,
        () -> {
          Log.logInfo(
              "base_declared",
              "lost_base=%s base=%s".formatted(declaration.lostBase(), declaration.base()));
          done.run();
        });
  }

  /** Runs done in the event that reads the tip. */
  private void readBlocks(VoidPayouts payouts, Runnable done) {
    for (int count = 0; payouts.getNextHeight() <= log.getHeight(); count++) {
      if (count == BLOCKS_PER_EVENT) {
        loop.runAfter(1, TimeUnit.MILLISECONDS, () -> readBlocks(payouts, done));
        return;
      }
      payouts.addBlock(log.readBlock(payouts.getNextHeight()));
    }
    done.run();
  }

  private static BaseResult createResult(
      BaseSearch search, VoidPayouts payouts, BaseDeclaration declaration, boolean isApplied) {
    return new BaseResult(
        isApplied,
        List.of(),
        declaration.lostBase().height(),
        declaration.base().height(),
        payouts.getBaseTimeMillis(),
        declaration.withdrawals().size(),
        declaration.withdrawals().stream()
            .mapToLong(entry -> ((Result.Posting) entry).amount())
            .sum(),
        search.listSelections().stream().map(SignedSelection::member).toList(),
        search.listSilentHolders(),
        search.listForks());
  }

  /** Answers once a block has applied the approval. */
  void handleApproval(Exchange exchange) {
    Transaction.ApproveRepair transaction =
        chain.createRepairApproval(
            parseLedger(exchange, "ledger"),
            new VoidHead(
                parseLedger(exchange, "peer"), parseRequired(exchange, "head", Hash::parseHex)));
    transactions.submitTransaction(
        exchange,
        transaction,
        () -> {
          Log.logInfo("repair_approved", transaction.approval().toString());
          exchange.respondEmpty(204);
        });
  }

  private int parseLedger(Exchange exchange, String name) {
    int ledger = parseRequired(exchange, name, Integer::valueOf);
    if (chain.getReader().findLedger(ledger) == null) {
      throw new ApiException(ProblemCode.NOT_FOUND, name + "=" + ledger + " does not exist");
    }
    return ledger;
  }

  private static <T> T parseRequired(Exchange exchange, String name, Function<String, T> parser) {
    return exchange
        .parseQueryParameter(name, parser)
        .orElseThrow(() -> new ApiException(ProblemCode.MALFORMED, name + " is required"));
  }
}
