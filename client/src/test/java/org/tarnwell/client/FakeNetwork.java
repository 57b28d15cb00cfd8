package org.tarnwell.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Batch;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.api.SignedFact;
import org.tarnwell.protocol.api.Statement;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * A chain and six nodes, each on its own loopback port. Nodes 0 and 1 operate two ledgers; 2 to 4
 * are members.
 */
final class FakeNetwork implements AutoCloseable {
  static final Signer CHAIN = FakeLedger.createSigner(99);

  final List<FakeLedger> ledgers = List.of(new FakeLedger(0), new FakeLedger(1));

  /** Replaces a node's honest answers. A null answer is withheld, and the response stays open. */
  final Map<Integer, Function<LedgerCall, Answer>> behaviors = new ConcurrentHashMap<>();

  final Queue<LedgerCall> receivedCalls = new ConcurrentLinkedQueue<>();
  final Queue<Transaction> receivedTransactions = new ConcurrentLinkedQueue<>();
  final Queue<Integer> servedEpochs = new ConcurrentLinkedQueue<>();
  final AtomicInteger batchCount = new AtomicInteger();
  final AtomicInteger routeQueryCount = new AtomicInteger();
  final AtomicInteger blockQueryCount = new AtomicInteger();
  volatile int maxBodyBytes = Integer.MAX_VALUE;
  volatile Duration chainDelay = Duration.ZERO;
  volatile boolean chainSilent;
  volatile Signer factSigner = CHAIN;
  volatile boolean chainDown;

  /** Whether the chain states that every withdrawal is paid; a submitted proof sets it. */
  volatile long slotFee;

  volatile boolean isPaid;

  volatile boolean ignoresWithdrawals;

  /** The node that answers each ledger's direct calls; the others redirect to it. */
  final Map<Integer, Integer> leaders = new ConcurrentHashMap<>(Map.of(0, 0, 1, 1));

  /** Replaces the URLs that routes publish. */
  final Map<Integer, String> publishedUrls = new ConcurrentHashMap<>();

  private final HttpServer server;
  private final List<HttpServer> nodeServers = new ArrayList<>();

  FakeNetwork() throws IOException {
    ledgers.forEach(ledger -> ledger.marksEverySalt = false);
    server = startServer(this::serveChain);
    for (int index = 0; index < 6; index++) {
      int node = index;
      nodeServers.add(
          startServer(
              exchange -> {
                if (exchange.getRequestURI().getPath().equals("/v1/blocks")) {
                  serveBlock(exchange);
                } else {
                  serveBatch(node, exchange);
                }
              }));
    }
  }

  private static HttpServer startServer(HttpHandler handler) throws IOException {
    HttpServer started =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
    started.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    started.createContext("/v1", handler);
    started.start();
    return started;
  }

  /** Closes the node's connections, and refuses new ones. */
  void stopNode(int node) {
    nodeServers.get(node).stop(0);
  }

  String getNodeUrl(int node) {
    return "http://127.0.0.1:" + nodeServers.get(node).getAddress().getPort();
  }

  /** Returns a payment request that expires an hour after its ledger's time. */
  PaymentRequest createRequest(Address recipient, long amount) {
    Instant expiry = Instant.ofEpochMilli(ledgers.get(recipient.ledger()).timeMillis + 3_600_000);
    return new PaymentRequest(recipient, amount, "order 17", expiry, UUID.randomUUID());
  }

  Answer createRedirect(int leader) {
    return new Answer.Problem(ProblemCode.NOT_OPERATOR, "scripted", getNodeUrl(leader));
  }

  Answer answerByRole(int node, LedgerCall call) {
    FakeLedger ledger = ledgers.get(call.ledger());
    if (call.call() instanceof Call.GetAbsence get) {
      return ledger.signAbsence(node, get, ledger.chainHeight);
    }
    if (call.call() instanceof Call.GetCommit get) {
      return ledger.signCommit(node, get.height());
    }
    if (call.call() instanceof Call.GetDeclaration) {
      return FakeLedger.signStatement(
          node, new Statement.Declaration(ledger.id, ledger.chainHeight, ledger.hasDeclaredBase));
    }
    int leader = leaders.get(call.ledger());
    return node == leader || call.escalate() ? answerHonestly(call) : createRedirect(leader);
  }

  NetworkClient openClient(int blockIntervalMs, ClientOptions options) {
    return openClient(blockIntervalMs, options, InstantSource.system());
  }

  NetworkClient openClient(int blockIntervalMs, ClientOptions options, InstantSource wallClock) {
    return new NetworkClient(
        new NetworkDescriptor(
            1, FakeLedger.NETWORK_ID, CHAIN.getPublicKey(), getUrl(), blockIntervalMs),
        options,
        wallClock);
  }

