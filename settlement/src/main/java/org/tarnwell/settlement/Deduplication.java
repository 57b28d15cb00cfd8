package org.tarnwell.settlement;

import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.EndorsedBase;
import org.tarnwell.protocol.chain.RevealedSecret;
import org.tarnwell.protocol.chain.SignedLoadReport;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.update.NodeSignature;

/** Identifies transactions that have one effect, and combines them. */
final class Deduplication {
  /** Transactions with equal keys share one mempool entry. */
  record Key(Class<? extends Transaction> type, List<Object> subject) {}

  private Deduplication() {}

  static Key computeKey(Transaction transaction) {
    List<Object> subject =
        switch (transaction) {
          case Transaction.SubmitOrder order ->
              List.of(order.order().account(), order.order().id());
          case Transaction.Anchor anchor -> List.of(anchor.certificate().header().ledger());
          case Transaction.Withdrawal withdrawal ->
              List.of(
                  withdrawal.proof().header().getHeader().ledger(),
                  withdrawal.proof().result().computeHash());
          case Transaction.ApprovePayout payout ->
              List.of(payout.ledger(), payout.epoch(), payout.entry());
          case Transaction.TopUp topUp -> List.of(topUp.topUp().ledger());
          case Transaction.Equivocation evidence -> List.of(evidence.first().signer());
          case Transaction.InvalidUpdate evidence -> List.of(evidence.verdict());
          case Transaction.Freeze freeze ->
              freeze.isEmpty() ? List.of() : List.of(freeze.getLedger(), freeze.getEpoch());
          case Transaction.AddCertificate addition ->
              List.of(
                  addition.certificate().header().ledger(),
                  addition.certificate().header().epoch());
          case Transaction.AcceptSeats seats ->
              describeFirst(
                  seats.acceptances(),
                  signed -> List.of(signed.acceptance().ledger(), signed.acceptance().epoch()));
          case Transaction.Accuse accuse ->
              describeFirst(
                  accuse.accusations(),
                  signed ->
                      List.of(
                          signed.accusation().ledger(),
                          signed.accusation().accused(),
                          signed.accusation().kind().getCharge()));
          case Transaction.RequestEpoch request ->
              List.of(request.request().ledger(), request.request().kind());
          case Transaction.Succeed succeed ->
              List.of(succeed.succession().ledger(), succeed.succession().operator());
          case Transaction.Reveal reveal -> List.of(reveal.ledger(), reveal.epoch());
          case Transaction.ProvePresence presence -> List.of(presence.presence().operator());
          case Transaction.DeclareLost loss -> List.of(loss.declaration());
          case Transaction.SelectBase selection ->
              describeFirst(
                  selection.selections(), signed -> List.of(signed.selection().base().ledger()));
          case Transaction.DeclareBase base -> List.of(base.declaration());
          case Transaction.ApproveRepair repair -> List.of(repair.approval());
          case Transaction.SetCapacity capacity -> List.of(capacity.change());
          case Transaction.ReportLoad load ->
              describeFirst(
                  load.reports(),
                  signed -> List.of(signed.report().ledger(), signed.report().epoch()));
          case Transaction.Redeem redeem -> List.of(redeem.presence());
          case Transaction.Order _,
              Transaction.Claim _,
              Transaction.Rotation _,
              Transaction.AcceptSeat _ ->
              List.of();
        };
    return new Key(transaction.getClass(), subject);
  }

  private static <T> List<Object> describeFirst(
      List<T> items, Function<T, List<Object>> describeItem) {
    return items.isEmpty() ? List.of() : describeItem.apply(items.getFirst());
  }

