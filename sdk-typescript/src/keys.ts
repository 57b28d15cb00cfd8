// Keys and their files (docs/client-formats.md, "Files"). No message quotes a file's content.
import { gcm } from "@noble/ciphers/aes.js";
import { pbkdf2Async } from "@noble/hashes/pbkdf2.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { formatAddress, parseAddress } from "./address.js";
import { copyKey } from "./argument-copies.js";
import { FormatError, PassphraseError } from "./errors.js";
import { createRequestId, parseId } from "./ids.js";
import { parseJsonText } from "./json-text.js";
import { derivePublicKey } from "./signatures.js";

const ITERATION_COUNT = 600_000;
const MIN_ITERATION_COUNT = 100_000;
const MAX_ITERATION_COUNT = 10_000_000;
const ROLES = ["signing", "view", "recovery", "grant"] as const;
const VERSION_1_PROPERTIES = ["version", "seed", "ledger"];
const VERSION_2_PROPERTIES = [
  ...VERSION_1_PROPERTIES,
  "wallet_key",
  "role",
  "public_key",
  "encrypted_seed",
  "grant_id",
];

export type KeyRole = (typeof ROLES)[number];

export interface WalletKey {
  /** The private key: a 32-byte Ed25519 seed. */
  seed: Uint8Array;
  ledger: number;
  /** The key in the wallet's address, if it is not the seed's public key. */
  walletKey?: string;
  /** Absent for a signing key. */
  role?: KeyRole;
  /** The grant or hold that the key spends. Present exactly with the role grant. */
  grantId?: string;
}

/** The public part of a key, which its file shows without the passphrase. */
export interface KeyInfo {
  address: string;
  publicKey: string;
  role: KeyRole;
  grantId?: string;
}

interface PublicPart {
  ledger?: number;
  wallet_key?: string;
  role: KeyRole;
  public_key: string;
  grant_id?: string;
}

interface EncryptedSeed {
  iterations: number;
  salt: Uint8Array;
  nonce: Uint8Array;
  ciphertext: Uint8Array;
}

export function createKey(ledger: number): WalletKey {
  return { seed: randomBytes(32), ledger };
}

/** Creates a further key for an existing wallet. It has no effect until the wallet names it. */
export function createKeyForWallet(address: string, role: KeyRole): WalletKey {
  const { ledger, key } = parseAddress(address);
  return { ...createKey(ledger), walletKey: key, ...(role !== "signing" && { role }) };
}

/** Creates the key of the grant or hold that the wallet at `address` will create under grantId. */
export function createGrantKey(address: string, grantId = createRequestId()): WalletKey {
  return { ...createKeyForWallet(address, "grant"), grantId: parseId(grantId) };
}

/** Store both keys, in separate places, before Wallet.openWallet({ recoveryKey }). */
export function createKeysForNewWallet(ledger: number): { key: WalletKey; recoveryKey: WalletKey } {
  const key = createKey(ledger);
  return { key, recoveryKey: createKeyForWallet(getKeyAddress(key), "recovery") };
}

export function getPublicKey({ seed }: WalletKey): string {
  return derivePublicKey(seed);
}

export function getKeyAddress(key: WalletKey): string {
  return formatAddress({ ledger: key.ledger, key: key.walletKey ?? getPublicKey(key) });
}

export function getKeyInfo(key: WalletKey): KeyInfo {
  const { role = "signing", grantId } = key;
  return {
    address: getKeyAddress(key),
    publicKey: getPublicKey(key),
    role,
    ...(grantId && { grantId }),
  };
}

function requireProperty(condition: boolean, expectation: string): void {
  if (!condition) throw new FormatError(`a key file must have ${expectation}`);
}

function decodeHexProperty(value: unknown, property: string, byteCount: number): Uint8Array {
  requireProperty(
    typeof value === "string" && value.length === 2 * byteCount && /^[0-9a-f]*$/i.test(value),
    `a ${property} of ${2 * byteCount} hex digits`,
  );
  return hex.decode(value as string);
}