  synchronized Answer answerHonestly(LedgerCall call) {
    FakeLedger ledger = ledgers.get(call.ledger());
    return switch (call.call()) {
      case Call.Submit(SignedRequest(Request request, _, _, _, _)) -> {
        if (ledger.chainHeight > request.expiry() && !ledger.outcomes.containsKey(request.id())) {
          yield createProblem(ProblemCode.EXPIRED);
        }
        UUID id = request.id();
        PublicKey wallet = request.wallet().key();
        if (ledger.violatesPrecondition(request)) {
          yield ledger.saveCancellation(request);
        }
        yield switch (request.action()) {
          case Action.Transfer claim when LegacyClaims.isClaim(claim.recipient()) ->
              ledger.saveOutcome(
                  id, new Result.Rejection(request.removeNonce(), Reason.UNKNOWN_LEDGER));
          case Action.CreateGrant _ ->
              ledger.saveOutcome(id, new Result.GrantOutcome(request.removeNonce()));
          case Action.EndGrant _ ->
              ledger.saveOutcome(id, new Result.Rejection(request.removeNonce(), Reason.NO_GRANT));
          case Action.Transfer transfer ->
              ledger.applyTransfer(request, ledgers.get(transfer.recipient().ledger()));
          case Action.MultiTransfer _ -> ledger.applyRows(request, ledgers);
          case Action.Withdraw(PublicKey account, long amount) ->
              ledger.saveOutcome(
                  id,
                  ledger.createEntry(
                      wallet,
                      EntryType.WITHDRAWAL,
                      amount,
                      id,
                      new Address(ledger.id, account),
                      0,
                      ""));
          case Action.Cancel _ -> ledger.saveCancellation(request);
          case Action.KeyChange change ->
              ledger.saveOutcome(
                  id,
                  ledger.createEntry(
                      wallet,
                      change.getEntryType(),
                      0,
                      id,
                      new Address(ledger.id, change.key()),
                      0,
                      ""));
          default ->
              ledger.saveOutcome(
                  id, ledger.createEntry(wallet, EntryType.OPEN, 0, id, null, 0, ""));
        };
      }
      case Call.GetIncoming get ->
          Objects.requireNonNullElse(
              ledger.findIncoming(get), createProblem(ProblemCode.NOT_FOUND));
      case Call.GetOutcome get ->
          ledger.outcomes.containsKey(get.id())
              ? ledger.outcomes.get(get.id())
              : createProblem(ProblemCode.NOT_FOUND);
      case Call.GetCredit get -> ledger.decisions.get(get.channelSequence());
      case Call.Read read -> read.withGrants() ? ledger.readGrants(read) : ledger.readPage(read);
      case Call.Watch watch ->
          ledger.getState(watch.wallet()).sequence() > watch.after()
              ? ledger.readPage(new Call.Read(watch.wallet(), null, watch.after(), 2))
              : createProblem(ProblemCode.TIMEOUT);
      case Call.CheckOpen check when ledger.unopenedWallets.contains(check.wallet()) ->
          createProblem(ProblemCode.NOT_FOUND);
      case Call.GetHead _, Call.CheckOpen _ ->
          new Answer.Head(ledger.saveHeader(Hash.ZERO, Hash.ZERO, Hash.ZERO).certificate());
      default -> new Answer.UpdatePage(List.of());
    };
  }

  static Answer createProblem(ProblemCode code) {
    return Answer.Problem.createProblem(code, "scripted");
  }

  @Override
  public void close() {
    server.stop(0);
    nodeServers.forEach(nodeServer -> nodeServer.stop(0));
  }

  private String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void serveBatch(int node, HttpExchange exchange) throws IOException {
    WireFormat format = getFormat(exchange);
    byte[] body = exchange.getRequestBody().readAllBytes();
    if (body.length > maxBodyBytes) {
      exchange.sendResponseHeaders(413, -1);
      exchange.close();
      return;
    }
    List<LedgerCall> calls = format.decodeValue(Batch.class, body, 0, body.length).calls();
    batchCount.incrementAndGet();
    receivedCalls.addAll(calls);
    exchange.sendResponseHeaders(200, 0);
    DataOutputStream output = new DataOutputStream(exchange.getResponseBody());
    boolean isComplete = true;
    for (int index = calls.size() - 1; index >= 0; index--) {
      Answer answer =
          behaviors.getOrDefault(node, call -> answerByRole(node, call)).apply(calls.get(index));
      isComplete &= answer != null;
      if (answer != null) {
        output.write(encodeItem(format, new Batch.Item(index, answer)));
      }
    }
    output.flush();
    if (isComplete) {
      exchange.close();
    }
  }

