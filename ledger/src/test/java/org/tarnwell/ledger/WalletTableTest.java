package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.WalletKeys;
import org.tarnwell.protocol.wallet.WalletState;

class WalletTableTest {
  private static final PublicKey WALLET = TestChain.createKey("wallet");
  private static final PublicKey FIRST = TestChain.createKey("first");
  private static final PublicKey SECOND = TestChain.createKey("second");

  /** The first two are stored in the wallet's row. */
  private static final List<WalletKeys> KEY_SETS =
      List.of(
          new WalletKeys(WALLET, FIRST, List.of()),
          new WalletKeys(WALLET, SECOND, List.of()),
          new WalletKeys(SECOND, FIRST, List.of()),
          new WalletKeys(WALLET, FIRST, List.of(SECOND)),
          WalletKeys.createDefault(WALLET));

  @Test
  void everyKeySetReplacesEveryOther() {
    for (WalletKeys before : KEY_SETS) {
      for (WalletKeys after : KEY_SETS) {
        WalletTable table = new WalletTable(new UndoLog());
        WalletState initial = new WalletState(WALLET, 5, 0, Hash.ZERO, before, false);
        int index = table.appendWallet(initial);
        int neighbor = table.openIfAbsent(FIRST);
        Iterator<SnapshotChunk.Wallet> cursor = table.openCursor();

        table.setKeys(index, after);

        assertThat(table.getState(index))
            .isEqualTo(new WalletState(WALLET, 5, 0, Hash.ZERO, after, false));
        assertThat(table.getKeys(WALLET)).isEqualTo(after);
        assertThat(table.listViewKeys(index)).isEqualTo(after.viewKeys());
        assertThat(cursor.next()).isEqualTo(new SnapshotChunk.Wallet(initial, false));
        assertThat(table.getState(neighbor)).isEqualTo(new WalletState(FIRST, 0, 0, Hash.ZERO));
        assertThat(table.getKeys(SECOND)).isEqualTo(WalletKeys.createDefault(SECOND));
      }
    }
  }
}
