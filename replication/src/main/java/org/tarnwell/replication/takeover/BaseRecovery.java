package org.tarnwell.replication.takeover;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.SelectionStatus;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Recovery;
import org.tarnwell.protocol.chain.SelectedBase;
import org.tarnwell.protocol.chain.SignedSelection;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.HeldUpdates;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.replication.sync.LogWriter;
import org.tarnwell.replication.sync.Synchronizer;
import org.tarnwell.settlement.BaseSearch;

/**
 * Selects a declared base from the updates that any node still holds (docs/protocol-freeze.md): in
 * a recovery as a member of the next quorum, and below a lost base as a current member. Only the
 * fence is stored.
 */
public final class BaseRecovery {
  /** How long a recovery waits for the offers that it does not await. */
  private static final int OFFER_TIMEOUT_TICKS = NodeContext.TICKS_PER_BLOCK / 2;

  /** A member whose log has moved more recently may still reach the base. */
  private static final int MIN_IDLE_TICKS = 3;

  private static final int RETRY_TICKS = 5 * NodeContext.TICKS_PER_BLOCK;

  private final NodeContext context;
  private final LedgerHead log;
  private final LogWriter writer;
  private final Synchronizer synchronizer;
  private final BooleanSupplier isDownloading;

  /** Null unless this node is selecting a base. */
  private @Nullable OfferCollector offers;

  private int tickCount;
  private int idleTickCount;
  private UpdateId headAtLastTick;

  /** The last selection, whose signature follows the sync. */
  private @Nullable SelectedBase selection;

  private @Nullable SignedSelection signedSelection;
  private long provenHeight;
  private List<Header> selectedHeaders = List.of();

  /** The members of peer ledgers that had not answered when this node selected the base. */
  private List<Integer> uncomparedNodes = List.of();

  private boolean isComplete;
  private boolean hasSubmitted;
  private List<Integer> awaitedNodes = List.of();
  private boolean hasFork;

  /** The last selection below a lost base. */
  private @Nullable SelectedBase fence;

  public BaseRecovery(
      NodeContext context,
      LedgerHead log,
      LogWriter writer,
      Synchronizer synchronizer,
      BooleanSupplier isDownloading) {
    this.context = context;
    this.log = log;
    this.writer = writer;
    this.synchronizer = synchronizer;
    this.isDownloading = isDownloading;
    headAtLastTick = log.getId();
    fence = new Rows(context.store()).findRow(SelectedBase.class, createFenceKey());
  }

  private byte[] createFenceKey() {
    return Table.SELECTION_FENCE.createKey(log.getLedgerId());
  }

  private EpochRecord getCurrentEpoch() {
    return Objects.requireNonNull(context.chain().findCurrentEpoch(log.getLedgerId()));
  }

  private EpochRecord getQuorum(@Nullable Recovery recovery) {
    return recovery == null
        ? getCurrentEpoch()
        : context.chain().listOpenEpochs(log.getLedgerId()).getLast();
  }

  /**
   * Returns whether this node must propose or append no uncommitted update of epoch, because a
   * declared base could void it unseen: a recovery cancels the pending epochs, and a lower base
   * empties the current one.
   */
  public boolean isFenced(int epoch) {
    return (fence != null
            && context.chain().getHeight() < fence.chainHeight() + SelectedBase.FENCE_BLOCKS
            && !fence.base().equals(getCurrentEpoch().start()))
        || (epoch > log.getEpochs().getRecord().currentEpoch()
            && context.chain().findRecovery(log.getLedgerId()) != null);
  }

  private boolean lacksOverdueBase() {
    UpdateId start = getCurrentEpoch().start();
    EpochRecord ended =
        start == null || log.containsUpdate(start)
            ? null
            : log.getEpochs().findEpoch(start.epoch());
    return ended != null
        && context.chain().getHeight() >= ended.endedAt() + BaseSearch.MIN_WAIT_BLOCKS - 1;
  }

  /** Starts or ends the selection. */
  public void onChainAdvanced() {
    hasSubmitted = false;
    Recovery recovery = context.chain().findRecovery(log.getLedgerId());
    boolean isSelecting =
        (recovery != null || lacksOverdueBase())
            && getQuorum(recovery).findSeat(context.self()) != null;
    if (offers != null
        && (!isSelecting || getStartHeight(offers.recovery) != getStartHeight(recovery))) {
      offers = null;
    }
    if (offers != null) {
      offers.recovery = recovery;
    } else if (isSelecting) {
      offers =
          new OfferCollector(
              context,
              log,
              writer,
              new OfferValidator(context, log, synchronizer),
              getCurrentEpoch());
      offers.recovery = recovery;
      tickCount = 0;
      selection = null;
      signedSelection = null;
      selectedHeaders = List.of();
      uncomparedNodes = List.of();
      offers.requestOffers();
    }
  }

