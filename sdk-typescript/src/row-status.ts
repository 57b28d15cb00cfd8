// The status of a request with rows (docs/client.md, "Requests with rows").
import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { stringify } from "uuid";
import { ProblemError } from "./errors.js";
import { isClaim } from "./legacy-claims.js";
import { type OutcomeReader, type RequestResult, resolveOutcome } from "./outcome-reader.js";
import type { Answer_Outcome } from "./schema.generated.js";
import { getProvenHeader } from "./verification.js";

const MAX_ROW_COUNT = 256;

type RowLookups = Pick<
  OutcomeReader,
  "completeOutcome" | "fetchOutcome" | "findOutcomes" | "followOutcome" | "requireUpdate"
>;

/** Returns the id of a row of a gateway's split. */
export function computeSplitRowId(splitId: string, rowIndex: number): string {
  const digest = sha256(utf8ToBytes(`row:${splitId}:${rowIndex}`));
  const words = new DataView(digest.buffer, digest.byteOffset);
  words.setBigUint64(0, (words.getBigUint64(0) & 0x7fff_ffff_ffff_0fffn) | 0x8000n);
  words.setBigUint64(8, (words.getBigUint64(8) >> 2n) | (1n << 63n) | 0x100n);
  return stringify(digest);
}

/** A repair repeats a split's rows without its outcome, so its id may hold only some, or none. */
async function listRowIds(
  outcomes: RowLookups,
  { proof: { result, header } }: Answer_Outcome,
  signal: AbortSignal,
): Promise<string[]> {
  if (!("request" in result)) return [];
  const { id, action } = result.request;
  if (action.kind === "cancel" || (action.kind === "multi_transfer" && action.nonce === id)) {
    outcomes.requireUpdate(getProvenHeader(header).height);
    const ids = Array.from({ length: MAX_ROW_COUNT }, (_, index) => computeSplitRowId(id, index));
    const rows = await outcomes.findOutcomes(ids, 0n, signal);
    if (rows.size > 0) return [...rows.keys()];
  }
  return result.kind === "row_outcomes" && action.kind === "multi_transfer"
    ? action.rows.filter((row) => !isClaim(row)).map((row) => row.id)
    : [];
}

/**
 * Like completeOutcome, but a request with rows has their status. Rows that have ended differently
 * give unknown, since each final status would be false for one of them.
 */
export async function summarizeRows(
  outcomes: RowLookups,
  id: string,
  outcome: Answer_Outcome,
  signal: AbortSignal,
): Promise<RequestResult> {
  [id, outcome] = await resolveOutcome(outcomes, id, outcome, signal);
  const request = await outcomes.completeOutcome(id, outcome, signal);
  const rows = await Promise.all(
    (await listRowIds(outcomes, outcome, signal)).map(async (rowId) => {
      const rowOutcome = await outcomes.fetchOutcome(rowId, signal);
      return (await outcomes.followOutcome(rowId, rowOutcome, signal)).result;
    }),
  );
  const countRows = (expected: string) => rows.filter(({ status }) => status === expected).length;
  const [completedCount, unknownCount] = [countRows("completed"), countRows("unknown")];
  const [first] = rows;
  if (!first || (completedCount === rows.length && request.status === "completed")) return request;
  if (completedCount + unknownCount === 0 && "reason" in first)
    return { id, status: first.status, reason: first.reason };
  const cause = new ProblemError(
    "conflict",
    `${completedCount} rows are completed, ${rows.length - completedCount - unknownCount} have failed and ${unknownCount} have no final status: get the status of each row by its id, and do not pay a completed row again`,
  );
  return { id, status: "unknown", cause };
}
