package org.tarnwell.protocol.verification;

import static org.tarnwell.protocol.verification.VerificationException.requireEqual;

import java.util.ArrayList;
import java.util.List;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.FeedItem;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.FeedLink;
import org.tarnwell.protocol.update.FeedState;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.update.Result;

/** Verifies the answers about a feed. Failures throw {@link VerificationException}. */
public final class FeedChecks {
  private FeedChecks() {}

  /** An item, and the feed's head before and after it. */
  public record LinkedItem(Hash previous, FeedItem item, Hash head) {}

  /** Returns the feed's state in an update that is newer than call. */
  public static FeedState verifyHead(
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
    return head.state();
  }

  /** Returns the page's items from the position after call's cursor on: at least one. */
  public static List<LinkedItem> verifyPage(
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
    List<LinkedItem> linked = new ArrayList<>();
    Hash head = page.previous();
    for (FeedItem item : items) {
      FeedItem.Withheld link = item.withholdEntry();
      Hash previous = head;
      head = new FeedLink(previous, link.wallet(), link.sequence(), link.entryHash()).computeHash();
      linked.add(new LinkedItem(previous, item, head));
    }
    requireEqual("hash of the last link", segment.state().head(), head);
    proofs.verifyResult(ledger, page.anchor());
    return linked.subList(items.size() - (int) newCount, items.size());
  }
}
