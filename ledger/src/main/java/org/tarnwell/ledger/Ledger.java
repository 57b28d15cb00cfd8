package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.Workers;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.ChannelCursor;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.FeedState;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.RepairStep;
import org.tarnwell.protocol.update.RunningTotals;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.WalletState;

/** The state machine of one ledger (docs/ledger.md). Not thread-safe. */
public final class Ledger {
  /** Exceeds the updates by which a head can be ahead of its newest certificate. */
  private static final int KEPT_TOTALS_PROOFS = 2 * Limits.MAX_UNCERTIFIED_UPDATES + 1;

  /** Bounds the undo log of a replica that executes committed updates before their certificate. */
  private static final int MAX_UNDO_UPDATES = 4 * Limits.MAX_UNCERTIFIED_UPDATES;

  private final LedgerState state;
  private final NavigableMap<Long, RunningTotals.Proof> totalsProofs = new TreeMap<>();
  private @Nullable Header head;
  private UpdateId headId;

  /** True while the state is not that of the head: during an update, and after an invalid one. */
  private boolean isUpdating;

  private long minUndoHeight = Long.MAX_VALUE;

  Ledger(LedgerState state) {
    this.state = state;
    headId = UpdateId.createOrigin(state.ledgerId);
  }

  public static Ledger createEmpty(int ledgerId) {
    return new Ledger(new LedgerState(ledgerId));
  }

  /**
   * Restores the state after header from untrusted chunks.
   *
   * @throws MalformedException unless the chunks match the header's state root and totals
   */
  public static Ledger restoreLedger(Header header, List<Bytes> chunks) {
    SnapshotReader reader = new SnapshotReader(header);
    chunks.forEach(reader::readChunk);
    return reader.createLedger();
  }

  /** Returns chunks of at most 1 MiB, which are identical on all replicas with this head. */
  public List<Bytes> createSnapshot() {
    SnapshotWriter writer = beginSnapshot();
    List<Bytes> chunks = new ArrayList<>();
    while (writer.hasNextChunk()) {
      chunks.add(writer.createNextChunk());
    }
    return chunks;
  }

  /** As {@link #createSnapshot}, a chunk at a time. Until the last chunk, updates cost more. */
  public SnapshotWriter beginSnapshot() {
    requireStateAtHead();
    return new SnapshotWriter(state);
  }

  /** Lets workers share the hashing of later updates, which changes no result. */
  public void setWorkers(Workers workers) {
    state.workers = workers;
  }

  /**
   * From now on, keeps what {@link #undoUpdates} needs to return to a recent head at or above
   * height, and frees the rest. Before the first call, nothing is kept.
   */
  public void setMinUndoHeight(long height) {
    requireStateAtHead();
    minUndoHeight = height;
    state.undoLog.discardBelow(height);
    if (head != null && head.height() >= height && !state.undoLog.isRecording()) {
      state.addCheckpoint(head);
    }
  }

  /**
   * Returns to the head at height, from a later one or from an unfinished or invalid update, in
   * time proportional to the changes since. No existing {@link SnapshotWriter} may be used again.
   *
   * @return false, with nothing changed, if the undo log does not reach height
   * @throws IllegalStateException if the result does not match the header at height; this ledger is
   *     then unusable
   */
  public boolean undoUpdates(long height) {
    Header header = state.undoLog.revertChanges(height);
    if (header == null) {
      return false;
    }
    isUpdating = true;
    state.wallets.closeCursors();
    state.grants.closeCursors();
    state.wallets.rehashTree(state.workers);
    Hash stateRoot = state.computeRoot();
    if (!stateRoot.equals(header.stateRoot())) {
      throw new IllegalStateException(
          "expected stateRoot=%s at height=%d, actual %s"
              .formatted(header.stateRoot(), height, stateRoot));
    }
    setHead(header, true);
    return true;
  }

  public UpdateId getHeadId() {
    return headId;
  }

  /** Returns null before the first update. */
  public @Nullable Header getHead() {
    return head;
  }

  public long getChainHeight() {
    return state.chainHeight;
  }

  /** Returns the format whose rules would execute the next update, which has body; 0 below 3. */
  public int computeFormat(UpdateBody body) {
    return Math.max(state.upgradeFormat, body.upgradeFormat());
  }

