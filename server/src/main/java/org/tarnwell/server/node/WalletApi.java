package org.tarnwell.server.node;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.WireFormat;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Batch;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.BinaryWriter;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.server.chain.ChainApi;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.http.ProblemDocument;
import org.tarnwell.server.http.Router;
import org.tarnwell.server.runtime.CoreLoop;

/**
 * The wallet routes of a node (docs/api.md). Each translates HTTP to {@link LedgerCall}s, on the
 * API loop.
 */
final class WalletApi {
  private static final int DEFAULT_HISTORY_LIMIT = 100;
  private static final ThreadLocal<BinaryWriter> ITEM_WRITER =
      ThreadLocal.withInitial(BinaryWriter::new);
  private static final String BEARER = "Bearer ";

  private final CoreLoop loop;
  private final CallAdmission calls;

  WalletApi(CoreLoop loop, CallAdmission calls) {
    this.loop = loop;
    this.calls = calls;
  }

  void addRoutes(Router router) {
    router.addRoute("POST", "/v1/batch", this::handleBatch);
    router.addRoute("POST", "/v1/ledgers/{ledger}/requests", this::handleSubmit);
    router.addRoute(
        "GET",
        "/v1/wallets/{address}/requests/{id}",
        exchange -> {
          Address address = parseAddress(exchange);
          answerCall(
              exchange,
              address.ledger(),
              new Call.GetOutcome(
                  address.key(), exchange.parsePathParameter("id", ApiException::parseUuid)));
        });
    router.addRoute(
        "GET",
        "/v1/ledgers/{ledger}/channels/{source}/{sequence}",
        exchange ->
            answerCall(
                exchange,
                parseLedger(exchange),
                new Call.GetCredit(
                    exchange.parsePathParameter("source", Integer::parseInt),
                    exchange.parsePathParameter("sequence", Long::parseLong))));
    router.addRoute(
        "GET",
        "/v1/wallets/{address}/balance",
        exchange -> handleRead(exchange, Call.Read.LATEST, 0, false));
    router.addRoute(
        "GET",
        "/v1/wallets/{address}/grants",
        exchange -> handleRead(exchange, Call.Read.LATEST, 0, true));
    router.addRoute("GET", "/v1/wallets/{address}/grants/{id}", this::handleGrant);
    router.addRoute(
        "GET",
        "/v1/wallets/{address}/history",
        exchange ->
            handleRead(
                exchange,
                exchange.parseQueryParameter("after", Long::parseLong).orElse(0L),
                exchange
                    .parseQueryParameter("limit", Integer::parseInt)
                    .orElse(DEFAULT_HISTORY_LIMIT),
                false));
    router.addRoute(
        "GET",
        "/v1/wallets/{address}/events",
        exchange -> new EventStream(loop, calls, exchange, parseAddress(exchange)).startStream());
    router.addRoute("GET", "/v1/ledgers/{ledger}/feeds/{key}", this::handleFeedPage);
    router.addRoute("GET", "/v1/ledgers/{ledger}/feeds/{key}/head", this::handleFeedHead);
    router.addRoute(
        "GET",
        "/v1/ledgers/{ledger}/updates",
        exchange ->
            answerCall(
                exchange,
                parseLedger(exchange),
                new Call.GetUpdates(ChainApi.parseFromHeight(exchange))));
    router.addRoute(
        "GET",
        "/v1/ledgers/{ledger}/head",
        exchange -> answerCall(exchange, parseLedger(exchange), new Call.GetHead()));
  }

  private void handleBatch(Exchange exchange) {
    calls.requireRoom(exchange);
    List<LedgerCall> batch = exchange.parseBody(Batch.class).calls();
    WireFormat format = exchange.getResponseFormat();
    String mediaType = format == WireFormat.JSON ? "application/x-ndjson" : format.getMediaType();
    if (batch.isEmpty()) {
      exchange.respondBytes(200, mediaType, new byte[0]);
      return;
    }
    // The request itself has been charged as one call.
    exchange.chargeCalls(batch.size() - 1);
    int[] unanswered = {batch.size()};
    calls.submitCalls(
        exchange,
        batch,
        (index, answer) -> {
          byte[] item = encodeItem(format, new Batch.Item(index, answer));
          return () -> {
            exchange.writeStream(mediaType, item);
            if (--unanswered[0] == 0) {
              exchange.finishStream();
            }
          };
        });
  }

  /** Returns a line of JSON, or a u32 length and the binary encoding. */
  private static byte[] encodeItem(WireFormat format, Batch.Item item) {
    if (format == WireFormat.JSON) {
      byte[] text = format.encodeValue(Batch.Item.class, item);
      return ByteBuffer.allocate(text.length + 1).put(text).put((byte) '\n').array();
    }
    BinaryWriter writer = ITEM_WRITER.get();
    writer.writeInt(0);
    Encoding.encodeValue(Batch.Item.class, item, writer);
    byte[] bytes = writer.toByteArray();
    writer.resetBuffer();
    return ByteBuffer.wrap(bytes).putInt(0, bytes.length - Integer.BYTES).array();
  }

