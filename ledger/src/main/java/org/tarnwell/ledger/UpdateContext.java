package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.FeeSchedule;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.chain.VoidHead;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.RequestTerms;
import org.tarnwell.protocol.wallet.WalletKeys;

/**
 * What the executors of one update outside epoch 0 share, and its implicit first and last steps.
 */
final class UpdateContext {
  final LedgerState state;
  final ResultLog log;
  final ChainReader chain;

  final FeeSchedule fees;

  final RequestRules rules;
  final AdvanceExecutor advances;
  private final int operatorId;
  private final int operatorIndex;

  private final long openingBalances;
  private final BitSet appendedChannels = new BitSet(0);
  private long earnedFees;

  UpdateContext(LedgerState state, ResultLog log, ChainReader chain, EpochRecord epoch) {
    this.state = state;
    this.log = log;
    this.chain = chain;
    LedgerRecord ledger = Objects.requireNonNull(chain.findLedger(state.ledgerId), "ledger record");
    fees = ledger.getFees();
    operatorId = epoch.operator();
    operatorIndex = state.wallets.openIfAbsent(epoch.getAccountKey());
    // The operator's wallet before a separate account key keeps its keys until the new one adds
    // any.
    Feeds.LedgerViewKeys viewKeys = state.feeds.findLedgerViewKeys();
    if (viewKeys != null
        && !(state.hasFormatFiveRules() && viewKeys.operator().equals(epoch.operatorKey()))) {
      revokeFormerLedgerViewKeys(epoch.getAccountKey());
    }
    rules = new RequestRules(state, chain, ledger, epoch);
    advances = new AdvanceExecutor(state, log);
    openingBalances = state.accounting.getTotals().balances();
    state.accounting.beginUpdate();
  }

  /**
   * Each key gets an entry, so that its follower learns that the feed no longer has every wallet.
   */
  void revokeFormerLedgerViewKeys(PublicKey operator) {
    Feeds.LedgerViewKeys former = state.feeds.findLedgerViewKeys();
    if (former == null || former.operator().equals(operator)) {
      return;
    }
    int walletIndex = state.wallets.findIndex(former.operator());
    for (PublicKey key : former.keys()) {
      UUID id = Hashing.computeFingerprint(Objects.requireNonNull(state.feeds.findState(key)));
      Address keyAddress = new Address(state.ledgerId, key);
      log.postEntry(walletIndex, EntryType.VIEW_KEY_REMOVED, 0, 0, id, keyAddress, 0, "");
      WalletKeys keys =
          RequestExecutor.setViewKey(state.wallets.getKeys(former.operator()), key, false);
      state.wallets.setKeys(walletIndex, keys);
      state.feeds.retainLedgerViewKeys(former.operator(), keys.viewKeys());
    }
  }

  void advanceChainHeight(long chainHeight, UpdateId parent) {
    long previousHeight = state.chainHeight;
    state.chainHeight = chainHeight;
    state.quotas.advanceBlocks(chainHeight - previousHeight);
    state.accounting.decayPeak(chainHeight - previousHeight);
    for (VaultEvent event : chain.listVaultEvents(state.ledgerId, previousHeight, chainHeight)) {
      bookEvent(event, parent);
      advances.collectRepayments();
    }
  }

  /** Returns the fee of a new debit. A refund or acknowledgement has that of its debit's height. */
  long getFee() {
    return fees.getFeeAt(state.chainHeight);
  }

  void earnFee(long fee) {
    earnedFees += fee;
  }

  /** Marks a payment request as paid by the preceding CREDIT. */
  void recordRequestPayment(RequestTerms terms, Result.RequestPayment payment) {
    long hour = PaidRequests.computeHour(terms.expires());
    // Only a repeated credit can pay a request of a past hour.
    if (state.retainsExpiredRequests()
        || hour >= PaidRequests.computeHour(state.timeMillis / 1000)) {
      state.paidRequests.addRow(
          hour, new PaidRequests.Row(payment.requestId(), payment.payer().ledger()));
    }
    log.appendResult(payment);
  }

  /** Queues a message and returns its sequence number. */
  long sendMessage(int peer, ChannelMessage.Payload payload) {
    Channel channel = state.channels.editChannel(peer);
    channel.sendMessage(payload);
    appendedChannels.set(channel.index);
    return channel.getOutboundSequence();
  }

