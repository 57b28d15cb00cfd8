package org.tarnwell.server.node;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.http.ProblemDocument;
import org.tarnwell.server.runtime.CoreLoop;

/** Server-sent events of one wallet's history: a loop of {@link Call.Watch} calls. */
final class EventStream {
  private static final String MEDIA_TYPE = "text/event-stream";
  private static final int RETRY_DELAY_MS = 500;

  private final CoreLoop loop;
  private final CallAdmission calls;
  private final Exchange exchange;
  private final Address address;
  private final boolean escalate;
  private final @Nullable Credential credential;
  private long cursor;

  EventStream(CoreLoop loop, CallAdmission calls, Exchange exchange, Address address) {
    this.loop = loop;
    this.calls = calls;
    this.exchange = exchange;
    this.address = address;
    this.escalate = exchange.parseQueryFlag("escalate");
    // A browser's EventSource cannot set a header.
    String token = exchange.parseQueryParameter("access_token", text -> text).orElse(null);
    this.credential =
        token == null ? WalletApi.parseCredential(exchange) : WalletApi.parseToken(token);
    // A browser reconnects to the original URL, so the header has precedence.
    String lastEventId = exchange.findHeader("last-event-id");
    this.cursor =
        lastEventId != null
            ? ApiException.parseInput("Last-Event-ID", () -> Long.parseLong(lastEventId))
            : exchange.parseQueryParameter("after", Long::parseLong).orElse(0L);
    if (cursor < 0) {
      throw new ApiException(ProblemCode.MALFORMED, "after=" + cursor + " must not be negative");
    }
  }

  /** Reads the balance first, so that a wrong node or an unknown wallet gets an error status. */
  void startStream() {
    submitCall(
        new Call.Read(address.key(), null, Call.Read.LATEST, 0),
        answer ->
            () -> {
              if (answer instanceof Answer.Problem problem) {
                exchange.respondProblem(problem);
              } else {
                writeText("retry: 1000\n\n");
                loop.deferEvent(this::watchWallet);
              }
            });
  }

  private void watchWallet() {
    if (exchange.isOpen()) {
      submitCall(new Call.Watch(address.key(), cursor), this::encodeEvent);
    }
  }

  /** Runs on either loop, and returns the task that continues the stream. */
  private Runnable encodeEvent(Answer answer) {
    if (!(answer instanceof Answer.WalletPage page) || page.entries().isEmpty()) {
      return () -> handleMissingPage(answer);
    }
    long sequence = page.entries().getLast().sequence();
    String text = "id: " + sequence + "\nevent: page\ndata: " + Json.writeString(page) + "\n\n";
    return () -> {
      cursor = sequence;
      writeText(text);
      loop.deferEvent(this::watchWallet);
    };
  }

  private void handleMissingPage(Answer answer) {
    if (answer instanceof Answer.Problem problem
        && problem.code() != ProblemCode.TIMEOUT
        && problem.code() != ProblemCode.OVERLOADED) {
      String document =
          Json.writeString(
              ProblemDocument.createDocument(problem, problem.code().getHttpStatus(), null));
      writeText("event: problem\ndata: " + document + "\n\n");
      exchange.finishStream();
    } else {
      writeText(": keep-alive\n\n");
      watchLater();
    }
  }

  private void watchLater() {
    loop.runAfter(RETRY_DELAY_MS, TimeUnit.MILLISECONDS, this::watchWallet);
  }

  private void submitCall(Call call, Function<Answer, Runnable> encoder) {
    calls.submitCalls(
        exchange,
        List.of(new LedgerCall(address.ledger(), escalate, call, credential)),
        (_, answer) -> encoder.apply(answer));
  }

  private void writeText(String text) {
    exchange.writeStream(MEDIA_TYPE, text.getBytes(StandardCharsets.UTF_8));
  }
}
