package org.tarnwell.replication.chain;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.CapacityRecords;
import org.tarnwell.protocol.chain.ChainRecords;
import org.tarnwell.protocol.chain.Checkpoint;
import org.tarnwell.protocol.chain.DeclaredBase;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerCapacity;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.LostMembers;
import org.tarnwell.protocol.chain.NetworkParameters;
import org.tarnwell.protocol.chain.OperatorClass;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.crypto.PublicKey;

/** Collects the newest version of each record that consecutive blocks change. */
final class CheckpointBuilder {
  private record EpochKey(int ledger, int epoch) {}

  private final long fromHeight;
  private final Map<Integer, OperatorRecord> operators = new TreeMap<>();
  private final Map<Integer, LedgerRecord> ledgers = new TreeMap<>();
  private final Map<EpochKey, EpochRecord> epochs = new LinkedHashMap<>();
  private final Map<EpochKey, WitnessSet> witnessSets = new LinkedHashMap<>();
  private final Map<EpochKey, LostMembers> lostMembers = new LinkedHashMap<>();
  private final List<DeclaredBase> declaredBases = new ArrayList<>();
  private final Set<Integer> resignedOperators = new TreeSet<>();
  private final Map<PublicKey, OperatorClass> operatorClasses = new TreeMap<>();
  private final Map<Integer, LedgerCapacity> ledgerCapacities = new TreeMap<>();
  private @Nullable NetworkParameters parameters;
  private @Nullable CapacityPolicy capacityPolicy;

  CheckpointBuilder(long fromHeight) {
    this.fromHeight = fromHeight;
  }

  /** Continues after the last block of checkpoint. */
  CheckpointBuilder(Checkpoint checkpoint) {
    this(checkpoint.fromHeight());
    addRegistry(checkpoint.operators(), checkpoint.ledgers(), checkpoint.parameters());
    addEpochs(checkpoint.epochs(), checkpoint.witnessSets(), checkpoint.lostMembers());
    declaredBases.addAll(checkpoint.declaredBases());
    resignedOperators.addAll(checkpoint.resignedOperators());
    addCapacity(checkpoint.capacity());
  }

  void addBlock(Block block, ChainRecords chain) {
    addRegistry(block.operators(), block.ledgers(), block.parameters());
    addEpochs(block.epochs(), block.witnessSets(), block.lostMembers());
    declaredBases.addAll(BlockChanges.listDeclaredBases(block));
    resignedOperators.addAll(BlockChanges.listResignedOperators(block.ledgers(), chain));
    addCapacity(block.capacity());
  }

  private void addCapacity(@Nullable CapacityRecords records) {
    if (records != null) {
      capacityPolicy = records.policy() == null ? capacityPolicy : records.policy();
      records.operators().forEach(record -> operatorClasses.put(record.key(), record));
      records.ledgers().forEach(record -> ledgerCapacities.put(record.ledger(), record));
    }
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
        List.copyOf(declaredBases),
        List.copyOf(resignedOperators),
        parameters,
        capacityPolicy == null && operatorClasses.isEmpty() && ledgerCapacities.isEmpty()
            ? null
            : new CapacityRecords(
                capacityPolicy,
                List.copyOf(operatorClasses.values()),
                List.copyOf(ledgerCapacities.values())));
  }
}
