import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { v4, v7 } from "uuid";
import { FormatError } from "./errors.js";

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
  if (typeof id !== "string" || !/^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i.test(id))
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

/** `occurrence` counts the earlier rows to the recipient that have no id of their own. */
export function computeRowId(batchId: string, recipient: string, occurrence: number): string {
  return deriveId(batchId, `row:${recipient.toLowerCase()}:${occurrence}`);
}

/** Returns the id of a payment's refund after `attempt` earlier ones have failed. */
export function computeRefundId(payer: string, paymentId: string, attempt = 0): string {
  return deriveId(paymentId, `refund:${payer.toLowerCase()}${attempt === 0 ? "" : `:${attempt}`}`);
}
