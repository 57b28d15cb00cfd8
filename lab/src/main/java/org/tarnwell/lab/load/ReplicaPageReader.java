package org.tarnwell.lab.load;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.tarnwell.client.WalletView;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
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
  private final BiFunction<String, LedgerCall, CompletableFuture<Answer>> caller;
  private final ProofVerifier proofs;
  private final IntFunction<List<String>> replicaUrlLookup;
  private final Map<Integer, Replicas> replicasByLedger = new ConcurrentHashMap<>();

  private record Replicas(List<String> urls, Set<String> failedUrls, AtomicInteger readCount) {}

  /** caller sends a call to the node with a given URL. replicaUrlLookup takes a ledger. */
  ReplicaPageReader(
      BiFunction<String, LedgerCall, CompletableFuture<Answer>> caller,
      ProofVerifier proofs,
      IntFunction<List<String>> replicaUrlLookup) {
    this.caller = caller;
    this.proofs = proofs;
    this.replicaUrlLookup = replicaUrlLookup;
  }

  /** Fails if no replica's answer verifies. A replica that has failed is not asked again. */
  CompletableFuture<WalletView> readPage(Address wallet, long after) {
    Replicas replicas =
        replicasByLedger.computeIfAbsent(
            wallet.ledger(),
            ledger ->
                new Replicas(
                    replicaUrlLookup.apply(ledger),
                    ConcurrentHashMap.newKeySet(),
                    new AtomicInteger()));
    List<String> urls =
        replicas.urls().stream().filter(url -> !replicas.failedUrls().contains(url)).toList();
    if (urls.isEmpty()) {
      return CompletableFuture.failedFuture(
          new IllegalStateException("no replica of ledger=" + wallet.ledger() + " serves pages"));
    }
    String url = urls.get(replicas.readCount().getAndIncrement() % urls.size());
    Call.Read read = new Call.Read(wallet.key(), null, after, HistoryJob.PAGE_ENTRIES);
    return caller
        .apply(url, new LedgerCall(wallet.ledger(), true, read))
        .thenApply(answer -> verifyPage(wallet.ledger(), read, answer))
        .exceptionallyCompose(
            _ -> {
              replicas.failedUrls().add(url);
              return readPage(wallet, after);
            });
  }

  /** Returns how many replicas have failed, counting a node once per ledger. */
  int countFailedReplicas() {
    return replicasByLedger.values().stream()
        .mapToInt(replicas -> replicas.failedUrls().size())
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
