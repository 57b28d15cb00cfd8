import type { HistoryPage, WalletEntry, WalletKeys } from "@tarnwell/sdk";
import { useEffect, useState } from "preact/hooks";
import { isNotFound } from "../messages.js";
import type { Session } from "./session.js";

export const PAGE_ENTRIES = 25;
const RETRY_DELAY_MS = 2000;

interface WalletState {
  balance?: bigint;
  /** The Date.now() at which the balance was last proven. */
  verifiedAtMs?: number;
  /** The time of the newest verified header. */
  ledgerTimeMs?: number;
  keys?: WalletKeys;
  /** Oldest first */
  newestEntries: WalletEntry[];
  error?: unknown;
}

/** Opens the wallet if its ledger does not have it, and follows its verified entries. */
export function useWalletState({ wallet, storage, signal }: Session): WalletState {
  const [state, setState] = useState<WalletState>({ newestEntries: [] });
  useEffect(() => {
    const recordVerified = (change: Partial<WalletState>) =>
      setState((current) => ({
        ...current,
        ...change,
        verifiedAtMs: Date.now(),
        error: undefined,
      }));
    const recordPage = ({ balance, keys, timeMillis }: HistoryPage) =>
      recordVerified({ balance, keys, ledgerTimeMs: Number(timeMillis) });
    async function followWallet() {
      try {
        const options = { limit: PAGE_ENTRIES, signal };
        const page = await wallet.getHistory(options).catch(async (error) => {
          if (!isNotFound(error)) throw error;
          await storage.flushWrites();
          await wallet.openWallet({ signal });
          return wallet.getHistory(options);
        });
        let newestEntries = page.entries;
        recordPage(page);
        recordVerified({ newestEntries });
        for await (const entry of wallet.followHistory({
          after: page.sequence,
          signal,
          onCurrent: recordPage,
        })) {
          newestEntries = [...newestEntries, entry].slice(-PAGE_ENTRIES);
          recordVerified({
            balance: entry.balance,
            ledgerTimeMs: Number(entry.timeMillis),
            newestEntries,
          });
          if (entry.type.includes("key"))
            recordVerified({ keys: (await wallet.getHistory(options)).keys });
        }
      } catch (error) {
        if (signal.aborted) return;
        setState((current) => ({ ...current, error }));
        setTimeout(followWallet, RETRY_DELAY_MS);
      }
    }
    followWallet();
  }, [wallet]);
  return state;
}