  /** Serves one block at the requested height, with the current records of ledger 0. */
  private void serveBlock(HttpExchange exchange) throws IOException {
    long height = Long.parseLong(exchange.getRequestURI().getQuery().substring("from=".length()));
    FakeLedger ledger = ledgers.getFirst();
    ChainFact.Route route = createRoute(ledger);
    Block block =
        new Block(
            height,
            Hash.ZERO,
            height * 1000,
            List.of(),
            route.operators(),
            List.of(route.ledger()),
            List.copyOf(ledger.epochs.values()),
            List.of(),
            List.of(),
            List.of(),
            0,
            List.of());
    blockQueryCount.incrementAndGet();
    byte[] body =
        getFormat(exchange)
            .encodeValue(
                BlockPage.class,
                new BlockPage(
                    ledger.chainHeight,
                    height > ledger.chainHeight
                        ? List.of()
                        : List.of(new SignedBlock(block, factSigner.signRecord(block)))));
    exchange.sendResponseHeaders(200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  static byte[] encodeItem(WireFormat format, Batch.Item item) {
    byte[] bytes = format.encodeValue(Batch.Item.class, item);
    return format == WireFormat.BINARY
        ? ByteBuffer.allocate(4 + bytes.length).putInt(bytes.length).put(bytes).array()
        : ByteBuffer.allocate(1 + bytes.length).put(bytes).put((byte) '\n').array();
  }

  private void serveChain(HttpExchange exchange) throws IOException {
    WireFormat format = getFormat(exchange);
    String[] path = exchange.getRequestURI().getPath().split("/");
    int status = 200;
    byte[] body;
    LockSupport.parkNanos(chainDelay.toNanos());
    if (chainSilent) {
      return;
    } else if (!chainDown && path[2].equals("blocks")) {
      serveBlock(exchange);
      return;
    } else if (chainDown) {
      status = 502;
      body = "Bad Gateway".getBytes(StandardCharsets.UTF_8);
    } else if (path[2].equals("transactions")) {
      body = exchange.getRequestBody().readAllBytes();
      receivedTransactions.add(format.decodeValue(Transaction.class, body, 0, body.length));
      isPaid |= !ignoresWithdrawals;
    } else if (findFact(path) instanceof ChainFact fact) {
      body =
          format.encodeValue(
              SignedFact.class, new SignedFact(fact, factSigner.signRecord((Record) fact)));
    } else {
      status = 404;
      body =
          Json.writeValue(
              Map.of(
                  "type",
                  "urn:tarnwell:problem:not_found",
                  "code",
                  "not_found",
                  "detail",
                  "no such record"));
    }
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  private ChainFact findFact(String[] path) {
    long height = ledgers.getFirst().chainHeight;
    if (path[2].equals("chain")) {
      return new ChainFact.Summary(height, 50, 0, ledgers.size(), 6, 0, 0, 0, 0, 0);
    }
    if (path[2].equals("accounts")) {
      return new ChainFact.Account(height, PublicKey.parseHex(path[3]), 0, 0, null, List.of());
    }
    if (Integer.parseInt(path[3]) >= ledgers.size()) {
      return null;
    }
    FakeLedger ledger = ledgers.get(Integer.parseInt(path[3]));
    if (path.length > 4 && path[4].equals("payouts")) {
      return new ChainFact.PayoutStatus(height, ledger.id, Hash.parseHex(path[5]), isPaid, slotFee);
    }
    if (path.length > 4) {
      EpochRecord epoch = ledger.epochs.get(Integer.parseInt(path[5]));
      servedEpochs.add(Integer.parseInt(path[5]));
      return epoch == null ? null : new ChainFact.Epoch(height, epoch);
    }
    routeQueryCount.incrementAndGet();
    return createRoute(ledger);
  }

  private ChainFact.Route createRoute(FakeLedger ledger) {
    int epoch = ledger.currentEpoch;
    return new ChainFact.Route(
        ledgers.getFirst().chainHeight,
        new LedgerRecord(
            ledger.id, ledger.fee, 0, 3, 1, epoch, 0, epoch + 1, 0, new Vault(0, 0, 0, 0, 0), null),
        List.of(ledger.epochs.get(epoch)),
        IntStream.range(0, 6)
            .mapToObj(
                id ->
                    new OperatorRecord(
                        id,
                        FakeLedger.NODES.get(id).getPublicKey(),
                        "",
                        publishedUrls.getOrDefault(id, getNodeUrl(id)),
                        false,
                        1,
                        1))
            .toList());
  }

  private static WireFormat getFormat(HttpExchange exchange) {
    return WireFormat.JSON.getMediaType().equals(exchange.getRequestHeaders().getFirst("Accept"))
        ? WireFormat.JSON
        : WireFormat.BINARY;
  }
}
