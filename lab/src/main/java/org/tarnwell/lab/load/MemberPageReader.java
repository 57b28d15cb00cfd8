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
 * Reads verified, possibly stale history pages from a ledger's members in turn. Every shard reads
 * the busy wallets, which is more than one operator's core thread serves in minutes. Thread-safe.
 */
final class MemberPageReader {
  private final BiFunction<String, LedgerCall, CompletableFuture<Answer>> caller;
  private final ProofVerifier proofs;
  private final IntFunction<List<String>> memberUrlLookup;
  private final Map<Integer, Members> membersByLedger = new ConcurrentHashMap<>();

  private record Members(List<String> urls, Set<String> failedUrls, AtomicInteger readCount) {}

  /** caller sends a call to the node with a given URL. memberUrlLookup takes a ledger. */
  MemberPageReader(
      BiFunction<String, LedgerCall, CompletableFuture<Answer>> caller,
      ProofVerifier proofs,
      IntFunction<List<String>> memberUrlLookup) {
    this.caller = caller;
    this.proofs = proofs;
    this.memberUrlLookup = memberUrlLookup;
  }

  /** Fails if no member's answer verifies. A member that has failed is not asked again. */
  CompletableFuture<WalletView> readPage(Address wallet, long after) {
    Members members =
        membersByLedger.computeIfAbsent(
            wallet.ledger(),
            ledger ->
                new Members(
                    memberUrlLookup.apply(ledger),
                    ConcurrentHashMap.newKeySet(),
                    new AtomicInteger()));
    List<String> urls =
        members.urls().stream().filter(url -> !members.failedUrls().contains(url)).toList();
    if (urls.isEmpty()) {
      return CompletableFuture.failedFuture(
          new IllegalStateException("no member of ledger=" + wallet.ledger() + " serves pages"));
    }
    String url = urls.get(members.readCount().getAndIncrement() % urls.size());
    Call.Read read = new Call.Read(wallet.key(), null, after, HistoryJob.PAGE_ENTRIES);
    return caller
        .apply(url, new LedgerCall(wallet.ledger(), true, read))
        .thenApply(answer -> verifyPage(wallet.ledger(), read, answer))
        .exceptionallyCompose(
            _ -> {
              members.failedUrls().add(url);
              return readPage(wallet, after);
            });
  }

  /** Returns how many members have failed, counting a node once per ledger. */
  int countFailedMembers() {
    return membersByLedger.values().stream().mapToInt(members -> members.failedUrls().size()).sum();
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
