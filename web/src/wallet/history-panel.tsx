import type { WalletEntry } from "@tarnwell/sdk";
import { useState } from "preact/hooks";
import { ActionButton } from "../action-button.js";
import { Form } from "../form.js";
import { formatExact } from "../formatting.js";
import { InputError } from "../messages.js";
import { formatStatement } from "./csv.js";
import { downloadText } from "./download.js";
import { type EntryActions, HistoryEntry } from "./history-entry.js";
import { parseDay } from "./inputs.js";
import { PAGE_ENTRIES } from "./wallet-state.js";

interface Query {
  text: string;
  from?: Date;
  to?: Date;
}

function isMatch({ memo, id, counterparty = "", amount }: WalletEntry, text: string): boolean {
  if (`${amount}` === text || formatExact(amount) === text || memo.toLowerCase().includes(text))
    return true;
  // Short text occurs by chance in most ids and addresses.
  return text.length >= 8 && (id.includes(text) || counterparty.includes(text));
}

export function HistoryPanel({
  newestEntries,
  ...actions
}: EntryActions & { newestEntries: WalletEntry[] }) {
  const { wallet, signal } = actions.session;
  /** Entries from before newestEntries that the user has asked for. All lists are oldest first. */
  const [olderEntries, setOlderEntries] = useState<WalletEntry[]>();
  const [search, setSearch] = useState<{ matches: WalletEntry[]; shownCount: number }>();
  /** As the form's key, it empties the form. */
  const [resetCount, setResetCount] = useState(0);
  const entries = search?.matches.slice(-search.shownCount) ?? olderEntries ?? newestEntries;
  const firstSequence = entries[0]?.sequence ?? 1n;

  async function findEntries({ text, from, to }: Query): Promise<WalletEntry[]> {
    if (from && to && from >= to) throw new InputError("The first day is after the last day.");
    const matches: WalletEntry[] = [];
    for await (const entry of wallet.readStatement({ from, to, signal }))
      if (isMatch(entry, text)) matches.push(entry);
    return matches;
  }

  async function showOlderEntries() {
    if (search) return setSearch({ ...search, shownCount: search.shownCount + PAGE_ENTRIES });
    const limit = Math.min(PAGE_ENTRIES, Number(firstSequence - 1n));
    const after = firstSequence - 1n - BigInt(limit);
    setOlderEntries((await wallet.getHistory({ after, limit, signal })).entries);
  }

  async function exportStatement() {
    downloadText(
      "statement.csv",
      formatStatement(search?.matches ?? (await findEntries({ text: "" }))),
    );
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
          text: {
            label: "Memo, amount, address or id",
            parse: (text) => text.trim().toLowerCase(),
          },
          from: { label: "First day", type: "date", parse: parseDay },
          to: { label: "Last day", type: "date", parse: (text, input) => parseDay(text, input, 1) },
        }}
        submitLabel="Search"
        onSubmit={async (query) =>
          setSearch({ matches: await findEntries(query), shownCount: PAGE_ENTRIES })
        }
      />
      <p role="status" class="muted">
        {search && `Entries found: ${formatExact(search.matches.length)}`}
      </p>
      <ul class="list">
        {entries.toReversed().map((entry) => (
          <HistoryEntry key={`${entry.sequence}`} entry={entry} {...actions} />
        ))}
      </ul>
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
        {(search ? search.matches.length > search.shownCount : firstSequence > 1n) && (
          <ActionButton onClick={showOlderEntries}>Older</ActionButton>
        )}
        <ActionButton onClick={exportStatement}>
          Export {search ? "results" : "all"} as CSV
        </ActionButton>
      </p>
    </section>
  );
}
