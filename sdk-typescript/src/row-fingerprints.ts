// 48 bits of the hash of each row's recipient and amount, by which runs of different batches detect
// a shared row (docs/client.md, "Claims").
import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import type { RowFields } from "./batch-history.js";
import { BATCH_NAMESPACE, deriveId } from "./ids.js";

/** More fingerprints are not stored, which bounds a run's use of the quota of rejections. */
export const MAX_STORED_COUNT = 65_536;
/** The fingerprints that fit in the memo of a claim. */
const MAX_INLINE_COUNT = 4;
const FINGERPRINT_BYTES = 6;
const FINGERPRINT_LENGTH = 8;
const COUNT_PER_RECORD = 16;

function splitText(text: string, length: number): string[] {
  return Array.from({ length: Math.ceil(text.length / length) }, (_, index) =>
    text.slice(index * length, (index + 1) * length),
  );
}

export function listFingerprintRecordIds(nonce: string, fingerprintCount: number): string[] {
  if (fingerprintCount <= MAX_INLINE_COUNT || fingerprintCount > MAX_STORED_COUNT) return [];
  return Array.from({ length: Math.ceil(fingerprintCount / COUNT_PER_RECORD) }, (_, index) =>
    deriveId(BATCH_NAMESPACE, `fingerprints:${nonce}:${index}`),
  );
}

export class RowFingerprints {
  /** The sorted fingerprints, without separators. */
  readonly text: string;
  readonly #fingerprints = new Set<string>();

  constructor(rows: RowFields[]) {
    for (const { recipient, amount } of rows) {
      const digest = sha256(utf8ToBytes(`${recipient}:${amount}`));
      this.#fingerprints.add(btoa(String.fromCharCode(...digest.subarray(0, FINGERPRINT_BYTES))));
    }
    this.text = [...this.#fingerprints].sort().join("");
  }

  get count(): number {
    return this.#fingerprints.size;
  }

  /** Returns the end of a claim's memo. */
  formatInlineText(): string {
    return this.count <= MAX_INLINE_COUNT ? this.text : "";
  }

  /** Returns the records that precede a claim with `nonce`. */
  listRecords(nonce: string): { id: string; memo: string }[] {
    const memos = splitText(this.text, COUNT_PER_RECORD * FINGERPRINT_LENGTH);
    return listFingerprintRecordIds(nonce, this.count).map((id, index) => ({
      id,
      memo: memos[index] as string,
    }));
  }

  /** Returns whether `text`, which is inline or a record's memo, has one of these fingerprints. */
  hasSharedFingerprint(text: string): boolean {
    return splitText(text, FINGERPRINT_LENGTH).some((other) => this.#fingerprints.has(other));
  }
}
