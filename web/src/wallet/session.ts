import type { NetworkClient, RequestResult, Wallet } from "@tarnwell/sdk";
import { InputError } from "../messages.js";
import { describeReason } from "./results.js";
import type { WalletStorage } from "./wallet-storage.js";

/** How long a form waits for the ledger. */
export const FORM_TIMEOUT_MS = 10_000;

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

export function requireCompleted(result: RequestResult): void {
  if (result.status === "unknown") throw result.cause;
  if (result.status !== "completed")
    throw new InputError(
      "reason" in result ? describeReason(result.reason) : "It took too long. Try again.",
    );
}