function decodeEncryptedSeed(json: unknown): EncryptedSeed {
  const { iterations, salt, nonce, ciphertext } = Object(json);
  requireProperty(
    Number.isInteger(iterations) &&
      iterations >= MIN_ITERATION_COUNT &&
      iterations <= MAX_ITERATION_COUNT,
    `iterations from ${MIN_ITERATION_COUNT} to ${MAX_ITERATION_COUNT}`,
  );
  return {
    iterations,
    salt: decodeHexProperty(salt, "salt", 16),
    nonce: decodeHexProperty(nonce, "nonce", 12),
    ciphertext: decodeHexProperty(ciphertext, "ciphertext", 48),
  };
}

function parseGrantId(role: KeyRole, grantId: string | undefined): string | undefined {
  requireProperty((role === "grant") === (grantId != null), "a grant_id exactly if role is grant");
  return grantId == null ? undefined : parseId(grantId);
}

function decodeKeyFile(text: string): { part: PublicPart; seed: Uint8Array | EncryptedSeed } {
  const file = Object(parseJsonText(text.replace(/^\ufeff/, "")));
  const properties = file.version === 1 ? VERSION_1_PROPERTIES : VERSION_2_PROPERTIES;
  requireProperty(
    [1, 2].includes(file.version) && Object.keys(file).every((name) => properties.includes(name)),
    `version 1 or 2, and only the properties ${properties.join(", ")}`,
  );
  requireProperty((file.seed == null) !== (file.encrypted_seed == null), "exactly one seed");
  const seed =
    file.seed == null
      ? decodeEncryptedSeed(file.encrypted_seed)
      : decodeHexProperty(file.seed, "seed", 32);
  const ledger = file.ledger ?? undefined;
  if (file.version === 1)
    return {
      part: { ledger, role: "signing", public_key: derivePublicKey(seed as Uint8Array) },
      seed,
    };
  requireProperty(ROLES.includes(file.role), `a role of ${ROLES.join(", ")}`);
  const decodeKey = (name: string) => hex.encode(decodeHexProperty(file[name], name, 32));
  const wallet_key = file.wallet_key == null ? undefined : decodeKey("wallet_key");
  const grant_id = parseGrantId(file.role, file.grant_id);
  return {
    part: { ledger, wallet_key, role: file.role, public_key: decodeKey("public_key"), grant_id },
    seed,
  };
}

function selectLedger(part: PublicPart, ledger = part.ledger): number {
  if (typeof ledger !== "number" || ledger !== (ledger | 0) || ledger < 0)
    throw new FormatError("the key file names no valid ledger");
  return ledger;
}

function assembleKey(part: PublicPart, seed: Uint8Array, ledger?: number): WalletKey {
  requireProperty(derivePublicKey(seed) === part.public_key, "the seed of its public_key");
  return {
    seed,
    ledger: selectLedger(part, ledger),
    ...(part.wallet_key && { walletKey: part.wallet_key }),
    ...(part.role !== "signing" && { role: part.role }),
    ...(part.grant_id && { grantId: part.grant_id }),
  };
}

function getPublicPart(key: WalletKey): PublicPart {
  const public_key = getPublicKey(key);
  const { ledger, role = "signing" } = key;
  const wallet_key = key.walletKey === public_key ? undefined : key.walletKey;
  return { ledger, wallet_key, role, public_key, grant_id: parseGrantId(role, key.grantId) };
}

