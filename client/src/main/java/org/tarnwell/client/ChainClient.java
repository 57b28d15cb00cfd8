package org.tarnwell.client;

import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.transport.Transport;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.api.SignedFact;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.verification.VerificationException;

/**
 * The chain's API. Every fact and block is verified against the chain's key. A query makes one
 * attempt and fails with {@link ClientException}. Thread-safe.
 */
public final class ChainClient {
  private final NetworkDescriptor network;
  private final Transport transport;
  private final WireFormat format;
  private final Verifier verifier;
  private final Scheduler scheduler;
  private final Timing timing;
  private final ChainClock clock;
  private final @Nullable RouteFiles routeFiles;

  ChainClient(
      NetworkDescriptor network,
      Transport transport,
      ClientOptions options,
      Verifier verifier,
      Scheduler scheduler,
      Timing timing,
      ChainClock clock) {
    this.network = network;
    this.transport = transport;
    this.format = options.format();
    this.routeFiles =
        options.routeDirectory() == null ? null : new RouteFiles(options.routeDirectory());
    this.verifier = verifier;
    this.scheduler = scheduler;
    this.timing = timing;
    this.clock = clock;
  }

  public CompletableFuture<ChainFact.Summary> getSummary() {
    return getFact("/v1/chain", ChainFact.Summary.class, _ -> true);
  }

  public CompletableFuture<ChainFact.Route> getRoute(int ledger) {
    return getFact(
        "/v1/ledgers/" + ledger, ChainFact.Route.class, fact -> fact.ledger().id() == ledger);
  }

  /** Returns the stored route if its signature is valid. Its height is too old for the clock. */
  ChainFact.@Nullable Route findStoredRoute(int ledger) {
    SignedFact signed = routeFiles == null ? null : routeFiles.findRoute(ledger);
    return signed != null
            && signed.fact() instanceof ChainFact.Route route
            && route.ledger().id() == ledger
            && verifier.verifySignature(network.chainKey(), route, signed.signature())
        ? route
        : null;
  }

  public CompletableFuture<ChainFact.Epoch> getEpoch(int ledger, int epoch) {
    return getFact(
        "/v1/ledgers/" + ledger + "/epochs/" + epoch,
        ChainFact.Epoch.class,
        fact -> fact.epoch().ledger() == ledger && fact.epoch().epoch() == epoch);
  }

  public CompletableFuture<ChainFact.Account> getAccount(PublicKey key) {
    return getFact("/v1/accounts/" + key, ChainFact.Account.class, fact -> fact.key().equals(key));
  }

  public CompletableFuture<ChainFact.Payout> getPayout(int ledger, Hash entryHash) {
    return getFact(
        "/v1/ledgers/" + ledger + "/payouts/" + entryHash,
        ChainFact.Payout.class,
        fact -> fact.ledger() == ledger && fact.entryHash().equals(entryHash));
  }

  /**
   * Returns consecutive blocks from fromHeight. The page's tipHeight is not signed.
   *
   * @param waitForBlock whether the chain may hold the query until block fromHeight exists
   */
  public CompletableFuture<BlockPage> getBlocks(long fromHeight, boolean waitForBlock) {
    String path = "/v1/blocks?from=" + fromHeight + (waitForBlock ? "&wait=true" : "");
    return sendRequest(
        path,
        null,
        body -> {
          BlockPage page = body.decodeAll(BlockPage.class);
          long expectedHeight = fromHeight;
          for (SignedBlock signed : page.blocks()) {
            VerificationException.requireEqual(
                "block.height", expectedHeight++, signed.block().height());
            verifySignature(signed.block(), signed.signature());
          }
          return page;
        });
  }

  /** Completes when the chain has queued transaction, which does not prove that it will apply. */
  public CompletableFuture<Transaction> submitTransaction(Transaction transaction) {
    return sendRequest(
        "/v1/transactions", format.encodeValue(Transaction.class, transaction), _ -> transaction);
  }

