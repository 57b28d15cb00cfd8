package org.tarnwell.settlement;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.CapacityStatus;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.BaseDeclaration;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.CapacityChange;
import org.tarnwell.protocol.chain.CapacitySettings;
import org.tarnwell.protocol.chain.ChainRecords;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.FeeChange;
import org.tarnwell.protocol.chain.LossDeclaration;
import org.tarnwell.protocol.chain.NetworkParameters;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.RepairApproval;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.SignedSelection;
import org.tarnwell.protocol.chain.StakeRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VoidHead;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.QuorumChecks;
import org.tarnwell.protocol.wallet.Address;

/** The settlement chain's state machine (docs/chain.md). Deterministic, and not thread-safe. */
public final class Chain {
  private final ChainState state;
  private final Signer chainSigner;
  private final Verifier verifier;
  private final TransactionExecutor executor;
  private final Mempool mempool;

  /** Whether a restart may have dropped timely transactions that nodes have yet to resubmit. */
  private boolean isMempoolLost;

  private @Nullable NetworkParameters configuredParameters;

  private Chain(ChainState state, Signer chainSigner, Verifier verifier) {
    ChainState.Parameters parameters = state.parameters;
    if (!parameters.networkId().equals(chainSigner.getNetworkId())
        || !parameters.networkId().equals(verifier.getNetworkId())
        || !parameters.chainKey().equals(chainSigner.getPublicKey())) {
      throw new IllegalArgumentException(
          "chainSigner and verifier must match networkId="
              + parameters.networkId()
              + " and chainKey="
              + parameters.chainKey());
    }
    this.state = state;
    this.chainSigner = chainSigner;
    this.verifier = verifier;
    this.executor = new TransactionExecutor(state, chainSigner, verifier);
    this.mempool = new Mempool(state, executor);
  }

  /** As the overload with an archive, which it keeps in memory. */
  public static Chain createChain(Genesis genesis, Signer chainSigner, Verifier verifier) {
    return createChain(genesis, ChainArchive.createInMemory(), chainSigner, verifier);
  }

  /** Returns a chain at height 0; throws IllegalArgumentException if genesis is invalid. */
  public static Chain createChain(
      Genesis genesis, ChainArchive emptyArchive, Signer chainSigner, Verifier verifier) {
    Chain chain =
        new Chain(
            GenesisLoader.createState(genesis, chainSigner, emptyArchive), chainSigner, verifier);
    chain.configureParameters(genesis.getEffectiveParameters());
    chain.setFeeNoticeBlocks(FeeChange.computeNoticeBlocks(genesis.blockIntervalMs()));
    return chain;
  }

  /** As the overload with an archive, for a chain that has archived nothing. */
  public static Chain restoreChain(byte[] snapshot, Signer chainSigner, Verifier verifier) {
    return restoreChain(snapshot, ChainArchive.createInMemory(), chainSigner, verifier);
  }

  /** Returns the chain that {@link #createSnapshot} saved beside archive, with an empty mempool. */
  public static Chain restoreChain(
      byte[] snapshot, ChainArchive archive, Signer chainSigner, Verifier verifier) {
    Chain chain =
        new Chain(
            ChainState.restoreState(
                Encoding.decodeValue(ChainState.Snapshot.class, snapshot), archive),
            chainSigner,
            verifier);
    chain.isMempoolLost = true;
    return chain;
  }

  /**
   * Sets the delay of a fee's increase. It follows from the genesis and released snapshots lack it,
   * so a restored chain needs this call before its next block.
   */
  public void setFeeNoticeBlocks(long blockCount) {
    state.feeNoticeBlocks = blockCount;
  }

  /** Makes the next block publish parameters, if they differ from the published ones. */
  public void configureParameters(NetworkParameters parameters) {
    configuredParameters = parameters;
  }

  /**
   * Moves applied orders, paid withdrawals and past epochs from memory to the archive. Earlier
   * snapshots then no longer restore, so the caller must store a new one atomically with those
   * writes.
   */
  public void archiveRecords() {
    state.archiveRecords();
  }

