package org.tarnwell.server.chain;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.HeldUpdate;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.BaseDeclaration;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VoidHead;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.http.HttpClientConnection;
import org.tarnwell.server.http.HttpConnector;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Log;
import org.tarnwell.settlement.BaseSearch;
import org.tarnwell.settlement.Chain;
import org.tarnwell.settlement.VoidPayouts;

/** The admin routes for a ledger whose newest updates no node holds. Confined to the core loop. */
final class BaseAdministration {
  private static final int TIMEOUT_MS = 3000;
  private static final int MAX_ANSWER_BYTES = 1 << 20;
  private static final int BLOCKS_PER_EVENT = 256;

  private final CoreLoop loop;
  private final HttpConnector connector;
  private final BlockLog log;
  private final Chain chain;
  private final AdminTransactions transactions;

  BaseAdministration(
      CoreLoop loop, HttpConnector connector, BlockLog log, AdminTransactions transactions) {
    this.loop = loop;
    this.connector = connector;
    this.log = log;
    this.chain = log.getChain();
    this.transactions = transactions;
  }

  /** Answers once a block has applied the declaration, or when it is refused or not forced. */
  void handleDeclaration(Exchange exchange) {
    int ledger = parseLedger(exchange, "ledger");
    List<Integer> ignored = FreezeAdministration.parseOperators(exchange, "without", chain);
    boolean isForced = exchange.parseQueryFlag("force");
    BaseSearch search = chain.beginBaseSearch(ledger, ignored);
    askHolders(
        search,
        () -> {
          List<String> obstacles = search.listObstacles();
          if (!obstacles.isEmpty()) {
            exchange.sendResponse(
                200, BaseResult.class, new BaseResult(false, obstacles, 0, 0, 0, 0, 0, List.of()));
            return;
          }
          UpdateId lostBase = search.getAwaitedBase();
          HeldUpdate base = Objects.requireNonNull(search.findBase());
          createDeclaration(
              lostBase,
              base,
              (transaction, _) -> {
                BaseResult result =
                    createResult(search, transaction.declaration(), base.header(), isForced);
                Runnable respond = () -> exchange.sendResponse(200, BaseResult.class, result);
                if (isForced) {
                  declareBase(exchange, lostBase, base, respond);
                } else {
                  respond.run();
                }
              });
        });
  }

  private void askHolders(BaseSearch search, Runnable done) {
    if (search.listUnaskedNodes().isEmpty()) {
      done.run();
    } else {
      askNodes(search, () -> askHolders(search, done));
    }
  }

  /** Adds the answers of one round of {@link BaseSearch#listUnaskedNodes}, which is not empty. */
  void askNodes(BaseSearch search, Runnable done) {
    List<Integer> nodes = search.listUnaskedNodes();
    long height = search.getRequestedHeight();
    int[] unansweredCount = {nodes.size()};
    for (int node : nodes) {
      String url = Objects.requireNonNull(chain.getReader().findOperator(node)).apiUrl();
      HttpClientConnection connection = connector.createConnection(url, MAX_ANSWER_BYTES);
      connection.sendGet(
          "/v1/ledgers/" + search.getAwaitedBase().ledger() + "/held-update?height=" + height,
          TIMEOUT_MS,
          response -> {
            connection.close();
            search.addAnswer(node, response.findValue(HeldUpdate.class));
            if (--unansweredCount[0] == 0) {
              done.run();
            }
          });
    }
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

  private void createDeclaration(
      UpdateId lostBase,
      HeldUpdate base,
      BiConsumer<Transaction.DeclareBase, VoidPayouts> consumer) {
    VoidPayouts payouts = new VoidPayouts(lostBase.ledger(), base.header());
    readBlocks(
        payouts,
        () -> consumer.accept(chain.createBaseDeclaration(lostBase, base, payouts), payouts));
  }

  /** Takes several blocks if one declaration cannot list all paid withdrawals. */
  private void declareBase(Exchange exchange, UpdateId lostBase, HeldUpdate base, Runnable done) {
    createDeclaration(
        lostBase,
        base,
        (transaction, payouts) -> {
          HeldUpdate intermediate = chain.findIntermediateBase(transaction.declaration(), payouts);
          if (intermediate != null) {
            declareBase(
                exchange,
                lostBase,
                intermediate,
                () -> declareBase(exchange, intermediate.head(), base, done));
            return;
          }
          transactions.submitTransaction(
              exchange,
              transaction,
              () -> {
                Log.logInfo(
                    "base_declared",
                    "lost_base=%s base=%s".formatted(lostBase, transaction.declaration().base()));
                done.run();
              });
        });
  }

  private static BaseResult createResult(
      BaseSearch search, BaseDeclaration declaration, @Nullable Header base, boolean isApplied) {
    return new BaseResult(
        isApplied,
        List.of(),
        declaration.lostBase().height(),
        declaration.base().height(),
        base == null ? 0 : base.timeMillis(),
        declaration.withdrawals().size(),
        declaration.withdrawals().stream()
            .mapToLong(entry -> ((Result.Posting) entry).amount())
            .sum(),
        search.listHolders(declaration.base()));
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
