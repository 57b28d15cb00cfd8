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
  /** Whether newestEntries lacks entries from before the first read. */
  isHistoryPending?: boolean;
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
    const addEntries = (getEntries: (current: WalletEntry[]) => WalletEntry[]) =>
      setState((current) => ({
        ...current,
        newestEntries: getEntries(current.newestEntries).slice(-PAGE_ENTRIES),
      }));
    async function loadEntries(lastSequence: bigint, loadSignal: AbortSignal) {
      const limit = Math.min(PAGE_ENTRIES, Number(lastSequence));
      try {
        const after = lastSequence - BigInt(limit);
        const { entries } = await wallet.getHistory({ after, limit, signal: loadSignal });
        addEntries((current) => [...entries, ...current]);
        setState((current) => ({ ...current, isHistoryPending: false }));
      } catch {
        if (!loadSignal.aborted) setTimeout(loadEntries, RETRY_DELAY_MS, lastSequence, loadSignal);
      }
    }
    async function followWallet() {
      const stopLoading = new AbortController();
      try {
        // A node refuses a page with a lost entry, so the balance and keys are read without any.
        const options = { after: 0n, limit: 0, signal };
        const page = await wallet.getHistory(options).catch(async (error) => {
          if (!isNotFound(error)) throw error;
          await storage.flushWrites();
          await wallet.openWallet({ signal });
          return wallet.getHistory(options);
        });
        recordPage(page);
        recordVerified({ newestEntries: [], isHistoryPending: true });
        loadEntries(page.sequence, AbortSignal.any([signal, stopLoading.signal]));
        for await (const entry of wallet.followHistory({
          after: page.sequence,
          signal,
          onCurrent: recordPage,
        })) {
          addEntries((current) => [...current, entry]);
          recordVerified({ balance: entry.balance, ledgerTimeMs: Number(entry.timeMillis) });
          if (entry.type.includes("key"))
            recordVerified({ keys: (await wallet.getHistory(options)).keys });
        }
      } catch (error) {
        stopLoading.abort();
        if (signal.aborted) return;
        setState((current) => ({ ...current, error }));
        setTimeout(followWallet, RETRY_DELAY_MS);
      }
    }
    followWallet();
  }, [wallet]);
  return state;
}
