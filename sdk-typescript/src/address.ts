import { bech32m, hex } from "@scure/base";
import { FormatError } from "./errors.js";

const PREFIX = "tw";
const PAYLOAD_BYTES = 37;

export interface AddressParts {
  ledger: number;
  /** The Ed25519 public key in hex. */
  key: string;
}

export function formatAddress({ ledger, key }: AddressParts): string {
  if (!Number.isInteger(ledger) || ledger < 0 || ledger >= 2 ** 31) {
    throw new FormatError(`ledger=${ledger} is not an integer from 0 to 2147483647`);
  }
  if (!/^[0-9a-f]{64}$/i.test(key)) throw new FormatError("key is not 64 hex digits");
  const payload = new Uint8Array(PAYLOAD_BYTES);
  new DataView(payload.buffer).setInt32(1, ledger);
  payload.set(hex.decode(key), 5);
  return bech32m.encode(PREFIX, bech32m.toWords(payload));
}

export function parseAddress(address: string): AddressParts {
  const decoded = bech32m.decodeUnsafe(address);
  const payload = decoded && bech32m.fromWordsUnsafe(decoded.words);
  if (!decoded || decoded.prefix !== PREFIX || !payload || payload.length !== PAYLOAD_BYTES) {
    throw new FormatError(
      "address is not 69 bech32m characters with prefix tw and a valid checksum",
    );
  }
  const ledger = new DataView(payload.buffer, payload.byteOffset).getInt32(1);
  if (payload[0] !== 0 || ledger < 0) {
    throw new FormatError(`address has unsupported version=${payload[0]} or ledger=${ledger}`);
  }
  return { ledger, key: hex.encode(payload.subarray(5)) };
}
