package org.tarnwell.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/** A deposit opens a wallet with any key, so two recipients can share a prefix of their keys. */
final class IncomingKeyPrefixTest {
  private static final UUID PAYMENT_ID = new UUID(1, 2);

  @Test
  void findsTheCreditOfTheRequestedWallet() {
    MemoryStore store = new MemoryStore();
    ResultStore results = new ResultStore(new Rows(store), 0);
    HistoryIndex index = new HistoryIndex(new RunStore(store, 0, 1), results, _ -> {});
    PublicKey merchant = createKey(1, 0);
    List<Result> credits =
        List.of(
            createCredit(createKey(1, 9), createKey(2, 0)),
            createCredit(merchant, createKey(3, 0)));
    results.putResults(1, credits, ResultStore.createTree(credits));
    index.addResults(1, credits);

    assertThat(
            index.findIncoming(new Call.GetIncoming(merchant, PAYMENT_ID, EntryType.CREDIT, null)))
        .isEqualTo(new Location(1, 1));
  }

  private static Result createCredit(PublicKey recipient, PublicKey sender) {
    return new Result.WalletEntry(
        recipient,
        1,
        Hash.ZERO,
        1,
        EntryType.CREDIT,
        1,
        0,
        1,
        PAYMENT_ID,
        new Address(0, sender),
        0,
        "");
  }

  private static PublicKey createKey(int firstByte, int lastByte) {
    byte[] bytes = new byte[PublicKey.LENGTH];
    bytes[0] = (byte) firstByte;
    bytes[PublicKey.LENGTH - 1] = (byte) lastByte;
    return PublicKey.wrapArray(bytes);
  }
}
