import {
  createKeyForWallet,
  decryptKeyFile,
  encryptKeyFile,
  type KeyRole,
  type NetworkClient,
  ProblemError,
  type RequestResult,
  Wallet,
  type WalletKey,
} from "@tarnwell/sdk";
import { InputError } from "../messages.js";
import { downloadText } from "./download.js";
import { describeReason } from "./results.js";
import type { WalletStorage } from "./wallet-storage.js";

/** An unlocked wallet. Its decrypted key exists only in this tab's memory. */
export interface Session {
  wallet: Wallet;
  /** The stored, encrypted file. */
  keyFile: string;
  client: NetworkClient;
  storage: WalletStorage;
  /** Aborts when the wallet is locked. */
  signal: AbortSignal;
}

export interface UnlockedKey {
  key: WalletKey;
  keyFile: string;
}

export function requireCompleted(result: RequestResult): void {
  if (result.status === "unknown") throw result.cause;
  if (result.status !== "completed")
    throw new InputError(
      "reason" in result ? describeReason(result.reason) : "It took too long. Try again.",
    );
}

/** The file is downloaded before the ledger learns of the key, so that the key cannot be lost. */
export async function createDownloadedKey(
  address: string,
  role: KeyRole,
  passphrase: string,
): Promise<UnlockedKey> {
  const key = createKeyForWallet(address, role);
  const keyFile = await encryptKeyFile(key, passphrase);
  downloadText(`${role === "signing" ? "wallet" : role}-key.json`, keyFile);
  return { key, keyFile };
}

async function hasAccess(wallet: Wallet): Promise<boolean> {
  try {
    await wallet.getBalance();
    return true;
  } catch (error) {
    if (error instanceof ProblemError && error.code === "unauthorized") return false;
    throw error;
  }
}

/** Decrypts the stored key. If a rotation is in progress, completes it and returns the new key. */
export async function unlockKey(
  client: NetworkClient,
  storage: WalletStorage,
  keyFile: string,
  passphrase: string,
): Promise<UnlockedKey> {
  const key = await decryptKeyFile(keyFile, passphrase);
  const nextKeyFile = storage.loadKeyFile("next-key");
  if (nextKeyFile === undefined) return { key, keyFile };
  const nextKey = await decryptKeyFile(nextKeyFile, passphrase);
  const result = await new Wallet(client, key).rotateKey(nextKey);
  // After an earlier, interrupted call has succeeded, the old key is refused.
  if (result.status !== "completed" && !(await hasAccess(new Wallet(client, nextKey))))
    requireCompleted(result);
  storage.replaceKeyFile(keyFile, nextKeyFile);
  storage.replaceKeyFile(nextKeyFile, undefined, "next-key");
  return { key: nextKey, keyFile: nextKeyFile };
}
