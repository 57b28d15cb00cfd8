package org.tarnwell.client;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.EntryType;

/** Finds a wallet's replaced signing keys, whose chain accounts were its default ones. */
final class FormerKeys {
  private FormerKeys() {}

  /**
   * Reads the whole history. Maps each key to the chain height of its last replacement, and
   * iterates in the order of those replacements.
   */
  static Map<PublicKey, Long> readReplacementHeights(NetworkClient client, WalletReader wallet)
      throws InterruptedException {
    List<Result.WalletEntry> rotations = new ArrayList<>();
    client.readHistory(
        wallet,
        null,
        null,
        entry -> {
          if (entry.type() == EntryType.SIGNING_KEY_SET) {
            rotations.add(entry);
          }
        });
    Map<PublicKey, Long> heights = new LinkedHashMap<>();
    PublicKey signingKey = wallet.address().key();
    for (Result.WalletEntry rotation : rotations) {
      heights.remove(signingKey);
      heights.put(signingKey, rotation.chainHeight());
      signingKey = Objects.requireNonNull(rotation.counterparty()).key();
    }
    heights.remove(signingKey);
    return heights;
  }
}
