package org.tarnwell.protocol.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.Load;
import org.tarnwell.protocol.crypto.PublicKey;

/**
 * How the ledgers fit their nodes. A network without classes has no policy and empty lists.
 *
 * @param operators in order of id
 * @param ledgers those with a recorded load
 */
public record CapacityStatus(
    long chainHeight,
    @Nullable CapacityPolicy policy,
    List<OperatorUsage> operators,
    List<LedgerDemand> ledgers) {

  /**
   * One operator's class and load.
   *
   * @param eligible whether the chain may draw it
   * @param load the sum over the ledgers that it operates or holds a seat on
   */
  public record OperatorUsage(
      int id, PublicKey key, int capacityClass, boolean eligible, Load load) {}

  /**
   * One ledger's load and class.
   *
   * @param availableClass the highest class, up to requiredClass, that has enough operators
   * @param undersizedParticipants those of the current epoch below requiredClass
   */
  public record LedgerDemand(
      int id,
      Load peakLoad,
      int requiredClass,
      int availableClass,
      boolean relocating,
      int operator,
      List<Integer> undersizedParticipants) {}
}
