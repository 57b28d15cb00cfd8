package org.tarnwell.lab.record;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.PublicKey;

/** The chain's ledger and epoch records after a prefix of its blocks. */
public final class ChainState {
  private record EpochKey(int ledger, int epoch) {}

  private final Set<PublicKey> convictedKeys = new HashSet<>();
  private final SortedMap<Integer, LedgerRecord> ledgers = new TreeMap<>();
  private final Map<EpochKey, EpochRecord> epochs = new HashMap<>();

  public static ChainState replayBlocks(List<Block> blocks) {
    ChainState state = new ChainState();
    blocks.forEach(state::applyBlock);
    return state;
  }

  public void applyBlock(Block block) {
    block.operators().stream()
        .filter(OperatorRecord::convicted)
        .forEach(operator -> convictedKeys.add(operator.key()));
    block.ledgers().forEach(ledger -> ledgers.put(ledger.id(), ledger));
    block.epochs().forEach(epoch -> epochs.put(new EpochKey(epoch.ledger(), epoch.epoch()), epoch));
  }

  public boolean isConvicted(PublicKey operatorKey) {
    return convictedKeys.contains(operatorKey);
  }

  public Collection<LedgerRecord> listLedgers() {
    return ledgers.values();
  }

  public Collection<EpochRecord> listEpochs() {
    return epochs.values();
  }

  public LedgerRecord getLedger(int ledger) {
    return Objects.requireNonNull(ledgers.get(ledger), () -> "no block lists ledger=" + ledger);
  }

  public @Nullable EpochRecord findEpoch(int ledger, int epoch) {
    return epochs.get(new EpochKey(ledger, epoch));
  }

  public EpochRecord getCurrentEpoch(int ledger) {
    return Objects.requireNonNull(
        epochs.get(new EpochKey(ledger, getLedger(ledger).currentEpoch())));
  }

  public List<Integer> listMembers(int ledger) {
    return getCurrentEpoch(ledger).listMembers();
  }
}
