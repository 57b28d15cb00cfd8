package org.tarnwell.settlement;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.AccountOrder;

/** Every order that the chain has applied: the recent ones in memory, the others archived. */
final class AppliedOrders {
  private final ArchivedRecords archive;
  private final Map<AppliedOrder.Key, AppliedOrder> recentOrders = new LinkedHashMap<>();

  /** An index of recentOrders. Blocks of release 0.3.0 may hold several deposits with one key. */
  private final Map<AppliedOrder.DepositKey, AppliedOrder> recentFirstDeposits = new HashMap<>();

  AppliedOrders(ArchivedRecords archive) {
    this.archive = archive;
  }

  void addOrder(AppliedOrder order) {
    recentOrders.put(order.key(), order);
    if (order.instruction() instanceof AccountOrder.Deposit deposit) {
      AppliedOrder.DepositKey key = new AppliedOrder.DepositKey(deposit.wallet(), order.key().id());
      if (findFirstDeposit(key) == null) {
        recentFirstDeposits.put(key, order);
      }
    }
  }

  @Nullable AppliedOrder findOrder(AppliedOrder.Key key) {
    AppliedOrder recent = recentOrders.get(key);
    return recent != null ? recent : archive.findOrder(key);
  }

  @Nullable AppliedOrder findFirstDeposit(AppliedOrder.DepositKey key) {
    AppliedOrder recent = recentFirstDeposits.get(key);
    return recent != null ? recent : archive.findFirstDeposit(key);
  }

  /** Returns the orders that are not archived, oldest first. */
  List<AppliedOrder> listRecentOrders() {
    return List.copyOf(recentOrders.values());
  }

  void archiveOrders() {
    recentOrders.values().forEach(archive::putOrder);
    recentFirstDeposits.forEach(archive::putFirstDeposit);
    recentOrders.clear();
    recentFirstDeposits.clear();
  }
}