  /** Returns the state as of the last block, without the archived records. */
  public byte[] createSnapshot() {
    return Encoding.encodeValue(ChainState.Snapshot.class, state.createSnapshot());
  }

  /** Returns null if transaction is queued, duplicates a queued one, or is already in effect. */
  public Answer.@Nullable Problem submitTransaction(Transaction transaction) {
    int byteCount = Encoding.encodeValue(Transaction.class, transaction).length;
    // Only the chain's own key signs a DeclareBase, whose list has a limit of its own.
    if (byteCount > Limits.MAX_TRANSACTION_BYTES
        && !(transaction instanceof Transaction.DeclareBase)) {
      return Answer.Problem.createProblem(
          ProblemCode.TOO_LARGE,
          "transaction has " + byteCount + " bytes; the limit is " + Limits.MAX_TRANSACTION_BYTES);
    }

    try {
      mempool.addTransaction(transaction);
      return null;
    } catch (RefusedException refusal) {
      return refusal.toProblem();
    }
  }

  /** Returns whether the mempool holds a transaction with the effect of transaction. */
  public boolean isQueued(Transaction transaction) {
    return mempool.containsEffect(transaction);
  }

  /** Creates the next block. The caller must make it durable before it publishes it. */
  public SignedBlock createBlock(long timestampMs) {
    List<Transaction> transactions = mempool.applyTransactions();
    Set<Integer> awaited = mempool.listAwaitedLedgers();
    List<Integer> deferredLedgers =
        state.ledgers.stream()
            .filter(
                ledger -> ledger.hasDeadline() && (isMempoolLost || awaited.contains(ledger.id)))
            .map(ledger -> ledger.id)
            .toList();
    isMempoolLost = false;
    NetworkParameters parameters =
        Objects.requireNonNullElse(configuredParameters, state.getNetworkParameters());
    Block block =
        executor.finishBlock(
            timestampMs,
            transactions,
            deferredLedgers,
            parameters.equals(state.publishedParameters) ? null : parameters);
    mempool.revalidateEntries();
    return new SignedBlock(block, chainSigner.signDigest(state.getLastBlockHash()));
  }

  /**
   * Re-executes the next block of this chain's own log under the rules of its format, or imports it
   * if it has format 1.
   *
   * @throws IllegalArgumentException if it is not the chain's next block; nothing changes
   * @throws IllegalStateException if execution differs from the block; the chain is then unusable
   */
  public void replayBlock(SignedBlock signed) {
    Block block = signed.block();
    if (!block.parent().equals(state.getLastBlockHash())
        || !verifier.verifySignature(chainSigner.getPublicKey(), block, signed.signature())) {
      throw new IllegalArgumentException(
          "block at height="
              + block.height()
              + " is not the signed child of height="
              + state.getHeight());
    }
    isMempoolLost = true;
    if (state.publishedParameters == null && block.parameters() == null) {
      executor.importBlock(block);
      return;
    }
    state.blockVersion = block.version();
    if (!state.requiresEndorsements()) {
      state.replayedOutcomeLedgers =
          block.outcomes().stream().map(outcome -> outcome.base().ledger()).toList();
    }
    for (Transaction transaction : block.transactions()) {
      replayTransaction(transaction, block.height());
    }
    Block replayed =
        executor.finishBlock(
            block.timestampMs(), block.transactions(), block.deferredLedgers(), block.parameters());
    state.blockVersion = Block.VERSION;
    state.replayedOutcomeLedgers = List.of();
    if (!replayed.equals(block)) {
      throw new IllegalStateException(
          "replay diverged: expected " + block + ", actual " + replayed);
    }
    mempool.revalidateEntries();
  }

  private void replayTransaction(Transaction transaction, long height) {
    Effect effect;
    try {
      effect = executor.prepareEffect(transaction);
    } catch (RefusedException refusal) {
      throw new IllegalStateException(
          "block at height=" + height + " has an invalid transaction", refusal);
    }
    if (effect == null) {
      throw new IllegalStateException(
          "block at height=" + height + " has a transaction without effect: " + transaction);
    }
    effect.action().run();
  }

