import type { StatementRow, WalletEntry } from "@tarnwell/sdk";
import { useEffect, useState } from "preact/hooks";
import { ActionButton } from "../action-button.js";
import { Form } from "../form.js";
import { formatDate, formatExact } from "../formatting.js";
import { describeError, InputError } from "../messages.js";
import { formatHistory, formatStatement } from "./csv.js";
import { downloadText } from "./download.js";
import { HistoryEntry } from "./history-entry.js";
import { isMatch, type Query } from "./history-search.js";
import { parseDay } from "./inputs.js";
import { RefundOrigins } from "./refund-origins.js";
import type { RefundContext } from "./refunds.js";
import { PAGE_ENTRIES } from "./wallet-state.js";

/** All lists of entries are oldest first. */
interface Search {
  query: Query;
  matches: WalletEntry[];
  /** The wallet's sequence when the search was made. */
  sequence: bigint;
  /** The ledger's time when the search was made. */
  timeMillis: bigint;
  shownCount: number;
  /** Why newer entries are no longer added. */
  error?: unknown;
}

/** Returns a test for entries in their order, which also accepts the refunds of a matching payment. */
function createMatcher(origins: RefundOrigins, query: Query) {
  return async (entry: WalletEntry) => {
    if (query.text.trim() === "") return isMatch(entry, query);
    origins.addEntry(entry);
    return isMatch(entry, query) || isMatch(entry, query, await origins.findPaymentMemo(entry));
  };
}

