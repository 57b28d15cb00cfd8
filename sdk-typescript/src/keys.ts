import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { formatAddress } from "./address.js";
import { FormatError } from "./errors.js";
import { parseJsonText } from "./json-text.js";
import { derivePublicKey } from "./signatures.js";

const KEY_FILE_VERSION = 1;

export interface WalletKey {
  /** The private key: a 32-byte Ed25519 seed. */
  seed: Uint8Array;
  ledger: number;
}

export function createKey(ledger: number): WalletKey {
  return { seed: randomBytes(32), ledger };
}

export function getKeyAddress({ seed, ledger }: WalletKey): string {
  return formatAddress({ ledger, key: derivePublicKey(seed) });
}

/** Reads the command line's key file. `ledger` overrides the file's, which an operator's key lacks. */
export function parseKeyFile(text: string, ledger?: number): WalletKey {
  const file = Object(parseJsonText(text));
  if (
    file.version !== KEY_FILE_VERSION ||
    typeof file.seed !== "string" ||
    !/^[0-9a-f]{64}$/i.test(file.seed)
  ) {
    throw new FormatError(
      `a key file must have version=${KEY_FILE_VERSION} and a seed of 64 hex digits`,
    );
  }
  const selectedLedger = ledger ?? file.ledger;
  if (selectedLedger !== (selectedLedger | 0) || selectedLedger < 0) {
    throw new FormatError("the key file names no valid ledger");
  }
  return { seed: hex.decode(file.seed), ledger: selectedLedger };
}

export function formatKeyFile({ seed, ledger }: WalletKey): string {
  return `${JSON.stringify({ version: KEY_FILE_VERSION, seed: hex.encode(seed), ledger }, null, 2)}\n`;
}

/** Returns 128 random bits as a UUID. crypto.randomUUID is absent on pages served over HTTP. */
export function createRandomId(): string {
  return hex.encode(randomBytes(16)).replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}