  /**
   * Signs an order with the account's next nonce, submits it until a block contains it, and returns
   * that block's height. After a TIMEOUT the order may still apply; the message names its nonce.
   */
  public CompletableFuture<Long> sendOrder(
      Signer account, AccountOrder.Instruction instruction, Duration timeout) {
    long deadlineNs = Timing.computeDeadlineNs(timeout);
    return scheduler.runBlocking(() -> applyOrder(account, instruction, deadlineNs));
  }

  long applyOrder(Signer signer, AccountOrder.Instruction instruction, long deadlineNs)
      throws InterruptedException {
    ChainFact.Account account = retryQuery(() -> getAccount(signer.getPublicKey()), deadlineNs);
    AccountOrder order = new AccountOrder(account.key(), account.nonce(), instruction);
    Transaction transaction = new Transaction.Order(order, signer.signRecord(order));
    try {
      return waitForOrder(order, transaction, account.chainHeight() + 1, deadlineNs);
    } catch (ClientException exception) {
      if (exception.getCode() != ProblemCode.TIMEOUT) {
        throw exception;
      }
      throw new ClientException(
          ProblemCode.TIMEOUT,
          "order with nonce=%d of account=%s may still apply; check the account's nonce before repeating it (%s)"
              .formatted(order.nonce(), order.account(), exception.getMessage()));
    }
  }

  /** Submits a verified WITHDRAWAL proof until the chain states that it is paid. */
  void collectPayout(ResultProof withdrawal, long deadlineNs) throws InterruptedException {
    int ledger = withdrawal.header().getHeader().ledger();
    Hash entryHash = withdrawal.result().computeHash();
    ClientException refusal = null;
    long submittedAtHeight = -1;
    while (true) {
      ChainFact.Payout payout = retryQuery(() -> getPayout(ledger, entryHash), deadlineNs);
      if (payout.paid()) {
        return;
      }
      if (payout.chainHeight() > submittedAtHeight) {
        submittedAtHeight = payout.chainHeight();
        refusal = offerTransaction(new Transaction.Withdrawal(withdrawal), deadlineNs);
      }
      sleepBeforeRetry(
          deadlineNs, refusal == null ? "the payout is pending" : "" + refusal.getMessage());
    }
  }

  /** Repeats a query until it succeeds, fails finally or deadlineNs passes. */
  <T> T retryQuery(Supplier<CompletableFuture<T>> query, long deadlineNs)
      throws InterruptedException {
    while (true) {
      try {
        return Scheduler.awaitResult(
            query
                .get()
                .copy()
                .orTimeout(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)
                .exceptionallyCompose(
                    failure ->
                        CompletableFuture.failedFuture(
                            failure instanceof java.util.concurrent.TimeoutException
                                ? new ClientException(
                                    ProblemCode.TIMEOUT,
                                    "chain at " + network.chainUrl() + " did not answer")
                                : failure)));
      } catch (ClientException exception) {
        if (!exception.getCode().isRetryable()) {
          throw exception;
        }
        sleepBeforeRetry(deadlineNs, "" + exception.getMessage());
      }
    }
  }

  /**
   * Reads blocks, because the account's nonce does not say which of two concurrent orders consumed
   * it.
   */
  private long waitForOrder(
      AccountOrder order, Transaction transaction, long firstHeight, long deadlineNs)
      throws InterruptedException {
    long nextHeight = firstHeight;
    long submittedAtHeight = -1;
    while (true) {
      ClientException refusal = null;
      if (submittedAtHeight < nextHeight) {
        // A restart of the chain loses its mempool.
        submittedAtHeight = nextHeight;
        refusal = offerTransaction(transaction, deadlineNs);
      }
      BlockPage page;
      do {
        long fromHeight = nextHeight;
        page = retryQuery(() -> getBlocks(fromHeight, false), deadlineNs);
        for (SignedBlock signed : page.blocks()) {
          if (containsOrder(signed.block(), order)) {
            return signed.block().height();
          }
          nextHeight++;
        }
      } while (!page.blocks().isEmpty() && nextHeight <= page.tipHeight());
      if (refusal != null) {
        throw refusal;
      }
      sleepBeforeRetry(deadlineNs, "it is in no block below height=" + nextHeight);
    }
  }

