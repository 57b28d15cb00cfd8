import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { v4, v7 } from "uuid";
import { FormatError } from "./errors.js";

const UUID_PATTERN = /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i;
const BATCH_NAMESPACE = "00000000-0000-8000-8000-000000000000";

/** Returns a version 7 UUID, which nodes index most cheaply. */
export function createRequestId(): string {
  return v7();
}

/** Only a recovery key may sign an id with this prefix, so a thief cannot consume it first. */
export function createRecoveryId(): string {
  return `ffffffff-ffff${v4().slice(13)}`;
}

/** A version 7 UUID would be predictable from the previous one of the same millisecond. */
export function createReadNonce(): string {
  return v4();
}

/** Returns the canonical form of a UUID of any version. */
export function parseId(id: string): string {
  if (typeof id !== "string" || !UUID_PATTERN.test(id))
    throw new FormatError("id is not a UUID of the form 8-4-4-4-12");
  return id.toLowerCase();
}

/** docs/client.md, "Derived ids". The same parentId and label always give the same id. */
export function deriveId(parentId: string, label: string): string {
  const id = parseId(parentId);
  const digest = sha256(concatBytes(hex.decode(id.replaceAll("-", "")), utf8ToBytes(label)));
  const view = new DataView(digest.buffer, digest.byteOffset);
  view.setUint8(6, (view.getUint8(6) & 0x0f) | (id[14] === "7" ? 0x70 : 0x80));
  view.setUint8(8, (view.getUint8(8) & 0x3f) | 0x80);
  return id.slice(0, 14) + hex.encode(digest.subarray(6, 16)).replace(/^(.{4})(.{4})/, "$1-$2-");
}

/**
 * Returns batchId itself if it is a UUID, and otherwise a hash of that name. Case, repeated spaces
 * and Unicode normalization form do not distinguish names.
 */
export function computeBatchUuid(batchId: string): string {
  if (typeof batchId !== "string" || /^\s*$|[\p{Cs}\ufffd]/u.test(batchId))
    throw new FormatError("the batch id must be valid Unicode, and not empty");
  const name = batchId.trim().normalize("NFKC").replace(/\s+/g, " ").toLowerCase();
  // Copied text may hold such a character, and would then look equal but name another batch.
  const invisibleCodePoint = /[\p{Cc}\p{Cf}]/u.exec(name)?.[0].codePointAt(0);
  if (invisibleCodePoint !== undefined) {
    const digits = invisibleCodePoint.toString(16).toUpperCase().padStart(4, "0");
    throw new FormatError(`the batch id has the invisible character U+${digits}; type it again`);
  }
  return UUID_PATTERN.test(name) ? name : deriveId(BATCH_NAMESPACE, `batch:${name}`);
}

/** Whether the id starts as the id of every row of the batch does. */
export function canBeRowId(batchUuid: string, id: string): boolean {
  return id.startsWith(batchUuid.slice(0, 13));
}

/** Whether the id, of a batch or of its row, derives from a name. */
export function isNamedId(id: string): boolean {
  return id[14] === "8" && canBeRowId(BATCH_NAMESPACE, id);
}

/** Returns the id of a slot of the recipient's SlotTree. */
export function computeRowId(batchUuid: string, recipient: string, slotIndex: bigint): string {
  return deriveId(batchUuid, `row:${recipient.toLowerCase()}:${slotIndex}`);
}

/** Returns the id of a slot of a credit's refunds. */
export function computeRefundId(payer: string, paymentId: string, slotIndex = 0): string {
  return deriveId(
    paymentId,
    `refund:${payer.toLowerCase()}${slotIndex === 0 ? "" : `:${slotIndex}`}`,
  );
}
