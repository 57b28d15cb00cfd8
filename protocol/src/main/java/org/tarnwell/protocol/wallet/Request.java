package org.tarnwell.protocol.wallet;

import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.encoding.Since;

/**
 * An instruction from a wallet. (wallet, id) applies at most once.
 *
 * @param expiry the last chain height of a header that may contain the request
 * @param grant null unless the key of a grant signs the request
 * @param nonce optional and random; the ledger saves it beside the outcome, which then proves
 *     whether this request or another one with its id has applied
 * @param precondition optional; no result holds it, except as in {@link #createCancellation}
 */
@Domain(1)
public record Request(
    Address wallet,
    UUID id,
    long expiry,
    Action action,
    @Since(4) @Nullable GrantUse grant,
    @Since(4) @Nullable UUID nonce,
    @Since(5) @Nullable Precondition precondition) {
  public Request(Address wallet, UUID id, long expiry, Action action) {
    this(wallet, id, expiry, action, null);
  }

  public Request(Address wallet, UUID id, long expiry, Action action, @Nullable GrantUse grant) {
    this(wallet, id, expiry, action, grant, null);
  }

  public Request(
      Address wallet,
      UUID id,
      long expiry,
      Action action,
      @Nullable GrantUse grant,
      @Nullable UUID nonce) {
    this(wallet, id, expiry, action, grant, nonce, null);
  }

  public Request {
    // A cancellation would show a grant's key that an id outside its scope is used.
    if (grant != null
        && precondition != null
        && !precondition.unusedIds().stream()
            .allMatch(unused -> GrantIds.isInScope(id.getMostSignificantBits(), unused))) {
      throw new IllegalArgumentException("unusedIds must be in the grant's scope of id=" + id);
    }
    if (nonce != null && action instanceof Action.MultiTransfer) {
      throw new IllegalArgumentException(
          "nonce=" + nonce + " must be absent, because a MultiTransfer has its own");
    }
    if (action instanceof Action.MultiTransfer multi
        && multi.rows().stream().anyMatch(row -> row.id().equals(id))) {
      throw new IllegalArgumentException("id=" + id + " must differ from the id of every row");
    }
  }

  public Request withExpiry(long newExpiry) {
    return new Request(wallet, id, newExpiry, action, grant, nonce, precondition);
  }

  /** Returns this request as a result holds it. Earlier clients cannot decode the other fields. */
  public Request removeNonce() {
    return nonce == null && precondition == null
        ? this
        : new Request(wallet, id, expiry, action, grant);
  }

  /**
   * Returns the cancellation that a result holds in place of this request. Its precondition names
   * the first of unusedIds that isUsed, whose outcome is then that of the instruction.
   */
  public Request createCancellation(Predicate<UUID> isUsed) {
    List<UUID> usedIds =
        precondition == null
            ? List.of()
            : precondition.unusedIds().stream()
                .filter(alias -> !alias.equals(id) && isUsed.test(alias))
                .limit(1)
                .toList();
    Precondition violated = usedIds.isEmpty() ? null : new Precondition(0, usedIds);
    return new Request(wallet, id, expiry, new Action.Cancel(), grant, null, violated);
  }

  /**
   * Returns the nonce of the credits of a split of fixed content, whose own nonce is its id, and
   * null for any other request. A repair saves it beside each debit that it repeats, so that a
   * client can compare its rows with those of a void request.
   */
  public @Nullable UUID computeSplitNonce() {
    return action instanceof Action.MultiTransfer split && split.nonce().equals(id)
        ? Hashing.computeFingerprint(
            new Request(wallet, id, 0, new Action.MultiTransfer(split.rows(), 0, id, true)))
        : null;
  }

  /** Returns the rows of a MultiTransfer, and none for any other action. */
  public List<Action.Row> listRows() {
    return action instanceof Action.MultiTransfer multi ? multi.rows() : List.of();
  }

  /** Returns the transfers as which the rows execute. */
  public List<Request> listRowRequests() {
    if (!(action instanceof Action.MultiTransfer multi)) {
      return List.of();
    }
    return multi.rows().stream()
        .map(
            row ->
                new Request(
                    wallet,
                    row.id(),
                    expiry,
                    new Action.Transfer(row.recipient(), row.amount(), multi.maxFee(), row.memo())))
        .toList();
  }

  /** Returns the ids that this request can consume: its own, then those of its rows. */
  public List<UUID> listIds() {
    return action instanceof Action.MultiTransfer multi
        ? Stream.concat(Stream.of(id), multi.rows().stream().map(Action.Row::id)).toList()
        : List.of(id);
  }

  /** Returns what this request counts as in a queue, window or quota: its rows, or else 1. */
  public int getWeight() {
    return Math.max(1, listRows().size());
  }
}