  public Totals getTotals() {
    return state.accounting.getTotals();
  }

  public int getWalletCount() {
    return state.wallets.getWalletCount();
  }

  /** Returns the number of wallets plus the lengths of their histories. */
  public long getEntryCount() {
    return state.wallets.getEntryCount();
  }

  /** Returns the size of the replay window. */
  public int getFingerprintCount() {
    return state.replayWindow.getFingerprintCount();
  }

  /**
   * Starts the next proposal and books the vault events up to its chain height.
   *
   * @param requestedChainHeight the update has {@link #getMinChainHeight} if that is higher
   * @param clockMillis Unix time; the update has the head's time if that is later
   * @param salt a value that only the ledger's participants will learn; null only for format 1
   */
  public UpdateBuilder beginUpdate(
      int epoch,
      long requestedChainHeight,
      long clockMillis,
      @Nullable Hash salt,
      ChainReader chain) {
    requireStateAtHead();
    long chainHeight = Math.max(requestedChainHeight, getMinChainHeight(epoch, chain));
    long timeMillis = Math.max(clockMillis, state.timeMillis);
    String violation = checkSuccessor(epoch, chainHeight, timeMillis, salt, chain);
    if (violation != null) {
      throw new IllegalArgumentException(violation);
    }
    Hash blockHash =
        timeMillis == 0
            ? null
            : Objects.requireNonNull(
                chain.findBlockHash(chainHeight), "hash of the block at chainHeight");
    int upgradeFormat =
        timeMillis > 0 && state.upgradeFormat < LedgerState.NEWEST_FORMAT
            ? LedgerState.NEWEST_FORMAT
            : 0;
    isUpdating = true;
    return new UpdateBuilder(
        this,
        new UpdateStart(epoch, chainHeight, timeMillis, salt, upgradeFormat, blockHash, false),
        epoch == 0 ? null : chain,
        true);
  }

  /**
   * Executes another replica's update. The caller has checked its signatures, its body hash and
   * {@link ChainReader#conflictsWith}. An update with a pruned body must be committed.
   *
   * @throws InvalidUpdateException if the update is invalid; only {@link #undoUpdates} may follow
   */
  public Execution executeUpdate(Update update, ChainReader chain) {
    return applyUpdate(update, chain).finishExecution();
  }

  /** As {@link #executeUpdate}, but leaves the hashes and the check of the header for later. */
  public PendingExecution applyUpdate(Update update, ChainReader chain) {
    return applyUpdate(update, chain, true);
  }

  /**
   * Executes updates that this node has executed before, and passes each to listener. Only the last
   * one's state root is computed, so a wallet that several updates change is hashed once.
   *
   * @throws InvalidUpdateException as {@link #executeUpdate}
   */
  public void replayUpdates(
      Iterator<Update> updates, ChainReader chain, Consumer<Execution> listener) {
    while (updates.hasNext()) {
      Update update = updates.next();
      listener.accept(applyUpdate(update, chain, !updates.hasNext()).finishExecution());
    }
  }

  private PendingExecution applyUpdate(Update update, ChainReader chain, boolean checksStateRoot) {
    requireStateAtHead();
    Header header = update.header();
    String violation =
        checkSuccessor(
            header.epoch(), header.chainHeight(), header.timeMillis(), update.body().salt(), chain);
    if (violation == null) {
      int nonceCount = update.body().nonces().size();
      violation = UpdateBuilder.checkTrailer(header.epoch(), nonceCount, header.handoverEpoch());
    }
    UpdateStart start = UpdateStart.createFromUpdate(update);
    if (violation == null) {
      violation = checkFormat(start);
    }
    if (violation != null) {
      throw new InvalidUpdateException(violation);
    }
    isUpdating = true;
    UpdateBuilder builder =
        new UpdateBuilder(this, start, header.epoch() == 0 ? null : chain, false);
    DeliveryRules.hashDeliveries(state, update.body().entries());
    for (Entry entry : update.body().entries()) {
      Admission admission = builder.addEntry(entry);
      if (admission != Admission.APPLIED) {
        throw new InvalidUpdateException(
            "entry index=" + builder.getEntryCount() + ": expected APPLIED, actual " + admission);
      }
    }
    return builder.closeUpdate(update, checksStateRoot);
  }

