package org.tarnwell.lab.load;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.WalletView;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.verification.PageChecks;
import org.tarnwell.protocol.verification.ProofVerifier;
import org.tarnwell.protocol.verification.VerificationException;
import org.tarnwell.protocol.wallet.Address;

/**
 * Reads verified, possibly stale history pages from a ledger's members and operator, the least busy
 * first. Every shard reads the busy wallets, which is more than one operator's core thread serves
 * in minutes. Thread-safe.
 */
final class ReplicaPageReader {
  private static final int MAX_ATTEMPTS = 20;
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS);

  private final BiFunction<Integer, LedgerCall, CompletableFuture<Answer>> caller;
  private final ProofVerifier proofs;
  private final IntFunction<List<Integer>> replicaLookup;
  private final Map<Integer, Replicas> replicasByLedger = new ConcurrentHashMap<>();

  /** The nodes that serve one ledger. Thread-safe. */
  private static final class Replicas {
    /**
     * For each node that has not failed, its unanswered reads. The least recently chosen is first.
     */
    private final LinkedHashMap<Integer, Integer> openCounts = new LinkedHashMap<>();

    private int failedCount;

    Replicas(List<Integer> nodes) {
      nodes.forEach(node -> openCounts.put(node, 0));
    }

    /** Returns the node with the fewest unanswered reads, or null if all have failed. */
    synchronized @Nullable Integer startRead() {
      if (openCounts.isEmpty()) {
        return null;
      }
      Map.Entry<Integer, Integer> least =
          Collections.min(openCounts.entrySet(), Map.Entry.comparingByValue());
      openCounts.putLast(least.getKey(), least.getValue() + 1);
      return least.getKey();
    }

    synchronized void finishRead(int node, boolean hasFailed) {
      openCounts.computeIfPresent(node, (_, count) -> count - 1);
      if (hasFailed && openCounts.remove(node) != null) {
        failedCount++;
      }
    }

    synchronized int getFailedCount() {
      return failedCount;
    }
  }

  /** caller sends a call to the node with a given id. replicaLookup takes a ledger. */
  ReplicaPageReader(
      BiFunction<Integer, LedgerCall, CompletableFuture<Answer>> caller,
      ProofVerifier proofs,
      IntFunction<List<Integer>> replicaLookup) {
    this.caller = caller;
    this.proofs = proofs;
    this.replicaLookup = replicaLookup;
  }

  /** Fails if no replica's answer verifies. A replica that has failed is not asked again. */
  CompletableFuture<WalletView> readPage(
      Address wallet, IntFunction<Credential> credentialsByNode, long after) {
    Replicas replicas =
        replicasByLedger.computeIfAbsent(
            wallet.ledger(), ledger -> new Replicas(replicaLookup.apply(ledger)));
    Integer node = replicas.startRead();
    if (node == null) {
      return CompletableFuture.failedFuture(
          new IllegalStateException("no replica of ledger=" + wallet.ledger() + " serves pages"));
    }
    Call.Read read = new Call.Read(wallet.key(), null, after, HistoryJob.PAGE_ENTRIES);
    return sendWhileOverloaded(
            node, new LedgerCall(wallet.ledger(), true, read, credentialsByNode.apply(node)), 1)
        .thenApply(answer -> verifyPage(wallet.ledger(), read, answer))
        .whenComplete((_, failure) -> replicas.finishRead(node, failure != null))
        .exceptionallyCompose(_ -> readPage(wallet, credentialsByNode, after));
  }

  private CompletableFuture<Answer> sendWhileOverloaded(int node, LedgerCall call, int attempt) {
    return caller
        .apply(node, call)
        .thenCompose(
            answer ->
                answer instanceof Answer.Problem problem
                        && problem.code() == ProblemCode.OVERLOADED
                        && attempt < MAX_ATTEMPTS
                    ? CompletableFuture.completedFuture(call)
                        .thenComposeAsync(
                            _ -> sendWhileOverloaded(node, call, attempt + 1), RETRY_EXECUTOR)
                    : CompletableFuture.completedFuture(answer));
  }

  /** Returns how many replicas have failed, counting a node once per ledger. */
  int countFailedReplicas() {
    return replicasByLedger.values().stream().mapToInt(Replicas::getFailedCount).sum();
  }

  private WalletView verifyPage(int ledger, Call.Read read, Answer answer) {
    if (!(answer instanceof Answer.WalletPage page)) {
      throw new VerificationException("expected a WalletPage, but the answer is " + answer);
    }
    PageChecks.verifyRead(proofs, ledger, read, page);
    return new WalletView(
        page.state(),
        page.header().getHeader(),
        page.entries(),
        read.after() + page.entries().size(),
        false,
        0);
  }
}
