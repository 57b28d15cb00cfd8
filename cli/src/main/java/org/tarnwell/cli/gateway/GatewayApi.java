package org.tarnwell.cli.gateway;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import org.tarnwell.cli.common.Errors;
import org.tarnwell.cli.gateway.Messages.FinalStatus;
import org.tarnwell.cli.gateway.Messages.Outcome;
import org.tarnwell.cli.gateway.Operation.Input;
import org.tarnwell.client.ClientException;
import org.tarnwell.client.UnusualFeeException;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.BearerToken;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.http.ProblemDocument;
import org.tarnwell.server.http.Router;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Log;

/** Parses requests on the loop, and runs each {@link Operation} on a virtual thread. */
final class GatewayApi {
  /** The status of a final outcome other than COMPLETED, which no client takes for a success. */
  static final int NOT_COMPLETED_STATUS = 402;

  private static final String DOCUMENT_PATH = "/openapi.json";

  private final CoreLoop loop;
  private final BearerToken token;
  private final Router router = new Router();

  GatewayApi(CoreLoop loop, String token, int port, List<Operation> operations) {
    this.loop = loop;
    this.token = new BearerToken(token, "the content of the gateway's token file");
    for (Operation operation : operations) {
      router.addRoute(
          operation.getMethod(),
          operation.getPath(),
          exchange -> startOperation(operation, exchange));
    }
    byte[] document =
        OpenApiWriter.writeDocument(operations, port).getBytes(StandardCharsets.UTF_8);
    router.addRoute(
        "GET", DOCUMENT_PATH, exchange -> exchange.respondBytes(200, "application/json", document));
  }

  void handleExchange(Exchange exchange) {
    if (!exchange.getPath().equals(DOCUMENT_PATH)) {
      token.requireToken(exchange);
    }
    router.dispatchExchange(exchange);
  }

  private void startOperation(Operation operation, Exchange exchange) {
    Input input = parseInput(operation, exchange);
    Thread.startVirtualThread(
        () -> {
          try {
            Record response = operation.handler().apply(input);
            boolean hasFailed =
                response instanceof Outcome outcome && outcome.status() != FinalStatus.COMPLETED;
            loop.postEvent(
                () -> exchange.respondJson(hasFailed ? NOT_COMPLETED_STATUS : 200, response));
          } catch (PartialSplitException partial) {
            Messages.Problem problem = partial.getProblem();
            byte[] body = Json.writeString(problem).getBytes(StandardCharsets.UTF_8);
            loop.postEvent(
                () -> exchange.respondBytes(problem.status(), ProblemDocument.MEDIA_TYPE, body));
          } catch (RuntimeException failure) {
            ApiException problem = describeFailure(Errors.unwrapCause(failure), operation, input);
            loop.postEvent(() -> exchange.respondProblem(problem));
          }
        });
  }

  private static Input parseInput(Operation operation, Exchange exchange) {
    Map<String, String> parameters = new HashMap<>();
    for (String name : operation.listPathParameters()) {
      parameters.put(name, exchange.parsePathParameter(name, Function.identity()));
    }
    exchange.requireKnownQueryParameters(operation.listQueryParameters());
    for (String name : operation.listQueryParameters()) {
      exchange
          .parseQueryParameter(name, Function.identity())
          .ifPresent(value -> parameters.put(name, value));
    }
    if (operation.needsIdempotencyKey()) {
      String key = exchange.findHeader(Operation.KEY_HEADER);
      if (key == null) {
        throw new ApiException(
            ProblemCode.MALFORMED, "the header " + Operation.KEY_HEADER + " is required");
      }
      parameters.put(Operation.KEY_HEADER, key);
    }
    Class<? extends Record> bodyType = operation.bodyType();
    return new Input(parameters, bodyType == null ? null : exchange.parseJsonBody(bodyType));
  }

  /** A failure that does not prove that nothing was sent must be retryable. */
  private static ApiException describeFailure(Throwable failure, Operation operation, Input input) {
    return switch (failure) {
      case ApiException problem -> problem;
      case UnusualFeeException unusual ->
          new ApiException(
              ProblemCode.INVALID_TRANSACTION,
              unusual.getMessage()
                  + ". To accept that fee, set max_fee in gateway.json, and repeat the request with the same Idempotency-Key");
      // A replaced key cannot read the outcome, and status 422 would suggest that there is none.
      case ClientException denial
          when denial.getCode() == ProblemCode.UNAUTHORIZED && operation.needsIdempotencyKey() ->
          new ApiException(
              ProblemCode.CONFLICT,
              "the ledger no longer accepts the gateway's key for this wallet, so this request may have applied. Look for %s with the wallet's new key; a refund has %s in its memo"
                  .formatted(input.describeClientIds(), input.getRequestId()));
      // Status 401 would blame the caller's token.
      case ClientException denial when denial.getCode() == ProblemCode.UNAUTHORIZED ->
          new ApiException(
              ProblemCode.INVALID_TRANSACTION,
              "the ledger does not accept this wallet's key: " + denial.getMessage());
      case ClientException refusal ->
          new ApiException(refusal.getCode(), "" + refusal.getMessage());
      case IllegalArgumentException invalid ->
          new ApiException(ProblemCode.MALFORMED, "" + invalid.getMessage());
      case CancellationException _ ->
          new ApiException(ProblemCode.UNAVAILABLE, "the gateway is stopping");
      default -> {
        Log.logError("request_failed", failure);
        yield new ApiException(ProblemCode.UNAVAILABLE, "the request failed: " + failure);
      }
    };
  }
}