  /** Returns what {@link UpdateBuilder#addEntry} would answer at the current chain height. */
  public Admission checkRequest(SignedRequest signed, ChainReader chain) {
    return createRules(chain)
        .checkProposedRequest(signed, ReplayWindow.computeFingerprint(signed.request()));
  }

  private RequestRules createRules(ChainReader chain) {
    LedgerRecord record = Objects.requireNonNull(chain.findLedger(state.ledgerId));
    EpochRecord epoch =
        Objects.requireNonNull(chain.findEpoch(state.ledgerId, record.currentEpoch()));
    return new RequestRules(state, chain, record, epoch);
  }

  /**
   * As {@link #checkRequest}, but APPLIED only if the other requests of one update cannot use up a
   * quota or a channel's backlog before an honest leader adds signed.
   */
  public Admission checkEscalation(SignedRequest signed, ChainReader chain) {
    Admission admission = checkRequest(signed, chain);
    if (admission != Admission.APPLIED) {
      return admission;
    }
    if (state.quotas.isContended(signed) && createRules(chain).findNoticeSlot(signed) == null) {
      return Admission.RATIONED;
    }
    return RequestRules.countCreditsAfter(state, signed.request()) + LedgerLimits.MAX_UPDATE_WEIGHT
            > Limits.MAX_CHANNEL_BACKLOG
        ? Admission.DESTINATION_UNAVAILABLE
        : admission;
  }

  /**
   * Returns whether an update up to untilMillis may have used wallet's id, although an update at
   * nextChainHeight would not find it in the replay window. If not, the id needs no such history.
   *
   * @param clockMillis Unix time
   */
  public boolean mayHaveForgottenId(
      PublicKey wallet, UUID id, long nextChainHeight, long untilMillis, long clockMillis) {
    return state.mayHaveForgottenId(wallet, id, nextChainHeight, untilMillis, clockMillis);
  }

  /** Returns the proof for a recent header of format 4, or null. */
  public RunningTotals.@Nullable Proof findTotalsProof(Header header) {
    RunningTotals.Proof proof = totalsProofs.get(header.height());
    return proof != null && proof.isValidFor(header) ? proof : null;
  }

  /** Returns whether request's destination defers debits, whatever its wallet, signer and id. */
  public boolean isDestinationUnavailable(Request request, ChainReader chain) {
    return RequestRules.isBacklogFull(state, request)
        || RepairRules.awaitsRepair(state, request)
        || !RequestRules.isDestinationServing(state, request, chain);
  }

  /** Returns whether the request's signer may sign its action now. Checks no signature. */
  public boolean isAuthorized(SignedRequest signed) {
    return state.isAuthorized(signed);
  }

  /** See {@link GrantRules#isKeyRefused}. */
  public boolean isGrantKeyRefused(PublicKey wallet, long scope, PublicKey key) {
    return GrantRules.isKeyRefused(state, wallet, scope, key);
  }

  /** Returns whether key is one of the wallet's keys, or a view key of the whole ledger. */
  public boolean canRead(PublicKey wallet, PublicKey key) {
    return state.wallets.getKeys(wallet).canRead(key) || state.feeds.isLedgerViewKey(key);
  }

  /** Returns the liquidity that provider has posted, less what is released or advanced. */
  public long getLiquidity(PublicKey provider) {
    return state.getReleasableLiquidity(provider);
  }

  /** Returns the headroom that the ledger's traffic needs, below which no liquidity is released. */
  public long getRequiredHeadroom(ChainReader chain) {
    LedgerRecord record = Objects.requireNonNull(chain.findLedger(state.ledgerId));
    EpochRecord epoch = Objects.requireNonNull(chain.findEpoch(record.id(), record.currentEpoch()));
    return Math.max(
        RequestRules.getMinimumHeadroom(chain, record, epoch),
        state.accounting.getRequiredHeadroom(0));
  }

  /** Returns the headroom that the ledger has once its net position is settled. */
  public long getTotalLiquidity() {
    return state.accounting.getTotalLiquidity();
  }

