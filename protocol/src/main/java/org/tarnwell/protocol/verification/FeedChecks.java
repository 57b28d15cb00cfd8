package org.tarnwell.protocol.verification;

import static org.tarnwell.protocol.verification.VerificationException.requireEqual;

import java.util.List;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.FeedItem;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.FeedLink;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.update.Result;

/** Verifies the answers about a feed. Failures throw {@link VerificationException}. */
public final class FeedChecks {
  private FeedChecks() {}

  /** Returns the feed's length in an update that is newer than call. */
  public static long verifyHead(
      ProofVerifier proofs, int ledger, Call.GetFeedHead call, Answer.FeedHead head) {
    Header header = head.header().getHeader();
    requireEqual("state.key", call.key(), head.state().key());
    requireEqual(
        "root of statePath",
        header.stateRoot(),
        head.statePath().computeRoot(Hashing.hashRecord(head.state())));
    requireEqual(
        "root of noncePath",
        header.readsRoot(),
        head.noncePath().computeRoot(Hashing.hashRecord(new ReadNonce(call.nonce()))));
    proofs.verifyHeader(ledger, head.header());
    return head.state().sequence();
  }

  /** Returns the page's items from the position after call's cursor on: at least one. */
  public static List<FeedItem> verifyPage(
      ProofVerifier proofs, int ledger, Call.GetFeedPage call, Answer.FeedPage page) {
    if (!(page.anchor().result() instanceof Result.FeedSegment segment)) {
      throw new VerificationException("the anchor of a feed page must be a FeedSegment");
    }
    requireEqual("anchor.key", call.key(), segment.state().key());
    List<FeedItem> items = page.items();
    long newCount = segment.state().sequence() - call.after();
    if (newCount < 1 || newCount > items.size()) {
      throw new VerificationException(
          "a page of %d items that ends at sequence=%d does not continue after=%d"
              .formatted(items.size(), segment.state().sequence(), call.after()));
    }
    Hash head = page.previous();
    for (FeedItem item : items) {
      FeedItem.Withheld link = item.withholdEntry();
      head = new FeedLink(head, link.wallet(), link.sequence(), link.entryHash()).computeHash();
    }
    requireEqual("hash of the last link", segment.state().head(), head);
    proofs.verifyResult(ledger, page.anchor());
    return items.subList(items.size() - (int) newCount, items.size());
  }
}