  private static long getStartHeight(@Nullable Recovery recovery) {
    return recovery == null ? 0 : recovery.startedAt();
  }

  public void onTick() {
    boolean hasAdvanced =
        !log.getId().equals(headAtLastTick)
            || isDownloading.getAsBoolean()
            || synchronizer.getIngest().isBusy();
    headAtLastTick = log.getId();
    idleTickCount = hasAdvanced ? 0 : idleTickCount + 1;
    if (offers == null) {
      return;
    }
    offers.validator.onTick(hasAdvanced);
    if (++tickCount % 2 == 0) {
      offers.requestOffers();
    }
    if (tickCount % RETRY_TICKS == 0 && isComplete) {
      offers.validator.retryExpiredLinks();
    } else if (tickCount % RETRY_TICKS == 0 && offers.recovery != null) {
      context
          .host()
          .logEvent(
              "selection_waiting",
              log.getLedgerId(),
              "operators=%s has_fork=%b".formatted(awaitedNodes, hasFork));
    }
  }

  public void onOffer(int peer, PeerMessage.Offered offer) {
    if (offers != null) {
      offers.onOffer(peer, offer);
    }
  }

  public void onLockRead(int peer, PeerMessage.LockRead read) {
    if (offers != null) {
      offers.onLockRead(peer, read);
    }
  }

  public void onWitnessLost(int peer, int epoch) {
    if (offers != null) {
      offers.onWitnessLost(peer, epoch);
    }
  }

  /**
   * Returns null while this node may lack messages that its ledger has processed, so that the
   * requester waits for this ledger's recovery. A selection that itself awaits a peer ledger
   * answers from the updates that it has validated, or two ledgers would wait for each other.
   *
   * @param isIntact whether this node has kept its state in the current epoch
   */
  public @Nullable PeerMessage findInboundHead(int source, boolean isIntact) {
    Ledger ledger = log.findLedger();
    EpochRecord epoch = getCurrentEpoch();
    UpdateId start = epoch.start();
    boolean isCurrent =
        isIntact
            && epoch.findSeat(context.self()) != null
            && (start == null || log.containsUpdate(start));
    return ledger != null && (isCurrent || (offers != null && offers.validator.dependsOnPeer()))
        ? new PeerMessage.InboundHead(
            source,
            log.getLedgerId(),
            ledger.getInboundSequence(source),
            ledger.getInboundHead(source),
            !isCurrent)
        : null;
  }

  public void onInboundHead(int peer, PeerMessage.InboundHead head) {
    ChannelCheck check = offers == null ? null : offers.validator.findCheck();
    if (check != null) {
      check.onInboundHead(peer, head);
    }
  }

  /** Returns whether the selection needed page. */
  public boolean onPage(int peer, PeerMessage.MessagePage page) {
    ChannelCheck check = offers == null ? null : offers.validator.findCheck();
    return check != null && check.onPage(peer, page);
  }

  /**
   * Takes the steps that the event has made possible. Returns whether the log's deferred checks are
   * due.
   */
  public boolean advanceSelection() {
    OfferCollector current = offers;
    if (current == null || log.isClosed()) {
      return false;
    }
    isComplete = false;
    hasFork = false;
    Recovery recovery = current.recovery;
    awaitedNodes = recovery == null ? List.of() : current.listAwaitedNodes(recovery);
    OfferValidator.Scope scope =
        awaitedNodes.isEmpty() && current.hasOffer(context.self()) ? findScope(current) : null;
    if (scope == null) {
      return false;
    }
    if (!current.validator.validateOffers(scope)) {
      awaitedNodes = current.validator.listAwaitedNodes();
      return current.validator.needsChecks();
    }
    UpdateId base = current.validator.selectBase(scope);
    hasFork = base == null;
    isComplete = base != null;
    if (base != null && recovery != null) {
      if (tickCount >= OFFER_TIMEOUT_TICKS
          || current.listHolders().stream().allMatch(current::hasOffer)) {
        signSelection(
            current, new SelectedBase(base, recovery.startedAt()), scope.floor().height());
        submitSelections(current, getQuorum(recovery));
      }
    } else if (base != null
        && idleTickCount >= MIN_IDLE_TICKS
        && log.getId().equals(headAtLastTick)) {
      SelectedBase next = new SelectedBase(base, context.chain().getHeight());
      if (!next.equals(fence)) {
        new Rows(context.store()).putRow(SelectedBase.class, createFenceKey(), next);
      }
      fence = next;
      signSelection(current, fence, scope.floor().height());
    }
    return false;
  }