  /**
   * Returns the liquidity that is missing for a repeat of the largest recently refused credit that
   * lacks at most maxShortfall, or 0.
   */
  public long getRefusedCreditShortfall(long maxShortfall) {
    long liquidity = Math.max(0, getTotalLiquidity());
    long maxAmount = liquidity + Math.min(maxShortfall, Long.MAX_VALUE - liquidity);
    return Math.max(
        0,
        state.accounting.refusedCredits.getLargestAmount(maxAmount, state.chainHeight) - liquidity);
  }

  /**
   * Returns how many of messages, which start after the inbound cursor, precede the first credit
   * that should wait for headroom at chainHeight. Messages up to overdueSequence never wait. Valid
   * during an update too.
   */
  public int countReadyMessages(
      int source, List<ChannelMessage> messages, long chainHeight, long overdueSequence) {
    return DeliveryRules.countReadyMessages(
        state, source, messages, chainHeight, overdueSequence, state.accounting.getCreditLimit());
  }

  /** As {@link #countReadyMessages}, with the lowest headroom during the newest update. */
  public int countMessagesReadyThroughoutUpdate(
      int source, List<ChannelMessage> messages, long chainHeight, long overdueSequence) {
    return DeliveryRules.countReadyMessages(
        state,
        source,
        messages,
        chainHeight,
        overdueSequence,
        state.accounting.getLowestCreditLimit());
  }

  /**
   * Returns whether the delivery has new messages and, without those up to the inbound cursor,
   * would be applied at the newest chain height and a late enough time. Checks no signature.
   */
  public boolean isDeliverable(Entry.Delivery delivery, ChainReader chain) {
    return EntryChecks.isBounded(delivery, true)
        && DeliveryRules.checkDelivery(state, delivery, chain.getHeight(), chain)
            == Admission.APPLIED;
  }

  /** During an update, the state's head may lack that update's entries. */
  public @Nullable WalletState findWallet(PublicKey key) {
    return state.wallets.findState(key);
  }

  /** Returns the path from the hash of an existing wallet's state to the head's state root. */
  public MerklePath getWalletPath(PublicKey key) {
    requireStateAtHead();
    int index = state.wallets.findIndex(key);
    if (index == WalletTable.ABSENT) {
      throw new IllegalArgumentException("wallet=" + key + " is not open");
    }
    return state.getWalletPath(index);
  }

  public @Nullable FeedState findFeed(PublicKey viewKey) {
    return state.feeds.findState(viewKey);
  }

  /** Returns the path from the hash of an existing feed's state to the head's state root. */
  public MerklePath getFeedPath(PublicKey viewKey) {
    requireStateAtHead();
    return state.getFeedPath(viewKey);
  }

  /** Returns the grants of an existing wallet under the head's state root; null before format 4. */
  public @Nullable GrantProof findGrantProof(PublicKey key) {
    requireStateAtHead();
    return state.hasFormatFourRules() ? state.createGrantProof(state.wallets.findIndex(key)) : null;
  }

  public Hash getInboundHead(int source) {
    return state.channels.getChannel(source).getInboundHead();
  }

  public long getInboundSequence(int source) {
    return state.channels.getChannel(source).getInboundSequence();
  }

  public long getOutboundSequence(int destination) {
    return state.channels.getChannel(destination).getOutboundSequence();
  }

  /** Returns whether the outbox continues an inbound sequence and head of destination. */
  public boolean hasOutboundHead(int destination, long sequence, Hash head) {
    return state.channels.getChannel(destination).hasOutboundHead(sequence, head);
  }

  public long getAcknowledgedSequence(int destination) {
    return state.channels.getChannel(destination).getAcknowledgedSequence();
  }

  public long getMaxChannelBacklog() {
    return state.channels.getChannels().stream().mapToInt(Channel::getBacklog).max().orElse(0);
  }

  /** Returns the unacknowledged messages from afterSequence + 1 to throughSequence. */
  public List<ChannelMessage> listOutbound(
      int destination, long afterSequence, long throughSequence) {
    return state.channels.getChannel(destination).listOutbound(afterSequence, throughSequence);
  }

  /** Returns the sources for which the operator should add {@link Entry.Acknowledge} now. */
  public List<Integer> listDueAcknowledgements(int limit) {
    return AcknowledgementPolicy.listDuePeers(state, limit);
  }

