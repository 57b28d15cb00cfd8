// The entry point @tarnwell/sdk/node: what needs a file system.
import { open, rm } from "node:fs/promises";
import { dirname } from "node:path";
import { copyOptions } from "./argument-copies.js";
import { FormatError } from "./errors.js";
import {
  createKeysForNewWallet,
  decryptKeyFile,
  encryptKeyFile,
  formatKeyFile,
  parseKeyFile,
  type WalletKey,
} from "./keys.js";
import type { NetworkClient } from "./network-client.js";
import type { CallOptions } from "./timeouts.js";
import { Wallet } from "./wallet.js";

const HAS_POSIX_MODES = process.platform !== "win32";

/** Refuses a file that the group or others can access. An encrypted file needs `passphrase`. */
export async function readKeyFile(path: string, passphrase?: string): Promise<WalletKey> {
  const file = await open(path);
  try {
    const mode = (await file.stat()).mode & 0o777;
    if (HAS_POSIX_MODES && mode & 0o077) {
      throw new FormatError(
        `key file path=${path} has mode=${mode.toString(8)}, so other users can access it: run chmod 600`,
      );
    }
    const text = await file.readFile("utf8");
    return passphrase === undefined ? parseKeyFile(text) : await decryptKeyFile(text, passphrase);
  } finally {
    await file.close();
  }
}

/** Writes a new file durably with mode 0600. A `passphrase` of null leaves the seed unencrypted. */
export async function writeKeyFile(
  path: string,
  key: WalletKey,
  passphrase: string | null,
): Promise<void> {
  const text = passphrase === null ? formatKeyFile(key) : await encryptKeyFile(key, passphrase);
  const file = await open(path, "wx", 0o600);
  try {
    await file
      .writeFile(text)
      .then(() => file.sync())
      .finally(() => file.close());
  } catch (error) {
    // This call created the file, and an incomplete one would block a repeat.
    await rm(path);
    throw error;
  }
  if (!HAS_POSIX_MODES) return;
  const directory = await open(dirname(path));
  await directory.sync().finally(() => directory.close());
}

/**
 * Writes a new wallet's key to keyFile and its recovery key to keyFile.recovery, and opens it. If
 * the opening fails, read both files and call Wallet.openWallet({ recoveryKey }).
 */
export async function createWallet(
  client: NetworkClient,
  keyFile: string,
  ledger: number,
  passphrase: string | null,
  options: CallOptions = {},
): Promise<Wallet> {
  options = copyOptions(options);
  if (!(await client.hasLedger(ledger, options)))
    throw new FormatError(`the network has no ledger=${ledger}`);
  const { key, recoveryKey } = createKeysForNewWallet(ledger);
  await writeKeyFile(keyFile, key, passphrase);
  await writeKeyFile(`${keyFile}.recovery`, recoveryKey, passphrase).catch(async (error) => {
    // No ledger knows the key yet. Left there, it would be paired with another wallet's recovery key.
    await rm(keyFile);
    throw error;
  });
  const wallet = new Wallet(client, key);
  await wallet.openWallet({ ...options, recoveryKey });
  return wallet;
}
