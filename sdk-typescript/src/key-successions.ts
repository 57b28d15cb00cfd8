// What a ledger knows of a wallet's replaced signing keys (docs/grants.md, "A payee's new key").
import { createCredentialSource } from "./credentials.js";
import { hasProblemCode, requireProof } from "./errors.js";
import { getKeyAddress, getPublicKey, type WalletKey } from "./keys.js";
import type { NetworkClient } from "./network-client.js";
import type { RequestResult } from "./outcome-reader.js";
import type { Action, Result_KeySuccession } from "./schema.generated.js";
import { type CallOptions, runWithOptions } from "./timeouts.js";

/** A ledger that is down must not delay a recovery. A queued notice still reaches it later. */
const MAX_WAIT_MS = 10_000;

/**
 * Returns the succession to `key` on `ledger`. With `waits` it retries until there is one;
 * otherwise a majority of the members confirms that there is none.
 */
export async function readSuccession(
  client: NetworkClient,
  { ledger, key, waits }: { ledger: number; key: WalletKey; waits: boolean },
  signal: AbortSignal,
): Promise<Result_KeySuccession | undefined> {
  const publicKey = getPublicKey(key);
  try {
    const { proof } = await client.dispatcher.sendUntilVerified(
      {
        ledger,
        call: { kind: "get_key_succession", key: publicKey },
        answerKind: "outcome",
        getCredential: createCredentialSource(client, key.seed, ledger),
        finalCodes: waits ? [] : ["not_found"],
        async verifyAnswer({ proof }) {
          requireProof(
            proof.result.kind === "key_succession" && proof.result.signingKey === publicKey,
            `result is not a succession to key=${publicKey}`,
          );
          await client.verifier.verifyResult(ledger, proof);
        },
      },
      signal,
    );
    return proof.result.kind === "key_succession" ? proof.result : undefined;
  } catch (error) {
    if (hasProblemCode(error, "not_found")) return undefined;
    throw error;
  }
}

/** Announces `key` to every ledger. Returns what is unconfirmed, or undefined if nothing is. */
export async function announceToLedgers(
  client: NetworkClient,
  key: WalletKey,
  sendAction: (action: Action, signal: AbortSignal) => Promise<RequestResult>,
  { timeoutMs = MAX_WAIT_MS, ...remainder }: CallOptions,
): Promise<string | undefined> {
  const options = { ...remainder, timeoutMs: Math.min(timeoutMs, MAX_WAIT_MS) };
  const sendNotice = (ledger: number) =>
    runWithOptions(options, async (signal) => {
      const { status } = await sendAction({ kind: "announce_key", ledger }, signal);
      if (status !== "completed") return false;
      await readSuccession(client, { ledger, key, waits: true }, signal);
      return true;
    }).catch(() => false);
  // A ledger may have the succession from an earlier call, while the quota refuses this call's notice.
  const hasSuccession = (ledger: number) =>
    runWithOptions(options, async (signal) => {
      const succession = await readSuccession(client, { ledger, key, waits: false }, signal);
      return succession?.wallet === getKeyAddress(key);
    }).catch(() => false);
  const announceTo = async (ledger: number) =>
    (await Promise.all([sendNotice(ledger), hasSuccession(ledger)])).includes(true);
  // The wallet's own ledger does not depend on the chain.
  const ownAnnouncement = announceTo(key.ledger);
  const ledgerCount = await client.chain.fetchLedgerCount(options).catch(() => undefined);
  if (ledgerCount === undefined) {
    // Ledgers are numbered without gaps, and the wallet's ledger rejects the first unknown one.
    const queueNotice = (ledger: number) =>
      runWithOptions(options, (signal) =>
        sendAction({ kind: "announce_key", ledger }, signal),
      ).then(
        ({ status }) => status === "completed",
        () => false,
      );
    for (let ledger = 0; ledger === key.ledger || (await queueNotice(ledger)); ) ledger++;
    await ownAnnouncement;
    return describeUnconfirmed("the chain did not list the ledgers, so they");
  }
  const ledgers = Array.from({ length: ledgerCount }, (_, ledger) => ledger);
  const confirmations = await Promise.all(
    ledgers.map((ledger) => (ledger === key.ledger ? ownAnnouncement : announceTo(ledger))),
  );
  const unconfirmedLedgers = ledgers.filter((ledger) => !confirmations[ledger]);
  return unconfirmedLedgers.length === 0
    ? undefined
    : describeUnconfirmed(`ledgers=[${unconfirmedLedgers.join(", ")}]`);
}

export function describeUnconfirmed(ledgers: string): string {
  return `${ledgers} have not confirmed the new key. Until they do, a replaced key can use the grants and holds that their wallets gave it. Call announceKey with the new key`;
}
