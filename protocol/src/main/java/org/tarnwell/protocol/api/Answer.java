package org.tarnwell.protocol.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.encoding.Tag;
import org.tarnwell.protocol.update.FeedState;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.RunningTotals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.wallet.Grant;
import org.tarnwell.protocol.wallet.WalletState;

/** A node's answer to a {@link Call}. Nothing in it is trusted before it is verified. */
public sealed interface Answer {
  /**
   * Returns the certified headers that this answer rests on. The switch has no default, so that a
   * new kind of answer cannot escape the confirmation of ended epochs.
   */
  default List<HeaderProof> listHeaders() {
    return switch (this) {
      // A local credit is under the header of its debit.
      case Outcome outcome -> List.of(outcome.proof().header());
      case WalletPage page ->
          page.anchor() == null
              ? List.of(page.header())
              : List.of(page.header(), page.anchor().header());
      case GrantsPage grants -> grants.page().listHeaders();
      case ProvenGrant grant -> List.of(grant.header());
      case FeedHead head -> List.of(head.header());
      case FeedPage page -> List.of(page.anchor().header());
      case Head head -> List.of(new HeaderProof(List.of(), head.certificate()));
      case ProvenTotals totals -> List.of(new HeaderProof(List.of(), totals.certificate()));
      case UpdatePage _, Problem _, SignedStatement _ -> List.of();
    };
  }

  /**
   * A saved result.
   *
   * @param credit the CREDIT entry of a transfer within one ledger
   */
  @Tag(1)
  record Outcome(ResultProof proof, @Nullable ResultProof credit) implements Answer {}

  /**
   * A wallet's state as of a saved header, and consecutive history entries.
   *
   * @param noncePath the path from the read's nonce to the header's readsRoot
   * @param anchor proof of the last entry, if that is not the wallet's head
   */
  @Tag(2)
  record WalletPage(
      WalletState state,
      MerklePath statePath,
      HeaderProof header,
      @Nullable MerklePath noncePath,
      List<Result.WalletEntry> entries,
      @Nullable ResultProof anchor)
      implements Answer {}

  /** Consecutive saved updates; empty past the node's newest certificate. */
  @Tag(3)
  record UpdatePage(List<Update> updates) implements Answer {}

  @Tag(4)
  record Head(QuorumProof.Certificate certificate) implements Answer {}

  /**
   * No final answer.
   *
   * @param operatorUrl the current operator's API, with NOT_OPERATOR
   */
  @Tag(5)
  record Problem(ProblemCode code, String detail, @Nullable String operatorUrl) implements Answer {
    /** Clients compare the details of these two problems, so they are part of the API. */
    public static final Problem ABOVE_RATE =
        createProblem(
            ProblemCode.DESTINATION_UNAVAILABLE, "the recipient's ledger is above its rate");

    public static final Problem STALLED_QUEUE =
        createProblem(ProblemCode.OVERLOADED, "the ledger is stalled, and its queue is full");

    public static Problem createProblem(ProblemCode code, String detail) {
      return new Problem(code, detail, null);
    }

    /** Returns whether the node claims that ledgers which commit have no capacity for the call. */
    public boolean showsFullCapacity() {
      return code == ProblemCode.OVERLOADED ? !equals(STALLED_QUEUE) : equals(ABOVE_RATE);
    }
  }

  /** One member's statement. It counts only together with those of a majority. */
  @Tag(6)
  record SignedStatement(Statement statement, NodeSignature signature) implements Answer {}

  /**
   * The newest certificate, whose header has the ledger's totals.
   *
   * @param running absent before format 4, and for a moment after the node's start
   */
  @Tag(7)
  record ProvenTotals(QuorumProof.Certificate certificate, RunningTotals.@Nullable Proof running)
      implements Answer {}

  /**
   * A wallet's page, and all its grants and holds at the page's header. Some may have expired.
   *
   * @param grantsPath from the Merkle root of grants to the header's stateRoot
   */
  @Tag(20)
  record GrantsPage(WalletPage page, List<Grant> grants, MerklePath grantsPath) implements Answer {}

  /**
   * One grant, without anything else of its wallet.
   *
   * @param grantPath from grant to the Merkle root of its wallet's grants
   * @param grantsPath from there to the header's stateRoot
   */
  @Tag(21)
  record ProvenGrant(
      Grant grant,
      MerklePath grantPath,
      MerklePath grantsPath,
      HeaderProof header,
      MerklePath noncePath)
      implements Answer {}

  /** A feed's state in the update that holds the call's nonce. */
  @Tag(30)
  record FeedHead(FeedState state, MerklePath statePath, HeaderProof header, MerklePath noncePath)
      implements Answer {}

  /**
   * Consecutive items of a feed, which may begin before the call's cursor.
   *
   * @param previous the feed's head before the first item
   * @param anchor proof of the {@link Result.FeedSegment} that ends with the last item
   */
  @Tag(31)
  record FeedPage(Hash previous, List<FeedItem> items, ResultProof anchor) implements Answer {}
}