  private static boolean containsOrder(Block block, AccountOrder order) {
    for (Transaction transaction : block.transactions()) {
      if (transaction instanceof Transaction.Order(AccountOrder included, _)
          && included.account().equals(order.account())
          && included.nonce() == order.nonce()) {
        if (!included.equals(order)) {
          throw new ClientException(
              ProblemCode.CONFLICT,
              "another order consumed nonce=" + order.nonce() + " of account=" + order.account());
        }
        return true;
      }
    }
    return false;
  }

  /** Returns null once transaction is queued, or the chain's refusal. */
  private @Nullable ClientException offerTransaction(Transaction transaction, long deadlineNs)
      throws InterruptedException {
    try {
      retryQuery(() -> submitTransaction(transaction), deadlineNs);
      return null;
    } catch (ClientException exception) {
      return exception;
    }
  }

  private void sleepBeforeRetry(long deadlineNs, String state) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(
        Math.min(timing.getPollIntervalNs(), deadlineNs - System.nanoTime()));
    if (System.nanoTime() - deadlineNs >= 0) {
      throw new ClientException(ProblemCode.TIMEOUT, "timed out: " + state);
    }
  }

  private <T extends Record & ChainFact> CompletableFuture<T> getFact(
      String path, Class<T> type, Predicate<T> isRequested) {
    return sendRequest(
        path,
        null,
        body -> {
          SignedFact signed = body.decodeAll(SignedFact.class);
          if (!type.isInstance(signed.fact()) || !isRequested.test(type.cast(signed.fact()))) {
            throw new VerificationException("the fact answers a different query");
          }
          T fact = type.cast(signed.fact());
          verifySignature(fact, signed.signature());
          clock.observeHeight(fact.chainHeight());
          if (routeFiles != null && fact instanceof ChainFact.Route route) {
            routeFiles.storeRoute(route.ledger().id(), signed);
          }
          return fact;
        });
  }

  private void verifySignature(Record value, Signature signature) {
    if (!verifier.verifySignature(network.chainKey(), value, signature)) {
      throw new VerificationException(
          "the signature is not by chainKey=" + network.chainKey() + "; check network.json");
    }
  }

  private <T> CompletableFuture<T> sendRequest(
      String path, byte @Nullable [] requestBody, Function<ResponseBuffer, T> parser) {
    CompletableFuture<T> future = scheduler.createFuture();
    URI uri = NodeBatcher.resolveUri(network.chainUrl(), path);
    transport.sendExchange(
        new Transport.Exchange(
            uri, format.getMediaType(), requestBody, timing.getExchangeTimeout()),
        new Transport.ResponseHandler() {
          private final ResponseBuffer body = new ResponseBuffer(format, Json.MAX_DOCUMENT_BYTES);
          private int status;

          @Override
          public void onStatus(int status) {
            this.status = status;
          }

          @Override
          public void onData(ByteBuffer data) {
            body.appendData(data);
          }

          @Override
          public void onComplete() {
            if (status / 100 != 2) {
              Answer.Problem problem = body.decodeProblem(status);
              future.completeExceptionally(
                  new ClientException(problem.code(), "chain: " + problem.detail()));
              return;
            }
            try {
              future.complete(parser.apply(body));
            } catch (RuntimeException exception) {
              onFailure(exception);
            }
          }

          @Override
          public void onFailure(Throwable cause) {
            future.completeExceptionally(
                new ClientException(
                    ProblemCode.UNAVAILABLE,
                    "no valid answer from the chain at "
                        + uri
                        + ": "
                        + Scheduler.unwrapFailure(cause)));
          }
        });
    return future;
  }
}
