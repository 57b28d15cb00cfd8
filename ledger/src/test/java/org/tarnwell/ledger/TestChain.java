package org.tarnwell.ledger;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.FeeChange;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Totals;

/** The chain's records and clearing rules, without transactions or signatures. */
final class TestChain implements ChainReader {
  static final long FEE = 3;
  static final long MINIMUM_HEADROOM = 50;

  private record TimedEvent(long height, VaultEvent event) {}

  final Map<Integer, Vault> vaults = new TreeMap<>();
  long poolBalance;
  final List<FeeChange> feeChanges = new ArrayList<>();
  private final Map<Integer, Long> creationHeights = new HashMap<>();
  private final Map<Integer, List<EpochRecord>> epochs = new HashMap<>();
  private final List<TimedEvent> events = new ArrayList<>();
  private long height = 1;

  static PublicKey createKey(String name) {
    return PublicKey.wrapArray(Hashing.hashBytes(name.getBytes(StandardCharsets.UTF_8)).getArray());
  }

  void addLedger(int ledger, long allocated, long liquidity) {
    creationHeights.put(ledger, height);
    vaults.put(ledger, new Vault(allocated, 0, 0, 0, 0));
    epochs.put(ledger, new ArrayList<>());
    startEpoch(ledger);
    addEvent(ledger, VaultEvent.Kind.ADD_LIQUIDITY, liquidity, getOperatorKey(ledger), null);
  }

  void advanceBlocks(int blockCount) {
    height += blockCount;
  }

  /** Adds the event to the newest block, which no ledger may have executed yet. */
  void addEvent(
      int ledger, VaultEvent.Kind kind, long amount, PublicKey account, PublicKey wallet) {
    addEvent(new VaultEvent(ledger, kind, amount, account, wallet));
    Vault old = vaults.get(ledger);
    long drawn = old.drawnFromPool() + (kind == VaultEvent.Kind.DRAW ? amount : 0);
    vaults.put(ledger, new Vault(old.balance() + amount, old.paidToPool(), drawn, 0, 0));
  }

  /** Adds an event that moves no money. */
  void addEvent(VaultEvent event) {
    events.add(new TimedEvent(height, event));
  }

  /** Starts a block and an epoch, after a declaration that selected ledger's base. */
  void declareBase(int ledger) {
    declareBase(ledger, false);
  }

  void declareBase(int ledger, boolean hasSurvivors) {
    advanceBlocks(1);
    freezeEpoch(ledger);
    startEpoch(ledger);
    addEvent(VaultEvent.createBaseDeclared(ledger, hasSurvivors));
  }

  /** Anchors a header that may be stale. */
  void anchorHeader(Header header) {
    settleVault(header, 0);
  }

  /** Anchors a ledger's head, which also returns what void anchors have overpaid to the pool. */
  void anchorHead(Header header) {
    settleVault(header, -poolBalance);
  }

  private void settleVault(Header header, long minPayment) {
    Totals totals = header.totals();
    Vault old = vaults.get(header.ledger());
    long payment = Math.max(minPayment, totals.paidToPool() - old.paidToPool());
    vaults.put(
        header.ledger(),
        new Vault(old.balance() - payment, old.paidToPool() + payment, old.drawnFromPool(), 0, 0));
    poolBalance += payment;
    long draw =
        Math.min(poolBalance, totals.drawnFromPool() + totals.netPosition() - old.drawnFromPool());
    if (draw > 0) {
      poolBalance -= draw;
      addEvent(header.ledger(), VaultEvent.Kind.DRAW, draw, null, null);
    }
  }

  void freezeEpoch(int ledger) {
    EpochRecord old = epochs.get(ledger).removeLast();
    epochs
        .get(ledger)
        .add(
            createEpoch(ledger, old.epoch(), EpochRecord.State.FROZEN, old.registeredAt(), height));
  }

  void startEpoch(int ledger) {
    int epoch = getCurrentEpoch(ledger) + 1;
    epochs.get(ledger).add(createEpoch(ledger, epoch, EpochRecord.State.ACTIVE, height, 0));
  }

  /** Starts an epoch of the same operator, whose wallet is now that of accountKey. */
  void separateAccountKey(int ledger, PublicKey accountKey) {
    EpochRecord last = epochs.get(ledger).getLast();
    epochs
        .get(ledger)
        .add(
            new EpochRecord(
                ledger,
                last.epoch() + 1,
                last.operator(),
                last.operatorKey(),
                List.of(),
                EpochRecord.State.ACTIVE,
                height,
                0,
                Hash.ZERO,
                null,
                null,
                accountKey,
                0));
  }

  int getCurrentEpoch(int ledger) {
    return epochs.get(ledger).size();
  }

  PublicKey getOperatorKey(int ledger) {
    return epochs.get(ledger).getLast().operatorKey();
  }

  @Override
  public long getHeight() {
    return height;
  }

  @Override
  public LedgerRecord findLedger(int ledger) {
    if (!vaults.containsKey(ledger)) {
      return null;
    }
    int epoch = getCurrentEpoch(ledger);
    long createdAt = creationHeights.get(ledger);
    return new LedgerRecord(
        ledger,
        FEE,
        MINIMUM_HEADROOM,
        3,
        createdAt,
        epoch,
        0,
        epoch + 1,
        0,
        vaults.get(ledger),
        null,
        null,
        List.of(),
        List.of(),
        List.copyOf(feeChanges));
  }

  @Override
  public EpochRecord findEpoch(int ledger, int epoch) {
    List<EpochRecord> records = epochs.getOrDefault(ledger, List.of());
    return epoch >= 1 && epoch <= records.size() ? records.get(epoch - 1) : null;
  }

  @Override
  public OperatorRecord findOperator(int operator) {
    return null;
  }

  @Override
  public Hash findBlockHash(long blockHeight) {
    return Hashing.hashBytes(("block " + blockHeight).getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public List<VaultEvent> listVaultEvents(int ledger, long afterHeight, long throughHeight) {
    return events.stream()
        .filter(timed -> timed.height() > afterHeight && timed.height() <= throughHeight)
        .map(TimedEvent::event)
        .filter(event -> event.ledger() == ledger)
        .toList();
  }

  private static EpochRecord createEpoch(
      int ledger, int epoch, EpochRecord.State state, long registeredAt, long stoppedAt) {
    PublicKey key = createKey("operator " + ledger + " " + epoch);
    return new EpochRecord(
        ledger,
        epoch,
        epoch - 1,
        key,
        List.of(),
        state,
        registeredAt,
        stoppedAt,
        Hash.ZERO,
        null,
        null);
  }
}
