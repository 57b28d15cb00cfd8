package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.Header;

/**
 * Rebuilds a ledger's state from untrusted chunks. The comparison with the state root decides; the
 * other checks protect the data structures until then.
 */
final class SnapshotReader {
  private final Header header;
  private final LedgerState state;
  private final List<ChannelState> declaredChannels = new ArrayList<>();

  private long balanceSum;

  private SnapshotReader(Header header) {
    this.header = header;
    state = new LedgerState(header.ledger());
    state.chainHeight = header.chainHeight();
  }

  static LedgerState readSnapshot(Header header, List<Bytes> chunks) {
    SnapshotReader reader = new SnapshotReader(header);
    for (Bytes bytes : chunks) {
      int length = bytes.getArray().length;
      if (length > SnapshotChunk.MAX_BYTES) {
        throw new MalformedException(
            "snapshot chunk has " + length + " bytes; the limit is " + SnapshotChunk.MAX_BYTES);
      }
      SnapshotChunk chunk = Encoding.decode(SnapshotChunk.class, bytes.getArray());
      requireEqual("version", SnapshotChunk.VERSION, chunk.version());
      chunk.items().forEach(reader::readItem);
    }
    reader.verifyState();
    return reader.state;
  }

  private void readItem(SnapshotChunk.Item item) {
    switch (item) {
      case SnapshotChunk.DrawLimit limit ->
          state.books.restoreTotals(header.totals(), limit.value());
      case SnapshotChunk.Debt debt -> state.books.setDebt(debt.provider(), debt.amount());
      case SnapshotChunk.Wallet wallet -> readWallet(wallet);
      case SnapshotChunk.ChannelStart channel -> {
        declaredChannels.add(channel.state());
        state.channels.appendChannel(channel.state());
      }
      case SnapshotChunk.Message message -> {
        if (declaredChannels.isEmpty()) {
          throw new MalformedException("snapshot has a message before the first channel");
        }
        state.channels.getChannels().getLast().enqueueMessage(message.message());
      }
      case SnapshotChunk.Fingerprints fingerprints -> readFingerprints(fingerprints);
    }
  }

  private void readWallet(SnapshotChunk.Wallet wallet) {
    if (state.wallets.findIndex(wallet.state().key()) != WalletTable.ABSENT) {
      throw new MalformedException("snapshot repeats wallet=" + wallet.state().key());
    }
    int index = state.wallets.appendWallet(wallet.state());
    if (wallet.enrolled()) {
      state.wallets.markEnrolled(index);
    }
    balanceSum += wallet.state().balance();
  }

  private void readFingerprints(SnapshotChunk.Fingerprints fingerprints) {
    long expiry = fingerprints.expiry();
    if (expiry < state.chainHeight || expiry - state.chainHeight > ReplayWindow.RETENTION_BLOCKS) {
      throw new MalformedException(
          "snapshot has expiry=" + expiry + " at chainHeight=" + state.chainHeight);
    }
    ReplayWindow window = state.replayWindow;
    for (UUID fingerprint : fingerprints.values()) {
      if (window.containsFingerprint(fingerprint)
          || window.getFingerprintCount() == LedgerLimits.MAX_REPLAY_FINGERPRINTS) {
        throw new MalformedException(
            "snapshot has a repeated or excess fingerprint=" + fingerprint);
      }
      window.addFingerprint(fingerprint, expiry);
    }
  }

  private void verifyState() {
    for (Channel channel : state.channels.getChannels()) {
      requireEqual("channel", declaredChannels.get(channel.index), channel.getState());
    }
    requireEqual("totals", header.totals(), state.books.getTotals());
    requireEqual("sum of balances", header.totals().balances(), balanceSum);
    requireEqual("stateRoot", header.stateRoot(), state.computeRoot());
  }

  private static void requireEqual(String name, Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new MalformedException(
          "snapshot " + name + ": expected " + expected + ", actual " + actual);
    }
  }
}
