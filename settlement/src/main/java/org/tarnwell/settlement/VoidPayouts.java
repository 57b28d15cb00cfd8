package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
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
  private final @Nullable Header base;
  private final List<Result.Posting> laterEntries = new ArrayList<>();

  /** The approved payouts, which name no update, with the chain height and time of base. */
  private final List<Result.Posting> simultaneousEntries = new ArrayList<>();

  /** The amounts that earlier declarations list. The ledger books their events again. */
  private final Map<Hash, Long> declaredAmounts = new HashMap<>();

  /** The certificate of each withdrawal in laterEntries that came with one. */
  private final List<QuorumProof.Certificate> certificates = new ArrayList<>();

  private long nextHeight;

  /** base is null if the ledger resumes before its first update. */
  public VoidPayouts(int ledger, @Nullable Header base) {
    this.ledger = ledger;
    this.base = base;
    this.nextHeight = base == null ? 1 : base.chainHeight() + 1;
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
          if (header.ledger() == ledger && (base == null || header.height() > base.height())) {
            laterEntries.add((Result.Posting) proof.result());
            certificates.add(proof.header().certificate());
          }
        }
        case Transaction.ApprovePayout payout when payout.ledger() == ledger ->
            addApprovedEntry((Result.Posting) payout.entry());
        case Transaction.DeclareBase(var earlier, _, _) when earlier.base().ledger() == ledger ->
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

  private void addApprovedEntry(Result.Posting entry) {
    int order =
        base == null
            ? 1
            : entry.chainHeight() != base.chainHeight()
                ? Long.compare(entry.chainHeight(), base.chainHeight())
                : Long.compare(entry.timeMillis(), base.timeMillis());
    if (order >= 0) {
      (order > 0 ? laterEntries : simultaneousEntries).add(entry);
    }
  }

  /** Returns the redacted entries. withdrawn is the vault's counter after the last added block. */
  List<Result> listEntries(long withdrawn) {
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
