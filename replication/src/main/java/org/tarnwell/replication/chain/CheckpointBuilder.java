package org.tarnwell.replication.chain;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.ChainRecords;
import org.tarnwell.protocol.chain.Checkpoint;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.LostMembers;
import org.tarnwell.protocol.chain.NetworkParameters;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.WitnessSet;

/** Collects the newest version of each record that consecutive blocks change. */
final class CheckpointBuilder {
  private record EpochKey(int ledger, int epoch) {}

  private final long fromHeight;
  private final Map<Integer, OperatorRecord> operators = new TreeMap<>();
  private final Map<Integer, LedgerRecord> ledgers = new TreeMap<>();
  private final Map<EpochKey, EpochRecord> epochs = new LinkedHashMap<>();
  private final Map<EpochKey, WitnessSet> witnessSets = new LinkedHashMap<>();
  private final Map<EpochKey, LostMembers> lostMembers = new LinkedHashMap<>();
  private final Set<Integer> resignedOperators = new TreeSet<>();
  private @Nullable NetworkParameters parameters;

  CheckpointBuilder(long fromHeight) {
    this.fromHeight = fromHeight;
  }

  /** Continues after the last block of checkpoint. */
  CheckpointBuilder(Checkpoint checkpoint) {
    this(checkpoint.fromHeight());
    addRegistry(checkpoint.operators(), checkpoint.ledgers(), checkpoint.parameters());
    addEpochs(checkpoint.epochs(), checkpoint.witnessSets(), checkpoint.lostMembers());
    resignedOperators.addAll(checkpoint.resignedOperators());
  }

  void addBlock(Block block, ChainRecords chain) {
    addRegistry(block.operators(), block.ledgers(), block.parameters());
    addEpochs(block.epochs(), block.witnessSets(), block.lostMembers());
    resignedOperators.addAll(BlockChanges.listResignedOperators(block.ledgers(), chain));
  }

  private void addRegistry(
      List<OperatorRecord> newOperators,
      List<LedgerRecord> newLedgers,
      @Nullable NetworkParameters newParameters) {
    newOperators.forEach(operator -> operators.put(operator.id(), operator));
    newLedgers.forEach(ledger -> ledgers.put(ledger.id(), ledger));
    if (newParameters != null) {
      parameters = newParameters;
    }
  }

  private void addEpochs(
      List<EpochRecord> newEpochs, List<WitnessSet> newSets, List<LostMembers> newLosses) {
    newEpochs.forEach(epoch -> epochs.put(new EpochKey(epoch.ledger(), epoch.epoch()), epoch));
    newSets.forEach(set -> witnessSets.put(new EpochKey(set.ledger(), set.epoch()), set));
    newLosses.forEach(lost -> lostMembers.put(new EpochKey(lost.ledger(), lost.epoch()), lost));
  }

  int getEpochCount() {
    return epochs.size();
  }

  Checkpoint createCheckpoint(SignedBlock lastBlock) {
    return new Checkpoint(
        fromHeight,
        lastBlock,
        List.copyOf(operators.values()),
        List.copyOf(ledgers.values()),
        List.copyOf(epochs.values()),
        List.copyOf(witnessSets.values()),
        List.copyOf(lostMembers.values()),
        List.copyOf(resignedOperators),
        parameters);
  }
}
