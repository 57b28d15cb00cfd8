// docs/client-operations.md, key changes.
import { parseAddress } from "./address.js";
import { ConflictError } from "./errors.js";
import { mayBeInScope, type OpenGrant } from "./grants.js";
import type { OutcomeReader, RequestResult } from "./outcome-reader.js";
import type { RequestSender } from "./request-sender.js";
import type { Action } from "./schema.generated.js";
import type { CallOptions } from "./timeouts.js";
import { isPosting, OUTCOME_TYPES, type Posting } from "./verification.js";
import type { WalletReader } from "./wallet-reader.js";

/**
 * Signs `action` under the first id of a sequence that has no outcome. So once it applies, the id
 * of every earlier change in that sequence is used, and a delayed one cannot undo it.
 */
export async function sendOrderedChange(
  { outcomes, sender }: { outcomes: OutcomeReader; sender: RequestSender },
  action: Extract<Action, { key: string }>,
  computeId: (slotIndex: number) => string,
  signal: AbortSignal,
): Promise<RequestResult> {
  for (let slotIndex = 0; ; slotIndex++) {
    const id = computeId(slotIndex);
    try {
      const outcome = await outcomes.findOutcome(id, "current", signal);
      const result = outcome
        ? undefined
        : await sender.submitOnce({ id, action, isNewId: false }, signal);
      if (result && !result.isRepeat) return result;
      if (action.kind !== "set_signing_key") continue;
      const isInstalled = outcome
        ? isPosting(outcome.proof.result) && setsSigningKey(outcome.proof.result, action.key)
        : result?.status === "completed";
      if (!isInstalled) continue;
    } catch (cause) {
      if (signal.aborted) return { id, status: "unknown", cause };
      if (!(cause instanceof ConflictError)) throw cause;
      // The other change may be the later one.
      throw new ConflictError(
        `another key change has taken id=${id}, so this one did not apply: check the wallet's keys, and repeat it if it is still needed`,
      );
    }
    // This slot is newer than the history in which the caller has searched for the key.
    throw createReplacedKeyError(action.key);
  }
}

export function createReplacedKeyError(publicKey: string): ConflictError {
  return new ConflictError(
    `key=${publicKey} has been replaced, and may have been stolen, so nothing was revoked: rotate to a new key`,
  );
}

function setsSigningKey({ type, counterparty = "" }: Posting, publicKey: string): boolean {
  return type === "signing_key_set" && parseAddress(counterparty).key === publicKey;
}

/** Throws unless the wallet's newest own request made publicKey its signing key for the first time. */
export async function requireUnusedSigningKey(
  reader: WalletReader,
  publicKey: string,
  options: CallOptions,
): Promise<void> {
  let wasInstalled = parseAddress(reader.address).key === publicKey;
  let isUnused = false;
  let installedMillis = 0n;
  for await (const entry of reader.readStatement(options)) {
    // The key of a grant or hold signs the debits in its scope.
    if (!OUTCOME_TYPES.includes(entry.type) || (entry.type === "debit" && mayBeInScope(entry.id)))
      continue;
    isUnused = !wasInstalled && setsSigningKey(entry, publicKey);
    wasInstalled ||= isUnused;
    installedMillis = entry.timeMillis ?? 0n;
  }
  // A creation leaves no entry. The installation has ended every grant that is no hold.
  const isOlderHold = (grant: OpenGrant) =>
    grant.terms.isHold && grant.createdMillis <= installedMillis;
  if (isUnused && (await reader.getGrants(options)).grants.every(isOlderHold)) return;
  throw new ConflictError(
    `key=${publicKey} already is the signing key and has been used, so nothing was revoked: keep it, and rotate to a new key`,
  );
}

/** Whether publicKey is the key in the wallet's address, or was ever set as its signing key. */
export async function hasBeenSigningKey(
  reader: WalletReader,
  publicKey: string,
  options: CallOptions,
): Promise<boolean> {
  if (parseAddress(reader.address).key === publicKey) return true;
  for await (const entry of reader.readStatement(options))
    if (setsSigningKey(entry, publicKey)) return true;
  return false;
}
