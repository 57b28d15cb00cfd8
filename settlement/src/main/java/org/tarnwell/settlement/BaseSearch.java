package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.HeldUpdate;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.UpdateId;

/**
 * Decides from the nodes' answers whether a ledger's base is lost, and where the ledger can resume.
 * Members fetch every certified update that a holder serves, so no minority can choose a lower one.
 * A holder's later updates count if any node proves them. The caller asks {@link #listUnaskedNodes}
 * until none remains.
 */
public final class BaseSearch {
  /** The time that members get to fetch a base, or the updates before it. */
  static final int MIN_WAIT_BLOCKS = 5;

  private final ChainState state;
  private final LedgerState ledger;
  private final DeclaredBases declaredBases;
  private final EpochRecord epoch;
  private final Set<Integer> ignoredHolders;
  private final Set<Integer> askedNodes = new HashSet<>();
  private final Map<Integer, HeldUpdate> answers = new TreeMap<>();

  /** By height, the nodes that were asked to prove a head. */
  private final Map<Long, Set<Integer>> askedProvers = new HashMap<>();

  private @Nullable HeldUpdate provenHead;

  BaseSearch(
      ChainState state, int ledger, DeclaredBases declaredBases, Collection<Integer> ignored) {
    this.state = state;
    this.ledger = state.requireLedger(ledger);
    this.declaredBases = declaredBases;
    this.epoch = this.ledger.getCurrentEpoch();
    this.ignoredHolders = Set.copyOf(ignored);
  }

  /** Returns the start of the epoch that was current when the search began. */
  public UpdateId getAwaitedBase() {
    return Objects.requireNonNullElse(epoch.start(), UpdateId.createOrigin(ledger.id));
  }

  /**
   * Returns the current members at first, and then every other node that may hold an update. Logs
   * keep few certificates, so further rounds ask them to prove each head, highest first.
   */
  public List<Integer> listUnaskedNodes() {
    long height = getRequestedHeight();
    if (height > 0) {
      return listUnaskedProvers(height);
    }
    Collection<Integer> nodes =
        askedNodes.containsAll(epoch.listMembers()) && isBaseMissing()
            ? listHolders()
            : epoch.listMembers();
    return nodes.stream().filter(node -> !askedNodes.contains(node)).toList();
  }

  private List<Integer> listUnaskedProvers(long height) {
    Set<Integer> asked = askedProvers.getOrDefault(height, Set.of());
    return answers.keySet().stream().filter(node -> !asked.contains(node)).toList();
  }

  /** Returns the height of the update to ask {@link #listUnaskedNodes} for; 0 for their highest. */
  public long getRequestedHeight() {
    if (!isBaseMissing() || !askedNodes.containsAll(listHolders())) {
      return 0;
    }
    long provenHeight = provenHead == null ? 0 : provenHead.computeId(ledger.id).height();
    return listCandidateHeads().stream()
        .mapToLong(UpdateId::height)
        .filter(height -> height >= provenHeight && !listUnaskedProvers(height).isEmpty())
        .max()
        .orElse(0);
  }

  /**
   * Returns the members' common head, and each higher one that its holder has no certificate for.
   * Members cannot fetch such updates until the chain names them as the base.
   */
  private List<UpdateId> listCandidateHeads() {
    List<UpdateId> heads = new ArrayList<>();
    UpdateId common = findMajority(HeldUpdate::head);
    if (common != null) {
      heads.add(common);
    }
    HeldUpdate committed = findCommittedBase();
    for (HeldUpdate answer : answers.values()) {
      long height = answer.head().height();
      if (committed != null
          && !ignoredHolders.contains(answer.operator())
          && height > committed.computeId(ledger.id).height()
          && height > answer.computeId(ledger.id).height()
          && height < getAwaitedBase().height()) {
        heads.add(answer.head());
      }
    }
    return heads;
  }

