package org.tarnwell.client;

import java.util.UUID;
import java.util.regex.Pattern;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.RequestTerms;

/** Tells a payment request's id from the one in 65,536 derived ids that has the same form. */
final class DerivedIds {
  private DerivedIds() {}

  /** Returns whether only a marker can show that id is derived. */
  static boolean needsMarker(UUID id) {
    return RequestTerms.isRequestId(id)
        && !BatchIds.isNamed(id)
        && !RequestIds.hasRecoveryPrefix(id);
  }

  /** Returns the id of the record that a batch commits before it signs rowId. */
  static UUID deriveMarkerId(UUID rowId) {
    return RequestIds.deriveId(rowId, "marker");
  }

  /** Returns whether the prefix of id, or a refund's memo in its outcome, shows its derivation. */
  static boolean showsDerivation(UUID id, Result outcome) {
    String memo =
        switch (outcome) {
          case Result.Posting entry -> entry.memo();
          case Result.Rejection rejection
              when rejection.request().action() instanceof Action.Transfer transfer ->
              transfer.memo();
          default -> "";
        };
    // A refund's id has bytes 1 to 5 of its payment's id.
    return !needsMarker(id)
        || Pattern.compile("refund .." + id.toString().substring(2, 13)).matcher(memo).lookingAt();
  }
}
