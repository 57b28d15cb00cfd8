package org.tarnwell.ledger;

import java.util.List;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.update.Totals;

/** Everything that the state root commits to. */
final class LedgerState {
  /** The right child of the state root. The left child is the root of the wallet tree. */
  @Domain(30)
  record Summary(
      int ledger,
      long chainHeight,
      Totals totals,
      long drawLimit,
      int walletCount,
      Hash enrollmentRoot,
      Hash channelRoot,
      Hash replayDigest,
      Hash debtsDigest) {}

  final int ledgerId;
  final WalletTable wallets = new WalletTable();
  final ChannelTable channels = new ChannelTable();
  final ReplayWindow replayWindow = new ReplayWindow();
  final Books books = new Books();
  long chainHeight;
  private Hash summaryHash = Hash.ZERO;

  LedgerState(int ledgerId) {
    this.ledgerId = ledgerId;
  }

  Hash computeRoot() {
    summaryHash =
        Hashing.hashRecord(
            new Summary(
                ledgerId,
                chainHeight,
                books.getTotals(),
                books.getDrawLimit(),
                wallets.getWalletCount(),
                wallets.computeEnrollmentRoot(),
                channels.computeRoot(),
                replayWindow.computeDigest(),
                books.computeDebtsDigest()));
    return Hashing.combineHashes(wallets.computeRoot(), summaryHash);
  }

  /** The state must be unchanged since {@link #computeRoot}. */
  MerklePath getWalletPath(int walletIndex) {
    List<Hash> siblings = wallets.listSiblings(walletIndex);
    siblings.add(summaryHash);
    return new MerklePath(walletIndex, siblings);
  }
}
