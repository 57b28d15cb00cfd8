package org.tarnwell.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Since;

/**
 * All members of a frozen epoch that a {@link LossDeclaration} covers, in ascending order.
 *
 * @param recovery null while the freeze can still end by its members' reports
 */
public record LostMembers(
    int ledger, int epoch, List<Integer> members, @Since(5) @Nullable Recovery recovery) {
  public LostMembers(int ledger, int epoch, List<Integer> members) {
    this(ledger, epoch, members, null);
  }
}
