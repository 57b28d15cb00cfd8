package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.Workers;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.EncodedBody;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.update.RepairStep;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.WalletKeys;
import org.tarnwell.protocol.wallet.WalletState;

/**
 * Executes the entries of one update, changing its ledger as they are added. The caller checks
 * their signatures first, and must call {@link #finishUpdate}: an update cannot be abandoned.
 */
public final class UpdateBuilder {
  private final Ledger ledger;
  private final LedgerState state;
  private final UpdateStart start;
  private final boolean isProposal;
  private final boolean scansChannels;

  private final ResultLog log;

  /** Null in epoch 0, which has no operator and reads no chain. */
  private final @Nullable UpdateContext context;

  private final List<Entry> entries = new ArrayList<>();
  private long entryBytes;
  private int messageCount;
  private int rowCount;
  private boolean isFinished;

  /**
   * @param chain null in epoch 0
   * @param isProposal whether the operator's admission policy applies beside the validity rules
   */
  UpdateBuilder(Ledger ledger, UpdateStart start, @Nullable ChainReader chain, boolean isProposal) {
    this.ledger = ledger;
    this.start = start;
    this.isProposal = isProposal;
    state = ledger.getState();
    if (start.upgradeFormat() != 0) {
      upgradeState();
    }
    if (state.hasFormatFourRules() && start.chainHeight() > state.chainHeight) {
      state.idHorizon.advanceChainHeight(state.chainHeight, state.timeMillis, start.chainHeight());
    }
    state.timeMillis = start.timeMillis();
    state.grants.removeExpired(state.timeMillis);
    state.replayWindow.removeExpired(start.chainHeight());
    log = new ResultLog(state, start.salt());
    int epoch = start.epoch();
    long chainHeight = start.chainHeight();
    scansChannels = chainHeight > state.chainHeight || epoch != ledger.getHeadId().epoch();
    if (chain == null) {
      context = null;
    } else {
      EpochRecord record = Objects.requireNonNull(chain.findEpoch(state.ledgerId, epoch));
      context = new UpdateContext(state, log, chain, record);
      if (chainHeight > state.chainHeight) {
        context.advanceChainHeight(chainHeight, ledger.getHeadId());
      }
    }
    if (!state.retainsExpiredRequests()) {
      state.paidRequests.removeExpired(state.timeMillis);
    }
  }

  private void upgradeState() {
    if (!state.hasFormatThreeRules()) {
      for (int index = 0; index < state.wallets.getWalletCount(); index++) {
        state.wallets.saltIfUntouched(index, Objects.requireNonNull(start.salt()));
      }
    }
    boolean hadFormatFourRules = state.hasFormatFourRules();
    state.upgradeFormat = start.upgradeFormat();
    if (!hadFormatFourRules && state.hasFormatFourRules() && ledger.getHeadId().epoch() > 0) {
      state.idHorizon.setTimes(new IdHorizon.Times(start.timeMillis(), 0, List.of()));
    }
  }

  /** Executes the entry. Any answer but APPLIED means that nothing changed. */
  public Admission addEntry(Entry entry) {
    requireUnfinished();
    long bytes = EntryChecks.estimateBytes(entry);
    int messages = EntryChecks.countMessages(entry);
    int rows = EntryChecks.countRows(entry);
    if (entries.size() == Limits.MAX_UPDATE_ENTRIES
        || rowCount + rows > Limits.MAX_UPDATE_ROWS
        || entryBytes + bytes > LedgerLimits.getMaxEntryBytes(state.hasFormatFourRules())
        || messages
            > LedgerLimits.getMaxUpdateMessages(state.hasFormatFourRules()) - messageCount) {
      return EntryChecks.fitsEmptyUpdate(entry) ? Admission.UPDATE_FULL : Admission.INVALID;
    }
    Admission admission = context == null ? applyGenesisEntry(entry) : applyEntry(context, entry);
    if (admission == Admission.APPLIED) {
      entries.add(entry);
      entryBytes += bytes;
      messageCount += messages;
      rowCount += rows;
    }
    return admission;
  }

  /**
   * Returns how many of delivery's first messages fit into this update, with the others as hashes.
   */
  public int countFittingMessages(Entry.Delivery delivery) {
    int count = entries.size() == Limits.MAX_UPDATE_ENTRIES ? 0 : delivery.messages().size();
    long bytes = entryBytes + EntryChecks.estimateBytes(delivery);
    while (count > 0
        && (bytes > LedgerLimits.MAX_ENTRY_BYTES
            || count > LedgerLimits.MAX_UPDATE_MESSAGES - messageCount)) {
      count--;
      bytes -= EntryChecks.estimateBytes(delivery.messages().get(count)) - Hash.LENGTH;
    }
    return count;
  }

  /** Adds the next steps of plan that apply, up to one part of its messages, and counts them. */
  public int addRepairSteps(RepairPlan plan) {
    int stepCount = 0;
    Entry.ChannelRepair repair = plan.createNextStep(state);
    while (repair != null && addEntry(repair) == Admission.APPLIED) {
      stepCount++;
      repair = repair.step() instanceof RepairStep.Messages ? null : plan.createNextStep(state);
    }
    return stepCount;
  }

