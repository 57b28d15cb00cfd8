package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.HeldUpdate;
import org.tarnwell.protocol.api.SelectionStatus;
import org.tarnwell.protocol.api.UnprovenWithdrawal;
import org.tarnwell.protocol.api.UpdateLink;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.SignedSelection;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.UpdateId;

/**
 * Decides from the nodes' answers whether a ledger's base is lost, and whether the base that its
 * members have selected omits an update that a node holds.
 */
public final class BaseSearch implements HolderSearch {
  /** The time that members get to fetch a base, or the updates before it. */
  public static final int MIN_WAIT_BLOCKS = 5;

  /** How long a command repeats the search while {@link #isSelecting}. */
  public static final int MAX_SELECTION_BLOCKS = 6;

  private enum Round {
    MEMBERS,
    HOLDERS,
    /** The members' selections expire, and a silent holder delays the second round. */
    SELECTIONS,
    DONE
  }

  private final ChainState state;
  private final LedgerState ledger;
  private final Verifier verifier;
  private final EpochRecord epoch;
  private final Set<Integer> ignoredHolders;
  private final Map<Integer, HeldUpdate> answers = new TreeMap<>();
  private final Set<Integer> awaitedNodes = new TreeSet<>();
  private final Set<Integer> silentNodes = new TreeSet<>();
  private @Nullable VoidPayouts payouts;
  private Round round = Round.MEMBERS;

  BaseSearch(ChainState state, int ledger, Verifier verifier, Collection<Integer> ignored) {
    this.state = state;
    this.ledger = state.requireLedger(ledger);
    this.verifier = verifier;
    this.epoch = this.ledger.getCurrentEpoch();
    this.ignoredHolders = Set.copyOf(ignored);
    awaitedNodes.addAll(epoch.listMembers());
    if (this.ledger.recovery != null) {
      awaitedNodes.addAll(this.ledger.getNewestEpoch().listMembers());
    }
  }

  /** Returns the start of the epoch that was current when the search began. */
  public UpdateId getAwaitedBase() {
    return Objects.requireNonNullElse(epoch.start(), UpdateId.createOrigin(ledger.id));
  }

  @Override
  public List<Query> listQueries() {
    return awaitedNodes.stream().map(node -> new Query(ledger.id, node)).toList();
  }

  @Override
  public void addAnswer(Query query, @Nullable HeldUpdate answer) {
    awaitedNodes.remove(query.node());
    if (answer != null && answer.operator() == query.node()) {
      answers.put(query.node(), answer);
    } else {
      answers.remove(query.node());
      silentNodes.add(query.node());
    }
    while (awaitedNodes.isEmpty() && round != Round.DONE) {
      round =
          !isBaseMissing() || round == Round.SELECTIONS
              ? Round.DONE
              : round == Round.MEMBERS ? Round.HOLDERS : Round.SELECTIONS;
      if (round == Round.HOLDERS) {
        // A salvage can bring a ledger to any node.
        state.operators.stream()
            .map(OperatorRecord::id)
            .filter(node -> !answers.containsKey(node) && !silentNodes.contains(node))
            .forEach(awaitedNodes::add);
      } else if (round == Round.SELECTIONS) {
        listMemberAnswers().forEach(member -> awaitedNodes.add(member.operator()));
      }
    }
  }

  /** Returns whether a majority of the members has answered that it lacks the awaited base. */
  public boolean isBaseMissing() {
    return listMemberAnswers().stream()
            .filter(answer -> answer.computeId(ledger.id).height() < getAwaitedBase().height())
            .count()
        >= epoch.getThresholds().majority();
  }

  private List<HeldUpdate> listMemberAnswers() {
    return answers.values().stream()
        .filter(answer -> epoch.findSeat(answer.operator()) != null)
        .toList();
  }

  private Stream<SelectionStatus> streamStatuses(EpochRecord quorum) {
    return quorum.listMembers().stream()
        .flatMap(member -> Stream.ofNullable(answers.get(member)))
        .flatMap(answer -> Stream.ofNullable(answer.selection()));
  }

