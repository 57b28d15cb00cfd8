import { getBalanceChange, ProblemError, type Wallet, type WalletEntry } from "@tarnwell/sdk";
import { useEffect, useState } from "preact/hooks";
import { formatExact } from "../formatting.js";

const PAGE_ENTRIES = 25;
const RETRY_DELAY_MS = 2000;

interface HistoryState {
  balance?: bigint;
  /** The newest entries, oldest first. */
  newestEntries: WalletEntry[];
  /** The page that the user has turned back to. */
  olderEntries?: WalletEntry[];
  error?: unknown;
}

export type History = HistoryState & { showPageBefore(sequence?: bigint): void };

/** Opens the wallet if its ledger does not have it, and follows its verified entries. */
export function useHistory(wallet: Wallet): History {
  const [state, setState] = useState<HistoryState>({ newestEntries: [] });
  const updateState = (change: Partial<HistoryState>) =>
    setState((current) => ({ ...current, error: undefined, ...change }));
  useEffect(() => {
    const controller = new AbortController();
    const { signal } = controller;
    async function followWallet() {
      try {
        const options = { limit: PAGE_ENTRIES, signal };
        const page = await wallet.getHistory(options).catch(async (error) => {
          if (!(error instanceof ProblemError && error.code === "not_found")) throw error;
          await wallet.openWallet({ signal });
          return wallet.getHistory(options);
        });
        let newestEntries = page.entries;
        updateState({ balance: page.balance, newestEntries });
        for await (const entry of wallet.followHistory({ after: page.sequence, signal })) {
          newestEntries = [...newestEntries, entry].slice(-PAGE_ENTRIES);
          updateState({ balance: entry.balance, newestEntries });
        }
      } catch (error) {
        if (signal.aborted) return;
        updateState({ error });
        setTimeout(followWallet, RETRY_DELAY_MS);
      }
    }
    followWallet();
    return () => controller.abort();
  }, [wallet]);

  function showPageBefore(sequence?: bigint) {
    if (sequence === undefined) return updateState({ olderEntries: undefined });
    const limit = Math.min(PAGE_ENTRIES, Number(sequence - 1n));
    wallet.getHistory({ after: sequence - 1n - BigInt(limit), limit }).then(
      ({ entries }) => updateState({ olderEntries: entries }),
      (error) => updateState({ error }),
    );
  }
  return { ...state, showPageBefore };
}

export function HistoryTable({
  history: { newestEntries, olderEntries, showPageBefore },
}: {
  history: History;
}) {
  const entries = olderEntries ?? newestEntries;
  const firstSequence = entries[0]?.sequence ?? 1n;
  return (
    <section id="history">
      <h2>
        History <small>each entry is verified against the quorum's signatures</small>
      </h2>
      <div class="scroll">
        <table>
          <thead>
            <tr>
              <th>Sequence</th>
              <th>Type</th>
              <th>Counterparty</th>
              <th>Memo</th>
              <th class="number">Fee</th>
              <th class="number">Change</th>
              <th class="number">Balance</th>
            </tr>
          </thead>
          <tbody>
            {entries.toReversed().map((entry) => {
              const change = getBalanceChange(entry);
              return (
                <tr key={entry.sequence}>
                  <td>{formatExact(entry.sequence)}</td>
                  <td>{entry.type.replace("_", " ")}</td>
                  <td>
                    <code class="counterparty">{entry.counterparty}</code>
                  </td>
                  <td class="memo">
                    <bdi>{entry.memo}</bdi>
                  </td>
                  <td class="number">{entry.fee > 0n && formatExact(entry.fee)}</td>
                  <td class={change > 0n ? "number gain" : "number"}>
                    {change > 0n && "+"}
                    {formatExact(change)}
                  </td>
                  <td class="number">{formatExact(entry.balance)}</td>
                </tr>
              );
            })}
          </tbody>
        </table>
      </div>
      <p class="controls">
        {olderEntries && (
          <button type="button" onClick={() => showPageBefore()}>
            Newest
          </button>
        )}
        {firstSequence > 1n && (
          <button type="button" onClick={() => showPageBefore(firstSequence)}>
            Older
          </button>
        )}
      </p>
    </section>
  );
}
