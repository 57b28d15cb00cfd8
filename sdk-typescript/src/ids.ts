import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { v4, v7 } from "uuid";
import { FormatError } from "./errors.js";

const UUID_PATTERN = /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i;
const MAX_BATCH_ID_BYTES = 128;
const BATCH_NAMESPACE = "00000000-0000-8000-8000-000000000000";
const RECOVERY_NAMESPACE = "ffffffff-ffff-8000-8000-000000000000";
/** Runtimes agree on how these characters affect the lowercase form of a capital sigma. */
const UNPORTABLE_SIGMA_CONTEXT =
  // biome-ignore lint/suspicious/noMisleadingCharacterClass: it matches single code points.
  /[^\u0300-\u0344\u0021-\u024f\u0386-\u03ce\u0400-\u045f\u1f00-\u1ffc\u2010-\u2027\u20ac]/u;

/** Returns a version 7 UUID, which nodes index most cheaply. */
export function createRequestId(): string {
  return v7();
}

/** Once a wallet has a recovery key, only that key may sign such an id. */
export function hasRecoveryPrefix(id: string): boolean {
  return id.startsWith(RECOVERY_NAMESPACE.slice(0, 13));
}

/** Returns the id of a slot of the changes that a recovery key signs. A thief cannot consume it. */
export function computeRecoveryId(recoveryKey: string, slotIndex: number): string {
  return deriveId(RECOVERY_NAMESPACE, `recovery:${recoveryKey}:${slotIndex}`);
}

/** Returns the id of a slot of a view key's additions and removals. */
export function computeViewKeyChangeId(viewKey: string, slotIndex: number): string {
  return deriveId(BATCH_NAMESPACE, `view:${viewKey}:${slotIndex}`);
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

/** docs/client-formats.md, "Derived ids". The same parentId and label always give the same id. */
export function deriveId(parentId: string, label: string): string {
  const id = parseId(parentId);
  const digest = sha256(concatBytes(hex.decode(id.replaceAll("-", "")), utf8ToBytes(label)));
  const view = new DataView(digest.buffer, digest.byteOffset);
  view.setUint8(6, (view.getUint8(6) & 0x0f) | (id[14] === "7" ? 0x70 : 0x80));
  view.setUint8(8, (view.getUint8(8) & 0x3f) | 0x80);
  return id.slice(0, 14) + hex.encode(digest.subarray(6, 16)).replace(/^(.{4})(.{4})/, "$1-$2-");
}

/** Returns the id under which a gateway sends the request with idempotencyKey (docs/gateway.md). */
export function computeGatewayId(idempotencyKey: string): string {
  if (UUID_PATTERN.test(idempotencyKey) && /^.{14}7.{4}[89ab]/i.test(idempotencyKey))
    return idempotencyKey.toLowerCase();
  const digest = sha256(utf8ToBytes(`key:${idempotencyKey}`));
  const view = new DataView(digest.buffer, digest.byteOffset);
  view.setBigUint64(0, (view.getBigUint64(0) & 0x7fff_ffff_ffff_0fffn) | 0x8000n);
  view.setBigUint64(8, (view.getBigUint64(8) >> 2n) | 0x8000_0000_0000_0100n);
  return hex.encode(digest.subarray(0, 16)).replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

/**
 * Returns the ids under which a gateway sends `id` as an Idempotency-Key, in lower and in upper
 * case. A request with `id` applies only if they are unused, and otherwise gets their outcome.
 */
export function listAliases(id: string): string[] {
  if (/^.{14}([8d]|7.{4}[89ab])/.test(id)) return [];
  return [...new Set([id, id.toUpperCase()])].map(computeGatewayId);
}

function formatCodePoint(character: string): string {
  return `U+${character.codePointAt(0)?.toString(16).toUpperCase().padStart(4, "0")}`;
}

/**
 * Returns batchId itself if it is a UUID, and otherwise a hash of that name. Case, repeated spaces
 * and Unicode normalization form do not distinguish names.
 */
export function computeBatchUuid(batchId: string): string {
  if (typeof batchId !== "string" || /^\s*$|[\p{Cs}\ufffd]/u.test(batchId))
    throw new FormatError("the batch id must be valid Unicode, and not empty");
  const normalized = batchId.trim().normalize("NFKC").replace(/\s+/g, " ");
  const name = normalized.toLowerCase();
  // Copied text may hold such a character, and would then look equal but name another batch.
  const invisible = /[\p{Cc}\p{Cf}]/u.exec(name)?.[0];
  if (invisible !== undefined) {
    throw new FormatError(
      `the batch id has the invisible character ${formatCodePoint(invisible)}; type it again`,
    );
  }
  const uuid = UUID_PATTERN.test(name) ? name : deriveId(BATCH_NAMESPACE, `batch:${name}`);
  // A runtime with newer Unicode tables may normalize or lowercase an unassigned code point.
  const sigmaWords = normalized.split(" ").filter((word) => word.includes("\u03a3"));
  const unportable = /\p{Cn}/u.exec(batchId) ?? UNPORTABLE_SIGMA_CONTEXT.exec(sigmaWords.join(""));
  if (unportable) {
    throw new FormatError(
      `the batch id has ${formatCodePoint(unportable[0])}, which clients read differently. Name a new batch without it. Continue a batch that was begun under this id only in the client that began it; in this client its id is ${uuid}`,
    );
  }
  return uuid;
}

/** Returns what a statement shows for a valid batchId: its text, or if too long, its UUID. */
export function formatStoredBatchId(batchId: string): string {
  const text = batchId.trim();
  return utf8ToBytes(text).length <= MAX_BATCH_ID_BYTES ? text : computeBatchUuid(batchId);
}

/** Whether the id starts as the id of every row of the batch does. */
export function canBeRowId(batchUuid: string, id: string): boolean {
  return id.startsWith(batchUuid.slice(0, 13));
}

/** Whether the id, of a batch or of its row, derives from a name. */
export function isNamedId(id: string): boolean {
  return id[14] === "8" && canBeRowId(BATCH_NAMESPACE, id);
}

export function computePartId(batchUuid: string, partIndex: number): string {
  return deriveId(batchUuid, `part:${partIndex}`);
}

/** Returns the id of one of the recipient's slots in a batch. */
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

/** Whether text is a UUID of a version that derivations produce, and so may be another request's id. */
export function mayBeDerivedId(text: string): boolean {
  return UUID_PATTERN.test(text) && /^.{14}[8d]/i.test(text);
}