async function createCipher(
  passphrase: string,
  { iterations, salt, nonce }: Omit<EncryptedSeed, "ciphertext">,
  { ledger, wallet_key, role, public_key, grant_id }: PublicPart,
) {
  if (!passphrase) throw new PassphraseError("passphrase is missing or empty");
  const password = utf8ToBytes(passphrase.normalize("NFKC"));
  // WebCrypto is about 10 times faster, but a page served over HTTP does not have it.
  const { subtle } = globalThis.crypto;
  const cipherKey = subtle
    ? await subtle.deriveBits(
        { name: "PBKDF2", hash: "SHA-256", salt: Uint8Array.from(salt), iterations },
        await subtle.importKey("raw", Uint8Array.from(password), "PBKDF2", false, ["deriveBits"]),
        256,
      )
    : await pbkdf2Async(sha256, password, salt, { c: iterations, dkLen: 32 });
  const fields = ["tarnwell-key/2", ledger, wallet_key, role, public_key];
  const associatedData = (grant_id ? [...fields, grant_id] : fields).join(":");
  return gcm(new Uint8Array(cipherKey), nonce, utf8ToBytes(associatedData));
}

function formatFile(file: object): string {
  return `${JSON.stringify(file, null, 2)}\n`;
}

export function inspectKeyFile(text: string, ledger?: number): KeyInfo & { isEncrypted: boolean } {
  const { part, seed } = decodeKeyFile(text);
  const key = part.wallet_key ?? part.public_key;
  return {
    address: formatAddress({ ledger: selectLedger(part, ledger), key }),
    publicKey: part.public_key,
    role: part.role,
    ...(part.grant_id && { grantId: part.grant_id }),
    isEncrypted: "ciphertext" in seed,
  };
}

/** Reads an unencrypted key file. `ledger` overrides the file's, which an operator's key lacks. */
export function parseKeyFile(text: string, ledger?: number): WalletKey {
  const { part, seed } = decodeKeyFile(text);
  if ("ciphertext" in seed)
    throw new PassphraseError("the key file is encrypted: call decryptKeyFile with its passphrase");
  return assembleKey(part, seed, ledger);
}

/** Like parseKeyFile, for any key file. An unencrypted one ignores `passphrase`. */
export async function decryptKeyFile(
  text: string,
  passphrase: string,
  ledger?: number,
): Promise<WalletKey> {
  const { part, seed } = decodeKeyFile(text);
  if (!("ciphertext" in seed)) return assembleKey(part, seed, ledger);
  for (const decoded of listDecodings(passphrase)) {
    const cipher = await createCipher(decoded, seed, part);
    let plainSeed: Uint8Array;
    try {
      plainSeed = cipher.decrypt(seed.ciphertext);
    } catch {
      continue;
    }
    return assembleKey(part, plainSeed, ledger);
  }
  throw new PassphraseError("the passphrase is wrong, or the key file was changed");
}

/** In some locales, the command line of release 0.2 read UTF-8 bytes as ASCII or Latin-1. */
function listDecodings(passphrase: string): Set<string> {
  const latin1 = Array.from(new TextEncoder().encode(passphrase), (byte) =>
    String.fromCharCode(byte),
  ).join("");
  return new Set([passphrase, latin1.replace(/[\x80-\xff]/g, "\ufffd"), latin1]);
}

/** Returns an unencrypted key file, for a store that is itself secret. */
export function formatKeyFile(key: WalletKey): string {
  const part = getPublicPart(key);
  const seed = hex.encode(key.seed);
  return formatFile(
    part.role === "signing" && !part.wallet_key
      ? { version: 1, seed, ledger: key.ledger }
      : { version: 2, ...part, seed },
  );
}

export async function encryptKeyFile(key: WalletKey, passphrase: string): Promise<string> {
  key = copyKey(key);
  const part = getPublicPart(key);
  const parameters = { iterations: ITERATION_COUNT, salt: randomBytes(16), nonce: randomBytes(12) };
  const ciphertext = (await createCipher(passphrase, parameters, part)).encrypt(key.seed);
  return formatFile({
    version: 2,
    ...part,
    encrypted_seed: {
      iterations: parameters.iterations,
      salt: hex.encode(parameters.salt),
      nonce: hex.encode(parameters.nonce),
      ciphertext: hex.encode(ciphertext),
    },
  });
}
