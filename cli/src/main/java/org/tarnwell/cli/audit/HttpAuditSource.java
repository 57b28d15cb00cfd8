package org.tarnwell.cli.audit;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Signer;

/** Reads a running network through its HTTP API. */
public final class HttpAuditSource implements AuditSource {
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final int MIN_HEAD_TIMEOUT_MS = 10_000;
  private static final int MAX_OVERLOAD_ATTEMPTS = 40;
  private static final int MAX_FAILURE_ATTEMPTS = 2;

  private volatile long chainHeight;
  private final NetworkClient client;

  private final @Nullable Signer auditor;

  /** Without the key of an auditor, nodes refuse to serve updates. */
  public HttpAuditSource(NetworkClient client, @Nullable Signer auditor) {
    this.auditor = auditor;
    this.client = client;
  }

  @Override
  public ChainFact.Summary fetchSummary() throws IOException {
    ChainFact.Summary summary = awaitResult(client.getChain().getSummary());
    chainHeight = summary.chainHeight();
    return summary;
  }

  @Override
  public List<SignedBlock> fetchBlocks(long fromHeight) throws IOException {
    return awaitResult(client.getChain().getBlocks(fromHeight, false)).blocks();
  }

  @Override
  public Answer callNode(OperatorRecord node, int ledger, Call call) throws IOException {
    for (int attempt = 1; ; attempt++) {
      Credential credential =
          auditor != null && call instanceof Call.GetUpdates
              ? Credential.Reader.createCredential(auditor, ledger, node.id(), chainHeight)
              : null;
      Answer answer =
          awaitResult(
              client.callNode(node.apiUrl(), new LedgerCall(ledger, false, call, credential)));
      if (answer instanceof Answer.Problem problem
          && problem.code() == ProblemCode.EXPIRED
          && attempt == 1) {
        fetchSummary();
        continue;
      }
      if (!(answer instanceof Answer.Problem problem)
          || attempt >= getMaxAttempts(problem.code())) {
        return answer;
      }
      waitBeforeRetry();
    }
  }

  /** An idle ledger commits about three times per block. */
  @Override
  public boolean waitForNewerHeads(Duration elapsed) throws IOException {
    if (elapsed.toMillis() > Math.max(MIN_HEAD_TIMEOUT_MS, client.getNetwork().blockIntervalMs())) {
      return false;
    }
    waitBeforeRetry();
    return true;
  }

  private static void waitBeforeRetry() throws IOException {
    try {
      Thread.sleep(RETRY_DELAY);
    } catch (InterruptedException exception) {
      throw convertInterruption(exception);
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
