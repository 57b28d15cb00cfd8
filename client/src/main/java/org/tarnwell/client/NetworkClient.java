package org.tarnwell.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.transport.JdkTransport;
import org.tarnwell.client.transport.Transport;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Receipt;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.verification.ProofVerifier;
import org.tarnwell.protocol.verification.UnknownEpochException;
import org.tarnwell.protocol.verification.VerificationException;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * A connection to one network, shared by any number of wallets. Thread-safe. Every result is
 * verified unless a method says otherwise. Futures complete on I/O threads, so their callbacks must
 * not block; they fail with {@link ClientException}.
 */
public final class NetworkClient implements AutoCloseable {
  private final NetworkDescriptor network;
  private final ClientOptions options;
  private final Transport transport;
  private final Scheduler scheduler = new Scheduler();
  private final ChainClock clock;
  private final ChainClient chain;
  private final LedgerCaller caller;
  private final ProofVerifier proofs;
  private final HistoryReader history;
  private final RequestTracker requests;
  private final GapScanner gapScanner;
  private final Map<Address, WalletReader> readers = new ConcurrentHashMap<>();
  private final Map<Address, Map<PublicKey, Signer>> signers = new ConcurrentHashMap<>();
  private volatile @Nullable Signer defaultViewKey;

  public NetworkClient(NetworkDescriptor network, ClientOptions options) {
    this(network, options, InstantSource.system());
  }

  NetworkClient(NetworkDescriptor network, ClientOptions options, InstantSource wallClock) {
    if (network.version() != NetworkDescriptor.VERSION || network.blockIntervalMs() <= 0) {
      throw new IllegalArgumentException(
          "network version=%d must be %d and blockIntervalMs=%d must be positive"
              .formatted(network.version(), NetworkDescriptor.VERSION, network.blockIntervalMs()));
    }
    this.network = network;
    this.options = options;
    this.transport =
        Objects.requireNonNullElseGet(
            options.transport(),
            () -> new JdkTransport(JdkTransport.createClient(network.certificateAuthority())));
    Timing timing = new Timing(Duration.ofMillis(network.blockIntervalMs()).toNanos());
    Verifier verifier = new Verifier(Ed25519.SCHEME, network.networkId());
    this.clock = new ChainClock(timing, wallClock);
    this.chain = new ChainClient(network, transport, options, verifier, scheduler, timing, clock);
    this.caller =
        new LedgerCaller(
            chain,
            transport,
            options,
            scheduler,
            timing,
            clock,
            verifier,
            new NodeUrlPolicy(network.chainUrl()));
    this.proofs = caller.getProofs();
    this.history = new HistoryReader(caller, proofs, clock);
    this.requests = new RequestTracker(caller, history, verifier);
    this.gapScanner = new GapScanner(caller.getMemberPoller());
  }

  public static NetworkClient openNetwork(Path networkFile) throws IOException {
    return openNetwork(networkFile, ClientOptions.DEFAULTS);
  }

  public static NetworkClient openNetwork(Path networkFile, ClientOptions options)
      throws IOException {
    return new NetworkClient(
        Json.readValue(NetworkDescriptor.class, Files.readAllBytes(networkFile)), options);
  }

  public NetworkDescriptor getNetwork() {
    return network;
  }

  public ChainClient getChain() {
    return chain;
  }

  /**
   * Writes keyFile and {@link KeyFiles#getRecoveryFile}, encrypted unless passphrase is null, and
   * opens their wallet. If the future fails, finish with {@link Wallet#openWallet(PublicKey)}.
   */
  public CompletableFuture<Wallet> createWallet(
      Path keyFile, int ledger, char @Nullable [] passphrase) throws IOException {
    Path recoveryFile = KeyFiles.getRecoveryFile(keyFile);
    Wallet wallet =
        loadWallet(keyFile, KeyFiles.createWalletFiles(keyFile, recoveryFile, ledger, passphrase));
    return wallet
        .openWallet(KeyFiles.readPublicPart(recoveryFile).publicKey())
        .thenApply(
            result -> {
              if (result.status() == RequestResult.Status.COMPLETED) {
                return wallet;
              }
              throw new ClientException(
                  result.getReason() == null
                      ? ProblemCode.TIMEOUT
                      : ProblemCode.INVALID_TRANSACTION,
                  "opening the wallet of %s ended with status=%s reason=%s %s"
                      .formatted(keyFile, result.status(), result.getReason(), result.detail()));
            });
  }