  private OfferValidator.@Nullable Scope findScope(OfferCollector current) {
    EpochRecord epoch = getCurrentEpoch();
    Recovery recovery = current.recovery;
    if (recovery != null) {
      // A certified handover ends the frozen epoch by itself, and its successor may have commits.
      QuorumProof.Certificate handover = log.getStorage().findHandover();
      return handover != null && handover.header().epoch() == epoch.epoch()
          ? null
          : new OfferValidator.Scope(
              current.getFloor(recovery), epoch.epoch(), current.listAwaitedHolders(), recovery);
    }
    return log.findLedger() == null || !lacksOverdueBase() || !current.isBaseMissing(epoch)
        ? null
        : new OfferValidator.Scope(
            getLastCommitted(), Objects.requireNonNull(epoch.start()).epoch(), Set.of(), null);
  }

  /**
   * Returns the log's last update that is known to be committed, although it may lack a
   * certificate.
   */
  private UpdateId getLastCommitted() {
    long height = log.getHeight();
    for (; height > log.getFinalHeight(); height--) {
      LedgerLog.SignedHeader signed = Objects.requireNonNull(log.getStorage().findHeader(height));
      if (signed.signature().equals(Update.NO_SIGNATURE)
          || log.getEpochs().isRecordedOnChain(signed.header().computeId())) {
        break;
      }
    }
    return Objects.requireNonNull(log.findId(height));
  }

  private void signSelection(OfferCollector current, SelectedBase next, long floorHeight) {
    if (next.equals(selection)) {
      return;
    }
    UpdateId base = next.base();
    if (selection == null || !selection.base().equals(base)) {
      context.host().logEvent("base_selected", log.getLedgerId(), "height=" + base.height());
    }
    selection = next;
    List<Header> headers = current.recovery == null ? listHeaders(base, floorHeight) : List.of();
    List<Integer> uncompared = current.validator.listUncomparedNodes();
    // This node may be the only honest holder of the updates above the floor.
    context
        .host()
        .syncStore(
            () -> {
              if (current.equals(offers) && !log.isClosed()) {
                signedSelection =
                    new SignedSelection(next, context.self(), context.signRecord(next));
                provenHeight = floorHeight;
                selectedHeaders = headers;
                uncomparedNodes = uncompared;
                PeerMessage offer = createOffer();
                getQuorum(current.recovery)
                    .listMembers()
                    .forEach(member -> context.sendMessage(member, offer));
              }
            });
  }

  /** Returns the headers from floorHeight to base, which this member has executed. */
  private List<Header> listHeaders(UpdateId base, long floorHeight) {
    List<Header> headers = new ArrayList<>();
    Hash hash = base.hash();
    for (long height = base.height(); height >= Math.max(1, floorHeight); height--) {
      LedgerLog.SignedHeader dropped = log.getDroppedUpdates().findHeader(height, hash);
      headers.addFirst(
          dropped != null ? dropped.header() : Objects.requireNonNull(log.findHeader(height)));
      hash = headers.getFirst().parent();
    }
    return headers;
  }

  private void submitSelections(OfferCollector current, EpochRecord quorum) {
    List<SignedSelection> agreeing =
        current.listSelections(Objects.requireNonNull(selection), quorum);
    if (agreeing.size() >= quorum.getThresholds().majority() && !hasSubmitted) {
      hasSubmitted = true;
      context.host().submitTransaction(new Transaction.SelectBase(agreeing));
    }
  }

  /** Returns null unless this node is selecting a base. */
  public @Nullable SelectionStatus findStatus() {
    if (offers == null) {
      return null;
    }
    OfferValidator validator = offers.validator;
    return new SelectionStatus(
        signedSelection,
        provenHeight,
        selectedHeaders,
        selectedHeaders.stream()
            .filter(header -> header.height() > provenHeight)
            .flatMap(header -> validator.listWithdrawals(header).stream())
            .toList(),
        validator.listRejectedLinks(),
        Stream.concat(awaitedNodes.stream(), uncomparedNodes.stream()).distinct().toList(),
        hasFork);
  }

  /** Returns what this node holds, whether or not it is selecting. */
  public PeerMessage.Offered createOffer() {
    return new PeerMessage.Offered(
        log.getLedgerId(),
        context.chain().getHeight(),
        HeldUpdates.readHeldUpdate(context, log.getLedgerId(), findStatus()),
        offers == null ? null : offers.findHighestLock());
  }
}
