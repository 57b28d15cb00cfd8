// Private reads, and receipts without balances.
import type { RunRecord } from "../record.js";

const PRIVATE_FIELDS = ["balance", "sequence", "previous", "salt"];

/** Operators that cheat are not excused, because no injected behavior discloses data. */
export function* checkReadsNeedCredentials(record: RunRecord): Iterable<string> {
  for (const { node, call, credential, refusal } of record.accessAttempts) {
    if (refusal === undefined)
      yield `operator ${node} served ${call} with the credential "${credential}"`;
  }
}

/** Without a unique salt, the holder of a receipt could test guesses of the balance. */
export function* checkReceiptsHideBalances(record: RunRecord): Iterable<string> {
  for (const { request, outcomes, settlement } of record.requests) {
    for (const { result } of settlement ? [...outcomes, settlement] : outcomes) {
      const fields = PRIVATE_FIELDS.filter((field) => field in result);
      if (fields.length > 0) yield `a proof of request ${request.id} shows ${fields}`;
    }
  }
  const salts = new Set<string>();
  for (const [address, entries] of record.finalHistories) {
    for (const { salt, sequence } of entries) {
      if (salt === undefined || salts.has(salt))
        yield `entry ${sequence} of ${address} has no unique salt`;
      else salts.add(salt);
    }
  }
}