  /** Returns the nodes that a member of the next quorum awaits in a recovery. */
  public List<Integer> listAwaitedNodes() {
    EpochRecord quorum = ledger.getNewestEpoch();
    return Stream.concat(
            streamStatuses(quorum).flatMap(status -> status.awaitedNodes().stream()),
            quorum.listMembers().stream().filter(silentNodes::contains))
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns whether a member of the next quorum awaits the administrator's choice of a branch. */
  public boolean hasFork() {
    return streamStatuses(ledger.getNewestEpoch()).anyMatch(SelectionStatus::hasFork);
  }

  /** Returns the statuses of a majority of the members that has selected one base, or none. */
  private List<SelectionStatus> listAgreeingStatuses() {
    Map<UpdateId, List<SelectionStatus>> byBase = new LinkedHashMap<>();
    for (HeldUpdate answer : listMemberAnswers()) {
      SelectionStatus status = answer.selection();
      SignedSelection signed = status == null ? null : status.selection();
      if (status == null || signed == null || signed.member() != answer.operator()) {
        continue;
      }
      UpdateId base = signed.selection().base();
      if (leadsTo(status, base)
          && ignoredHolders.containsAll(status.awaitedNodes())
          && base.height() < getAwaitedBase().height()
          && signed.selection().chainHeight() >= state.getHeight() - 1
          && verifier.verifySignature(
              Objects.requireNonNull(epoch.findSeat(signed.member())).key(),
              signed.selection(),
              signed.signature())) {
        byBase.computeIfAbsent(base, _ -> new ArrayList<>()).add(status);
      }
    }
    return byBase.values().stream()
        .filter(statuses -> statuses.size() >= epoch.getThresholds().majority())
        .findFirst()
        .orElse(List.of());
  }

  /** Returns the recent selections of one base by a majority of the members, or none. */
  public List<SignedSelection> listSelections() {
    return listAgreeingStatuses().stream()
        .map(status -> Objects.requireNonNull(status.selection()))
        .toList();
  }

  private boolean leadsTo(SelectionStatus status, UpdateId base) {
    List<Header> headers = status.headers();
    if (headers.isEmpty()) {
      return status.provenHeight() == 0 && base.equals(UpdateId.createOrigin(ledger.id));
    }
    return status.provenHeight() >= 0
        && headers.getFirst().height() == Math.max(1, status.provenHeight())
        && headers.getLast().computeId().equals(base)
        && IntStream.range(1, headers.size())
            .allMatch(
                index ->
                    headers.get(index).parent().equals(headers.get(index - 1).computeId().hash()));
  }

  /** Begins the search for the withdrawals after the selected base, which must exist. */
  public VoidPayouts createVoidPayouts() {
    // An honest member's proven update is committed, and so is every lower one.
    SelectionStatus status =
        Collections.min(
            listAgreeingStatuses(), Comparator.comparingLong(SelectionStatus::provenHeight));
    List<Header> headers = status.headers();
    List<UnprovenWithdrawal> withdrawals = listMajorityClaims(SelectionStatus::withdrawals);
    payouts =
        status.provenHeight() == 0
            ? new VoidPayouts(ledger.id, null, headers, withdrawals)
            : new VoidPayouts(
                ledger.id, headers.getFirst(), headers.subList(1, headers.size()), withdrawals);
    return payouts;
  }

  /**
   * Returns what a majority of the members lists beside the selected base, and so an honest one.
   */
  private <T> List<T> listMajorityClaims(Function<SelectionStatus, List<T>> getClaims) {
    Map<T, Integer> counts = new LinkedHashMap<>();
    listAgreeingStatuses()
        .forEach(
            status ->
                getClaims.apply(status).stream()
                    .distinct()
                    .forEach(claim -> counts.merge(claim, 1, Integer::sum)));
    counts.values().removeIf(count -> count < epoch.getThresholds().majority());
    return List.copyOf(counts.keySet());
  }

  /**
   * Returns the members that, without a majority, list a withdrawal that rules out a part of the
   * base.
   */
  private List<Integer> listDissentingMembers(VoidPayouts read) {
    Set<UnprovenWithdrawal> agreed = Set.copyOf(listMajorityClaims(SelectionStatus::withdrawals));
    return listAgreeingStatuses().stream()
        .filter(
            status ->
                status.withdrawals().stream()
                    .anyMatch(
                        withdrawal ->
                            !agreed.contains(withdrawal) && read.isPaidElsewhere(withdrawal)))
        .map(status -> Objects.requireNonNull(status.selection()).member())
        .filter(member -> !ignoredHolders.contains(member))
        .toList();
  }

  /** Returns the participants of every epoch from that of the members' lowest update on. */
  private NavigableSet<Integer> listHolders() {
    List<Integer> epochs =
        listMemberAnswers().stream()
            .map(answer -> answer.computeId(ledger.id).epoch())
            .sorted()
            .toList();
    int firstEpoch =
        Math.min(getAwaitedBase().epoch(), epochs.get(epoch.getThresholds().majority() - 1));
    return OfferTree.listParticipants(state, ledger.id, firstEpoch, Long.MAX_VALUE);
  }

  /** Returns the possible holders that did not answer. */
  public List<Integer> listSilentHolders() {
    return listHolders().stream().filter(silentNodes::contains).toList();
  }

  private OfferTree createTree() {
    OfferTree tree = new OfferTree();
    answers.forEach((node, answer) -> tree.addLinks(node, answer.offer().links()));
    return tree;
  }

  /** Describes the conflicts among the offered updates, of which the base keeps one each. */
  public List<String> listForks() {
    OfferTree tree = createTree();
    return tree.listForks().stream().map(tree::describeFork).toList();
  }

  /** Returns whether only the members' selection is missing, which takes a few blocks. */
  public boolean isSelecting() {
    return isBaseMissing()
        && state.getHeight() >= getDueHeight()
        && (listSelections().isEmpty() || !listUnfencedMembers().isEmpty());
  }

  /**
   * Returns the members that answer and could still complete a payment beside dishonest signers of
   * the selection, unless the administrator gives them up. Every vote threshold shares an honest
   * member with an agreement threshold of signers.
   */
  private List<Integer> listUnfencedMembers() {
    List<Integer> signers = listSelections().stream().map(SignedSelection::member).toList();
    return signers.size() >= epoch.getThresholds().agreementThreshold()
        ? List.of()
        : listMemberAnswers().stream()
            .map(HeldUpdate::operator)
            .filter(member -> !signers.contains(member) && !ignoredHolders.contains(member))
            .toList();
  }

  private long getDueHeight() {
    return ledger.getEpoch(Math.max(1, getAwaitedBase().epoch())).endedAt() + MIN_WAIT_BLOCKS;
  }

  /**
   * Describes each reason not to lower the base. Ask again once {@link #createVoidPayouts} has read
   * the tip.
   */
  public List<String> listObstacles() {
    UpdateId awaited = getAwaitedBase();
    if (!isBaseMissing()) {
      return List.of(
          "no majority of members=%s answers that it lacks the base at height=%d"
              .formatted(epoch.listMembers(), awaited.height()));
    }
    List<String> obstacles = new ArrayList<>();
    if (ledger.getHighestProvenHeight() > awaited.height()) {
      obstacles.add(
          "epoch=%d has a proof of height=%d, so its freeze must end first: declare its members lost"
              .formatted(epoch.epoch(), ledger.getHighestProvenHeight()));
    }
    List<SelectionStatus> statuses = listAgreeingStatuses();
    if (state.getHeight() < getDueHeight()) {
      obstacles.add("the members may fetch the base until block=" + getDueHeight());
    } else if (statuses.isEmpty()) {
      obstacles.add(
          "no majority of members=%s has validated the same last update"
              .formatted(epoch.listMembers()));
      List<Integer> peers =
          streamStatuses(epoch)
              .flatMap(status -> status.awaitedNodes().stream())
              .filter(node -> !ignoredHolders.contains(node))
              .distinct()
              .sorted()
              .toList();
      if (!peers.isEmpty()) {
        obstacles.add(
            "the members await operators=%s, whose ledgers may contradict that update: recover the other waiting ledgers first"
                .formatted(peers));
      }
    } else {
      listUnfencedMembers()
          .forEach(
              member ->
                  obstacles.add(
                      "operator=" + member + " has not selected the base, and may still vote"));
    }
    long baseHeight =
        statuses.isEmpty()
            ? awaited.height() - 1
            : listSelections().getFirst().selection().base().height();
    if (payouts != null) {
      listDissentingMembers(payouts)
          .forEach(
              member ->
                  obstacles.add(
                      "operator=" + member + " states that the base would pay a withdrawal twice"));
    }
    Set<UpdateLink> rejected =
        createTree().listSubtrees(listMajorityClaims(SelectionStatus::rejectedLinks));
    NavigableSet<Integer> participants = listHolders();
    NavigableSet<Integer> holders = new TreeSet<>(participants);
    holders.addAll(answers.keySet());
    holders.addAll(silentNodes);
    for (int holder : holders) {
      String obstacle =
          ignoredHolders.contains(holder) ? null : describeHolder(holder, baseHeight, rejected);
      if (obstacle != null) {
        obstacles.add(
            "operator="
                + holder
                + " "
                + obstacle
                + (participants.contains(holder) || !answers.containsKey(holder)
                    ? ""
                    : ". If the members do not fetch them, salvage a copy of its store on one of members="
                        + epoch.listMembers()));
      }
    }
    return obstacles;
  }

  private @Nullable String describeHolder(int holder, long baseHeight, Set<UpdateLink> rejected) {
    HeldUpdate answer = answers.get(holder);
    if (answer == null) {
      return "does not answer, and may hold the base";
    }
    long committedHeight = answer.computeId(ledger.id).height();
    if (committedHeight > baseHeight) {
      return "holds committed updates through height=" + committedHeight;
    }
    List<UpdateLink> links = answer.offer().links();
    boolean isHeadRejected =
        links.stream()
            .anyMatch(
                link -> rejected.contains(link) && link.update().height() == answer.storedHeight());
    long height =
        links.stream()
            .filter(link -> !rejected.contains(link))
            .mapToLong(link -> link.update().height())
            .reduce(isHeadRejected ? 0 : answer.storedHeight(), Math::max);
    return height <= baseHeight
        ? null
        : "stores updates through height=%d, perhaps in a replaced store".formatted(height);
  }
}