  public int getEntryCount() {
    return entries.size();
  }

  /** Completes the update, which becomes the ledger's head. */
  public Execution finishUpdate(List<ReadNonce> nonces, int handoverEpoch) {
    return closeUpdate(nonces, handoverEpoch).finishExecution();
  }

  /** Completes the update but for its hashes. */
  public PendingExecution closeUpdate(List<ReadNonce> nonces, int handoverEpoch) {
    String violation = checkTrailer(start.epoch(), nonces.size(), handoverEpoch);
    if (violation != null) {
      throw new IllegalArgumentException(violation);
    }
    UpdateBody body =
        new UpdateBody(
            List.copyOf(entries),
            List.copyOf(nonces),
            start.salt(),
            start.upgradeFormat(),
            start.blockHash(),
            null);
    applyTrailer();
    return new PendingExecution(
        ledger, () -> hashUpdate(body, null, handoverEpoch, null, null), null, true);
  }

  /** Completes another replica's update but for its hashes. */
  PendingExecution closeUpdate(Update update, boolean checksStateRoot) {
    applyTrailer();
    Header header = update.header();
    return new PendingExecution(
        ledger,
        () ->
            hashUpdate(
                update.body(),
                header.bodyHash(),
                header.handoverEpoch(),
                checksStateRoot ? null : header.stateRoot(),
                start.isPruned() ? header.readsRoot() : null),
        header,
        checksStateRoot);
  }

  private void applyTrailer() {
    requireUnfinished();
    isFinished = true;
    if (context != null) {
      context.closeUpdate(scansChannels);
    }
  }

  /** Returns why the arguments of {@link #finishUpdate} are invalid, or null. */
  static @Nullable String checkTrailer(int epoch, int nonceCount, int handoverEpoch) {
    int maxNonceCount = epoch == 0 ? 0 : Limits.MAX_UPDATE_ENTRIES;
    if (nonceCount > maxNonceCount) {
      return "nonceCount=" + nonceCount + " exceeds " + maxNonceCount;
    }
    if (handoverEpoch != 0 && (epoch == 0 || handoverEpoch <= epoch)) {
      return "handoverEpoch=" + handoverEpoch + " cannot follow epoch=" + epoch;
    }
    return null;
  }

  /** Computes each of the body hash, the state root and the reads root unless it is given. */
  private Execution hashUpdate(
      UpdateBody body,
      @Nullable Hash knownBodyHash,
      int handoverEpoch,
      @Nullable Hash knownStateRoot,
      @Nullable Hash knownReadsRoot) {
    Workers workers = state.workers;
    List<Channel> channels = context == null ? List.of() : context.listProvenChannels();
    EncodedBody encoded = hashChains(knownBodyHash == null ? body : null, channels, workers);
    state.feeds.appendSegments(log);
    for (Channel channel : channels) {
      log.appendResult(
          new Result.ChannelHead(
              channel.peer, channel.getOutboundSequence(), channel.getOutboundHead()));
    }
    MerkleTree resultsTree = log.createTree(workers);
    List<ReadNonce> nonces = body.nonces();
    MerkleTree readsTree =
        new MerkleTree(nonces.size(), index -> Hashing.hashRecord(nonces.get(index)), workers);
    if (knownStateRoot == null) {
      state.wallets.rehashTree(workers);
    }
    UpdateId parent = ledger.getHeadId();
    Header header =
        new Header(
            state.ledgerId,
            start.epoch(),
            parent.height() + 1,
            parent.hash(),
            state.chainHeight,
            encoded == null ? Objects.requireNonNull(knownBodyHash) : encoded.getHash(),
            resultsTree.getRoot(),
            knownStateRoot == null ? state.computeRoot() : knownStateRoot,
            knownReadsRoot == null ? readsTree.getRoot() : knownReadsRoot,
            state.accounting.getTotals(),
            handoverEpoch,
            state.timeMillis);
    return new Execution(
        header,
        header.computeId(),
        body,
        log.getResults(),
        log.getRedactedResults(),
        resultsTree,
        readsTree,
        encoded == null ? null : encoded.getPrunedEncoding());
  }

  /**
   * Extends the hash chains of the wallets, of channels and of the replay window, and encodes body
   * unless it is null. Each of these is sequential, but independent of the others.
   */
  private @Nullable EncodedBody hashChains(
      @Nullable UpdateBody body, List<Channel> channels, Workers workers) {
    int partCount = workers.countParts(log.getResultCount());
    @Nullable EncodedBody[] encoded = {null};
    List<Runnable> tasks = new ArrayList<>();
    if (body != null) {
      tasks.add(() -> encoded[0] = body.encodeBody());
    }
    tasks.add(state.replayWindow::computeDigest);
    for (int index = 0; index < partCount; index++) {
      int part = index;
      tasks.add(() -> log.linkEntries(part, partCount));
      tasks.add(
          () -> {
            for (int position = part; position < channels.size(); position += partCount) {
              channels.get(position).hashOutbox();
            }
          });
    }
    (partCount == 1 ? Workers.INLINE : workers)
        .runTasks(tasks.size(), index -> tasks.get(index).run());
    return encoded[0];
  }

