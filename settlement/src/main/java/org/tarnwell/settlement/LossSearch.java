package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.HeldUpdate;
import org.tarnwell.protocol.api.UpdateLink;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerHolder;
import org.tarnwell.protocol.chain.LossDeclaration;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.UpdateId;

/**
 * Completes a declaration with the holders that do not answer, and an order among conflicting
 * updates.
 */
public final class LossSearch implements HolderSearch {
  /**
   * The completed declaration, and what the administrator must know of it.
   *
   * @param lossRisks one sentence for each way in which it can lose completed payments
   * @param silentHolders one sentence for each ledger with holders that do not answer
   * @param needsChoice whether updates conflict, and neither keptUpdates nor an earlier declaration
   *     orders them
   * @param unnamedNodes if there is a risk, the nodes that do not answer and that excludedNodes
   *     omits, even if they are declared. Any node may hold a copy, so they rule out the
   *     declaration
   */
  public record Outcome(
      Transaction.DeclareLost transaction,
      List<String> lossRisks,
      List<String> silentHolders,
      boolean needsChoice,
      List<Integer> unnamedNodes) {}

  private final ChainState state;
  private final Mempool mempool;
  private final Signer chainSigner;
  private final LossDeclaration declaration;
  private final Set<Query> unanswered = new LinkedHashSet<>();
  private final Map<Integer, OfferTree> trees = new TreeMap<>();
  private final Map<Integer, NavigableSet<Integer>> silentHolders = new TreeMap<>();
  private final Set<Query> participants = new HashSet<>();

  /** Whether each node that was asked has answered all its queries. */
  private final Map<Integer, Boolean> hasAnsweredByNode = new HashMap<>();

  /** The queries of the participants and other holders that have answered. */
  private final Set<Query> answered = new LinkedHashSet<>();

  LossSearch(ChainState state, Mempool mempool, Signer chainSigner, LossDeclaration declaration) {
    this.state = state;
    this.mempool = mempool;
    this.chainSigner = chainSigner;
    this.declaration = declaration;
    for (LedgerState ledger : Declarations.listSearchedLedgers(state, declaration)) {
      EpochRecord epoch = ledger.getCurrentEpoch();
      long remainingCount =
          epoch.listMembers().stream()
              .filter(
                  member ->
                      !declaration.operators().contains(member)
                          && !state.lostOperators.contains(member))
              .count();
      // The other ledgers may still be committing.
      if (ledger.isFrozen() || remainingCount < epoch.getThresholds().voteThreshold()) {
        int firstEpoch = Objects.requireNonNull(epoch.start()).epoch();
        OfferTree.listParticipants(state, ledger.id, firstEpoch, Long.MAX_VALUE)
            .forEach(node -> participants.add(new Query(ledger.id, node)));
        // A salvage can bring a ledger to any node.
        state.operators.forEach(operator -> unanswered.add(new Query(ledger.id, operator.id())));
      }
    }
  }

  @Override
  public List<Query> listQueries() {
    return List.copyOf(unanswered);
  }

  @Override
  public void addAnswer(Query query, @Nullable HeldUpdate answer) {
    unanswered.remove(query);
    LedgerState ledger = state.requireLedger(query.ledger());
    hasAnsweredByNode.merge(
        query.node(), answer != null && answer.operator() == query.node(), Boolean::logicalAnd);
    if (answer == null || answer.operator() != query.node()) {
      if (participants.contains(query) || ledger.otherHolders.contains(query.node())) {
        silentHolders.computeIfAbsent(query.ledger(), _ -> new TreeSet<>()).add(query.node());
      }
      return;
    }
    long startHeight = Objects.requireNonNull(ledger.getCurrentEpoch().start()).height();
    if (!participants.contains(query)
        && answer.storedHeight() < Math.max(1, startHeight)
        && answer.offer().links().isEmpty()) {
      return;
    }
    answered.add(query);
    long floorHeight = ledger.getHighestProvenHeight();
    trees
        .computeIfAbsent(ledger.id, _ -> new OfferTree())
        .addLinks(
            query.node(),
            answer.offer().links().stream()
                .filter(
                    link ->
                        link.update().ledger() == ledger.id
                            && link.update().epoch() == ledger.currentEpoch
                            && link.update().height() > floorHeight)
                .toList());
  }

