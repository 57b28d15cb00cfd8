package org.tarnwell.replication.call;

import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.GrantTree;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Grant;
import org.tarnwell.protocol.wallet.GrantIds;

/** What the key of a grant may read: its grant, and the outcomes of the ids in its scope. */
final class GranteeReads {
  /** One text for every cause, so that it reveals nothing about a wallet's other grants. */
  private static final Answer NO_GRANT =
      Answer.Problem.createProblem(
          ProblemCode.NOT_FOUND, "the wallet has no open grant with this id for this key");

  private GranteeReads() {}

  /** Needs no state, so a key can still read its outcomes after its grant has ended. */
  static boolean isInScope(Call call, PublicKey wallet, PublicKey key, UUID grantId) {
    List<UUID> ids =
        switch (call) {
          case Call.GetOutcome get -> List.of(get.id());
          case Call.GetAbsence get -> get.ids();
          case Call.GetIncoming get when get.type() == EntryType.REFUND -> List.of(get.id());
          default -> List.of();
        };
    long scope = GrantIds.computeScope(wallet, key, grantId);
    return !ids.isEmpty() && ids.stream().allMatch(id -> GrantIds.isInScope(scope, id));
  }

  /** Returns the read from whose answer {@link #extractGrant} takes that of call. */
  static Call createRead(Call.GetGrant call) {
    return new Call.Read(call.wallet(), call.nonce(), Call.Read.LATEST, 0, true);
  }

  static Answer extractGrant(Call.GetGrant call, PublicKey key, Answer answer) {
    if (!(answer instanceof Answer.GrantsPage all)) {
      return DenialCheck.isUnanswered(answer) ? answer : NO_GRANT;
    }
    Answer.WalletPage page = all.page();
    for (int index = 0; index < all.grants().size(); index++) {
      Grant grant = all.grants().get(index);
      if (grant.id().equals(call.grantId())
          && grant.terms().key().equals(key)
          && grant.isOpenAt(page.header().getHeader().timeMillis())) {
        return new Answer.ProvenGrant(
            grant,
            GrantTree.createWalletTree(all.grants()).getPath(index),
            all.grantsPath(),
            page.header(),
            Objects.requireNonNull(page.noncePath()));
      }
    }
    return NO_GRANT;
  }
}