  /** Returns a view that follows the chain. */
  public ChainRecords getReader() {
    return state;
  }

  public ChainFact.Summary getSummary() {
    ChainState.Parameters parameters = state.parameters;
    return new ChainFact.Summary(
        state.getHeight(),
        parameters.blockCapacity(),
        parameters.stakeAmount(),
        state.ledgers.size(),
        state.operators.size(),
        mempool.getSize(),
        state.poolBalance,
        parameters.totalSupply(),
        state.sumAccountBalances(),
        state.sumStakeBalances(),
        state.burned,
        state.getNetworkParameters());
  }

  public ChainFact.@Nullable Route findRoute(int ledger) {
    if (!state.hasLedger(ledger)) {
      return null;
    }
    LedgerState found = state.ledgers.get(ledger);
    List<EpochRecord> epochs = found.listOpenEpochs();
    List<OperatorRecord> operators =
        epochs.stream()
            .flatMap(epoch -> epoch.listParticipants().stream())
            .distinct()
            .sorted()
            .map(state.operators::get)
            .toList();
    return new ChainFact.Route(
        state.getHeight(), found.toRecord().toRouteRecord(state.getHeight()), epochs, operators);
  }

  /** Returns null unless the ledger, which must exist, is frozen. */
  public @Nullable FreezeStatus findFreezeStatus(int ledger) {
    LedgerState found = state.ledgers.get(ledger);
    return found.isFrozen() ? FreezeStatus.createStatus(found) : null;
  }

  /**
   * Returns the witnesses of the current epoch of ledger, which must exist, or null if it has none
   * yet.
   */
  public @Nullable WitnessSet findWitnessSet(int ledger) {
    LedgerState found = state.ledgers.get(ledger);
    return found.witnessSets.get(found.currentEpoch);
  }

  /** Returns the declaration that operators are lost, signed for the current height. */
  public Transaction.DeclareLost createDeclaration(
      List<Integer> operators, boolean isWithheld, boolean isForced) {
    LossDeclaration declaration =
        Declarations.createDeclaration(state, operators, isWithheld, isForced);
    return new Transaction.DeclareLost(declaration, chainSigner.signRecord(declaration));
  }

  /** Returns the declaration that members are lost to the frozen epoch of ledger only. */
  public Transaction.DeclareLost createLedgerDeclaration(
      int ledger, List<Integer> members, boolean isForced) {
    LossDeclaration declaration =
        Declarations.createLedgerDeclaration(state, ledger, members, isForced);
    return new Transaction.DeclareLost(declaration, chainSigner.signRecord(declaration));
  }

  /** Begins the search for the holders of the ledgers that declaration concerns. */
  public LossSearch beginLossSearch(LossDeclaration declaration) {
    return new LossSearch(state, mempool, chainSigner, declaration);
  }

  /** Begins a search in which the answers of ignoredHolders, or their absence, are no obstacle. */
  public BaseSearch beginBaseSearch(int ledger, Collection<Integer> ignoredHolders) {
    return new BaseSearch(state, ledger, verifier, ignoredHolders);
  }

  /**
   * Returns the declaration that replaces lostBase by the base of payouts, which must have read the
   * tip.
   *
   * @param proof null if selections name that base
   */
  public Transaction.DeclareBase createBaseDeclaration(
      UpdateId lostBase,
      VoidPayouts payouts,
      @Nullable HeaderProof proof,
      List<SignedSelection> selections) {
    if (payouts.getNextHeight() != state.getNextHeight()) {
      throw new IllegalArgumentException(
          "payouts.nextHeight=%d, expected %d"
              .formatted(payouts.getNextHeight(), state.getNextHeight()));
    }
    long withdrawn = state.ledgers.get(lostBase.ledger()).vault.withdrawn();
    BaseDeclaration declaration =
        new BaseDeclaration(
            lostBase,
            payouts.getBase(),
            payouts.listEntries(withdrawn),
            withdrawn,
            state.getHeight());
    return new Transaction.DeclareBase(
        declaration, proof, chainSigner.signRecord(declaration), selections);
  }

