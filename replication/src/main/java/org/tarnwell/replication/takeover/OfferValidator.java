package org.tarnwell.replication.takeover;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Offer;
import org.tarnwell.protocol.api.UnprovenWithdrawal;
import org.tarnwell.protocol.api.UpdateLink;
import org.tarnwell.protocol.chain.Recovery;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.BranchReader;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.sync.Synchronizer;
import org.tarnwell.settlement.OfferTree;
import org.tarnwell.settlement.ReportedChain;

/** Executes every offered branch above a floor, and finds the last valid update. */
final class OfferValidator {
  /** How long an update that no awaited node offers may stay unobtainable. */
  private static final int LINK_TIMEOUT_TICKS = NodeContext.TICKS_PER_BLOCK;

  /** The same for the answers of peer ledgers below a lost base. The command names those nodes. */
  private static final int CHECK_TIMEOUT_TICKS = 3 * NodeContext.TICKS_PER_BLOCK;

  /**
   * The inputs of a selection.
   *
   * @param floor a proven update, which the log need not hold
   * @param maxEpoch that of the last update that may be selected
   * @param awaitedHolders those whose updates have no timeout
   * @param recovery null if the base is lost
   */
  record Scope(
      UpdateId floor, int maxEpoch, Set<Integer> awaitedHolders, @Nullable Recovery recovery) {}

  private final NodeContext context;
  private final LedgerHead log;
  private final Synchronizer synchronizer;
  private final OfferTree tree = new OfferTree();
  private final Set<Hash> confirmedUpdates = new HashSet<>();
  private final Set<UpdateLink> validLinks = new HashSet<>();
  private final Set<UpdateLink> rejectedLinks = new LinkedHashSet<>();
  private final Set<UpdateLink> expiredLinks = new HashSet<>();
  private final Map<Hash, List<UnprovenWithdrawal>> withdrawalsByUpdate = new HashMap<>();

  /**
   * The last links of the branches that no peer ledger rules out, with the members whose missing
   * answers still could.
   */
  private final Map<UpdateLink, List<Integer>> comparedLinks = new LinkedHashMap<>();

  private boolean hasProvisionalAnswer;

  private @Nullable UpdateId validatedHead;
  private @Nullable UpdateLink pendingLink;
  private @Nullable ChannelCheck check;
  private int idleTickCount;

  // These describe what the last validation stopped at.
  private List<Integer> awaitedNodes = List.of();
  private boolean needsChecks;

  OfferValidator(NodeContext context, LedgerHead log, Synchronizer synchronizer) {
    this.context = context;
    this.log = log;
    this.synchronizer = synchronizer;
  }

  void addOffer(int holder, Offer offer) {
    tree.addLinks(holder, offer.links());
    Set<Hash> confirmed = Set.copyOf(offer.confirmedUpdates());
    offer.links().stream()
        .filter(
            link ->
                confirmed.contains(link.update().hash()) && tree.listHolders(link).contains(holder))
        .forEach(link -> confirmedUpdates.add(link.update().hash()));
  }

  /** hasAdvanced is whether the replica has obtained or executed anything since the last tick. */
  void onTick(boolean hasAdvanced) {
    ChannelCheck current = findCheck();
    idleTickCount =
        hasAdvanced || (current != null && current.isScanning()) ? 0 : idleTickCount + 1;
    if (current != null) {
      current.onTick();
    }
  }

  /** Returns the comparison in progress, unless it is outdated. */
  @Nullable ChannelCheck findCheck() {
    return check != null && log.findLedger() != null && check.isCurrent() ? check : null;
  }

  /** Makes the next validation ask for the updates and answers that it has given up. */
  void retryExpiredLinks() {
    expiredLinks.clear();
    comparedLinks.values().removeIf(members -> !members.isEmpty());
  }

  List<Integer> listUncomparedNodes() {
    return comparedLinks.values().stream().flatMap(List::stream).distinct().toList();
  }

  /**
   * Returns whether a comparison awaits a peer ledger, or has relied on one that awaits another.
   */
  boolean dependsOnPeer() {
    return hasProvisionalAnswer
        || (findCheck() != null && idleTickCount > 1)
        || !listUncomparedNodes().isEmpty();
  }