  /**
   * Pays the fees, selects the channel heads to prove and closes the accounting.
   *
   * @param scansChannels true once per block and epoch; other updates touch only their own channels
   */
  void closeUpdate(boolean scansChannels) {
    if (earnedFees > 0) {
      log.postEntry(operatorIndex, EntryType.FEE, earnedFees, 0, ResultLog.NO_ID, null, 0, "");
      if (state.hasFormatFourRules()) {
        state.addEarnings(operatorId, earnedFees);
      }
      advances.collectRepayments();
    }
    if (scansChannels) {
      state.channels.getChannels().forEach(this::scanChannel);
    }
    state.accounting.closeUpdate();
    if (!state.isFormatOne()) {
      state.accounting.raisePeak(state.accounting.getTotals().netPosition());
    }
    long bookedChange = state.accounting.getTotals().balances() - openingBalances;
    if (log.getBalanceChange() != bookedChange) {
      throw new IllegalStateException(
          "expected wallets to change by " + bookedChange + ", actual " + log.getBalanceChange());
    }
  }

  /** Returns the channels that get a ChannelHead result, in the order of those results. */
  List<Channel> listProvenChannels() {
    List<Channel> channels = new ArrayList<>(appendedChannels.cardinality());
    for (int index = appendedChannels.nextSetBit(0);
        index >= 0;
        index = appendedChannels.nextSetBit(index + 1)) {
      channels.add(state.channels.getChannels().get(index));
    }
    return channels;
  }

  private void scanChannel(Channel channel) {
    if (AcknowledgementPolicy.canAcknowledge(state, channel)
        && state.chainHeight - channel.getOwedSince() >= AcknowledgementPolicy.BACKSTOP_BLOCKS) {
      sendMessage(channel.peer, new ChannelMessage.Acknowledgement());
    }
    proveBacklog(channel);
  }

  /** Gives channel a ChannelHead result in this update, unless it is empty or held. */
  void proveBacklog(Channel channel) {
    if (channel.getBacklog() > 0 && !state.heldChannels.isHeld(channel.peer)) {
      appendedChannels.set(channel.index);
    }
  }

  private void bookEvent(VaultEvent event, UpdateId parent) {
    switch (event.kind()) {
      case DEPOSIT -> {
        int walletIndex = state.wallets.openIfAbsent(Objects.requireNonNull(event.wallet()));
        state.accounting.bookDeposit(event.amount());
        Address depositor = new Address(state.ledgerId, getAccount(event));
        UUID id = event.orderId() == null ? ResultLog.NO_ID : event.orderId();
        log.postEntry(walletIndex, EntryType.DEPOSIT, event.amount(), 0, id, depositor, 0, "");
      }
      case ADD_LIQUIDITY -> state.accounting.bookLiquidity(getAccount(event), event.amount());
      case FORFEIT_LIQUIDITY -> state.accounting.setDebt(getAccount(event), 0);
      case DRAW -> state.accounting.bookDraw(event.amount());
      case BASE_DECLARED ->
          holdChannels(parent, state.hasFormatFiveRules() && event.hasSurvivors());
      case VOID_WITHDRAWAL -> advances.repeatWithdrawal(event, getGuarantor(parent));
      case REPAIR_APPROVED -> {
        VoidHead voidHead = Objects.requireNonNull(event.voidHead());
        if (state.hasFormatFiveRules() && voidHead.isWaiver()) {
          state.heldChannels.waiveRepair(voidHead.peer());
        } else {
          state.heldChannels.approveHead(voidHead.peer(), voidHead.head());
        }
      }
    }
  }

  /** Holds the unused channels too, since a void update may have been the first to use one. */
  private void holdChannels(UpdateId base, boolean hasSurvivors) {
    PublicKey guarantor = getGuarantor(base);
    for (LedgerRecord peer = chain.findLedger(0);
        peer != null && peer.createdAt() <= state.chainHeight;
        peer = chain.findLedger(peer.id() + 1)) {
      if (peer.id() != state.ledgerId) {
        state.heldChannels.holdChannel(peer.id(), state.chainHeight, base, guarantor, hasSurvivors);
      }
    }
  }

  /** Returns the account of the operator whose epoch lost the updates after base. */
  private PublicKey getGuarantor(UpdateId base) {
    return Objects.requireNonNull(chain.findEpoch(state.ledgerId, Math.max(1, base.epoch())))
        .getAccountKey();
  }

  private static PublicKey getAccount(VaultEvent event) {
    return Objects.requireNonNull(event.account(), "account of a vault event");
  }
}