  private void handleSubmit(Exchange exchange) {
    int ledger = parseLedger(exchange);
    calls.requireRoom(exchange);
    SignedRequest signed = exchange.parseBody(SignedRequest.class);
    Request request = signed.request();
    if (request.wallet().ledger() != ledger) {
      throw new ApiException(
          ProblemCode.MALFORMED,
          "wallet is on ledger="
              + request.wallet().ledger()
              + ", but the path names ledger="
              + ledger);
    }
    submitCall(
        exchange,
        ledger,
        new Call.Submit(signed),
        answer -> {
          if (answer instanceof Answer.Outcome outcome
              && !OutcomeChecks.hasSameContent(request, outcome.proof().result())) {
            Answer.Problem conflict =
                Answer.Problem.createProblem(
                    ProblemCode.CONFLICT, "id=" + request.id() + " was used for different content");
            return () ->
                exchange.respondProblem(
                    ProblemDocument.createDocument(
                        conflict, ProblemCode.CONFLICT.getHttpStatus(), outcome));
          }
          return encodeResponse(exchange, answer);
        });
  }

  private void handleGrant(Exchange exchange) {
    Address address = parseAddress(exchange);
    UUID grantId = exchange.parsePathParameter("id", ApiException::parseUuid);
    UUID nonce =
        exchange.parseQueryParameter("nonce", ApiException::parseUuid).orElseGet(UUID::randomUUID);
    answerCall(exchange, address.ledger(), new Call.GetGrant(address.key(), grantId, nonce));
  }

  private void handleRead(Exchange exchange, long after, int limit, boolean withGrants) {
    Address address = parseAddress(exchange);
    UUID nonce = exchange.parseQueryParameter("nonce", ApiException::parseUuid).orElse(null);
    answerCall(
        exchange,
        address.ledger(),
        ApiException.parseInput(
            "query", () -> new Call.Read(address.key(), nonce, after, limit, withGrants)));
  }

  private void handleFeedPage(Exchange exchange) {
    PublicKey key = exchange.parsePathParameter("key", PublicKey::parseHex);
    long after = exchange.parseQueryParameter("after", Long::parseLong).orElse(0L);
    boolean waits = exchange.parseQueryFlag("wait");
    answerCall(
        exchange,
        parseLedger(exchange),
        ApiException.parseInput("query", () -> new Call.GetFeedPage(key, after, waits)));
  }

  private void handleFeedHead(Exchange exchange) {
    PublicKey key = exchange.parsePathParameter("key", PublicKey::parseHex);
    UUID nonce =
        exchange
            .parseQueryParameter("nonce", ApiException::parseUuid)
            .orElseThrow(() -> new ApiException(ProblemCode.MALFORMED, "nonce is required"));
    answerCall(exchange, parseLedger(exchange), new Call.GetFeedHead(key, nonce));
  }

  private void answerCall(Exchange exchange, int ledger, Call call) {
    submitCall(exchange, ledger, call, answer -> encodeResponse(exchange, answer));
  }

  private void submitCall(
      Exchange exchange, int ledger, Call call, Function<Answer, Runnable> encoder) {
    calls.submitCalls(
        exchange,
        List.of(
            new LedgerCall(
                ledger, exchange.parseQueryFlag("escalate"), call, parseCredential(exchange))),
        (_, answer) -> encoder.apply(answer));
  }

  /** Returns the task that writes the response. */
  private static Runnable encodeResponse(Exchange exchange, Answer answer) {
    if (answer instanceof Answer.Problem problem) {
      return () -> exchange.respondProblem(problem);
    }
    WireFormat format = exchange.getResponseFormat();
    byte[] content = format.encodeValue(Answer.class, answer);
    return () -> exchange.respondBytes(200, format.getMediaType(), content);
  }

  /** Ignores other schemes, which belong to a proxy. */
  static @Nullable Credential parseCredential(Exchange exchange) {
    String header = exchange.findHeader("authorization");
    if (header == null || !header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      return null;
    }
    return parseToken(header.substring(BEARER.length()).strip());
  }

  static Credential parseToken(String token) {
    try {
      return Credential.parseToken(token);
    } catch (IllegalArgumentException | MalformedException exception) {
      throw new ApiException(
          ProblemCode.UNAUTHORIZED, "invalid bearer token: " + exception.getMessage());
    }
  }

  static int parseLedger(Exchange exchange) {
    return exchange.parsePathParameter("ledger", Integer::parseInt);
  }

  private static Address parseAddress(Exchange exchange) {
    return exchange.parsePathParameter("address", Address::parseAddress);
  }
}