  private Admission applyEntry(UpdateContext context, Entry entry) {
    Admission admission =
        switch (entry) {
          case Entry.Submission submission -> applyRequest(context, submission.request());
          case Entry.Delivery delivery -> applyDelivery(context, delivery);
          case Entry.PrunedDelivery delivery -> applyPrunedDelivery(context, delivery);
          case Entry.Acknowledge acknowledge -> applyAcknowledge(context, acknowledge.source());
          case Entry.ChannelRepair repair -> applyRepair(context, repair);
          case Entry.Allocation _ -> Admission.INVALID;
        };
    if (admission == Admission.APPLIED) {
      context.advances.collectRepayments();
    }
    return admission;
  }

  private Admission applyRepair(UpdateContext context, Entry.ChannelRepair repair) {
    Admission admission = RepairRules.checkRepair(state, repair, state.chainHeight, context.chain);
    if (admission == Admission.APPLIED) {
      new RepairExecutor(context).executeRepair(repair);
    }
    return admission;
  }

  private Admission applyRequest(UpdateContext context, SignedRequest request) {
    if (!state.hasFormatFourRules() && needsFormatFour(request.request())) {
      return Admission.INVALID;
    }
    UUID fingerprint = ReplayWindow.computeFingerprint(request.request());
    Admission admission =
        isProposal
            ? context.rules.checkProposedRequest(request, fingerprint)
            : context.rules.checkRequest(request, fingerprint);
    if (admission == Admission.APPLIED) {
      new RequestExecutor(context).executeRequest(request, fingerprint);
    }
    return admission;
  }

  private static boolean needsFormatFour(Request request) {
    return request.grant() != null
        || request.nonce() != null
        || request.action() instanceof Action.MultiTransfer
        || request.action() instanceof Action.GrantChange;
  }

  private Admission applyDelivery(UpdateContext context, Entry.Delivery delivery) {
    Admission admission =
        DeliveryRules.checkDelivery(state, delivery, state.chainHeight, context.chain);
    if (admission != Admission.APPLIED) {
      return admission;
    }
    long cursor = state.channels.getChannel(delivery.getSource()).getInboundSequence();
    if (delivery.messages().getFirst().sequence() != cursor + 1
        || !(state.isFormatOne() || EntryChecks.isBounded(delivery, state.hasFormatFourRules()))) {
      return Admission.INVALID;
    }
    if (delivery.getTimeMillis() > state.timeMillis
        || DeliveryRules.awaitsRepair(state, delivery)) {
      return Admission.DEFERRED;
    }
    new DeliveryExecutor(context).executeDelivery(delivery);
    return Admission.APPLIED;
  }

  private Admission applyPrunedDelivery(UpdateContext context, Entry.PrunedDelivery delivery) {
    if (!start.isPruned() || !DeliveryRules.continuesChannel(state, delivery)) {
      return Admission.INVALID;
    }
    new DeliveryExecutor(context).executeMessages(delivery.source(), delivery.messages(), null);
    return Admission.APPLIED;
  }

  private Admission applyAcknowledge(UpdateContext context, int source) {
    if (!AcknowledgementPolicy.canAcknowledge(state, state.channels.getChannel(source))) {
      return Admission.DUPLICATE;
    }
    context.sendMessage(source, new ChannelMessage.Acknowledgement());
    return Admission.APPLIED;
  }

  private Admission applyGenesisEntry(Entry entry) {
    if (!(entry instanceof Entry.Allocation allocation)
        || state.wallets.getWalletCount() + allocation.wallets().size()
            > LedgerLimits.MAX_WALLETS) {
      return Admission.INVALID;
    }
    Set<PublicKey> keys = new HashSet<>();
    long total = 0;
    for (Entry.OpeningBalance wallet : allocation.wallets()) {
      total += wallet.balance();
      if (wallet.balance() < 0
          || total < 0
          || !state.accounting.canDeposit(total)
          || !keys.add(wallet.key())
          || wallet.key().equals(allocation.recoveryKey())
          || state.wallets.findIndex(wallet.key()) != WalletTable.ABSENT) {
        return Admission.INVALID;
      }
    }
    for (Entry.OpeningBalance wallet : allocation.wallets()) {
      int index =
          state.wallets.appendWallet(new WalletState(wallet.key(), wallet.balance(), 0, Hash.ZERO));
      if (allocation.recoveryKey() != null) {
        state.wallets.setKeys(
            index, new WalletKeys(wallet.key(), allocation.recoveryKey(), List.of()));
      }
      if (allocation.salt() != null) {
        state.wallets.saltIfUntouched(index, allocation.salt());
      }
    }
    state.accounting.bookDeposit(total);
    return Admission.APPLIED;
  }

  private void requireUnfinished() {
    if (isFinished) {
      throw new IllegalStateException("the update is already finished");
    }
  }
}