  /**
   * Signs the declaration for the current height.
   *
   * @param isAnswering tells whether a node runs that the search has not asked, such as a witness
   * @param excludedNodes those that the administrator gives up, although they may answer
   * @param keptUpdates the hashes of the updates that precede their siblings
   */
  public Outcome completeDeclaration(
      IntPredicate isAnswering, Collection<Integer> excludedNodes, Collection<Hash> keptUpdates) {
    NavigableSet<Integer> ignoredNodes = new TreeSet<>(excludedNodes);
    IntStream.range(0, state.operators.size())
        .filter(node -> !hasAnsweredByNode.getOrDefault(node, isAnswering.test(node)))
        .forEach(ignoredNodes::add);
    List<String> risks = new ArrayList<>();
    answered.stream()
        .filter(query -> excludedNodes.contains(query.node()))
        .forEach(
            query ->
                risks.add(
                    "ledger=%d does not wait for the updates that operator=%d holds"
                        .formatted(query.ledger(), query.node())));
    List<UpdateId> preferredUpdates = new ArrayList<>();
    boolean needsChoice = false;
    for (OfferTree tree : trees.values()) {
      for (List<UpdateLink> fork : tree.listForks()) {
        List<UpdateLink> ranked = rankLinks(tree, fork, excludedNodes, keptUpdates);
        needsChoice |= !isKept(ranked.getFirst(), keptUpdates) && !isOrdered(fork);
        ranked.forEach(link -> preferredUpdates.add(link.update()));
        risks.add(
            tree.describeFork(ranked)
                + ". The first valid one remains, and the others become void");
      }
    }
    LossDeclaration completed =
        new LossDeclaration(
            declaration.operators(),
            declaration.recoveredOperators(),
            declaration.ledger(),
            declaration.withheld(),
            declaration.forced(),
            declaration.chainHeight(),
            List.copyOf(ignoredNodes),
            preferredUpdates,
            answered.stream()
                .filter(
                    query ->
                        !excludedNodes.contains(query.node())
                            && (!participants.contains(query) || isDeclaredHolder(query.node())))
                .sorted(Comparator.comparingInt(Query::ledger).thenComparingInt(Query::node))
                .map(query -> new LedgerHolder(query.ledger(), query.node()))
                .toList());
    risks.addAll(0, Declarations.listRisks(state, completed, mempool.listDeclarations()));
    return new Outcome(
        new Transaction.DeclareLost(completed, chainSigner.signRecord(completed)),
        risks,
        silentHolders.entrySet().stream()
            .map(
                entry ->
                    "ledger=%d resumes without the copies of operators=%s, which do not answer"
                        .formatted(entry.getKey(), entry.getValue()))
            .toList(),
        needsChoice,
        ignoredNodes.stream()
            .filter(node -> !risks.isEmpty() && !excludedNodes.contains(node))
            .toList());
  }

  /**
   * Returns whether a recovery must await node, which has answered, although it is declared lost. A
   * declaration that needs no force leaves a majority that holds every commit.
   */
  private boolean isDeclaredHolder(int node) {
    return !state.isConvicted(node)
        && (declaration.operators().contains(node)
            ? declaration.forced() && !declaration.withheld()
            : state.lostOperators.contains(node));
  }

  /**
   * A descendant's hash does not count, because a dishonest holder can offer it under any parent.
   */
  private static boolean isKept(UpdateLink link, Collection<Hash> keptUpdates) {
    return keptUpdates.contains(link.update().hash());
  }

  private List<Hash> getEarlierOrder(List<UpdateLink> fork) {
    return state.requireLedger(fork.getFirst().update().ledger()).preferredUpdates;
  }

  private boolean isOrdered(List<UpdateLink> fork) {
    return fork.stream()
        .map(link -> link.update().hash())
        .allMatch(getEarlierOrder(fork)::contains);
  }

  /**
   * Orders by the administrator's choice, then by the intact reports that list the update, then by
   * its holders, then by length.
   */
  private List<UpdateLink> rankLinks(
      OfferTree tree,
      List<UpdateLink> fork,
      Collection<Integer> excludedNodes,
      Collection<Hash> keptUpdates) {
    LedgerState ledger = state.requireLedger(fork.getFirst().update().ledger());
    List<ReportedChain> reports =
        ledger.reports.stream()
            .filter(
                report ->
                    !report.recovered()
                        && !excludedNodes.contains(report.member())
                        && !state.isConvicted(report.member()))
            .map(report -> ReportedChain.createChain(ledger.getCurrentEpoch(), report))
            .toList();
    Comparator<UpdateLink> ascending =
        Comparator.comparing((UpdateLink link) -> isKept(link, keptUpdates))
            .thenComparingInt(
                link -> isOrdered(fork) ? -getEarlierOrder(fork).indexOf(link.update().hash()) : 0)
            .thenComparingLong(
                link ->
                    reports.stream().filter(report -> report.containsUpdate(link.update())).count())
            .thenComparingLong(
                link ->
                    tree.listHolders(link).stream()
                        .filter(node -> !excludedNodes.contains(node))
                        .count())
            .thenComparingInt(link -> tree.listSubtrees(List.of(link)).size())
            .thenComparing(link -> link.update().hash());
    return fork.stream().sorted(ascending.reversed()).toList();
  }
}