  List<UpdateLink> listRejectedLinks() {
    return List.copyOf(rejectedLinks);
  }

  List<Integer> listAwaitedNodes() {
    return awaitedNodes;
  }

  /** Returns whether the validation awaits the log's deferred signature checks. */
  boolean needsChecks() {
    return needsChecks;
  }

  /** Takes the next step. Returns whether every offered update is valid, rejected or given up. */
  boolean validateOffers(Scope scope) {
    awaitedNodes = List.of();
    needsChecks = false;
    if (!log.getId().equals(validatedHead)) {
      validatedHead = log.getId();
      // The installation of a snapshot deletes the log's uncommitted updates.
      validLinks.removeIf(
          link ->
              !isInLog(link.update())
                  && log.getDroppedUpdates()
                          .findHeader(link.update().height(), link.update().hash())
                      == null);
    }
    boolean isComplete = validateChildren(scope, List.of());
    if (isComplete) {
      setPendingLink(null);
    }
    return isComplete;
  }

  private List<UpdateLink> listChildren(Scope scope, UpdateId parent) {
    return tree.listChildren(parent).stream()
        .filter(
            link ->
                link.update().ledger() == log.getLedgerId()
                    && link.update().epoch() <= scope.maxEpoch()
                    && link.update().height() - scope.floor().height()
                        < BranchReader.MAX_BRANCH_LENGTH
                    && !log.getEpochs().isVoid(link.update()))
        .toList();
  }

  private List<UpdateLink> listValidChildren(Scope scope, UpdateId parent) {
    return listChildren(scope, parent).stream().filter(validLinks::contains).toList();
  }

  private boolean validateChildren(Scope scope, List<UpdateLink> branch) {
    UpdateId head = branch.isEmpty() ? scope.floor() : branch.getLast().update();
    for (UpdateLink child : listChildren(scope, head)) {
      List<UpdateLink> extended = Stream.concat(branch.stream(), Stream.of(child)).toList();
      if (!validateLink(scope, extended)
          || (validLinks.contains(child) && !validateChildren(scope, extended))) {
        return false;
      }
    }
    return branch.isEmpty()
        || !validLinks.containsAll(branch)
        || !listValidChildren(scope, head).isEmpty()
        || compareChannels(scope, branch);
  }

  /** Returns whether the last link of branch needs no more work. */
  private boolean validateLink(Scope scope, List<UpdateLink> branch) {
    UpdateLink link = branch.getLast();
    if (validLinks.contains(link) || rejectedLinks.contains(link)) {
      return true;
    }
    if (isInLog(link.update())) {
      Header header = Objects.requireNonNull(log.findHeader(link.update().height()));
      needsChecks = log.getCheckedHeight() < header.height();
      if (!needsChecks) {
        (header.parent().equals(link.parent()) ? validLinks : rejectedLinks).add(link);
        withdrawalsByUpdate.put(link.update().hash(), readWithdrawals(header.height()));
      }
      return !needsChecks;
    }
    // A quorum of format 4 could commit a request by its tags although its signature is invalid.
    if (synchronizer.getBranchFetcher().isUnlinked(createChain(scope, branch))
        || (synchronizer.getIngest().isInvalid(link.update().hash())
            && !confirmedUpdates.contains(link.update().hash()))) {
      rejectedLinks.add(link);
      return true;
    }
    List<Integer> awaited =
        tree.listHolders(link).stream().filter(scope.awaitedHolders()::contains).toList();
    if (awaited.isEmpty() && link.equals(pendingLink) && idleTickCount >= LINK_TIMEOUT_TICKS) {
      expiredLinks.add(link);
    }
    if (awaited.isEmpty() && expiredLinks.contains(link)) {
      return true;
    }
    setPendingLink(link);
    fetchBranch(scope, branch);
    awaitedNodes = awaited;
    return false;
  }

