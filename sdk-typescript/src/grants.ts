// The terms, evaluation and ids of grants and holds (docs/grants.md). Does no I/O.
import { formatAddress, parseAddress, parsePublicKey } from "./address.js";
import { FormatError } from "./errors.js";
import { hashRecord } from "./hashing.js";
import { parseId } from "./ids.js";
import { getKeyInfo, type KeyInfo, type WalletKey } from "./keys.js";
import {
  checkAmount,
  checkUsualFee,
  getDefaultMaxFee,
  refuseUnknownProperties,
} from "./payment-fields.js";
import type { Action, Grant, GrantTerms } from "./schema.generated.js";

const DAY_SECONDS = 86_400;
const MAX_HOLD_SECONDS = 30 * DAY_SECONDS;
const MAX_GRANT_SECONDS = 36_500 * DAY_SECONDS;
/** No standard assigns this UUID version, so no ordinary id is in a scope. */
const SCOPE_VERSION = "d";

interface Creation {
  /** A key from createGrantKey, or another party's public key in hexadecimal. */
  key: WalletKey | KeyInfo | string;
  /** Names the grant, and makes the call safe to repeat. Defaults to the key's grantId, or a new id. */
  id?: string;
  /** Needed if the ledger's current or announced fee is above both 100 and 1% of the limit. */
  maxFee?: bigint;
}

export interface NewGrant extends Creation {
  /** The sum of the amounts in one period, without fees. */
  limit: bigint;
  /** Without it, the grant has a single period. */
  periodSeconds?: number;
  /** The limit per payment. */
  maxAmount?: bigint;
  /** The only payee. */
  to?: string;
  /** Counted from the creation. Without it, the grant never expires. */
  lifetimeSeconds?: number;
}

export interface NewHold extends Creation {
  to: string;
  amount: bigint;
  /** At most 30 days. */
  lifetimeSeconds: number;
  /** The SHA-256 of 32 secret bytes, whose hexadecimal digits must start the memo of each capture. */
  hashLock?: string;
}

/** An open grant or hold, in its current period. */
export interface OpenGrant extends Grant {
  /** What is left of the limit in this period. */
  remainingAmount: bigint;
  /** The part of the wallet's balance that only this hold's key can spend. 0 for a grant. */
  heldAmount: bigint;
  expiresAt?: Date;
  periodEndsAt?: Date;
}

/** Returns undefined if the grant has expired at timeMillis. */
export function evaluateGrant(grant: Grant, timeMillis: bigint): OpenGrant | undefined {
  const { terms, createdMillis } = grant;
  const expiryMillis = createdMillis + 1000n * terms.lifetimeSeconds;
  if (terms.lifetimeSeconds > 0n && timeMillis >= expiryMillis) return undefined;
  const periodMillis = 1000n * terms.periodSeconds;
  const periodIndex = periodMillis > 0n ? (timeMillis - createdMillis) / periodMillis : 0n;
  if (periodIndex > grant.periodIndex)
    grant = { ...grant, periodIndex, spentAmount: 0n, spentFees: 0n };
  const remainingAmount = terms.limit > grant.spentAmount ? terms.limit - grant.spentAmount : 0n;
  const periodEndMillis = createdMillis + periodMillis * (grant.periodIndex + 1n);
  return {
    ...grant,
    remainingAmount,
    heldAmount: terms.isHold ? remainingAmount + grant.reservedFees : 0n,
    ...(terms.lifetimeSeconds > 0n && { expiresAt: new Date(Number(expiryMillis)) }),
    ...(periodMillis > 0n && { periodEndsAt: new Date(Number(periodEndMillis)) }),
  };
}

/** Returns the first 18 characters of every id that the grant's key may sign. */
export function computeScope(wallet: string, key: string, grantId: string): string {
  const hash = hashRecord("GrantIds.ScopeInput", { wallet, key, grantId });
  const firstDigit = Number.parseInt(hash.slice(0, 1), 16) & 7;
  return `${firstDigit}${hash.slice(1, 8)}-${hash.slice(8, 12)}-${SCOPE_VERSION}${hash.slice(13, 16)}`;
}

export function mayBeInScope(id: string): boolean {
  return id[14] === SCOPE_VERSION;
}

