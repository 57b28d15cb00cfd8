package org.tarnwell.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.encoding.Since;
import org.tarnwell.protocol.update.UpdateId;

/**
 * The statement of the chain's administrator that no freeze may wait for these operators.
 *
 * @param operators those that lose their ledgers and seats, in ascending order
 * @param recoveredOperators those that keep them, in ascending order. Only the epochs that were
 *     frozen at chainHeight stop waiting for them.
 * @param ledger the only ledger that stops waiting for recoveredOperators; null for all ledgers
 * @param withheld whether they withhold their reports, which convicts them
 * @param forced whether it applies even if too few members remain to hold every commit
 * @param chainHeight the height at which it was signed
 * @param ignoredNodes see {@link Recovery}
 * @param preferredUpdates the same, for all ledgers that it concerns
 * @param otherHolders the same
 */
@Domain(90)
public record LossDeclaration(
    List<Integer> operators,
    List<Integer> recoveredOperators,
    @Nullable Integer ledger,
    boolean withheld,
    boolean forced,
    long chainHeight,
    @Since(5) List<Integer> ignoredNodes,
    @Since(5) List<UpdateId> preferredUpdates,
    @Since(5) List<LedgerHolder> otherHolders) {
  public LossDeclaration(
      List<Integer> operators,
      List<Integer> recoveredOperators,
      @Nullable Integer ledger,
      boolean withheld,
      boolean forced,
      long chainHeight) {
    this(
        operators,
        recoveredOperators,
        ledger,
        withheld,
        forced,
        chainHeight,
        List.of(),
        List.of(),
        List.of());
  }
}
