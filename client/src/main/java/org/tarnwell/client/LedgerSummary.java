package org.tarnwell.client;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.chain.FeeChange;
import org.tarnwell.protocol.encoding.MalformedException;

/**
 * What helps to choose a ledger, as the chain reports it. It is not signed.
 *
 * @param leader the registry id of the node that leads the ledger, or -1
 * @param headroom how much more the ledger can receive before it must add liquidity
 * @param nextFee an announced change of the fee
 */
public record LedgerSummary(
    int id,
    int operator,
    long fee,
    Health health,
    int leader,
    int votingMemberCount,
    long headroom,
    @Nullable FeeChange nextFee) {
  public LedgerSummary(
      int id,
      int operator,
      long fee,
      Health health,
      int leader,
      int votingMemberCount,
      long headroom) {
    this(id, operator, fee, health, leader, votingMemberCount, headroom, null);
  }

  /** Reads the fields that it needs of the chain's overview, which has many more. */
  static List<LedgerSummary> parseOverview(Object overview) {
    if (!(getField(overview, "ledgers") instanceof List<?> ledgers)) {
      throw new MalformedException("ledgers is not a list");
    }
    return ledgers.stream()
        .map(
            ledger ->
                new LedgerSummary(
                    Integer.parseInt(getField(ledger, "id").toString()),
                    Integer.parseInt(getField(ledger, "operator").toString()),
                    Long.parseLong(getField(ledger, "fee").toString()),
                    Health.valueOf(getField(ledger, "health").toString().toUpperCase(Locale.ROOT)),
                    Integer.parseInt(getField(ledger, "leader").toString()),
                    Integer.parseInt(getField(ledger, "voting_member_count").toString()),
                    Long.parseLong(getField(ledger, "headroom").toString()),
                    parseNextFee(ledger)))
        .toList();
  }

  private static @Nullable FeeChange parseNextFee(Object ledger) {
    Object change = ((Map<?, ?>) ledger).get("next_fee");
    return change == null
        ? null
        : new FeeChange(
            Long.parseLong(getField(change, "announced_at").toString()),
            Long.parseLong(getField(change, "effective_at").toString()),
            Long.parseLong(getField(change, "fee").toString()));
  }

  private static Object getField(Object object, String name) {
    Object value = object instanceof Map<?, ?> fields ? fields.get(name) : null;
    if (value != null) {
      return value;
    }
    throw new MalformedException("the overview lacks field=" + name);
  }
}