  /** Returns the sources whose debits would soon wait for an {@link Entry.Acknowledge}. */
  public List<Integer> listUrgentAcknowledgements() {
    return AcknowledgementPolicy.listUrgentPeers(state);
  }

  /** Returns the ledgers whose channels process no message, in ascending order. */
  public List<Integer> listHeldPeers() {
    return listPeers(hold -> !hold.isReleased());
  }

  /** Returns the held peers, and those that have yet to deliver their pending credits again. */
  public List<Integer> listRepairingPeers() {
    return listPeers(_ -> true);
  }

  /** Returns the repairing peers that are not waived. Their payments have no proof of an expiry. */
  public List<Integer> listAwaitedPeers() {
    return listPeers(hold -> hold.isAwaited(state.chainHeight));
  }

  private List<Integer> listPeers(Predicate<HeldChannels.Hold> isListed) {
    return state.heldChannels.listHolds().stream()
        .filter(isListed)
        .map(HeldChannels.Hold::peer)
        .toList();
  }

  /** Returns whether the repair has a cursor of an epoch that is live at the newest block. */
  public boolean hasLiveCursor(int peer, ChainReader chain) {
    HeldChannels.Hold hold = state.heldChannels.findHold(peer);
    return hold != null
        && (hold.isReleased() || hold.findTarget() != null)
        && RepairRules.hasLiveCursor(state, hold, chain.getHeight(), chain);
  }

  public boolean isChannelHeld(int peer) {
    return state.heldChannels.isHeld(peer);
  }

  /** Returns the lowest chain height that the cursor of a held peer may state. */
  public long getHeldAt(int peer) {
    return state.heldChannels.getHold(peer).heldAt();
  }

  /** Returns null unless the channel is held and a cursor has shown that messages were lost. */
  public @Nullable RepairTarget findRepairTarget(int peer) {
    HeldChannels.Hold hold = state.heldChannels.findHold(peer);
    return hold == null ? null : hold.findTarget();
  }

  /** Returns what a member of epoch signs for peer, once an update at chainHeight is certified. */
  public ChannelCursor getCursor(int peer, int epoch, long chainHeight) {
    Channel channel = state.channels.getChannel(peer);
    return new ChannelCursor(
        state.ledgerId,
        epoch,
        peer,
        chainHeight,
        channel.getInboundSequence(),
        channel.getInboundHead(),
        channel.getAcknowledgedSequence(),
        channel.getAcknowledgedHead(),
        channel.getLastCreditSequence(chainHeight));
  }

  /** Returns what {@link UpdateBuilder#addEntry} would answer at the newest chain height. */
  public Admission checkRepair(Entry.ChannelRepair repair, ChainReader chain) {
    return RepairRules.checkRepair(state, repair, chain.getHeight(), chain);
  }

  /** Returns whether step's cursor leads to a void update, at any age. Checks no signature. */
  public boolean hasVoidHead(RepairStep.Cursor step, ChainReader chain) {
    HeldChannels.Hold hold = state.heldChannels.findHold(step.cursor().ledger());
    return hold != null && RepairRules.hasVoidHead(hold, step, chain);
  }

  /**
   * Returns null unless the channel has a {@link #findRepairTarget}. The plan keeps the lists of
   * untrusted messages and reads them by index. Each may begin earlier or end later than needed.
   */
  public @Nullable RepairPlan createRepairPlan(
      int peer, List<ChannelMessage> sent, List<ChannelMessage> received) {
    return RepairPlan.createPlan(state, peer, sent, received);
  }

  /** Returns the next step of plan if it would apply now, or null. */
  public Entry.@Nullable ChannelRepair findRepairStep(RepairPlan plan, ChainReader chain) {
    Entry.ChannelRepair repair = plan.createNextStep(state);
    return repair != null && checkRepair(repair, chain) == Admission.APPLIED ? repair : null;
  }

  /** Returns the part of the reserves that the vault has paid out for void withdrawals. */
  public long getDeficit() {
    return state.advances.getDeficit();
  }

  /** Returns what wallet still owes of the advances for its repeated debits and withdrawals. */
  public long getOwedAmount(PublicKey wallet) {
    return state.advances.getOwedAmount(wallet);
  }