/** Maps a caller's canonical id into the scope. An id that is in the scope maps to itself. */
export function deriveScopedId(scope: string, id: string): string {
  if (id.startsWith(scope)) return id;
  const input = { scope: BigInt(`0x${scope.replaceAll("-", "")}`), id };
  const hash = hashRecord("GrantIds.SuffixInput", input);
  return `${scope}-${hash.slice(0, 4)}-${hash.slice(4, 16)}`;
}

/** Refuses 0, which the terms use for no period and no expiry. */
function parseSeconds(name: string, seconds: number, maxSeconds: number): bigint {
  if (!Number.isInteger(seconds) || seconds < 1 || seconds > maxSeconds)
    throw new FormatError(`${name}=${seconds} is not an integer from 1 to ${maxSeconds}`);
  return BigInt(seconds);
}

export interface GrantCreation {
  id: string | undefined;
  action: Action;
  /** Throws UnusualFeeError. Only an id without an outcome must pass it. */
  checkFee(fee: bigint): void;
}

function parseCreation(
  wallet: string,
  { key, id, maxFee }: Creation,
  terms: Omit<GrantTerms, "key">,
): GrantCreation {
  if (typeof key !== "string") {
    const { address, publicKey, role, grantId } = "seed" in key ? getKeyInfo(key) : key;
    if (address !== wallet || role !== "grant" || (id !== undefined && parseId(id) !== grantId)) {
      throw new FormatError(
        `key has role=${role} and grantId=${grantId} for wallet=${address}, expected one from createGrantKey for wallet=${wallet} and this id`,
      );
    }
    [key, id] = [publicKey, grantId];
  }
  const { limit } = terms;
  const defaultMaxFee = getDefaultMaxFee(limit);
  checkAmount(maxFee ?? defaultMaxFee, "maxFee", 0n);
  return {
    id,
    action: {
      kind: "create_grant",
      terms: { ...terms, key: parsePublicKey(key) },
      maxFee: maxFee ?? defaultMaxFee,
    },
    checkFee(fee) {
      checkUsualFee(limit, fee, maxFee);
    },
  };
}

export function parseNewGrant(wallet: string, grant: NewGrant): GrantCreation {
  const { key, id, maxFee, limit, periodSeconds, maxAmount, to, lifetimeSeconds, ...remainder } =
    grant;
  refuseUnknownProperties(remainder);
  checkAmount(limit, "limit");
  if (maxAmount !== undefined) checkAmount(maxAmount, "maxAmount");
  if ((maxAmount ?? 0n) > limit)
    throw new FormatError(`maxAmount=${maxAmount} exceeds limit=${limit}`);
  const parseOptionalSeconds = (name: string, seconds: number | undefined) =>
    seconds === undefined ? 0n : parseSeconds(name, seconds, MAX_GRANT_SECONDS);
  const terms = {
    limit,
    periodSeconds: parseOptionalSeconds("periodSeconds", periodSeconds),
    maxAmount: maxAmount ?? 0n,
    payee: to === undefined ? undefined : formatAddress(parseAddress(to)),
    lifetimeSeconds: parseOptionalSeconds("lifetimeSeconds", lifetimeSeconds),
    isHold: false,
  };
  return parseCreation(wallet, { key, id, maxFee }, terms);
}

export function parseNewHold(wallet: string, hold: NewHold): GrantCreation {
  const { key, id, maxFee, to, amount, lifetimeSeconds, hashLock, ...remainder } = hold;
  refuseUnknownProperties(remainder);
  checkAmount(amount);
  if (hashLock !== undefined && !/^[0-9a-f]{64}$/i.test(hashLock))
    throw new FormatError("hashLock is not 64 hex digits");
  const terms = {
    limit: amount,
    periodSeconds: 0n,
    maxAmount: 0n,
    payee: formatAddress(parseAddress(to)),
    lifetimeSeconds: parseSeconds("lifetimeSeconds", lifetimeSeconds, MAX_HOLD_SECONDS),
    isHold: true,
    hashLock: hashLock?.toLowerCase(),
  };
  return parseCreation(wallet, { key, id, maxFee }, terms);
}
