package org.tarnwell.protocol.api;

import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Tag;
import org.tarnwell.protocol.update.Result;

/** One position of a feed. */
public sealed interface FeedItem {
  /** Returns the form without the entry's content, which has the same link in the feed. */
  Withheld withholdEntry();

  @Tag(1)
  record Disclosed(Result.WalletEntry entry) implements FeedItem {
    @Override
    public Withheld withholdEntry() {
      return new Withheld(entry.wallet(), entry.sequence(), entry.computeHash());
    }
  }

  /** An entry of a wallet that, as the node claims, has revoked the feed's key. */
  @Tag(2)
  record Withheld(PublicKey wallet, long sequence, Hash entryHash) implements FeedItem {
    @Override
    public Withheld withholdEntry() {
      return this;
    }
  }
}
