// Tells a payment request's id from the one in 65,536 derived ids that has the same form.
import { deriveId, hasRecoveryPrefix, isNamedId } from "./ids.js";
import { isPaymentRequestId } from "./payment-request.js";
import type { Result } from "./schema.generated.js";

/** Whether only a marker can show that the id is derived. */
export function needsMarker(id: string): boolean {
  return isPaymentRequestId(id) && !isNamedId(id) && !hasRecoveryPrefix(id);
}

/** Returns the id of the record that a batch commits before it signs rowId. */
export function computeMarkerId(rowId: string): string {
  return deriveId(rowId, "marker");
}

/** Whether the prefix of the id, or a refund's memo in its outcome, shows its derivation. */
export function showsDerivation(id: string, outcome: Result): boolean {
  const content = outcome.kind === "rejection" ? outcome.request.action : outcome;
  // A refund's id has bytes 1 to 5 of its payment's id.
  const refundPattern = new RegExp(`^refund ..${id.slice(2, 13)}`);
  return !needsMarker(id) || ("memo" in content && refundPattern.test(content.memo));
}
