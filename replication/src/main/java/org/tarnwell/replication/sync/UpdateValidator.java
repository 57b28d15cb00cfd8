package org.tarnwell.replication.sync;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.SignedRequest;

/** What the epochs' signing rules say about the updates that peers send. */
public interface UpdateValidator {
  /** What may happen to an update that is not known to be committed. */
  enum Permission {
    APPEND,
    /** It is kept until a certificate covers it. */
    HOLD,
    DROP
  }

  Permission getPermission(Update update, SignedAttestation proposal);

  /** Returns whether this member has selected update for a freeze's base, and so must check it. */
  boolean isSelected(UpdateId update);

  /** Returns whether a holder offers update for a declared base, and this member is checking it. */
  boolean isOffered(UpdateId update);

  /**
   * Returns whether an update may be appended although this node's missing history may hold one of
   * its ids. branch is that update, followed by its waiting descendants.
   */
  boolean maySkipIdCheck(List<UpdateId> branch);

  /**
   * Removes from requests, and returns, those whose checks this node may leave to other members.
   */
  List<SignedRequest> takeDeferrable(Header header, List<SignedRequest> requests);

  /**
   * Handles a verified proposal that is not in the log. sibling is a waiting one with the same
   * parent.
   */
  void onProposal(SignedAttestation proposal, @Nullable SignedAttestation sibling);

  /**
   * isProposerOnly is whether the only defect found is the signature of a request or a delivery.
   */
  void onInvalidUpdate(Update update, SignedAttestation proposal, boolean isProposerOnly);
}
