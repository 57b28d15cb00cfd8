package org.tarnwell.lab.workload;

import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.Load;

/**
 * The operators' machines. Each size is a capacity class.
 *
 * @param countsByCores the number of machines with each number of cores
 * @param coreCapacity what one core adds to a machine's capacity
 * @param reservedCores what a node uses at any entry rate, for its ledgers' updates and its peers
 */
public record Machines(
    NavigableMap<Integer, Integer> countsByCores,
    Load coreCapacity,
    double reservedCores,
    int minPoolSize) {
  public static final int MAX_CORES = 1024;

  /** See journal/capacity-classes.md. */
  public static final Load DEFAULT_CORE_CAPACITY = new Load(4000, 100_000_000);

  public static final double DEFAULT_RESERVED_CORES = 0.75;

  /** Throws a {@link WorkloadException} that names key unless each operator has one machine. */
  void checkCounts(String key, int operatorCount) {
    if (countsByCores.size() > CapacityPolicy.MAX_CLASS_COUNT) {
      throw new WorkloadException(
          key,
          "has %d sizes; the limit is %d"
              .formatted(countsByCores.size(), CapacityPolicy.MAX_CLASS_COUNT));
    }
    long machineCount = countsByCores.values().stream().mapToLong(Integer::longValue).sum();
    if (machineCount != operatorCount) {
      throw new WorkloadException(
          key, "has " + machineCount + " machines, expected operators=" + operatorCount);
    }
  }

  public CapacityPolicy createPolicy() {
    return new CapacityPolicy(
        countsByCores.keySet().stream()
            .map(
                cores ->
                    new Load(
                        (long) Math.ceil((cores - reservedCores) * coreCapacity.entryRate()),
                        cores * coreCapacity.entryCount()))
            .toList(),
        minPoolSize,
        CapacityPolicy.DEFAULT_WINDOW_BLOCKS);
  }

  /** Returns each machine's cores, in descending order. */
  public List<Integer> listCores() {
    return countsByCores.reversed().entrySet().stream()
        .flatMap(entry -> Collections.nCopies(entry.getValue(), entry.getKey()).stream())
        .toList();
  }

  public int getCapacityClass(int cores) {
    return countsByCores.headMap(cores).size();
  }
}
