import { bech32m, hex } from "@scure/base";
import { BoundedCache } from "./bounded-cache.js";
import { FormatError } from "./errors.js";
import { findKeyPoint } from "./signatures.js";

const WALLET_PREFIX = "tw";
const ACCOUNT_PREFIX = "twa";
const WALLET_PAYLOAD_BYTES = 37;
const ACCOUNT_PAYLOAD_BYTES = 33;

export interface AddressParts {
  readonly ledger: number;
  /** The wallet's first Ed25519 public key in hex. */
  readonly key: string;
}

/** The verification of one payment decodes its two addresses about ten times. */
const parsedAddresses = new BoundedCache<AddressParts>(4096);

function decodeKey(key: string): Uint8Array {
  if (!/^[0-9a-f]{64}$/i.test(key)) throw new FormatError("key is not 64 hex digits");
  return hex.decode(key);
}

function decodePayload(address: string, prefix: string, byteCount: number): Uint8Array {
  const decoded = bech32m.decodeUnsafe(address);
  const payload = decoded && bech32m.fromWordsUnsafe(decoded.words);
  if (!decoded || decoded.prefix !== prefix || !payload || payload.length !== byteCount)
    throw new FormatError(`address is not bech32m with prefix ${prefix} and a valid checksum`);
  if (payload[0] !== 0) throw new FormatError(`address has unsupported version=${payload[0]}`);
  return payload;
}

/** Returns the key in lowercase. Nobody could spend what is paid to a key that this refuses. */
export function parsePublicKey(key: string): string {
  if (!findKeyPoint(decodeKey(key)))
    throw new FormatError(`key=${key} is not a canonical Ed25519 point of large order`);
  return key.toLowerCase();
}

export function formatAddress({ ledger, key }: AddressParts): string {
  if (!Number.isInteger(ledger) || ledger < 0 || ledger >= 2 ** 31) {
    throw new FormatError(`ledger=${ledger} is not an integer from 0 to 2147483647`);
  }
  const payload = new Uint8Array(WALLET_PAYLOAD_BYTES);
  new DataView(payload.buffer).setInt32(1, ledger);
  payload.set(decodeKey(key), 5);
  return bech32m.encode(WALLET_PREFIX, bech32m.toWords(payload));
}

/** The key needs no check beyond the checksum: a payment to a wallet that is not open is refunded. */
export function parseAddress(address: string): AddressParts {
  return parsedAddresses.getOrCompute(address, () => {
    const payload = decodePayload(address, WALLET_PREFIX, WALLET_PAYLOAD_BYTES);
    const ledger = new DataView(payload.buffer, payload.byteOffset).getInt32(1);
    if (ledger < 0) throw new FormatError(`address has a negative ledger=${ledger}`);
    return Object.freeze({ ledger, key: hex.encode(payload.subarray(5)) });
  });
}

export function formatAccountAddress(key: string): string {
  return bech32m.encode(ACCOUNT_PREFIX, bech32m.toWords(Uint8Array.of(0, ...decodeKey(key))));
}

/** Checks a chain account address's checksum and key, and returns the key. */
export function parseAccountAddress(address: string): string {
  const payload = decodePayload(address, ACCOUNT_PREFIX, ACCOUNT_PAYLOAD_BYTES);
  return parsePublicKey(hex.encode(payload.subarray(1)));
}
