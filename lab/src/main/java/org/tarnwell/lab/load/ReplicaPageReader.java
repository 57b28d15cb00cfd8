package org.tarnwell.lab.load;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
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
 * Reads verified, possibly stale history pages from a ledger's members and operator in turn. Every
 * shard reads the busy wallets, which is more than one operator's core thread serves in minutes.
 * Thread-safe.
 */
final class ReplicaPageReader {
  private static final int MAX_ATTEMPTS = 20;
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS);

  private final BiFunction<Integer, LedgerCall, CompletableFuture<Answer>> caller;
  private final ProofVerifier proofs;
  private final IntFunction<List<Integer>> replicaLookup;
  private final Map<Integer, Replicas> replicasByLedger = new ConcurrentHashMap<>();

  private record Replicas(List<Integer> nodes, Set<Integer> failedNodes, AtomicInteger readCount) {}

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
            wallet.ledger(),
            ledger ->
                new Replicas(
                    replicaLookup.apply(ledger),
                    ConcurrentHashMap.newKeySet(),
                    new AtomicInteger()));
    List<Integer> nodes =
        replicas.nodes().stream().filter(node -> !replicas.failedNodes().contains(node)).toList();
    if (nodes.isEmpty()) {
      return CompletableFuture.failedFuture(
          new IllegalStateException("no replica of ledger=" + wallet.ledger() + " serves pages"));
    }
    Integer node = nodes.get(replicas.readCount().getAndIncrement() % nodes.size());
    Call.Read read = new Call.Read(wallet.key(), null, after, HistoryJob.PAGE_ENTRIES);
    return sendWhileOverloaded(
            node, new LedgerCall(wallet.ledger(), true, read, credentialsByNode.apply(node)), 1)
        .thenApply(answer -> verifyPage(wallet.ledger(), read, answer))
        .exceptionallyCompose(
            _ -> {
              replicas.failedNodes().add(node);
              return readPage(wallet, credentialsByNode, after);
            });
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
    return replicasByLedger.values().stream()
        .mapToInt(replicas -> replicas.failedNodes().size())
        .sum();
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
