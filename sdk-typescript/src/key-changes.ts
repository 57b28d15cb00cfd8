// docs/client.md, "Other operations", key changes.
import { parseAddress } from "./address.js";
import { ConflictError } from "./errors.js";
import { MAX_PAGE_ENTRIES } from "./history-reader.js";
import type { OutcomeReader, RequestResult } from "./outcome-reader.js";
import type { RequestSender } from "./request-sender.js";
import type { Action } from "./schema.generated.js";
import type { CallOptions } from "./timeouts.js";
import { OUTCOME_TYPES, type WalletEntry } from "./verification.js";
import type { WalletReader } from "./wallet-reader.js";

/**
 * Signs `action` under the first id of a sequence that has no outcome. So once it applies, the id
 * of every earlier change in that sequence is used, and a delayed one cannot undo it.
 */
export async function sendOrderedChange(
  { outcomes, sender }: { outcomes: OutcomeReader; sender: RequestSender },
  action: Action,
  computeId: (slotIndex: number) => string,
  signal: AbortSignal,
): Promise<RequestResult> {
  for (let slotIndex = 0; ; slotIndex++) {
    const id = computeId(slotIndex);
    try {
      if (await outcomes.findOutcome(id, "current", signal)) continue;
      const result = await sender.submitOnce({ id, action, isNewId: false }, signal);
      if (!result.isRepeat) return result;
    } catch (cause) {
      if (signal.aborted) return { id, status: "unknown", cause };
      if (!(cause instanceof ConflictError)) throw cause;
      // The other change may be the later one, which only a revocation can safely override.
      if (action.kind !== "remove_view_key") {
        throw new ConflictError(
          `another key change has taken id=${id}, so this one did not apply: check the wallet's keys, and repeat it if it is still needed`,
        );
      }
    }
  }
}

function setsSigningKey({ type, counterparty = "" }: WalletEntry, publicKey: string): boolean {
  return type === "signing_key_set" && parseAddress(counterparty).key === publicKey;
}

/** Throws unless the wallet's newest own request made publicKey its signing key. */
export async function requireUnusedSigningKey(
  reader: WalletReader,
  publicKey: string,
  options: CallOptions,
): Promise<void> {
  let end = (await reader.getHistory({ ...options, limit: 0 })).sequence;
  while (end > 0n) {
    const limit = Math.min(MAX_PAGE_ENTRIES, Number(end));
    end -= BigInt(limit);
    const { entries } = await reader.getHistory({ ...options, after: end, limit });
    const newest = entries.findLast(({ type }) => OUTCOME_TYPES.includes(type));
    if (newest && setsSigningKey(newest, publicKey)) return;
    if (newest) break;
  }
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