  private List<UnprovenWithdrawal> readWithdrawals(long height) {
    List<UnprovenWithdrawal> withdrawals = new ArrayList<>();
    for (Result result : log.getStorage().getResults().listResults(height)) {
      if (result instanceof Result.WalletEntry entry && entry.isPayableWithdrawal()) {
        withdrawals.add(new UnprovenWithdrawal(height, entry.wallet(), entry.id()));
      }
    }
    return withdrawals;
  }

  /** Returns the payable withdrawals of a validated update; none for any other. */
  List<UnprovenWithdrawal> listWithdrawals(Header header) {
    return withdrawalsByUpdate.getOrDefault(header.computeId().hash(), List.of());
  }

  private boolean isInLog(UpdateId update) {
    return log.findLedger() != null && update.equals(log.findId(update.height()));
  }

  private void setPendingLink(@Nullable UpdateLink link) {
    if (!Objects.equals(link, pendingLink)) {
      pendingLink = link;
      check = null;
      idleTickCount = 0;
    }
  }

  private static ReportedChain createChain(Scope scope, List<UpdateLink> branch) {
    return new ReportedChain(
        scope.floor(), branch.stream().map(link -> link.update().hash()).toList());
  }

  private void fetchBranch(Scope scope, List<UpdateLink> branch) {
    UpdateLink last = branch.getLast();
    synchronizer
        .getBranchFetcher()
        .fetchOffer(createChain(scope, branch), last.update().epoch(), tree.listHolders(last));
  }

  /** Returns whether the peer ledgers have accepted branch, or have ruled out a part of it. */
  private boolean compareChannels(Scope scope, List<UpdateLink> branch) {
    UpdateLink last = branch.getLast();
    if (comparedLinks.containsKey(last)) {
      return true;
    }
    setPendingLink(last);
    if (!isInLog(last.update())) {
      fetchBranch(scope, branch);
      return false;
    }
    ChannelCheck current = findCheck();
    if (current == null) {
      current = new ChannelCheck(context, log, scope.floor().height(), last.update().height());
      check = current;
    }
    hasProvisionalAnswer |= current.hasProvisionalAnswer();
    long conflictHeight = current.getConflictHeight();
    if (conflictHeight != ChannelCheck.NO_CONFLICT) {
      branch.stream()
          .filter(link -> link.update().height() >= conflictHeight)
          .forEach(
              link -> {
                validLinks.remove(link);
                rejectedLinks.add(link);
              });
      return true;
    }
    Recovery recovery = scope.recovery();
    awaitedNodes =
        current.listAwaitedMembers(
            member ->
                recovery == null
                    ? idleTickCount >= CHECK_TIMEOUT_TICKS
                    : recovery.ignoredNodes().contains(member));
    if (awaitedNodes.isEmpty()) {
      comparedLinks.put(
          last, recovery == null ? current.listAwaitedMembers(_ -> false) : List.of());
    }
    return awaitedNodes.isEmpty();
  }

  /**
   * Returns the last valid update. At a fork of a recovery it follows the administrator's order,
   * and returns null if that omits a branch, since either may be committed. Below a lost base it
   * takes the longest branch, and the administrator confirms the result.
   */
  @Nullable UpdateId selectBase(Scope scope) {
    Recovery recovery = scope.recovery();
    UpdateId head = scope.floor();
    while (true) {
      List<UpdateId> children =
          listValidChildren(scope, head).stream().map(UpdateLink::update).toList();
      if (children.size() <= 1) {
        if (children.isEmpty()) {
          return head;
        }
        head = children.getFirst();
      } else if (recovery == null) {
        head =
            Collections.max(
                children,
                Comparator.comparingLong((UpdateId child) -> getMaxHeight(scope, child))
                    .thenComparing(UpdateId::hash));
      } else if (children.stream()
          .map(UpdateId::hash)
          .allMatch(recovery.preferredUpdates()::contains)) {
        head =
            Collections.min(
                children,
                Comparator.comparingInt(
                    child -> recovery.preferredUpdates().indexOf(child.hash())));
      } else {
        return null;
      }
    }
  }

  private long getMaxHeight(Scope scope, UpdateId update) {
    return listValidChildren(scope, update).stream()
        .mapToLong(child -> getMaxHeight(scope, child.update()))
        .max()
        .orElse(update.height());
  }
}
