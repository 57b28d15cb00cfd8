package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.ChainRecords;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.LostMembers;
import org.tarnwell.protocol.chain.NetworkParameters;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.encoding.Since;

/** The chain's accounts, registry, ledgers and pool, and the changes of the block in progress. */
final class ChainState implements ChainRecords {
  static final int SNAPSHOT_VERSION = 5;

  /** Formats 1 and 2 both wrote this version. */
  private static final int OLDEST_SNAPSHOT_VERSION = 2;

  /** The values that genesis fixes. */
  record Parameters(
      Hash networkId, PublicKey chainKey, int blockCapacity, long stakeAmount, long totalSupply) {}

  record Snapshot(
      int version,
      Parameters parameters,
      long height,
      Hash lastBlockHash,
      long poolBalance,
      List<AccountState> accounts,
      List<OperatorRecord> operators,
      List<LedgerState.Snapshot> ledgers,
      List<VaultEvent> genesisVaultEvents,
      @Since(2) @Nullable NetworkParameters networkParameters,
      @Since(2) long burned,
      @Since(2) List<AppliedOrder> appliedOrders,
      @Since(2) List<OperatorHeight> presences,
      @Since(2) List<OperatorHeight> absences,
      @Since(3) int orderUsage,
      @Since(3) List<Integer> accountBackedOperators,
      @Since(4) List<Integer> lostOperators,
      @Since(4) long archivedHeight,
      @Since(4) CapacityState.@Nullable Snapshot capacity,
      @Since(5) List<PayoutFees.Row> payoutFees) {}

  private record EpochKey(int ledger, int epoch) {}

  final Parameters parameters;
  final List<OperatorRecord> operators = new ArrayList<>();
  final List<LedgerState> ledgers = new ArrayList<>();
  final List<TakeoverOutcome> blockOutcomes = new ArrayList<>();
  final List<StakeEvent> blockStakeEvents = new ArrayList<>();
  final List<WitnessSet> blockWitnessSets = new ArrayList<>();
  final List<LostMembers> blockLostMembers = new ArrayList<>();
  final ArchivedRecords archive;
  final AppliedOrders appliedOrders;
  final PayoutFees payoutFees;

  /** The height at which each operator last proved its presence. */
  final SortedMap<Integer, Long> presences = new TreeMap<>();

  /** The height at which each absent operator became absent. */
  final SortedMap<Integer, Long> absences = new TreeMap<>();

  /** The operators that kept their seats when their redeemed stake was returned, or stood by. */
  final Set<Integer> accountBackedOperators = new TreeSet<>();

  /** The operators without a stake that offered, in the block in progress, to take a seat. */
  final Set<Integer> blockStandbys = new TreeSet<>();

  /** The operators that are declared lost, and convicted or without a presence since. */
  final Set<Integer> lostOperators = new TreeSet<>();

  final SlotFees.Meter orderMeter = new SlotFees.Meter();
  final CapacityState capacity = new CapacityState();

  /** The {@link Block#version} of the block in progress. A replayed block runs under its rules. */
  int blockVersion = Block.VERSION;

  /**
   * The ledgers whose report windows the replayed block closed. Release 0.3.0 closed them without
   * the presence of the next epoch's majority, in blocks of the same version.
   */
  List<Integer> replayedOutcomeLedgers = List.of();

  long poolBalance;
  long burned;

  /** See {@link Chain#setFeeNoticeBlocks}. */
  long feeNoticeBlocks;

  /** Null until the first block of format 2. */
  @Nullable NetworkParameters publishedParameters;

  private final Accounts accounts;
  private final Map<PublicKey, Integer> operatorIds = new HashMap<>();
  private final Set<Integer> changedOperators = new TreeSet<>();
  private final Map<EpochKey, EpochRecord> changedEpochs = new LinkedHashMap<>();
  private final List<VaultEvent> blockVaultEvents = new ArrayList<>();
  private long height;
  private Hash lastBlockHash = Hash.ZERO;

  ChainState(Parameters parameters, ChainArchive archive) {
    this.archive = new ArchivedRecords(archive);
    this.appliedOrders = new AppliedOrders(this.archive);
    this.payoutFees = new PayoutFees(this.archive);
    this.accounts = new Accounts(this.archive);
    this.parameters = parameters;
  }