  /** Returns submitted with the members' contributions in queued, which has the same key. */
  static Transaction mergeTransactions(Transaction queued, Transaction submitted) {
    return switch (queued) {
      case Transaction.Freeze first when submitted instanceof Transaction.Freeze second ->
          mergeFreezes(first, second);
      case Transaction.AcceptSeats first when submitted instanceof Transaction.AcceptSeats second ->
          new Transaction.AcceptSeats(
              mergeItems(
                  first.acceptances(),
                  second.acceptances(),
                  signed -> signed.acceptance().operator()));
      case Transaction.ReportLoad first when submitted instanceof Transaction.ReportLoad second ->
          new Transaction.ReportLoad(
              mergeItems(
                  Stream.concat(second.reports().stream(), first.reports().stream())
                      .sorted(
                          Comparator.comparingLong(
                                  (SignedLoadReport signed) -> signed.report().chainHeight())
                              .reversed())
                      .toList(),
                  List.of(),
                  signed -> signed.report().member()));
      case Transaction.Accuse first when submitted instanceof Transaction.Accuse second ->
          mergeAccusations(first, second);
      case Transaction.Reveal first when submitted instanceof Transaction.Reveal second ->
          new Transaction.Reveal(
              first.ledger(),
              first.epoch(),
              mergeItems(first.secrets(), second.secrets(), RevealedSecret::member));
      case Transaction.ApprovePayout first
          when submitted instanceof Transaction.ApprovePayout second ->
          new Transaction.ApprovePayout(
              first.ledger(),
              first.epoch(),
              first.entry(),
              mergeItems(first.approvals(), second.approvals(), NodeSignature::signer));
      case Transaction.InvalidUpdate first
          when submitted instanceof Transaction.InvalidUpdate second ->
          new Transaction.InvalidUpdate(
              first.verdict(),
              first.verdicts(),
              mergeItems(
                  first.attestations(),
                  second.attestations(),
                  signed -> signed.signer() + " " + signed.attestation().kind()));
      default -> submitted;
    };
  }

  /**
   * Keeps the higher endorsed base, and each member's first report, an intact one by preference.
   */
  private static Transaction.Freeze mergeFreezes(
      Transaction.Freeze first, Transaction.Freeze second) {
    List<SignedReport> intactFirst =
        Stream.concat(first.reports().stream(), second.reports().stream())
            .sorted(Comparator.comparing(signed -> signed.report().recovered()))
            .toList();
    return new Transaction.Freeze(
        mergeItems(intactFirst, List.of(), signed -> signed.report().member()),
        getBaseHeight(second) > getBaseHeight(first)
            ? second.endorsedBase()
            : first.endorsedBase());
  }

  /** Each further signer of MISSING_VOTES saves the slot of a presence. */
  private static Transaction.Accuse mergeAccusations(
      Transaction.Accuse queued, Transaction.Accuse submitted) {
    return submitted.accusations().getFirst().accusation().kind() == Accusation.Kind.MISSING_VOTES
        ? new Transaction.Accuse(
            mergeItems(
                submitted.accusations(),
                queued.accusations(),
                signed -> signed.accusation().accuser()))
        : submitted;
  }

  private static long getBaseHeight(Transaction.Freeze freeze) {
    EndorsedBase endorsed = freeze.endorsedBase();
    return endorsed == null ? -1 : endorsed.endorsement().base().height();
  }

  /** Returns the first item with each key, in ascending order of key. */
  static <T, K extends Comparable<K>> List<T> mergeItems(
      List<T> first, List<T> second, Function<T, K> getKey) {
    SortedMap<K, T> byKey = new TreeMap<>();
    Stream.concat(first.stream(), second.stream())
        .forEach(item -> byKey.putIfAbsent(getKey.apply(item), item));
    return List.copyOf(byKey.values());
  }

  /** Returns whether a valid merged transaction replaces the queued one with the same key. */
  static boolean isReplacement(Transaction queued, Transaction merged) {

    if (queued instanceof Transaction.SubmitOrder first
        && merged instanceof Transaction.SubmitOrder second
        && !first.order().instruction().equals(second.order().instruction())) {
      throw new RefusedException(
          ProblemCode.CONFLICT,
          "id=%s belongs to a queued order, which has not applied and may still apply: instruction=%s. Repeat that order to learn its outcome"
              .formatted(first.order().id(), first.order().instruction()));
    }
    return getRecency(merged) >= getRecency(queued);
  }

  private static long getRecency(Transaction transaction) {
    return switch (transaction) {
      case Transaction.Anchor anchor -> anchor.certificate().header().height();
      case Transaction.AddCertificate addition -> addition.certificate().header().height();
      case Transaction.SelectBase selection ->
          selection.selections().getFirst().selection().base().height();
      case Transaction.SubmitOrder order -> order.order().expiry();
      case Transaction.TopUp topUp -> topUp.topUp().chainHeight();
      case Transaction.ProvePresence presence -> presence.presence().chainHeight();
      case Transaction.Succeed succeed -> succeed.succession().accepts() ? 1 : 0;
      case Transaction.Withdrawal withdrawal ->
          withdrawal.proof().header().certificate().header().epoch();
      case Transaction.Accuse accuse ->
          accuse.accusations().stream()
              .mapToLong(signed -> signed.accusation().expiry())
              .min()
              .orElse(0);
      default -> 0;
    };
  }
}
