package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.UnprovenWithdrawal;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.UpdateId;

/**
 * Finds the withdrawals after a lower base that the vault has paid. The chain's state holds only
 * their hashes, so the caller adds every block from {@link #getNextHeight} to the tip.
 */
public final class VoidPayouts {
  private final int ledger;
  private final @Nullable Header proven;
  private final List<Header> unprovenHeaders;
  private final List<UnprovenWithdrawal> unprovenWithdrawals;
  private final List<Result.Posting> laterEntries = new ArrayList<>();

  /** The approved payouts, which name no update, with the chain height and time of a kept one. */
  private final List<Result.Posting> simultaneousEntries = new ArrayList<>();

  /** The amounts that earlier declarations list. The ledger books their events again. */
  private final Map<Hash, Long> declaredAmounts = new HashMap<>();

  /** The certificate of each withdrawal in laterEntries that came with one. */
  private final List<QuorumProof.Certificate> certificates = new ArrayList<>();

  private long nextHeight;

  /** base is committed, or null if the ledger resumes before its first update. */
  public VoidPayouts(int ledger, @Nullable Header base) {
    this(ledger, base, List.of(), List.of());
  }

  /**
   * unprovenHeaders lead from proven to the base. They may be on a branch that was never committed,
   * so their heights and times do not tell which withdrawals precede the base.
   */
  VoidPayouts(
      int ledger,
      @Nullable Header proven,
      List<Header> unprovenHeaders,
      List<UnprovenWithdrawal> unprovenWithdrawals) {
    this.ledger = ledger;
    this.proven = proven;
    this.unprovenHeaders = unprovenHeaders;
    this.unprovenWithdrawals = unprovenWithdrawals;
    this.nextHeight = proven == null ? 1 : proven.chainHeight() + 1;
  }

  /**
   * Returns whether the vault has paid the request of withdrawal from another update, which shows
   * that this one never committed.
   */
  boolean isPaidElsewhere(UnprovenWithdrawal withdrawal) {
    return laterEntries.stream()
        .anyMatch(
            entry ->
                entry.id().equals(withdrawal.id()) && entry.wallet().equals(withdrawal.wallet()));
  }

  /** The base ends before an update whose withdrawal would be debited and paid twice. */
  private @Nullable Header findBaseHeader() {
    long conflictHeight =
        unprovenWithdrawals.stream()
            .filter(this::isPaidElsewhere)
            .mapToLong(UnprovenWithdrawal::height)
            .min()
            .orElse(Long.MAX_VALUE);
    return unprovenHeaders.reversed().stream()
        .filter(header -> header.height() < conflictHeight)
        .findFirst()
        .orElse(proven);
  }

  UpdateId getBase() {
    Header base = findBaseHeader();
    return base == null ? UpdateId.createOrigin(ledger) : base.computeId();
  }

  /** Returns the base's Unix time, or 0 if it has none. */
  public long getBaseTimeMillis() {
    Header base = findBaseHeader();
    return base == null ? 0 : base.timeMillis();
  }

  public long getNextHeight() {
    return nextHeight;
  }

  public void addBlock(Block block) {
    nextHeight = block.height() + 1;
    for (Transaction transaction : block.transactions()) {
      switch (transaction) {
        case Transaction.Withdrawal(var proof) -> {
          Header header = proof.header().getHeader();
          if (header.ledger() == ledger && !precedesBase(header)) {
            laterEntries.add((Result.Posting) proof.result());
            certificates.add(proof.header().certificate());
          }
        }
        case Transaction.ApprovePayout payout when payout.ledger() == ledger ->
            addApprovedEntry((Result.Posting) payout.entry());
        case Transaction.DeclareBase(var earlier, _, _, _) when earlier.base().ledger() == ledger ->
            earlier
                .withdrawals()
                .forEach(
                    entry ->
                        declaredAmounts.put(
                            entry.computeHash(), ((Result.Posting) entry).amount()));
        default -> {}
      }
    }
  }

  private boolean precedesBase(Header header) {
    return (proven != null && header.height() <= proven.height())
        || unprovenHeaders.contains(header);
  }

  private void addApprovedEntry(Result.Posting entry) {
    int order = proven == null ? 1 : compareTimes(entry, proven);
    if (order == 0
        || unprovenHeaders.stream().anyMatch(header -> compareTimes(entry, header) == 0)) {
      simultaneousEntries.add(entry);
    } else if (order > 0) {
      laterEntries.add(entry);
    }
  }

  private static int compareTimes(Result.Posting entry, Header header) {
    return entry.chainHeight() != header.chainHeight()
        ? Long.compare(entry.chainHeight(), header.chainHeight())
        : Long.compare(entry.timeMillis(), header.timeMillis());
  }

  /** Returns the redacted entries. withdrawn is the vault's counter after the last added block. */
  List<Result> listEntries(long withdrawn) {
    Header base = findBaseHeader();
    List<Result> entries = new ArrayList<>();
    long unexplainedAmount =
        withdrawn
            - (base == null ? 0 : base.totals().withdrawn())
            - declaredAmounts.values().stream().mapToLong(Long::longValue).sum();
    for (Result.Posting entry : listUndeclared(laterEntries)) {
      entries.add(entry.redact());
      unexplainedAmount -= entry.amount();
    }
    // Such an entry is void only if the vault has paid more than all other entries explain.
    for (Result.Posting entry : listUndeclared(simultaneousEntries).reversed()) {
      if (entry.amount() <= unexplainedAmount) {
        entries.add(entry.redact());
        unexplainedAmount -= entry.amount();
      }
    }
    return entries;
  }

  /** Returns the certificate below lostBase above which about entryCount entries lie, if any. */
  QuorumProof.@Nullable Certificate findCertificate(
      UpdateId lostBase, int entryCount, Predicate<QuorumProof.Certificate> isValid) {
    return certificates.stream()
        .filter(
            certificate ->
                certificate.header().height() < lostBase.height() && isValid.test(certificate))
        .sorted(Comparator.comparingLong(certificate -> -certificate.header().height()))
        .limit(entryCount)
        .reduce((_, lower) -> lower)
        .orElse(null);
  }

  private List<Result.Posting> listUndeclared(List<Result.Posting> entries) {
    return entries.stream()
        .filter(entry -> !declaredAmounts.containsKey(entry.computeHash()))
        .toList();
  }
}