export function HistoryPanel({ isPending, ...context }: RefundContext & { isPending: boolean }) {
  const { newestEntries } = context;
  const { wallet, signal } = context.session;
  /** The page that the user has turned back to. */
  const [olderEntries, setOlderEntries] = useState<WalletEntry[]>();
  const [search, setSearch] = useState<Search>();
  /** As the form's key, it empties the form. */
  const [resetCount, setResetCount] = useState(0);
  const entries = search?.matches.slice(-search.shownCount) ?? olderEntries ?? newestEntries;
  const firstSequence = entries[0]?.sequence ?? 1n;

  useEffect(() => {
    if (!search) return undefined;
    const { query, sequence: after } = search;
    const controller = new AbortController();
    const updateSearch = (getChange: (current: Search) => Partial<Search>) =>
      setSearch((current) =>
        current?.query === query ? { ...current, ...getChange(current) } : current,
      );
    const matchEntry = createMatcher(new RefundOrigins(wallet, controller.signal), query);
    const addNewMatches = async () => {
      for await (const entry of wallet.followHistory({ after, signal: controller.signal }))
        if (await matchEntry(entry))
          updateSearch(({ matches }) => ({ matches: [...matches, entry] }));
    };
    addNewMatches().catch((error) => updateSearch(() => ({ error })));
    return () => controller.abort();
  }, [search?.query]);

  async function searchHistory(query: Query): Promise<Search> {
    const { from, to } = query;
    if (from && to && from >= to) throw new InputError("The first day is after the last day.");
    const { sequence, timeMillis } = await wallet.getHistory({ limit: 0, signal });
    const matches: WalletEntry[] = [];
    const matchEntry = createMatcher(new RefundOrigins(wallet, signal), query);
    // A search shows the entries so far, and follows the later ones.
    const ledgerTime = new Date(Number(timeMillis));
    const period = {
      from: from && from > ledgerTime ? ledgerTime : from,
      to: to && to > ledgerTime ? undefined : to,
    };
    for await (const entry of wallet.readStatement({ ...period, signal }))
      if (entry.sequence <= sequence && (await matchEntry(entry))) matches.push(entry);
    return { query, matches, sequence, timeMillis, shownCount: PAGE_ENTRIES };
  }

  async function showPageUntil(lastSequence: bigint) {
    if (lastSequence >= (newestEntries.at(-1)?.sequence ?? 0n)) return setOlderEntries(undefined);
    const limit = Math.min(PAGE_ENTRIES, Number(lastSequence));
    const after = lastSequence - BigInt(limit);
    setOlderEntries((await wallet.getHistory({ after, limit, signal })).entries);
  }

  async function exportHistory() {
    const { query, matches, timeMillis } = await searchHistory(search?.query ?? { text: "" });
    const isOpen = Number(query.to ?? query.from ?? 0) > timeMillis;
    downloadText(isOpen ? "statement-incomplete.csv" : "statement.csv", formatHistory(matches));
    return isOpen
      ? `The period has not ended. The file has its entries until ${formatDate(timeMillis, "UTC")}.`
      : undefined;
  }

  /** A statement has every entry of the searched days, whatever the search's text. */
  async function downloadStatement() {
    const { from, to } = search?.query ?? {};
    const { timeMillis } = await wallet.getHistory({ limit: 0, signal });
    if (from && from.getTime() > timeMillis) throw new InputError("The period has not begun.");
    const isOpen = Number(to ?? 0) > timeMillis;
    const period = { from, to: isOpen ? undefined : to };
    const statement = await wallet.getStatement({ ...period, signal });
    const rows: StatementRow[] = [];
    for await (const row of wallet.readStatementRows(statement, { signal })) rows.push(row);
    const name = isOpen ? "account-statement-incomplete.csv" : "account-statement.csv";
    downloadText(name, formatStatement(period, statement, rows));
    const { openingBalance, closingBalance } = statement;
    const balances = `Opening balance ${formatExact(openingBalance)}, closing balance ${formatExact(closingBalance)}.`;
    return isOpen ? `${balances} The period has not ended, so the statement closes now.` : balances;
  }

  return (
    <section id="history" class="wide">
      <h2>
        History <small>select an entry for its id and receipt</small>
      </h2>
      <Form<Query>
        key={resetCount}
        isInline
        keepsValues
        fields={{
          text: { label: "Memo, amount, address or id", parse: (text) => text },
          from: { label: "First day (UTC)", type: "date", parse: parseDay },
          to: {
            label: "Last day (UTC)",
            type: "date",
            parse: (text, input) => parseDay(text, input, 1),
          },
        }}
        submitLabel="Search"
        onSubmit={async (query) => setSearch(await searchHistory(query))}
      />
      <p role="status" class="muted">
        {search && `Entries found: ${formatExact(search.matches.length)}`}
      </p>
      {search?.error !== undefined && (
        <p class="error">Newer entries are missing. {describeError(search.error)}</p>
      )}
      <ul class="list">
        {entries.toReversed().map((entry) => (
          <HistoryEntry key={`${entry.sequence}`} entry={entry} {...context} />
        ))}
      </ul>
      {isPending && !search && <p class="muted">Waiting for earlier entries.</p>}
      <p class="controls">
        {(search || olderEntries) && (
          <button
            type="button"
            onClick={() => {
              setSearch(undefined);
              setResetCount(resetCount + 1);
              setOlderEntries(undefined);
            }}
          >
            Show the newest
          </button>
        )}
        {!search && olderEntries && (
          <ActionButton
            onClick={() => showPageUntil(firstSequence + BigInt(entries.length - 1 + PAGE_ENTRIES))}
          >
            Newer
          </ActionButton>
        )}
        {(search ? search.matches.length > search.shownCount : firstSequence > 1n) && (
          <ActionButton
            onClick={() =>
              search
                ? setSearch({ ...search, shownCount: search.shownCount + PAGE_ENTRIES })
                : showPageUntil(firstSequence - 1n)
            }
          >
            Older
          </ActionButton>
        )}
        <ActionButton onClick={exportHistory}>
          Export {search ? "results" : "all"} as CSV
        </ActionButton>
        <ActionButton onClick={downloadStatement}>Download statement</ActionButton>
      </p>
    </section>
  );
}
