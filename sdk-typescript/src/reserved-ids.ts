// The ids that a caller must not choose for a new payment (docs/client-formats.md, "Derived ids").
import { FormatError, hasProblemCode } from "./errors.js";
import { computeScope, mayBeInScope } from "./grants.js";
import { hasRecoveryPrefix } from "./ids.js";
import type { OutcomeReader } from "./outcome-reader.js";
import { getAttemptId, isAttemptId, isPaymentRequestId } from "./payment-request.js";
import type { WalletKeys } from "./schema.generated.js";
import type { WalletReader } from "./wallet-reader.js";

/** The ledger would answer unauthorized to such an id, also for its cancellation. */
export function refuseRecoveryId(id: string, keys: WalletKeys): void {
  if (hasRecoveryPrefix(id) && keys.recoveryKey !== undefined)
    throw new FormatError(`id=${id} has a prefix that only the wallet's recovery key may sign`);
}

/** `id` must have no outcome: a used one is a repeat, whatever its form. */
export async function refuseReservedId(
  reader: WalletReader,
  outcomes: OutcomeReader,
  id: string,
  signal: AbortSignal,
): Promise<void> {
  if (isPaymentRequestId(id)) {
    throw new FormatError(
      `id=${id} is that of a payment request, which may be paid already: repeat it with payRequest`,
    );
  }
  if (isAttemptId(id)) {
    // A debit does not show its terms, so payRequest would take this payment for the request's.
    const firstId = getAttemptId(`${id.slice(0, -2)}00`, 0);
    if (id === firstId || (await outcomes.findOutcome(firstId, "current", signal))) {
      throw new FormatError(
        `id=${id} is reserved for an attempt to pay a payment request: use payRequest`,
      );
    }
  }
  const options = { limit: 0, signal, timeoutMs: Number.POSITIVE_INFINITY };
  if (hasRecoveryPrefix(id)) refuseRecoveryId(id, (await reader.getHistory(options)).keys);
  if (!mayBeInScope(id)) return;
  const { grants } = await reader
    .getGrants(options)
    .catch((error) =>
      hasProblemCode(error, "not_found") ? { grants: [] } : Promise.reject(error),
    );
  if (grants.some((grant) => id.startsWith(computeScope(grant.wallet, grant.terms.key, grant.id))))
    throw new FormatError(`id=${id} belongs to an open grant or hold, whose key alone may sign it`);
}
