package org.tarnwell.cli.audit;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.SignedBlock;

/** Reads a running network through its public HTTP API. */
public final class HttpAuditSource implements AuditSource {
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final int MAX_OVERLOAD_ATTEMPTS = 40;
  private static final int MAX_FAILURE_ATTEMPTS = 2;

  private final NetworkClient client;

  public HttpAuditSource(NetworkClient client) {
    this.client = client;
  }

  @Override
  public ChainFact.Summary fetchSummary() throws IOException {
    return awaitResult(client.getChain().getSummary());
  }

  @Override
  public List<SignedBlock> fetchBlocks(long fromHeight) throws IOException {
    return awaitResult(client.getChain().getBlocks(fromHeight, false)).blocks();
  }

  @Override
  public Answer callNode(OperatorRecord node, int ledger, Call call) throws IOException {
    for (int attempt = 1; ; attempt++) {
      Answer answer =
          awaitResult(client.callNode(node.apiUrl(), new LedgerCall(ledger, false, call)));
      if (!(answer instanceof Answer.Problem problem)
          || attempt >= getMaxAttempts(problem.code())) {
        return answer;
      }
      try {
        Thread.sleep(RETRY_DELAY);
      } catch (InterruptedException exception) {
        throw convertInterruption(exception);
      }
    }
  }

  private static int getMaxAttempts(ProblemCode code) {
    if (code == ProblemCode.OVERLOADED) {
      return MAX_OVERLOAD_ATTEMPTS;
    }
    return code.isRetryable() ? MAX_FAILURE_ATTEMPTS : 1;
  }

  private static <T> T awaitResult(Future<T> future) throws IOException {
    try {
      return future.get();
    } catch (ExecutionException exception) {
      Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
      throw new IOException(cause.getMessage(), exception);
    } catch (InterruptedException exception) {
      throw convertInterruption(exception);
    }
  }

  private static IOException convertInterruption(InterruptedException exception) {
    Thread.currentThread().interrupt();
    return new InterruptedIOException(exception.toString());
  }
}
