import type { StatementRow, WalletEntry, WalletReader } from "@tarnwell/sdk";
import { useEffect, useRef, useState } from "preact/hooks";
import { ActionButton } from "../action-button.js";
import { Form } from "../form.js";
import { formatDate, formatExact } from "../formatting.js";
import { describeError, InputError } from "../messages.js";
import { formatHistory, formatStatement } from "./csv.js";
import { downloadText } from "./download.js";
import { readEntryOrigins } from "./entry-origins.js";
import { HistoryEntry } from "./history-entry.js";
import { isMatch, mayNameOrigin, type Query } from "./history-search.js";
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

const QUERY_FIELDS = {
  text: { label: "Memo, amount, address or id", parse: (text: string) => text },
  from: { label: "First day (UTC)", type: "date", parse: parseDay },
  to: {
    label: "Last day (UTC)",
    type: "date",
    parse: (text: string, input: HTMLInputElement) => parseDay(text, input, 1),
  },
} as const;

function checkPeriod({ from, to }: Query): void {
  if (from && to && from >= to) throw new InputError("The first day is after the last day.");
}

function isEmpty({ text, from, to }: Query): boolean {
  return text.trim() === "" && !from && !to;
}

/** Returns a filter for entries in their order, which also accepts the refunds of a matching payment. */
function createFilter(wallet: WalletReader, query: Query, signal: AbortSignal) {
  const payments = new RefundOrigins(wallet, signal);
  const matchRow = async (row: StatementRow) =>
    isMatch(row, query) || isMatch(row, query, await payments.findPaymentMemo(row.entry));
  return async (entries: AsyncIterable<WalletEntry> | WalletEntry[]) => {
    const matches: WalletEntry[] = [];
    const candidates: WalletEntry[] = [];
    for await (const entry of entries) {
      if (query.text.trim() !== "") payments.addEntry(entry);
      if (await matchRow({ entry })) matches.push(entry);
      else if (mayNameOrigin(entry, query)) candidates.push(entry);
    }
    for (const row of await readEntryOrigins(wallet, candidates, signal))
      if (await matchRow(row)) matches.push(row.entry);
    return matches.sort((left, right) => Number(left.sequence - right.sequence));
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
  const [hasTypedQuery, setHasTypedQuery] = useState(false);
  const section = useRef<HTMLElement>(null);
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
    const filterEntries = createFilter(wallet, query, controller.signal);
    const addNewMatches = async () => {
      for await (const entry of wallet.followHistory({ after, signal: controller.signal }))
        if ((await filterEntries([entry])).length > 0)
          updateSearch(({ matches }) => ({ matches: [...matches, entry] }));
    };
    addNewMatches().catch((error) => updateSearch(() => ({ error })));
    return () => controller.abort();
  }, [search?.query]);

  /** A download follows the fields as they are shown, also if they were not submitted. */
  function readTypedQuery(): Query {
    const form = section.current?.querySelector("form") as HTMLFormElement;
    const [text, from, to] = Object.keys(QUERY_FIELDS).map((name) =>
      form.elements.namedItem(name),
    ) as [HTMLInputElement, HTMLInputElement, HTMLInputElement];
    return {
      text: text.value,
      from: QUERY_FIELDS.from.parse(from.value, from),
      to: QUERY_FIELDS.to.parse(to.value, to),
    };
  }

  async function searchHistory(query: Query): Promise<Search> {
    const { from, to } = query;
    checkPeriod(query);
    const { sequence, timeMillis } = await wallet.getHistory({ limit: 0, signal });
    // A search shows the entries so far, and follows the later ones.
    const ledgerTime = new Date(Number(timeMillis));
    const period = {
      from: from && from > ledgerTime ? ledgerTime : from,
      to: to && to > ledgerTime ? undefined : to,
    };
    const filterEntries = createFilter(wallet, query, signal);
    const allMatches = await filterEntries(wallet.readStatement({ ...period, signal }));
    const matches = allMatches.filter((entry) => entry.sequence <= sequence);
    return { query, matches, sequence, timeMillis, shownCount: PAGE_ENTRIES };
  }

  async function showPageUntil(lastSequence: bigint) {
    if (lastSequence >= (newestEntries.at(-1)?.sequence ?? 0n)) return setOlderEntries(undefined);
    const limit = Math.min(PAGE_ENTRIES, Number(lastSequence));
    const after = lastSequence - BigInt(limit);
    setOlderEntries((await wallet.getHistory({ after, limit, signal })).entries);
  }

  async function exportHistory() {
    const newSearch = await searchHistory(readTypedQuery());
    const { query, matches, timeMillis } = newSearch;
    setSearch(isEmpty(query) ? undefined : newSearch);
    const isOpen = Number(query.to ?? query.from ?? 0) > timeMillis;
    downloadText(isOpen ? "statement-incomplete.csv" : "statement.csv", formatHistory(matches));
    return isOpen
      ? `The period has not ended. The file has its entries until ${formatDate(timeMillis, "UTC")}.`
      : undefined;
  }

  /** A statement has every entry of the typed days, whatever the typed text. */
  async function downloadStatement() {
    const query = readTypedQuery();
    const { from, to } = query;
    checkPeriod(query);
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
    <section id="history" class="wide" ref={section}>
      <h2>
        History <small>select an entry for its id and receipt</small>
      </h2>
      <Form<Query>
        key={resetCount}
        isInline
        keepsValues
        fields={QUERY_FIELDS}
        onEdit={({ currentTarget }) =>
          setHasTypedQuery(
            [...new FormData(currentTarget as HTMLFormElement).values()].some(
              (value) => `${value}`.trim() !== "",
            ),
          )
        }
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
              setHasTypedQuery(false);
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
          Export {hasTypedQuery ? "results" : "all"} as CSV
        </ActionButton>
        <ActionButton onClick={downloadStatement}>Download statement</ActionButton>
      </p>
    </section>
  );
}
