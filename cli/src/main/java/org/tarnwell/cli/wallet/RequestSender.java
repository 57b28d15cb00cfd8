package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.client.ConflictException;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestIds;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * Applies an action at most once per id, across invocations.
 *
 * <p>A ledger's replay protection lasts until a request's expiry. Two signatures on one id with
 * different expiries would let a dishonest operator apply both, so a second one is never sent while
 * the first may apply: the first is stored and resent until it is final or proven expired.
 */
public final class RequestSender {
  private static final long SLOW_REQUEST_MS = 2000;

  private final NetworkClient client;
  private final Wallet wallet;
  private final PendingRequests pending;
  private final long deadlineNs;
  private final Consumer<String> progress;

  public RequestSender(
      NetworkClient client,
      Wallet wallet,
      Path keyFile,
      Duration timeout,
      Consumer<String> progress) {
    this.progress = progress;
    this.client = client;
    this.wallet = wallet;
    this.pending =
        new PendingRequests(keyFile, client.getNetwork().networkId(), wallet.getAddress());
    this.deadlineNs = System.nanoTime() + timeout.toNanos();
  }

  /** Sends action under chosenId, or under a random id if that is null. */
  public RequestResult sendAction(@Nullable UUID chosenId, Action action) throws IOException {
    UUID id = chosenId != null ? chosenId : RequestIds.createId();
    // Storing precedes the lookup: if a concurrent command has just deleted its request, the lookup
    // finds that request's outcome.
    SignedRequest signed = pending.storeRequest(wallet.prepareRequest(id, action).join(), null);
    if (chosenId != null) {
      RequestResult earlier =
          lookUpStatus(new Request(wallet.getAddress(), id, signed.request().expiry(), action));
      if (earlier.outcome() != null) {
        return forgetIfSaved(earlier);
      }
      if (earlier.status() == Status.EXPIRED) {
        signed = pending.storeRequest(wallet.prepareRequest(id, action).join(), signed);
      } else if (!getRemainingTime().isPositive()) {
        // The lookup timed out, so nothing shows that the id is unused.
        return earlier;
      }
      if (!signed.request().action().equals(action)) {
        throw new CommandException(
            "id=" + id + " belongs to a pending request with different content. Choose a new id.");
      }
    }
    CompletableFuture<RequestResult> result = client.sendRequest(signed, getRemainingTime());
    // A user who interrupts the wait needs the id to learn the outcome.
    if (result
        .thenApply(_ -> false)
        .completeOnTimeout(true, SLOW_REQUEST_MS, TimeUnit.MILLISECONDS)
        .join()) {
      progress.accept(
          "Waiting for the network. If interrupted, repeat the command with --id " + id);
    }
    return forgetIfSaved(result.join());
  }

  /** Looks an id up without sending anything. */
  RequestResult getStatus(UUID id) throws IOException {
    SignedRequest signed = pending.findRequest(id);
    RequestResult result = wallet.getStatus(id).join();
    return signed != null && result.outcome() == null && getRemainingTime().isPositive()
        ? lookUpStatus(signed.request())
        : result;
  }

  private RequestResult lookUpStatus(Request request) throws IOException {
    try {
      return client.getStatus(request).join();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof ConflictException) {
        pending.deleteRequest(request.id());
      }
      throw failure;
    }
  }

  private RequestResult forgetIfSaved(RequestResult result) throws IOException {
    if (result.outcome() != null) {
      pending.deleteRequest(result.id());
    }
    return result;
  }

  private Duration getRemainingTime() {
    return Duration.ofNanos(Math.max(0, deadlineNs - System.nanoTime()));
  }
}
