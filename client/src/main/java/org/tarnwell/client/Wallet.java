package org.tarnwell.client;

import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** A key on a ledger. Thread-safe. See {@link NetworkClient}. */
public final class Wallet {
  private final NetworkClient client;
  private final Address address;
  private final WalletReader reader;
  private final Signer signer;
  private final RequestSigner requestSigner;

  Wallet(NetworkClient client, WalletReader reader, Signer signer) {
    this.reader = reader;
    this.client = client;
    this.address = reader.address();
    this.signer = signer;
    requestSigner = new RequestSigner(signer, client.getScheduler());
  }

  public Address getAddress() {
    return address;
  }

  /** Returns the signer, whose key also names a chain account. */
  public Signer getSigner() {
    return signer;
  }

  /** Signs a request with a chosen expiry. Sends nothing. */
  public SignedRequest signRequest(UUID id, long expiry, Action action) {
    Request request = new Request(address, id, expiry, action);
    return new SignedRequest(request, signer.signRecord(request));
  }

  /** Signs a request for {@link NetworkClient#sendRequest}. Persist it first to survive a crash. */
  public CompletableFuture<SignedRequest> prepareRequest(UUID id, Action action) {
    return client
        .chooseExpiry(address.ledger())
        .thenCompose(expiry -> requestSigner.signRequest(new Request(address, id, expiry, action)));
  }

  /** Signs a transfer whose maxFee is the ledger's fee. */
  public CompletableFuture<SignedRequest> preparePayment(
      UUID id, Address recipient, long amount, String memo) {
    return client
        .getRoute(address.ledger())
        .thenCompose(
            route ->
                prepareRequest(
                    id, new Action.Transfer(recipient, amount, route.ledger().fee(), memo)));
  }

  /** Signs and sends an action under an id that was never signed before. */
  public CompletableFuture<RequestResult> submitAction(UUID id, Action action) {
    return prepareRequest(id, action).thenCompose(client::sendRequest);
  }

  /** Opens the wallet. If it is open already, the result is REJECTED with ALREADY_OPEN. */
  public CompletableFuture<RequestResult> openWallet() {
    return submitAction(RequestIds.createId(), new Action.Open());
  }

  /** Pays under a new id. */
  public CompletableFuture<RequestResult> sendPayment(Address recipient, long amount, String memo) {
    return preparePayment(RequestIds.createId(), recipient, amount, memo)
        .thenCompose(client::sendRequest);
  }

  /**
   * Pays once per id: a repeat returns the first outcome, or fails with {@link ConflictException}.
   */
  public CompletableFuture<RequestResult> sendPayment(
      UUID id, Address recipient, long amount, String memo) {
    return preparePayment(id, recipient, amount, memo).thenCompose(client::sendIfAbsent);
  }

  public CompletableFuture<RequestResult> getStatus(UUID id) {
    return client.getStatus(address, id);
  }

  public CompletableFuture<WalletView> getBalance() {
    return client.getBalance(address);
  }

  public CompletableFuture<WalletView> getCachedBalance() {
    return client.getCachedBalance(address);
  }

  public CompletableFuture<WalletView> getHistory(long after, int limit) {
    return client.getHistory(address, after, limit);
  }

  public CompletableFuture<?> followHistory(long after, Consumer<Result.WalletEntry> consumer) {
    return client.followHistory(address, after, consumer);
  }

  /** Moves amount from a chain account into this open wallet, and returns the DEPOSIT entry. */
  public CompletableFuture<Result.WalletEntry> depositFunds(Signer account, long amount) {
    long deadlineNs = client.computeDeadlineNs();
    return client
        .getScheduler()
        .runBlocking(
            () -> {
              long after = Scheduler.awaitResult(getBalance()).cursor();
              long blockHeight =
                  client
                      .getChain()
                      .applyOrder(account, new AccountOrder.Deposit(address, amount), deadlineNs);
              try {
                return client
                    .getHistoryReader()
                    .followUntil(
                        reader,
                        after,
                        deadlineNs,
                        entry ->
                            entry.type() == EntryType.DEPOSIT
                                && entry.chainHeight() >= blockHeight
                                && entry.amount() == amount
                                && entry.counterparty() != null
                                && entry.counterparty().key().equals(account.getPublicKey()));
              } catch (ClientException exception) {
                throw new ClientException(
                    exception.getCode(),
                    "the deposit is in block="
                        + blockHeight
                        + " and will be credited; do not repeat it ("
                        + exception.getMessage()
                        + ")");
              }
            });
  }

  /**
   * Moves amount to a chain account. COMPLETED means that the chain has paid. After UNKNOWN, repeat
   * the call with the same id, or call {@link #resumeWithdrawal}.
   */
  public CompletableFuture<RequestResult> withdrawFunds(UUID id, PublicKey account, long amount) {
    long deadlineNs = client.computeDeadlineNs();
    return prepareRequest(id, new Action.Withdraw(account, amount))
        .thenCompose(client::sendIfAbsent)
        .thenCompose(result -> collectPayout(result, deadlineNs));
  }

  /** Collects the payout of an earlier withdrawal. */
  public CompletableFuture<RequestResult> resumeWithdrawal(UUID id) {
    long deadlineNs = client.computeDeadlineNs();
    return getStatus(id).thenCompose(result -> collectPayout(result, deadlineNs));
  }

  private CompletableFuture<RequestResult> collectPayout(RequestResult result, long deadlineNs) {
    ResultProof proof = result.outcome();
    if (proof == null || !(proof.result() instanceof Result.WalletEntry entry)) {
      return CompletableFuture.completedFuture(result);
    }
    if (entry.type() != EntryType.WITHDRAWAL) {
      throw new ConflictException(result.id(), proof);
    }
    return client
        .getScheduler()
        .runBlocking(
            () -> {
              client.getChain().collectPayout(proof, deadlineNs);
              return result;
            })
        .exceptionally(failure -> RequestTracker.createUnknown(result.id(), proof, failure));
  }
}