  /**
   * Returns null if declaration, created from payouts, lists few enough withdrawals. Otherwise
   * returns a higher base to declare first, which is lost too, so the ledger keeps waiting.
   */
  public @Nullable HeaderProof findIntermediateBase(
      BaseDeclaration declaration, VoidPayouts payouts) {
    QuorumProof.Certificate certificate =
        declaration.withdrawals().size() <= DeclaredBases.MAX_WITHDRAWALS
            ? null
            : payouts.findCertificate(
                declaration.lostBase(),
                DeclaredBases.MAX_WITHDRAWALS / 2,
                proof ->
                    QuorumChecks.listChecks(
                            proof,
                            state.requireEpoch(proof.header().ledger(), proof.header().epoch()))
                        != null);
    return certificate == null ? null : new HeaderProof(List.of(), certificate);
  }

  public Transaction.ApproveRepair createRepairApproval(int ledger, VoidHead voidHead) {
    RepairApproval approval = new RepairApproval(ledger, voidHead, state.getHeight());
    return new Transaction.ApproveRepair(approval, chainSigner.signRecord(approval));
  }

  /** Returns the administrator's change, which is valid until any other applies. */
  public Transaction.SetCapacity createCapacityChange(CapacitySettings settings) {
    CapacityChange change = new CapacityChange(state.capacity.revision, settings);
    return new Transaction.SetCapacity(change, chainSigner.signRecord(change));
  }

  public CapacityStatus getCapacityStatus() {
    return CapacityStatusReader.createStatus(state);
  }

  /** Describes each epoch that can lose commits through declaration. */
  public List<String> listLossRisks(LossDeclaration declaration) {
    return Declarations.listRisks(state, declaration);
  }

  public ChainFact.@Nullable Epoch findEpochFact(int ledger, int epoch) {
    EpochRecord found = state.findEpoch(ledger, epoch);
    return found == null ? null : new ChainFact.Epoch(state.getHeight(), found);
  }

  public @Nullable OperatorRecord findOperator(int operator) {
    return state.findOperator(operator);
  }

  public ChainFact.Account getAccount(PublicKey key) {
    AccountState account = state.getAccount(key);
    OperatorRecord operator = state.findOperatorByKey(key);
    List<StakeRecord> stakes =
        operator == null
            ? List.of()
            : state.ledgers.stream()
                .flatMap(ledger -> ledger.listStakes().stream())
                .filter(stake -> stake.operator() == operator.id())
                .toList();
    return new ChainFact.Account(
        state.getHeight(), key, account.balance(), account.nonce(), operator, stakes);
  }

  public ChainFact.OrderStatus getOrderStatus(PublicKey account, UUID id) {
    AppliedOrder order = state.appliedOrders.findOrder(new AppliedOrder.Key(account, id));
    return order == null
        ? new ChainFact.OrderStatus(state.getHeight(), account, id, 0, null)
        : new ChainFact.OrderStatus(
            state.getHeight(), account, id, order.appliedAt(), order.instruction());
  }

  /**
   * Returns the status of the first order that deposited id into wallet. If there is none, it
   * returns the status of id in the account of wallet's key, which is then no such deposit.
   */
  public ChainFact.OrderStatus getDepositStatus(Address wallet, UUID id) {
    AppliedOrder deposit =
        state.appliedOrders.findFirstDeposit(new AppliedOrder.DepositKey(wallet, id));
    return getOrderStatus(deposit == null ? wallet.key() : deposit.key().account(), id);
  }

  public ChainFact.Payout getPayout(int ledger, Hash entryHash) {
    boolean isPaid = state.hasLedger(ledger) && state.ledgers.get(ledger).isPaid(entryHash);
    return new ChainFact.Payout(state.getHeight(), ledger, entryHash, isPaid);
  }

  public ChainFact.PayoutStatus getPayoutStatus(int ledger, Hash entryHash) {
    long slotFee = state.payoutFees.getFee(new PayoutFees.Key(ledger, entryHash));
    return new ChainFact.PayoutStatus(
        state.getHeight(), ledger, entryHash, getPayout(ledger, entryHash).paid(), slotFee);
  }
}
