package org.tarnwell.protocol.api;

import java.util.List;
import org.tarnwell.protocol.encoding.Since;

/**
 * The body of a node's {@code /v1/status}. It is not signed.
 *
 * @param operator the node's registry id, or -1 before it is registered
 * @param problems one sentence for each condition that needs the operator, with its fix
 */
public record NodeHealth(
    int operator,
    long chainHeight,
    List<LedgerHealth> ledgers,
    List<String> problems,
    @Since(4) List<WitnessWait> witnessWaits) {
  /** The witnesses that have not answered this member's read in a frozen epoch. */
  public record WitnessWait(int ledger, int epoch, List<Integer> witnesses) {}

  public NodeHealth(
      int operator, long chainHeight, List<LedgerHealth> ledgers, List<String> problems) {
    this(operator, chainHeight, ledgers, problems, List.of());
  }

  /**
   * A ledger as one participant sees it.
   *
   * @param leader an operator id, or -1 while there is no leader
   */
  public record LedgerHealth(
      int ledger,
      int epoch,
      Health health,
      int leader,
      int view,
      int votingMemberCount,
      long headroom) {}
}