  static ChainState restoreState(Snapshot snapshot, ChainArchive archive) {
    if (snapshot.version() < OLDEST_SNAPSHOT_VERSION || snapshot.version() > SNAPSHOT_VERSION) {
      throw new MalformedException(
          "chain snapshot has version=%d; expected %d to %d"
              .formatted(snapshot.version(), OLDEST_SNAPSHOT_VERSION, SNAPSHOT_VERSION));
    }
    ChainState state = new ChainState(snapshot.parameters(), archive);
    if (state.archive.getHeight() != snapshot.archivedHeight()) {
      throw new MalformedException(
          "chain snapshot needs the archive of height=%d, but it has height=%d"
              .formatted(snapshot.archivedHeight(), state.archive.getHeight()));
    }
    state.height = snapshot.height();
    state.lastBlockHash = snapshot.lastBlockHash();
    state.poolBalance = snapshot.poolBalance();
    state.burned = snapshot.burned();
    state.orderMeter.usage = snapshot.orderUsage();
    state.accountBackedOperators.addAll(snapshot.accountBackedOperators());
    state.lostOperators.addAll(snapshot.lostOperators());
    state.publishedParameters = snapshot.networkParameters();
    state.capacity.restoreSnapshot(snapshot.capacity());
    snapshot.payoutFees().forEach(state.payoutFees::addRow);
    snapshot.appliedOrders().forEach(state.appliedOrders::addOrder);
    OperatorHeight.restoreEntries(snapshot.presences(), state.presences);
    OperatorHeight.restoreEntries(snapshot.absences(), state.absences);
    snapshot.accounts().forEach(state::putAccount);
    snapshot.operators().forEach(state::putOperator);
    snapshot
        .ledgers()
        .forEach(ledger -> state.ledgers.add(LedgerState.restoreState(ledger, state.archive)));
    if (state.height == 0) {
      state.blockVaultEvents.addAll(snapshot.genesisVaultEvents());
      state.ledgers.forEach(ledger -> state.putEpoch(ledger.getCurrentEpoch()));
    } else {
      state.changedOperators.clear();
      state.capacity.clearChanges();
    }
    state.checkConservation();
    return state;
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        SNAPSHOT_VERSION,
        parameters,
        height,
        lastBlockHash,
        poolBalance,
        accounts.listRecentAccounts(),
        operators,
        ledgers.stream().map(LedgerState::createSnapshot).toList(),
        List.copyOf(blockVaultEvents),
        publishedParameters,
        burned,
        appliedOrders.listRecentOrders(),
        OperatorHeight.listEntries(presences),
        OperatorHeight.listEntries(absences),
        orderMeter.usage,
        List.copyOf(accountBackedOperators),
        List.copyOf(lostOperators),
        archive.getHeight(),
        capacity.createSnapshot(),
        payoutFees.listRecentRows());
  }

  /** The import of format 1 reads past epochs from memory, so they stay there until it ends. */
  void archiveRecords() {
    if (publishedParameters != null) {
      accounts.archiveAccounts();
      appliedOrders.archiveOrders();
      payoutFees.archiveRows();
      ledgers.forEach(LedgerState::archiveRecords);
      archive.putHeight(height);
    }
  }

  boolean isFormatTwo() {
    return blockVersion == 0;
  }

  /** Returns whether the block in progress runs under the freeze rule of format 4. */
  boolean requiresEndorsements() {
    return blockVersion >= 4;
  }

  /** Returns whether the ledgers' free payouts have a common limit, as in format 4. */
  boolean sharesPayoutAllowance() {
    return blockVersion >= 4;
  }

  /** Returns whether the block in progress runs under the rules of format 5. */
  boolean hasFormatFiveRules() {
    return blockVersion >= 5;
  }

  NetworkParameters getNetworkParameters() {
    return publishedParameters == null
        ? NetworkParameters.createDefaults(parameters.stakeAmount())
        : publishedParameters;
  }

  @Override
  public long getHeight() {
    return height;
  }

  /** Returns the height of the block in which a transaction would now take effect. */
  long getNextHeight() {
    return height + 1;
  }

  @Override
  public @Nullable LedgerRecord findLedger(int ledger) {
    return hasLedger(ledger) ? ledgers.get(ledger).toRecord() : null;
  }

  @Override
  public @Nullable EpochRecord findEpoch(int ledger, int epoch) {
    return hasLedger(ledger) ? ledgers.get(ledger).findEpoch(epoch) : null;
  }

  @Override
  public @Nullable OperatorRecord findOperator(int operator) {
    return operator >= 0 && operator < operators.size() ? operators.get(operator) : null;
  }

  /** Returns the operator with this node key or account key. */
  @Nullable OperatorRecord findOperatorByKey(PublicKey key) {
    Integer id = operatorIds.get(key);
    return id == null ? null : operators.get(id);
  }

  boolean hasLedger(int ledger) {
    return ledger >= 0 && ledger < ledgers.size();
  }

  LedgerState requireLedger(int ledger) {
    if (!hasLedger(ledger)) {
      throw new RefusedException(ProblemCode.NOT_FOUND, "ledger=" + ledger + " does not exist");
    }
    return ledgers.get(ledger);
  }

  EpochRecord requireEpoch(int ledger, int epoch) {
    EpochRecord found = requireLedger(ledger).findEpoch(epoch);
    if (found == null) {
      throw new RefusedException(
          ProblemCode.NOT_FOUND, "ledger=" + ledger + " has no epoch=" + epoch);
    }
    return found;
  }

  /** As requireEpoch, and refuses with a retryable code an epoch that is not active yet. */
  EpochRecord requireStartedEpoch(int ledger, int epoch) {
    EpochRecord record = requireEpoch(ledger, epoch);
    if (record.state() == EpochRecord.State.REGISTERED
        || record.state() == EpochRecord.State.FORMING) {
      throw new RefusedException(
          ProblemCode.UNAVAILABLE, "ledger=" + ledger + " epoch=" + epoch + " is not active yet");
    }
    return record;
  }

  OperatorRecord requireOperator(int operator) {
    OperatorRecord found = findOperator(operator);
    if (found == null) {
      throw new RefusedException(
          ProblemCode.NOT_FOUND, "operator=" + operator + " is not registered");
    }
    return found;
  }

  /** Returns a seat without a commitment. */
  Seat createSeat(int operator) {
    return new Seat(operator, operators.get(operator).key(), Hash.ZERO);
  }

  PublicKey getAccountKey(int operator) {
    return operators.get(operator).getAccountKey();
  }

  void burnFee(PublicKey account, long fee) {
    adjustBalance(account, -fee);
    burned += fee;
  }

  /** Burns as much of fee as the account can spend. */
  void burnAvailableFee(PublicKey account, long fee) {
    burnFee(account, Math.min(fee, getSpendableBalance(account)));
  }

  boolean isConvicted(int operator) {
    return operators.get(operator).convicted();
  }

  AccountState getAccount(PublicKey key) {
    return accounts.getAccount(key);
  }

  void putAccount(AccountState account) {
    accounts.putAccount(account);
  }

  /** Returns the balance less a returned stake that still backs its operator's seats. */
  long getSpendableBalance(PublicKey key) {
    OperatorRecord operator = findOperatorByKey(key);
    boolean backsSeats =
        operator != null && operator.getAccountKey().equals(key) && isBackedByAccount(operator);
    return Math.max(0, getAccount(key).balance() - (backsSeats ? parameters.stakeAmount() : 0));
  }

  boolean isBackedByAccount(OperatorRecord operator) {
    // A frozen ledger registers no epoch, so seatCount omits the seats that it has just drawn.
    return accountBackedOperators.contains(operator.id())
        && operator.stakedLedgerCount() == 0
        && (operator.seatCount() > 0
            || (hasFormatFiveRules()
                && ledgers.stream().anyMatch(ledger -> ledger.seats.contains(operator.id()))));
  }

  void requireBalance(PublicKey key, long amount) {
    long balance = getAccount(key).balance();
    if (amount > balance) {
      throw new RefusedException(
          "amount=" + amount + " exceeds balance=" + balance + " of account=" + key);
    }
    if (amount > getSpendableBalance(key)) {
      throw new RefusedException(
          "amount=%d exceeds spendableBalance=%d of account=%s: one stake backs its operator's seats, until it opens a ledger or its node has stopped and they are reassigned"
              .formatted(amount, getSpendableBalance(key), key));
    }
  }

  /** Adds amount, which may be negative, to an account. No sum of balances exceeds totalSupply. */
  void adjustBalance(PublicKey key, long amount) {
    AccountState account = getAccount(key);
    putAccount(
        new AccountState(key, account.balance() + amount, account.nonce(), account.lastOrder()));
  }

  void putOperator(OperatorRecord operator) {
    operatorIds.put(operator.getAccountKey(), operator.id());
    if (operator.id() == operators.size()) {
      operators.add(operator);
      operatorIds.put(operator.key(), operator.id());
    } else if (operators.set(operator.id(), operator).equals(operator)) {
      return;
    }
    changedOperators.add(operator.id());
  }

  void putEpoch(EpochRecord epoch) {
    ledgers.get(epoch.ledger()).putEpoch(epoch);
    changedEpochs.put(new EpochKey(epoch.ledger(), epoch.epoch()), epoch);
  }

  void addVaultEvent(VaultEvent event) {
    blockVaultEvents.add(event);
  }

  /** Ends the block in progress, and returns it with every record that it changed. */
  Block sealBlock(
      long timestampMs,
      List<Transaction> transactions,
      List<Integer> deferredLedgers,
      @Nullable NetworkParameters newParameters) {
    boolean isFirstOfFormat = publishedParameters == null;
    if (newParameters != null) {
      publishedParameters = newParameters;
    }
    recountOperatorLoads();
    checkConservation();
    height++;
    List<LedgerRecord> changedLedgers = new ArrayList<>();
    for (LedgerState ledger : ledgers) {
      LedgerRecord current = ledger.toRecord();
      if (isFirstOfFormat || current.createdAt() == height || !current.equals(ledger.published)) {
        ledger.published = current;
        changedLedgers.add(current);
      }
    }
    Block block =
        new Block(
            height,
            lastBlockHash,
            timestampMs,
            List.copyOf(transactions),
            changedOperators.stream().map(operators::get).toList(),
            List.copyOf(changedLedgers),
            List.copyOf(changedEpochs.values()),
            List.copyOf(blockOutcomes),
            blockVaultEvents.stream().sorted(Comparator.comparingInt(VaultEvent::ledger)).toList(),
            List.copyOf(blockStakeEvents),
            poolBalance,
            deferredLedgers,
            newParameters,
            blockVersion,
            List.copyOf(blockWitnessSets),
            List.copyOf(blockLostMembers),
            capacity.listChanges());
    acceptBlock(block);
    return block;
  }

  /** Makes block, whose changes have been applied, the last one. */
  void acceptBlock(Block block) {
    height = block.height();
    lastBlockHash = Hashing.hashRecord(block);
    changedOperators.clear();
    changedEpochs.clear();
    blockOutcomes.clear();
    blockStakeEvents.clear();
    blockStandbys.clear();
    blockWitnessSets.clear();
    blockLostMembers.clear();
    capacity.clearChanges();
    blockVaultEvents.clear();
  }

  Hash getLastBlockHash() {
    return lastBlockHash;
  }

  void recountOperatorLoads() {
    int[] ledgerCounts = new int[operators.size()];
    int[] seatCounts = new int[operators.size()];
    for (LedgerState ledger : ledgers) {
      EpochRecord current = ledger.getCurrentEpoch();
      // No member monitors the operator of a FORMING ledger yet, so it confers no eligibility.
      if (ledger.stake == parameters.stakeAmount()
          && ledger.vacancy == null
          && !ledger.isForming()) {
        ledgerCounts[current.operator()]++;
      }
      ledger.listOpenEpochs().stream()
          .flatMap(epoch -> epoch.members().stream())
          .map(Seat::operator)
          .distinct()
          .forEach(member -> seatCounts[member]++);
    }
    for (OperatorRecord operator : List.copyOf(operators)) {
      putOperator(
          new OperatorRecord(
              operator.id(),
              operator.key(),
              operator.peerAddress(),
              operator.apiUrl(),
              operator.convicted(),
              ledgerCounts[operator.id()],
              seatCounts[operator.id()],
              operator.account(),
              operator.absent()));
    }
  }

  long sumAccountBalances() {
    return accounts.sumBalances();
  }

  long sumStakeBalances() {
    long total = 0;
    for (LedgerState ledger : ledgers) {
      total += requireNonNegative(ledger.stake, "stake") + ledger.pendingStake;
      for (HeldStake held : ledger.heldStakes) {
        total += held.amount();
      }
    }
    return total;
  }

  void checkConservation() {
    long vaultBalances =
        ledgers.stream()
            .mapToLong(ledger -> requireNonNegative(ledger.vault.balance(), "vault"))
            .sum();
    long total =
        sumAccountBalances()
            + sumStakeBalances()
            + vaultBalances
            + burned
            + requireNonNegative(poolBalance, "pool");
    if (total != parameters.totalSupply()) {
      throw new IllegalStateException(
          "value is not conserved after height="
              + height
              + ": expected totalSupply="
              + parameters.totalSupply()
              + ", actual "
              + total);
    }
  }

  private static long requireNonNegative(long balance, String holder) {
    if (balance < 0) {
      throw new IllegalStateException(holder + " has balance=" + balance + "; expected at least 0");
    }
    return balance;
  }
}
