package org.tarnwell.client;

import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.transport.Transport;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.CapacityStatus;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.api.SignedFact;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.chain.OrderRequest;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.SignedExtractPage;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.verification.VerificationException;
import org.tarnwell.protocol.wallet.Address;

/**
 * The chain's API. Every fact and block is verified against the chain's key. A query makes one
 * attempt and fails with {@link ClientException}. Thread-safe.
 */
public final class ChainClient {
  /** Concurrent queries for the closed epochs of one ledger. */
  static final int MAX_EPOCH_QUERIES = 16;

  private final NetworkDescriptor network;
  private final Transport transport;
  private final WireFormat format;
  private final int expiryBlocks;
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
    this.expiryBlocks = options.expiryBlocks();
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
            "/v1/ledgers/" + ledger, ChainFact.Route.class, fact -> fact.ledger().id() == ledger)
        .thenCompose(route -> storeClosedEpochs(route).handle((_, _) -> route));
  }

  /**
   * A route lists only open epochs, and an old entry's proof needs the closed one that certified
   * it. Fetches the newest of those that are not stored yet.
   */
  private CompletableFuture<?> storeClosedEpochs(ChainFact.Route route) {
    RouteFiles files = routeFiles;
    int ledger = route.ledger().id();
    // Without the stored route, the directory cannot be written.
    if (files == null || route.ledger().nextEpoch() <= 2 || files.findRoute(ledger) == null) {
      return CompletableFuture.completedFuture(route);
    }
    return CompletableFuture.allOf(
        IntStream.iterate(route.ledger().nextEpoch() - 1, epoch -> epoch > 0, epoch -> epoch - 1)
            .filter(epoch -> route.epochs().stream().noneMatch(open -> open.epoch() == epoch))
            .filter(epoch -> !files.hasEpoch(ledger, epoch))
            .limit(MAX_EPOCH_QUERIES)
            .mapToObj(epoch -> getEpoch(ledger, epoch))
            .toArray(CompletableFuture[]::new));
  }

  boolean hasStoredEpoch(int ledger, int epoch) {
    return routeFiles != null && routeFiles.hasEpoch(ledger, epoch);
  }

  /** Returns the stored record of a closed epoch if its signature is valid. */
  ChainFact.@Nullable Epoch findStoredEpoch(int ledger, int epoch) {
    SignedFact signed = routeFiles == null ? null : routeFiles.findEpoch(ledger, epoch);
    return signed != null
            && signed.fact() instanceof ChainFact.Epoch fact
            && fact.epoch().ledger() == ledger
            && fact.epoch().epoch() == epoch
            && isClosed(fact.epoch())
            && verifier.verifySignature(network.chainKey(), fact, signed.signature())
        ? fact
        : null;
  }

  static boolean isClosed(EpochRecord epoch) {
    return epoch.state() == EpochRecord.State.ENDED || epoch.state() == EpochRecord.State.CANCELLED;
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

  public CompletableFuture<ChainFact.OrderStatus> getOrderStatus(PublicKey account, UUID id) {
    return getFact(
        "/v1/accounts/" + account + "/orders/" + id,
        ChainFact.OrderStatus.class,
        fact -> fact.account().equals(account) && fact.id().equals(id));
  }

  /** Returns the order that deposited id into wallet; any other status means that none has. */
  CompletableFuture<ChainFact.OrderStatus> getDepositStatus(Address wallet, UUID id) {
    return getFact(
        "/v1/deposits/" + wallet + "/" + id,
        ChainFact.OrderStatus.class,
        fact -> fact.id().equals(id));
  }

  /** Returns every ledger's summary, which is NOT verified. */
  CompletableFuture<List<LedgerSummary>> listLedgers() {
    return sendRequest(
        network.chainUrl(),
        "/v1/overview",
        WireFormat.JSON,
        null,
        body -> LedgerSummary.parseOverview(body.decodeAll(Object.class)));
  }

  /** Returns the capacity classes and loads, which are NOT verified. */
  public CompletableFuture<CapacityStatus> getCapacity() {
    return sendRequest(
        network.chainUrl(),
        "/v1/capacity",
        format,
        null,
        body -> body.decodeAll(CapacityStatus.class));
  }

  public CompletableFuture<ChainFact.Payout> getPayout(int ledger, Hash entryHash) {
    return getFact(
        "/v1/ledgers/" + ledger + "/payouts/" + entryHash,
        ChainFact.Payout.class,
        fact -> fact.ledger() == ledger && fact.entryHash().equals(entryHash));
  }

  public CompletableFuture<ChainFact.PayoutStatus> getPayoutStatus(int ledger, Hash entryHash) {
    return getFact(
        "/v1/ledgers/" + ledger + "/payouts/" + entryHash + "/status",
        ChainFact.PayoutStatus.class,
        fact -> fact.ledger() == ledger && fact.entryHash().equals(entryHash));
  }

  /**
   * Returns consecutive blocks from fromHeight. The page's tipHeight is not signed.
   *
   * @param waitForBlock whether the chain may hold the query until block fromHeight exists
   */
  public CompletableFuture<BlockPage> getBlocks(long fromHeight, boolean waitForBlock) {
    return getBlocks(network.chainUrl(), fromHeight, waitForBlock);
  }

  /** Reads blocks from the chain or a node at baseUrl. */
  CompletableFuture<BlockPage> getBlocks(String baseUrl, long fromHeight, boolean waitForBlock) {
    String path = "/v1/blocks?from=" + fromHeight + (waitForBlock ? "&wait=true" : "");
    return sendRequest(
        baseUrl,
        path,
        format,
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

  /** Returns ledger's extracts of the blocks from fromHeight. */
  public CompletableFuture<SignedExtractPage> getExtracts(int ledger, long fromHeight) {
    return sendRequest(
        network.chainUrl(),
        "/v1/ledgers/" + ledger + "/extracts?from=" + fromHeight,
        format,
        null,
        body -> {
          SignedExtractPage signed = body.decodeAll(SignedExtractPage.class);
          VerificationException.requireEqual("page.ledger", ledger, signed.page().ledger());
          VerificationException.requireEqual(
              "page.from_height", fromHeight, signed.page().fromHeight());
          verifySignature(signed.page(), signed.signature());
          return signed;
        });
  }

  /** Completes when the chain has queued transaction, which does not prove that it will apply. */
  public CompletableFuture<Transaction> submitTransaction(Transaction transaction) {
    return sendRequest(
        network.chainUrl(),
        "/v1/transactions",
        format,
        format.encodeValue(Transaction.class, transaction),
        _ -> transaction);
  }

  /** As {@link #sendOrder(UUID, Signer, AccountOrder.Instruction, Duration)}, under a new id. */
  public CompletableFuture<Long> sendOrder(
      Signer account, AccountOrder.Instruction instruction, Duration timeout) {
    return sendOrder(RequestIds.createId(), account, instruction, timeout);
  }

  /**
   * Applies instruction once per account and id, and returns the height of its block. After a
   * TIMEOUT the order may still apply: repeat it with the same id. Fails with CONFLICT if the id
   * was used for another instruction.
   */
  public CompletableFuture<Long> sendOrder(
      UUID id, Signer account, AccountOrder.Instruction instruction, Duration timeout) {
    long deadlineNs = Timing.computeDeadlineNs(timeout);
    return scheduler.runBlocking(
        () -> {
          try {
            return applyOrder(id, account, instruction, deadlineNs);
          } catch (ClientException exception) {
            throw exception.getCode() == ProblemCode.TIMEOUT
                ? new ClientException(
                    ProblemCode.TIMEOUT,
                    "the order may still apply; repeat it only with id="
                        + id
                        + " ("
                        + exception.getMessage()
                        + ")")
                : exception;
          }
        });
  }

  long applyOrder(UUID id, Signer signer, AccountOrder.Instruction instruction, long deadlineNs)
      throws InterruptedException {
    OrderRequest order = null;
    ClientException refusal = null;
    boolean wasQueued = false;
    long submittedAtHeight = -1;
    while (true) {
      ChainFact.OrderStatus status =
          retryQuery(() -> getOrderStatus(signer.getPublicKey(), id), deadlineNs);
      if (status.appliedAt() > 0) {
        if (!instruction.equals(status.instruction())) {
          throw new ClientException(
              ProblemCode.CONFLICT,
              "id=%s was already used for a different order, which block %d applied: %s"
                  .formatted(id, status.appliedAt(), status.instruction()));
        }
        return status.appliedAt();
      }
      if (refusal != null) {
        throw wasQueued
            ? new ClientException(
                refusal.getCode(), refusal.getMessage() + "; repeat the order only with id=" + id)
            : refusal;
      }
      if (status.chainHeight() > submittedAtHeight) {
        // A restart of the chain loses its mempool.
        wasQueued = submittedAtHeight >= 0;
        submittedAtHeight = status.chainHeight();
        if (order == null || order.expiry() <= submittedAtHeight) {
          order =
              new OrderRequest(
                  signer.getPublicKey(), id, submittedAtHeight + expiryBlocks, instruction);
        }
        refusal =
            offerTransaction(
                new Transaction.SubmitOrder(order, signer.signRecord(order)), deadlineNs);
      }
      if (refusal == null) {
        sleepBeforeRetry(deadlineNs, "it is in no block up to height=" + status.chainHeight());
      }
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

  /** Returns null once transaction is queued, or the chain's refusal. */
  @Nullable ClientException offerTransaction(Transaction transaction, long deadlineNs)
      throws InterruptedException {
    try {
      retryQuery(() -> submitTransaction(transaction), deadlineNs);
      return null;
    } catch (ClientException exception) {
      return exception;
    }
  }

  void sleepBeforeRetry(long deadlineNs, String state) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(
        Math.min(timing.getPollIntervalNs(), deadlineNs - System.nanoTime()));
    if (System.nanoTime() - deadlineNs >= 0) {
      throw new ClientException(ProblemCode.TIMEOUT, "timed out: " + state);
    }
  }

  private <T extends Record & ChainFact> CompletableFuture<T> getFact(
      String path, Class<T> type, Predicate<T> isRequested) {
    return sendRequest(
        network.chainUrl(),
        path,
        format,
        null,
        body -> {
          SignedFact signed = body.decodeAll(SignedFact.class);
          if (!type.isInstance(signed.fact()) || !isRequested.test(type.cast(signed.fact()))) {
            throw new VerificationException("the fact answers a different query");
          }
          T fact = type.cast(signed.fact());
          verifySignature(fact, signed.signature());
          clock.observeFact(fact.chainHeight());
          if (routeFiles != null && fact instanceof ChainFact.Route route) {
            routeFiles.storeRoute(route.ledger().id(), signed);
            route.epochs().forEach(routeFiles::deleteOutdatedEpochs);
          }
          if (routeFiles != null
              && fact instanceof ChainFact.Epoch(_, EpochRecord epoch)
              && isClosed(epoch)) {
            routeFiles.deleteOutdatedEpochs(epoch);
            routeFiles.storeEpoch(epoch.ledger(), epoch.epoch(), signed);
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
      String baseUrl,
      String path,
      WireFormat format,
      byte @Nullable [] requestBody,
      Function<ResponseBuffer, T> parser) {
    CompletableFuture<T> future = scheduler.createFuture();
    URI uri = NodeBatcher.resolveUri(baseUrl, path);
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