  /**
   * Returns the chain height that the next update needs in epoch because of a declared base, or 0.
   * Below it, a leader could reuse a sequence number before the channels are held.
   */
  public long getMinChainHeight(int epoch, ChainReader chain) {
    EpochRecord record = epoch > headId.epoch() ? chain.findEpoch(state.ledgerId, epoch) : null;
    return record != null
            && record.registeredAt() > state.chainHeight
            && chain
                .listVaultEvents(state.ledgerId, state.chainHeight, record.registeredAt())
                .stream()
                .anyMatch(event -> event.kind() == VaultEvent.Kind.BASE_DECLARED)
        ? record.registeredAt()
        : 0;
  }

  UpdateBuilder beginGenesisUpdate() {
    return new UpdateBuilder(this, UpdateStart.GENESIS, null, true);
  }

  LedgerState getState() {
    return state;
  }

  /** hasComputedRoot is whether the state is unchanged since its root was computed. */
  void setHead(Header header, boolean hasComputedRoot) {
    if (hasComputedRoot && state.hasFormatFourRules()) {
      totalsProofs.put(header.height(), state.createTotalsProof());
      totalsProofs.headMap(header.height() - KEPT_TOTALS_PROOFS).clear();
    }
    head = header;
    headId = header.computeId();
    isUpdating = false;
    // The genesis is never undone, and each of its updates opens thousands of wallets.
    state.undoLog.discardBelow(header.height() - (header.epoch() == 0 ? 0 : MAX_UNDO_UPDATES));
    if (header.height() >= minUndoHeight) {
      state.addCheckpoint(header);
    }
  }

  /** Returns why the format of an update cannot follow that of the head, or null. */
  private @Nullable String checkFormat(UpdateStart start) {
    int upgradeFormat = start.upgradeFormat();
    if (upgradeFormat != 0
        && (start.timeMillis() == 0
            || upgradeFormat <= Math.max(2, state.upgradeFormat)
            || upgradeFormat > LedgerState.NEWEST_FORMAT)) {
      return "upgradeFormat=" + upgradeFormat + " cannot follow the head";
    }
    boolean isFormatFour = Math.max(upgradeFormat, state.upgradeFormat) >= 4;
    if (isFormatFour != (start.blockHash() != null)) {
      return "blockHash must be present exactly in format 4";
    }
    return start.isPruned() && !isFormatFour ? "only a body of format 4 can be pruned" : null;
  }

  /** Returns why no update with these values can follow the head, or null. */
  private @Nullable String checkSuccessor(
      int epoch, long chainHeight, long timeMillis, @Nullable Hash salt, ChainReader chain) {
    int minEpoch = headId.epoch() + (head != null && head.handoverEpoch() != 0 ? 1 : 0);
    if (epoch < minEpoch) {
      return "epoch=" + epoch + " must be at least " + minEpoch;
    }
    if (chainHeight < state.chainHeight) {
      return "chainHeight=" + chainHeight + " must be at least " + state.chainHeight;
    }
    if (timeMillis < state.timeMillis) {
      return "timeMillis=" + timeMillis + " must be at least " + state.timeMillis;
    }
    if ((timeMillis == 0) != (salt == null)) {
      return "timeMillis=" + timeMillis + " must be 0 exactly if the body has no salt";
    }
    if (epoch == 0) {
      return chainHeight == 0 && timeMillis == 0
          ? null
          : "chainHeight="
              + chainHeight
              + " and timeMillis="
              + timeMillis
              + " must be 0 in epoch 0";
    }
    // A caller whose chain is behind must wait; that is no evidence against the update.
    if (chainHeight > chain.getHeight() || chain.findEpoch(state.ledgerId, epoch) == null) {
      throw new IllegalStateException(
          "chain at height=%d lacks chainHeight=%d or epoch=%d of ledger=%d"
              .formatted(chain.getHeight(), chainHeight, epoch, state.ledgerId));
    }
    long minChainHeight = getMinChainHeight(epoch, chain);
    return chainHeight < minChainHeight
        ? "chainHeight="
            + chainHeight
            + " precedes a declared base, expected at least "
            + minChainHeight
        : null;
  }

  private void requireStateAtHead() {
    if (isUpdating) {
      throw new IllegalStateException(
          "ledger=" + state.ledgerId + " has an unfinished or invalid update");
    }
  }
}
