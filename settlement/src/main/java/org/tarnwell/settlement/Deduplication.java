package org.tarnwell.settlement;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.update.SignedAttestation;

/** Identifies transactions that have one effect, and combines them. */
final class Deduplication {
  /** Transactions with equal keys share one mempool entry. */
  record Key(Class<? extends Transaction> type, List<Object> subject) {}

  private Deduplication() {}

  static Key computeKey(Transaction transaction) {
    List<Object> subject =
        switch (transaction) {
          case Transaction.Order order -> List.of(order.order().account(), order.order().nonce());
          case Transaction.Anchor anchor -> List.of(anchor.certificate().header().ledger());
          case Transaction.Withdrawal withdrawal ->
              List.of(
                  withdrawal.proof().header().getHeader().ledger(),
                  withdrawal.proof().result().computeHash());
          case Transaction.Equivocation evidence -> List.of(evidence.first().signer());
          case Transaction.InvalidUpdate evidence -> List.of(evidence.verdict());
          case Transaction.Freeze freeze ->
              freeze.reports().isEmpty()
                  ? List.of()
                  : List.of(
                      freeze.reports().getFirst().report().ledger(),
                      freeze.reports().getFirst().report().epoch());
          case Transaction.AddCertificate addition ->
              List.of(addition.certificate().header().ledger());
          case Transaction.Claim claim -> List.of(claim.configuration().configuration().ledger());
          case Transaction.Rotation rotation ->
              List.of(rotation.configuration().configuration().ledger());
          case Transaction.AcceptSeat seat ->
              List.of(
                  seat.acceptance().acceptance().ledger(),
                  seat.acceptance().acceptance().operator());
          case Transaction.Redeem redeem -> List.of(redeem.presence());
          case Transaction.SubmitOrder order ->
              List.of(order.order().account(), order.order().id());
          default -> List.of();
        };
    return new Key(transaction.getClass(), subject);
  }

  /** Returns submitted with the reports or attestations of queued, which has the same key. */
  static Transaction mergeTransactions(Transaction queued, Transaction submitted) {
    if (queued instanceof Transaction.Freeze first
        && submitted instanceof Transaction.Freeze second) {
      return new Transaction.Freeze(
          mergeBySigner(first.reports(), second.reports(), signed -> signed.report().member()));
    }
    if (queued instanceof Transaction.InvalidUpdate first
        && submitted instanceof Transaction.InvalidUpdate second) {
      return new Transaction.InvalidUpdate(
          first.verdict(),
          first.verdicts(),
          mergeBySigner(first.attestations(), second.attestations(), SignedAttestation::signer));
    }
    return submitted;
  }

  private static <T> List<T> mergeBySigner(
      List<T> first, List<T> second, Function<T, Integer> getSigner) {
    SortedMap<Integer, T> bySigner = new TreeMap<>();
    Stream.concat(first.stream(), second.stream())
        .forEach(item -> bySigner.putIfAbsent(getSigner.apply(item), item));
    return List.copyOf(bySigner.values());
  }

  /** Returns whether a valid merged transaction replaces the queued one with the same key. */
  static boolean isReplacement(
      Transaction queued, Effect queuedEffect, Transaction merged, Effect mergedEffect) {
    if (queued instanceof Transaction.Order first
        && merged instanceof Transaction.Order second
        && !first.order().equals(second.order())) {
      throw new RefusedException(
          ProblemCode.CONFLICT, "another order with nonce=" + first.order().nonce() + " is queued");
    }
    if (queued instanceof Transaction.SubmitOrder first
        && merged instanceof Transaction.SubmitOrder second) {
      Orders.requireSameInstruction(first.order().instruction(), second.order());
      return second.order().expiry() > first.order().expiry();
    }
    return switch (merged) {
      case Transaction.Freeze _, Transaction.InvalidUpdate _ -> true;
      case Transaction.Claim _ -> mergedEffect.urgency() > queuedEffect.urgency();
      default -> getCertifiedHeight(merged) > getCertifiedHeight(queued);
    };
  }

  private static long getCertifiedHeight(Transaction transaction) {
    return switch (transaction) {
      case Transaction.Anchor anchor -> anchor.certificate().header().height();
      case Transaction.AddCertificate addition -> addition.certificate().header().height();
      default -> 0;
    };
  }
}
