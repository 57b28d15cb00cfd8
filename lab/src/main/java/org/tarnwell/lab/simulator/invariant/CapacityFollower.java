package org.tarnwell.lab.simulator.invariant;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.CapacityRecords;
import org.tarnwell.protocol.chain.LedgerCapacity;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.PublicKey;

/** The capacity records as the blocks have published them. */
final class CapacityFollower {
  private final Map<PublicKey, Integer> classes = new HashMap<>();
  private final Map<Integer, LedgerCapacity> ledgers = new HashMap<>();
  private @Nullable CapacityPolicy policy;

  void applyBlock(Block block) {
    CapacityRecords records = block.capacity();
    if (records != null) {
      policy = records.policy() == null ? policy : records.policy();
      records.operators().forEach(record -> classes.put(record.key(), record.capacityClass()));
      records.ledgers().forEach(record -> ledgers.put(record.ledger(), record));
    }
  }

  @Nullable CapacityPolicy findPolicy() {
    return policy;
  }

  int getOperatorClass(OperatorRecord operator) {
    return classes.getOrDefault(operator.key(), 0);
  }

  LedgerCapacity getLedger(int ledger) {
    return ledgers.getOrDefault(ledger, LedgerCapacity.createDefault(ledger));
  }

  int getRequiredClass(int ledger) {
    return policy == null ? 0 : policy.computeRequiredClass(getLedger(ledger).peakLoad());
  }
}
