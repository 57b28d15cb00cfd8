package org.tarnwell.settlement;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;

/** Every chain account: the recently changed ones in memory, the others archived. */
final class Accounts {
  private final ArchivedRecords archive;
  private final Map<PublicKey, AccountState> recentAccounts = new TreeMap<>();
  private long totalBalance;

  Accounts(ArchivedRecords archive) {
    this.archive = archive;
    this.totalBalance = archive.getAccountTotal();
  }

  AccountState getAccount(PublicKey key) {
    AccountState account = recentAccounts.get(key);
    if (account == null) {
      account = archive.findAccount(key);
    }
    return account != null ? account : new AccountState(key, 0, 0, Hash.ZERO);
  }

  void putAccount(AccountState account) {
    totalBalance += account.balance() - getAccount(account.key()).balance();
    recentAccounts.put(account.key(), account);
  }

  /** Returns the sum of all balances; throws if a recently changed one is negative. */
  long sumBalances() {
    for (AccountState account : recentAccounts.values()) {
      if (account.balance() < 0) {
        throw new IllegalStateException(
            "account has balance=" + account.balance() + "; expected at least 0");
      }
    }
    return totalBalance;
  }

  /**
   * Returns the accounts that have changed since the last archiving, in the order of their keys.
   */
  List<AccountState> listRecentAccounts() {
    return List.copyOf(recentAccounts.values());
  }

  void archiveAccounts() {
    recentAccounts.values().forEach(archive::putAccount);
    recentAccounts.clear();
    archive.putAccountTotal(totalBalance);
  }
}
