// The key files that this page creates, and what the browser knows about them.
import {
  createKeyForWallet,
  encryptKeyFile,
  inspectKeyFile,
  type KeyInfo,
  type KeyRole,
  type WalletKey,
} from "@tarnwell/sdk";
import { downloadText } from "./download.js";
import type { WalletStorage } from "./wallet-storage.js";

export interface UnlockedKey {
  key: WalletKey;
  keyFile: string;
}

export async function encryptKey(key: WalletKey, passphrase: string): Promise<UnlockedKey> {
  return { key, keyFile: await encryptKeyFile(key, passphrase) };
}

export function createEncryptedKey(address: string, role: KeyRole, passphrase: string) {
  return encryptKey(createKeyForWallet(address, role), passphrase);
}

export function abbreviateKey(publicKey: string): string {
  return publicKey.slice(0, 8);
}

/**
 * The file's name has the start of its public key, so that no two keys' files have one name.
 * A page cannot tell whether a download was saved, so the key stays unsaved until confirmSavedKey.
 */
export function downloadKeyFile(keyFile: string, name = ""): void {
  const { role, publicKey } = inspectKeyFile(keyFile);
  const words = [role === "signing" ? "wallet" : role, "key", name, abbreviateKey(publicKey)];
  downloadText(`${words.join(" ").replace(/[^\p{L}\p{N}]+/gu, "-")}.json`, keyFile);
}

/** Deletes the unsaved key whose text equals `keyFile`, which the user chose. Returns whether one does. */
export function confirmSavedKey(storage: WalletStorage, keyFile: string): boolean {
  const { publicKey } = inspectKeyFile(keyFile);
  const isEqual = storage.loadRecord("unsaved-key", publicKey)?.trim() === keyFile.trim();
  if (isEqual) storage.removeRecord("unsaved-key", publicKey);
  return isEqual;
}

/** Call it before the ledger learns of the key. The page asks the user to save its file. */
export function storeUnsavedKey(storage: WalletStorage, keyFile: string): void {
  const { role, publicKey } = inspectKeyFile(keyFile);
  storage.saveRecord("unsaved-key", publicKey, keyFile);
  if (role === "recovery") recordOwnRecoveryKey(storage, publicKey);
}

/** Without `address`, returns those of all wallets. */
export function listUnsavedKeys(storage: WalletStorage, address?: string) {
  return storage
    .listRecords("unsaved-key")
    .map(([, keyFile]) => ({ ...inspectKeyFile(keyFile), keyFile }))
    .filter((info) => address === undefined || info.address === address);
}

export function recordOwnRecoveryKey(storage: WalletStorage, publicKey: string): void {
  storage.saveRecord("own-recovery-key", publicKey, "");
}

/** Returns the wallet's recovery key only if this browser has created it or seen its file. */
export function findOwnRecoveryKey(
  storage: WalletStorage,
  address: string,
  publicKey: string | undefined,
): KeyInfo | undefined {
  return publicKey && storage.loadRecord("own-recovery-key", publicKey) !== undefined
    ? { address, publicKey, role: "recovery" }
    : undefined;
}