  /** answer is null if the node did not answer. */
  public void addAnswer(int operator, @Nullable HeldUpdate answer) {
    if (askedNodes.add(operator)) {
      if (answer != null && answer.operator() == operator) {
        answers.put(operator, answer);
      }
      return;
    }
    long height = getRequestedHeight();
    askedProvers.computeIfAbsent(height, _ -> new HashSet<>()).add(operator);
    if (answer != null
        && answer.computeId(ledger.id).height() == height
        && listCandidateHeads().contains(answer.computeId(ledger.id))
        && isCommitted(answer)) {
      provenHead = answer;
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

  private @Nullable UpdateId findMajority(Function<HeldUpdate, UpdateId> getUpdate) {
    List<UpdateId> updates = listMemberAnswers().stream().map(getUpdate).toList();
    return updates.stream()
        .filter(
            update -> Collections.frequency(updates, update) >= epoch.getThresholds().majority())
        .findFirst()
        .orElse(null);
  }

  /** Returns the nodes whose head or highest committed update is update. */
  public List<Integer> listHolders(UpdateId update) {
    return answers.values().stream()
        .filter(
            answer -> answer.head().equals(update) || answer.computeId(ledger.id).equals(update))
        .map(HeldUpdate::operator)
        .toList();
  }

  /**
   * Returns the highest proven head, or else the committed update of the members' majority, or
   * null.
   */
  public @Nullable HeldUpdate findBase() {
    return provenHead == null ? findCommittedBase() : provenHead;
  }

  private @Nullable HeldUpdate findCommittedBase() {
    UpdateId update = findMajority(answer -> answer.computeId(ledger.id));
    return listMemberAnswers().stream()
        .filter(answer -> answer.computeId(ledger.id).equals(update) && isCommitted(answer))
        .findFirst()
        .orElse(null);
  }

  private boolean isCommitted(HeldUpdate answer) {
    try {
      declaredBases.requireCommitted(ledger, answer.computeId(ledger.id), answer.proof());
      return true;
    } catch (RefusedException _) {
      return false;
    }
  }

  /** Returns the participants of every epoch from that of the members' update on. */
  private SortedSet<Integer> listHolders() {
    HeldUpdate base = findCommittedBase();
    int firstEpoch = (base == null ? getAwaitedBase() : base.computeId(ledger.id)).epoch();
    SortedSet<Integer> holders = new TreeSet<>();
    for (int number = Math.max(1, firstEpoch); number < ledger.getNextEpoch(); number++) {
      holders.addAll(ledger.getEpoch(number).listParticipants());
    }
    return holders;
  }

  /** Describes each reason not to lower the base to {@link #findBase}. */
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
    long dueHeight = ledger.getEpoch(Math.max(1, awaited.epoch())).endedAt() + MIN_WAIT_BLOCKS;
    if (state.getHeight() < dueHeight) {
      obstacles.add("the members may fetch the base until block=" + dueHeight);
    }
    HeldUpdate base = findBase();
    if (base == null) {
      obstacles.add(
          "no majority of members=%s holds the same committed update"
              .formatted(epoch.listMembers()));
    }
    long baseHeight = base == null ? awaited.height() - 1 : base.computeId(ledger.id).height();
    for (int holder : listHolders()) {
      String obstacle = ignoredHolders.contains(holder) ? null : describeHolder(holder, baseHeight);
      if (obstacle != null) {
        obstacles.add("operator=" + holder + " " + obstacle);
      }
    }
    return obstacles;
  }

  private @Nullable String describeHolder(int holder, long baseHeight) {
    HeldUpdate answer = answers.get(holder);
    if (answer == null) {
      return state.lostOperators.contains(holder) ? null : "does not answer, and may hold the base";
    }
    long height = answer.computeId(ledger.id).height();
    if (height > baseHeight) {
      return "holds committed updates through height=" + height;
    }
    return answer.storedHeight() < getAwaitedBase().height()
        ? null
        : "stores updates through height=%d, perhaps in a replaced store"
            .formatted(answer.storedHeight());
  }
}
