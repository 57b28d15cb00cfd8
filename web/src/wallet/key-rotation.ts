// A rotation is pending from the download of the new key file until the ledger names that key.
import {
  decryptKeyFile,
  getKeyInfo,
  type NetworkClient,
  UnexpectedRecoveryKeyError,
  Wallet,
} from "@tarnwell/sdk";
import { isUnauthorized } from "../messages.js";
import {
  createEncryptedKey,
  downloadKeyFile,
  findOwnRecoveryKey,
  storeUnsavedKey,
  type UnlockedKey,
} from "./key-files.js";
import { FORM_TIMEOUT_MS, requireCompleted, type Session } from "./session.js";
import type { WalletStorage } from "./wallet-storage.js";

export const PENDING_ROTATION_NOTICE =
  "The replacement of this wallet's key is pending. Keep both key files: once it is finished, only the new one works.";

export const KEY_CHANGE_EFFECTS =
  "All grants that this wallet gave end, so its subscriptions stop until you grant them again. Its holds stay: their keys can still capture the reserved money until they expire. The old key loses the grants and holds that others gave it, so use the new key for them.";

/** Changes nothing unless the ledger answers, and names no recovery key but the user's. */
export async function startRotation(session: Session, passphrase: string): Promise<void> {
  const { wallet, storage, keyFile, signal } = session;
  await decryptKeyFile(keyFile, passphrase);
  const { keys } = await wallet.getHistory({ limit: 0, signal, timeoutMs: FORM_TIMEOUT_MS });
  if (keys.recoveryKey && !findOwnRecoveryKey(storage, wallet.address, keys.recoveryKey))
    throw new UnexpectedRecoveryKeyError(keys.recoveryKey, false);
  const nextKey = await createEncryptedKey(wallet.address, "signing", passphrase);
  storage.requireKeyFile(keyFile);
  storage.replaceKeyFile(undefined, nextKey.keyFile, "next-key");
  downloadKeyFile(nextKey.keyFile);
}

/** Returns the new key, and stores it in place of the old one. If it throws, the rotation stays pending. */
export async function finishRotation(
  { client, storage, keyFile }: { client: NetworkClient; storage: WalletStorage; keyFile: string },
  nextKeyFile: string,
  passphrase: string,
  isNewKey = false,
): Promise<UnlockedKey> {
  const wallet = new Wallet(client, await decryptKeyFile(keyFile, passphrase));
  const nextKey = await decryptKeyFile(nextKeyFile, passphrase);
  const options = { limit: 0, timeoutMs: FORM_TIMEOUT_MS };
  // The old key is refused if an interrupted call has succeeded.
  const { keys } = await wallet.getHistory(options).catch((error) => {
    if (!isUnauthorized(error)) throw error;
    return new Wallet(client, nextKey).getHistory(options);
  });
  const expectedRecoveryKey = findOwnRecoveryKey(storage, wallet.address, keys.recoveryKey);
  await storage.flushWrites();
  try {
    // The SDK refuses a repeat if the new key's file has been used elsewhere since.
    if (keys.signingKey !== getKeyInfo(nextKey).publicKey) {
      requireCompleted(
        await wallet.rotateKey(nextKey, {
          expectedRecoveryKey,
          isNewKey,
          timeoutMs: FORM_TIMEOUT_MS,
        }),
      );
    }
  } catch (error) {
    // The owner needs the new key to move the money. The wallet warns of the recovery key.
    if (!(error instanceof UnexpectedRecoveryKeyError && error.isRotated)) throw error;
  }
  storeUnsavedKey(storage, nextKeyFile);
  storage.replaceKeyFile(keyFile, nextKeyFile);
  storage.removeRecord("unsaved-key", wallet.publicKey);
  storage.replaceKeyFile(nextKeyFile, undefined, "next-key");
  return { key: nextKey, keyFile: nextKeyFile };
}