  /** Returns the wallet of an unencrypted key file that names its ledger. Contacts nobody. */
  public Wallet loadWallet(Path keyFile) throws IOException {
    return loadWallet(keyFile, KeyFiles.readKeyFile(keyFile));
  }

  /** As {@link #loadWallet(Path)}; calls passphrase if the file is encrypted. */
  public Wallet loadWallet(Path keyFile, Supplier<char[]> passphrase) throws IOException {
    return loadWallet(keyFile, KeyFiles.readKeyFile(keyFile, passphrase));
  }

  /**
   * Returns the wallet of key, which was read from keyFile. Requests sent by id are kept beside it,
   * in keyFile.pending, until they have an outcome, unless that directory cannot be written.
   */
  public Wallet loadWallet(Path keyFile, KeyFile key) {
    Address address = key.getAddress();
    if (address == null) {
      throw new IllegalArgumentException(
          keyFile + " names no ledger, so it is not a wallet's key file");
    }
    Path directory = keyFile.toAbsolutePath().resolveSibling(keyFile.getFileName() + ".pending");
    boolean isWritable =
        Files.isWritable(Files.exists(directory) ? directory : directory.resolveSibling("."));
    return registerWallet(
        address,
        key.createSigner(network.networkId()),
        isWritable && key.role() == KeyFile.Role.SIGNING
            ? new PendingRequests(directory, network.networkId(), address)
            : null);
  }

  public Wallet getWallet(int ledger, byte[] seed) {
    return getWallet(ledger, new Signer(Ed25519.SCHEME, network.networkId(), seed));
  }

  public Wallet getWallet(int ledger, Signer signer) {
    return getWallet(new Address(ledger, signer.getPublicKey()), signer);
  }

  /**
   * Returns a wallet whose signing, view or recovery key is signer. From now on this client also
   * reads address with that key, until {@link #removeWallet}.
   */
  public Wallet getWallet(Address address, Signer signer) {
    return registerWallet(address, signer, null);
  }

  /** Returns the grant or hold that payer has created for key under grantId. Contacts nobody. */
  public Grantee getGrantee(Address payer, UUID grantId, Signer key) {
    return createGrantee(payer, grantId, key, true);
  }

  private Grantee createGrantee(Address payer, UUID grantId, Signer key, boolean mayBeWalletKey) {
    requireNetwork(key);
    WalletReader reader = createGranteeReader(payer, grantId, key, null);
    return new Grantee(
        this, reader, grantId, null, new Wallet(this, reader, key, null), mayBeWalletKey);
  }

  boolean hasWalletOfKey(PublicKey key) {
    return signers.values().stream().anyMatch(heldKeys -> heldKeys.containsKey(key));
  }

  /** Returns a wallet for which this client holds key, if that is not the key of its address. */
  Optional<Address> findWalletOfKey(PublicKey key) {
    return signers.entrySet().stream()
        .filter(held -> !held.getKey().key().equals(key) && held.getValue().containsKey(key))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  WalletReader createReader(Address address, Signer signer) {
    return new WalletReader(caller, address, new ReadKey(signer, address.ledger()));
  }

  WalletReader createGranteeReader(
      Address payer, UUID grantId, Signer key, @Nullable PublicKey replacedKey) {
    return new WalletReader(caller, payer, new ReadKey(key, payer.ledger(), grantId, replacedKey));
  }

  /** As above, for a key file with the role GRANT. */
  public Grantee getGrantee(KeyFile key) {
    Address payer = key.getAddress();
    UUID grantId = key.grantId();
    if (payer == null || grantId == null) {
      throw new IllegalArgumentException(
          "key has role=" + key.role() + "; expected GRANT with a ledger");
    }
    return createGrantee(payer, grantId, key.createSigner(network.networkId()), false);
  }

  private Wallet registerWallet(Address address, Signer signer, @Nullable PendingRequests pending) {
    requireNetwork(signer);
    WalletReader reader = createReader(address, signer);
    readers.put(address, reader);
    signers
        .computeIfAbsent(address, _ -> new ConcurrentHashMap<>())
        .put(signer.getPublicKey(), signer);
    return new Wallet(this, reader, signer, pending);
  }

  /** Forgets the key that reads address. Its {@link Wallet} objects keep their own. */
  public void removeWallet(Address address) {
    readers.remove(address);
    signers.remove(address);
  }

  /** Sets the view key for every address of which this client has created no {@link Wallet}. */
  public void setDefaultViewKey(Signer signer) {
    requireNetwork(signer);
    defaultViewKey = signer;
  }

  WalletReader getReader(Address address) {
    WalletReader reader = readers.get(address);
    Signer viewKey = defaultViewKey;
    return reader != null
        ? reader
        : new WalletReader(
            caller,
            address,
            viewKey == null ? CredentialSource.NONE : new ReadKey(viewKey, address.ledger()));
  }

  private void requireNetwork(Signer signer) {
    if (!signer.getNetworkId().equals(network.networkId())) {
      throw new IllegalArgumentException(
          "signer has networkId=" + signer.getNetworkId() + "; expected " + network.networkId());
    }
  }

  /** Returns every ledger's fee, health and headroom in one query. They are NOT verified. */
  public CompletableFuture<List<LedgerSummary>> listLedgers() {
    long deadlineNs = computeDeadlineNs();
    return scheduler.runBlocking(() -> chain.retryQuery(chain::listLedgers, deadlineNs));
  }

  /** Caches every ledger's route, so that no payment needs the chain. Returns the ledger count. */
  public CompletableFuture<Integer> prefetchRoutes() {
    long deadlineNs = computeDeadlineNs();
    return scheduler.runBlocking(
        () -> {
          int ledgerCount = chain.retryQuery(chain::getSummary, deadlineNs).ledgerCount();
          int concurrency = 16;
          for (int first = 0; first < ledgerCount; first += concurrency) {
            Scheduler.awaitResult(
                CompletableFuture.allOf(
                    IntStream.range(first, Math.min(ledgerCount, first + concurrency))
                        .mapToObj(this::getRoute)
                        .toArray(CompletableFuture[]::new)));
          }
          return ledgerCount;
        });
  }

  /** Returns the cached route, or waits for the chain if there is none. */
  public CompletableFuture<ChainFact.Route> getRoute(int ledger) {
    LedgerDirectory directory = caller.getDirectory(ledger);
    LedgerRoute route = directory.findRoute();
    if (route != null) {
      return CompletableFuture.completedFuture(route.fact());
    }
    long deadlineNs = computeDeadlineNs();
    return scheduler.runBlocking(() -> chain.retryQuery(directory::getRoute, deadlineNs).fact());
  }

  /**
   * Returns the expiry for a request signed now. A stale estimate is first renewed from the chain
   * or the ledger's members. It is lower while the ledger's nodes cannot reach the chain. Waits up
   * to the timeout for a ledger whose head has stalled too low for that expiry.
   */
  public CompletableFuture<Long> chooseExpiry(int ledger) {
    long deadlineNs = computeDeadlineNs();
    return proposeExpiry(ledger, deadlineNs)
        .thenCompose(
            expiry ->
                getLagDetector().hasHeader(ledger)
                    ? confirmExpiry(ledger, expiry, deadlineNs)
                    : CompletableFuture.completedFuture(expiry));
  }

  /** For a request that is sent at once, and so may also wait for an unreachable ledger. */
  CompletableFuture<Long> chooseExpiry(int ledger, long deadlineNs) {
    return proposeExpiry(ledger, deadlineNs)
        .thenCompose(expiry -> confirmExpiry(ledger, expiry, deadlineNs));
  }

  /** Checks for a lag once, within half of the time until deadlineNs. */
  CompletableFuture<Long> proposeExpiry(int ledger, long deadlineNs) {
    return estimateExpiry(ledger, deadlineNs)
        .thenCompose(
            expiry ->
                getLagDetector()
                    .limitExpiry(
                        ledger, expiry, deadlineNs - (deadlineNs - System.nanoTime()) / 2));
  }

  /** Returns expiry if ledger admits it, or else chooses again when ledger resumes. */
  private CompletableFuture<Long> confirmExpiry(int ledger, long expiry, long deadlineNs) {
    return getLagDetector().isExpiryAdmitted(ledger, expiry)
        ? CompletableFuture.completedFuture(expiry)
        : awaitAdmittedExpiry(ledger, deadlineNs);
  }

  CompletableFuture<Long> awaitAdmittedExpiry(int ledger, long deadlineNs) {
    return scheduler.runBlocking(
        () ->
            getLagDetector()
                .awaitAdmittedExpiry(ledger, () -> estimateExpiry(ledger, deadlineNs), deadlineNs));
  }

  /**
   * Returns the height from which to compute a read credential for ledger: chainHeight, or less
   * while the ledger's nodes cannot reach the chain.
   */
  public CompletableFuture<Long> chooseCredentialHeight(int ledger, long chainHeight) {
    return getLagDetector().chooseCredentialHeight(ledger, chainHeight, computeDeadlineNs());
  }

  LagDetector getLagDetector() {
    return caller.getLagDetector();
  }

  private CompletableFuture<Long> estimateExpiry(int ledger, long deadlineNs) {
    if (clock.isFresh(ledger)) {
      return CompletableFuture.completedFuture(
          clock.estimateHeightForExpiry(ledger) + options.expiryBlocks());
    }
    // A route from the chain renews the clock, and a cached or stored one does not.
    return getRoute(ledger)
        .thenCompose(
            _ ->
                clock.isFresh(ledger)
                    ? CompletableFuture.completedFuture(true)
                    : scheduler.runBlocking(
                        () -> chain.retryQuery(() -> caller.renewClock(ledger), deadlineNs)))
        .thenCompose(_ -> renewClockAfterSuspend(ledger, deadlineNs))
        .thenApply(_ -> clock.estimateHeightForExpiry(ledger) + options.expiryBlocks());
  }

  /** No fact from before a suspend makes the ledger's head plausible, so the chain must answer. */
  private CompletableFuture<?> renewClockAfterSuspend(int ledger, long deadlineNs) {
    return clock.wasSuspended(ledger)
        ? scheduler.runBlocking(() -> chain.retryQuery(chain::getSummary, deadlineNs))
        : CompletableFuture.completedFuture(true);
  }

  public CompletableFuture<RequestResult> sendRequest(SignedRequest request) {
    return sendRequest(request, options.timeout());
  }

  /**
   * Sends the same bytes until the request has a final status, or returns UNKNOWN after timeout.
   * Repeating it is safe. Fails with {@link ConflictException} if the id had other content. If the
   * last {@link Wallet} of the address has its signing key, an expired payment's id is used up.
   */
  public CompletableFuture<RequestResult> sendRequest(SignedRequest request, Duration timeout) {
    long deadlineNs = Timing.computeDeadlineNs(timeout);
    return requests
        .sendRequest(getReader(request.request().wallet()), request, false, deadlineNs)
        .thenCompose(result -> cancelIfExpired(request, result, deadlineNs))
        .thenCompose(result -> requests.confirmTerms(request.request(), result, deadlineNs));
  }

  /**
   * As {@link #sendRequest}, for an id that may have been signed before with another expiry. The
   * request leaves this process only if a majority of the members states that the id has no
   * outcome. Its signature must cover no other request.
   */
  public CompletableFuture<RequestResult> sendIfAbsent(SignedRequest request) {
    long deadlineNs = computeDeadlineNs();
    return requests
        .sendIfAbsent(getReader(request.request().wallet()), request, deadlineNs)
        .thenCompose(result -> cancelIfExpired(request, result, deadlineNs))
        .thenCompose(result -> requests.confirmTerms(request.request(), result, deadlineNs));
  }

  private CompletableFuture<RequestResult> cancelIfExpired(
      SignedRequest request, RequestResult result, long deadlineNs) {
    if (result.status() != RequestResult.Status.EXPIRED || result.outcome() != null) {
      return CompletableFuture.completedFuture(result);
    }
    Address address = request.request().wallet();
    Map<PublicKey, Signer> heldKeys = Map.copyOf(signers.getOrDefault(address, Map.of()));
    if (heldKeys.isEmpty()
        || request.request().grant() != null
        || !RequestSender.isPayment(request.request().action())) {
      return CompletableFuture.completedFuture(result);
    }
    WalletReader reader = getReader(address);
    CompletableFuture<PublicKey> signingKey =
        heldKeys.size() == 1 && heldKeys.containsKey(request.getSigner())
            ? CompletableFuture.completedFuture(request.getSigner())
            : history
                .readState(reader, deadlineNs)
                .thenApply(view -> view.state().getKeys().signingKey());
    return signingKey
        .thenCompose(
            key -> {
              Signer signer = heldKeys.get(key);
              return signer == null
                  ? CompletableFuture.completedFuture(result)
                  : new RequestSender(this, reader, signer, null)
                      .cancelIfExpired(request.request(), result, deadlineNs);
            })
        .exceptionally(failure -> RequestTracker.createUnknown(result.id(), null, failure));
  }

  /** Returns the status of wallet's own request with id; UNKNOWN if it has no outcome. */
  public CompletableFuture<RequestResult> getStatus(Address wallet, UUID id) {
    WalletReader reader = getReader(wallet);
    return requests
        .getStatus(reader, id, computeDeadlineNs())
        .thenCompose(result -> summarizeRows(reader, id, result));
  }

  /** Gives the result of a split's id the status of its rows. */
  CompletableFuture<RequestResult> summarizeRows(
      WalletReader wallet, UUID id, RequestResult result) {
    return runRequest(id, () -> new SplitSender(this, wallet).summarizeRows(result));
  }

  /** As {@link #getStatus(Address, UUID)}, but can also prove an expiry or a conflict. */
  public CompletableFuture<RequestResult> getStatus(Request request) {
    long deadlineNs = computeDeadlineNs();
    return requests
        .getStatus(getReader(request.wallet()), request, deadlineNs)
        .thenCompose(result -> requests.confirmTerms(request, result, deadlineNs))
        .thenCompose(result -> summarizeRows(getReader(request.wallet()), request.id(), result));
  }

  /**
   * Asks for the saved result of (wallet, id) in one call. A result is verified; an empty answer is
   * only the node's word. {@link #getStatus(Address, UUID)} proves absence, by asking the members.
   */
  public CompletableFuture<Optional<Result>> findOutcome(Address wallet, UUID id) {
    return requests
        .askLeader(getReader(wallet), id, computeDeadlineNs())
        .thenApply(outcome -> outcome.map(found -> found.proof().result()));
  }

  /** As {@link #findOutcome}, but a majority of the members confirms an empty answer. */
  public CompletableFuture<Optional<Result>> findConfirmedOutcome(Address wallet, UUID id) {
    WalletReader reader = getReader(wallet);
    long deadlineNs = computeDeadlineNs();
    return scheduler
        .runBlocking(() -> requests.findConfirmedOutcome(reader, id, deadlineNs))
        .thenApply(outcome -> outcome.map(found -> found.proof().result()));
  }

  /**
   * Returns the id of the payment request that credit, a verified entry of ledger, has paid, as
   * that ledger proves. It needs no key, and asks nobody unless the id has the form of an attempt.
   */
  public CompletableFuture<Optional<UUID>> findPaidRequest(int ledger, Result.Posting credit) {
    return requests.findPaidRequest(ledger, credit, computeDeadlineNs());
  }

  /** Reads linearizably. Fails with NOT_FOUND if the wallet is not open. */
  public CompletableFuture<WalletView> getBalance(Address wallet) {
    return readBalance(getReader(wallet));
  }

  /**
   * Returns whether any wallet is open, as a majority of its members says. It needs no key of that
   * wallet.
   */
  public CompletableFuture<Boolean> isWalletOpen(Address wallet) {
    return isWalletOpen(wallet, computeDeadlineNs());
  }

  CompletableFuture<Boolean> isWalletOpen(Address wallet, long deadlineNs) {
    MemberVote vote =
        new MemberVote(
            caller,
            wallet.ledger(),
            new Call.CheckOpen(wallet.key()),
            answer ->
                switch (answer) {
                  case Answer.Head _ -> true;
                  case Answer.Problem problem when problem.code() == ProblemCode.NOT_FOUND -> false;
                  default -> null;
                });
    return scheduler.runBlocking(() -> vote.awaitVerdict(deadlineNs));
  }

  /** Implements {@link Wallet#readHistory} on the calling thread. */
  long readHistory(
      WalletReader wallet,
      @Nullable Instant from,
      @Nullable Instant to,
      Consumer<Result.WalletEntry> consumer)
      throws InterruptedException {
    EntryTimes times = new EntryTimes(getChain(), this::computeDeadlineNs);
    return history.readRange(wallet, from, to, times, this::computeDeadlineNs, consumer);
  }

  StatementReader createStatementReader(WalletReader wallet) {
    return new StatementReader(this, caller, wallet);
  }

  CompletableFuture<WalletView> readBalance(WalletReader wallet) {
    return history.readState(wallet, computeDeadlineNs());
  }

  /**
   * Reads the leader's newest saved state, which may be stale: see {@link WalletView#ageBlocks}.
   */
  public CompletableFuture<WalletView> getCachedBalance(Address wallet) {
    return history.readPage(getReader(wallet), false, Call.Read.LATEST, 0, computeDeadlineNs());
  }

  /**
   * Reads linearizably up to limit entries past after, or the newest for {@link Call.Read#LATEST}.
   */
  public CompletableFuture<WalletView> getHistory(Address wallet, long after, int limit) {
    return history.readPage(getReader(wallet), true, after, limit, computeDeadlineNs());
  }

  /**
   * Passes every entry past after to consumer, once and in order, on a thread of its own and
   * through any outage. The future ends only when it is cancelled, consumer throws or the wallet is
   * not open.
   */
  public CompletableFuture<?> followHistory(
      Address wallet, long after, Consumer<Result.WalletEntry> consumer) {
    return history.followHistory(getReader(wallet), after, consumer);
  }

  /**
   * Passes consumer every event past after in the feed of viewKey, which holds the entries of all
   * wallets that it may read on the cursor's ledgers. Events arrive once, one at a time and in each
   * ledger's order, through any outage. The future ends only when it is cancelled, consumer throws
   * or the cursor is not of this feed (CONFLICT). consumer may block.
   */
  public CompletableFuture<?> followFeed(
      Signer viewKey, FeedCursor after, Consumer<FeedEvent> consumer) {
    requireNetwork(viewKey);
    return new FeedReader(
            caller, history, viewKey, after, Timing::computeEndlessDeadlineNs, consumer)
        .startReading(true);
  }

  /**
   * As {@link #followFeed}, but ends once consumer has every event that was committed before this
   * call, and returns the cursor. The timeout applies to each page.
   */
  public CompletableFuture<FeedCursor> readFeed(
      Signer viewKey, FeedCursor after, Consumer<FeedEvent> consumer) {
    requireNetwork(viewKey);
    return new FeedReader(caller, history, viewKey, after, this::computeDeadlineNs, consumer)
        .startReading(false);
  }

  /**
   * Verifies a receipt against epochs read from the chain now. Fails with {@link
   * VerificationException} if it is invalid, and with {@link ClientException} if the chain is down,
   * or the members that must confirm an old receipt are.
   */
  public CompletableFuture<Receipt> verifyReceipt(Receipt untrustedReceipt) {
    Receipt receipt =
        new Receipt(
            untrustedReceipt.version(),
            copyProof(untrustedReceipt.debit()),
            copyProof(untrustedReceipt.credit()));
    long deadlineNs = computeDeadlineNs();
    return scheduler.runBlocking(
        () -> {
          for (ResultProof proof : List.of(receipt.debit(), receipt.credit())) {
            Header header = proof.header().certificate().header();
            try {
              chain.retryQuery(
                  () -> caller.getDirectory(header.ledger()).queryEpoch(header.epoch()),
                  deadlineNs);
            } catch (ClientException exception) {
              throw exception.getCode().isRetryable()
                  ? exception
                  : new UnknownEpochException(header.ledger(), header.epoch());
            }
          }
          try {
            OutcomeChecks.verifyReceipt(proofs, receipt);
          } catch (VerificationException exception) {
            // The message may quote a stranger's memo.
            throw new VerificationException(Texts.escapeControls("" + exception.getMessage()));
          }
          List<HeaderProof> headers = List.of(receipt.debit().header(), receipt.credit().header());
          chain.retryQuery(
              () ->
                  Objects.requireNonNullElse(
                          caller.confirmHeaders(headers), CompletableFuture.completedFuture(true))
                      .thenApply(_ -> true),
              deadlineNs);
          return receipt;
        });
  }

  /** A proof that the caller has constructed may have mutable lists. */
  private static ResultProof copyProof(ResultProof proof) {
    QuorumProof.Certificate certificate = proof.header().certificate();
    return new ResultProof(
        proof.result(),
        proof.path(),
        new HeaderProof(
            List.copyOf(proof.header().ancestors()),
            new QuorumProof.Certificate(
                certificate.header(), List.copyOf(certificate.signatures()))));
  }

  /** Returns a verified certificate of the ledger, which need not be its newest. */
  public CompletableFuture<QuorumProof.Certificate> getHead(int ledger) {
    return caller.getHead(ledger, computeDeadlineNs());
  }

  /** Returns the fees that the operator with this registry id has earned on ledger. */
  public CompletableFuture<LedgerEarnings> getEarnings(int ledger, int operator, Duration timeout) {
    return caller.startCall(
        ledger,
        new Call.GetTotals(),
        CredentialSource.NONE,
        System.nanoTime() + timeout.toNanos(),
        answer -> LedgerEarnings.verifyAnswer(caller.getProofs(), ledger, operator, answer));
  }

  /**
   * Sends any call with the usual routing, retries and escalation. verifier gets each answer that
   * is not a problem, and throws {@link VerificationException} to have other nodes asked.
   */
  public <T> CompletableFuture<T> callLedger(int ledger, Call call, Function<Answer, T> verifier) {
    PublicKey wallet =
        switch (call) {
          case Call.Read read -> read.wallet();
          case Call.Watch watch -> watch.wallet();
          case Call.GetOutcome get -> get.wallet();
          case Call.GetIncoming get -> get.wallet();
          case Call.GetRowOutcomes get -> get.wallet();
          default -> null;
        };
    CredentialSource credentials =
        wallet == null
            ? CredentialSource.NONE
            : getReader(new Address(ledger, wallet)).credentials();
    return caller.startCall(ledger, call, credentials, computeDeadlineNs(), verifier::apply);
  }

  /**
   * As {@link #callLedger(int, Call, Function)}, authorized by reader, such as an auditor's key.
   */
  public <T> CompletableFuture<T> callLedger(
      int ledger, Call call, Signer reader, Function<Answer, T> verifier) {
    return caller.startCall(
        ledger, call, new ReadKey(reader, ledger), computeDeadlineNs(), verifier::apply);
  }

  /**
   * Sends one attempt to one node. The answer is NOT verified; a failed exchange gives a problem.
   */
  public CompletableFuture<Answer> callNode(String nodeUrl, LedgerCall call) {
    CompletableFuture<Answer> answer = scheduler.createFuture();
    caller.sendAttempt(nodeUrl, new NodeBatcher.Attempt(call, answer, answer::complete));
    return answer;
  }

  /** Cancels all pending futures. Requests already sent may still apply. */
  @Override
  public void close() {
    scheduler.stopThreads();
    transport.close();
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  <T> CompletableFuture<T> runBlocking(Callable<T> procedure) {
    return scheduler.runBlocking(procedure);
  }

  /** As {@link #runBlocking}, where a timeout gives id the status UNKNOWN. */
  CompletableFuture<RequestResult> runRequest(UUID id, Callable<RequestResult> procedure) {
    return runBlocking(procedure)
        .exceptionally(failure -> RequestTracker.createUnknown(id, null, failure));
  }

  ClientOptions getOptions() {
    return options;
  }

  LedgerWindows getWindows(int ledger) {
    return caller.getDirectory(ledger).getWindows();
  }

  /** Starts the deadline of action. Returns null unless that is a payment. */
  @Nullable PaymentDeadline startPaymentDeadline(int ledger, Action action) {
    return action instanceof Action.Transfer || action instanceof Action.MultiTransfer
        ? new PaymentDeadline(
            clock, getTiming(), getWindows(ledger), ledger, action, System.nanoTime())
        : null;
  }

  QueueingDelay getQueueingDelay(int ledger) {
    return caller.getDirectory(ledger).getQueueingDelay();
  }

  Timing getTiming() {
    return caller.getTiming();
  }

  GapScanner getGapScanner() {
    return gapScanner;
  }

  RequestTracker getRequestTracker() {
    return requests;
  }

  IncomingPayments createIncomingPayments(WalletReader wallet) {
    return new IncomingPayments(this, caller, requests, wallet);
  }

  GrantReader getGrantReader() {
    return new GrantReader(caller);
  }

  HistoryReader getHistoryReader() {
    return history;
  }

  long computeDeadlineNs() {
    return Timing.computeDeadlineNs(options.timeout());
  }
}
