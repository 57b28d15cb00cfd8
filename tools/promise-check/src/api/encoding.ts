// The binary encoding of docs/encoding.md. The record layouts are parsed from docs/schema.md at run
// time, so a page that differs from the servers fails every verification.
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { bech32m } from "@scure/base";
import { ROOT_DIRECTORY, requireValue } from "../support.js";
import type { FeedItem, Result, Transfer, WalletEntry } from "./types.js";

interface Definition {
  /** The first column's title: `field` (record), `tag` (union) or `ordinal` (enum). */
  form: string;
  domain: number | undefined;
  rows: string[][];
}

const PREFIX_BASE = 0x80;
const FIXED_BYTE_TYPES = ["hash", "public_key", "uuid", "signature"];

export const ZERO_HASH = "00".repeat(32);

const DEFINITIONS = new Map(
  readFileSync(`${ROOT_DIRECTORY}docs/schema.md`, "utf8")
    .split("\n### ")
    .map((section): [string, Definition] => {
      const [titles, , ...rows] = section
        .split("\n")
        .filter((line) => line.startsWith("|"))
        .map((line) => line.replaceAll("`", "").slice(2, -2).split(" | "));
      const domain = /^Domain (\d+)\./m.exec(section)?.[1];
      return [
        section.slice(0, section.indexOf("\n")),
        { form: titles?.[0] ?? "field", domain: domain ? Number(domain) : undefined, rows },
      ];
    }),
);

export function formatAddress(ledger: number, key: string): string {
  const payload = Buffer.concat([Buffer.of(0), encodeInt(ledger), Buffer.from(key, "hex")]);
  return bech32m.encode("tw", bech32m.toWords(payload));
}

export function parseAddress(address: string): { ledger: number; key: string } {
  const payload = Buffer.from(bech32m.decodeToBytes(address).bytes);
  return { ledger: payload.readInt32BE(1), key: payload.toString("hex", 5) };
}

function encodeInt(value: number): Buffer {
  const bytes = Buffer.alloc(4);
  bytes.writeInt32BE(value);
  return bytes;
}

function encodePrimitive(type: string, value: unknown): Buffer[] | undefined {
  switch (type) {
    case "boolean":
      return [Buffer.of(value ? 1 : 0)];
    case "int":
      return [encodeInt(value as number)];
    case "long": {
      const bytes = Buffer.alloc(8);
      bytes.writeBigInt64BE(BigInt(value as string));
      return [bytes];
    }
    case "uuid":
    case "hash":
    case "public_key":
    case "signature":
      return [Buffer.from((value as string).replaceAll("-", ""), "hex")];
    case "string":
    case "bytes": {
      const bytes = Buffer.from(value as string, type === "bytes" ? "hex" : "utf8");
      return [encodeInt(bytes.length), bytes];
    }
    default:
      return undefined;
  }
}

/** JSON omits a field of a later format that has its default. */
function getDefaultValue(type: string): unknown {
  if (type.endsWith("?")) return undefined;
  return type.endsWith("[]") ? [] : (DEFINITIONS.get(type)?.rows[0]?.[1] ?? 0);
}

function encodeFields(rows: string[][], fields: Record<string, unknown>): Buffer[] {
  const parts = rows.map(([name = "", type = "", since]) =>
    Buffer.concat(
      encodeValue(type, fields[name] ?? (Number(since) > 1 ? getDefaultValue(type) : undefined)),
    ),
  );
  const listParts = (format: number) =>
    parts.filter((_, index) => Number(rows[index]?.[2] ?? 1) === format);
  const prefixIndex = rows.findIndex(([, type = ""]) => !FIXED_BYTE_TYPES.includes(type));
  let form = listParts(1);
  const lastFormat = Math.max(...rows.map(([, , since]) => Number(since ?? 1)));
  for (let format = 2; format <= lastFormat; format++) {
    const added = listParts(format);
    const hasDefaults = Buffer.concat(added).every((byte) => byte === 0);
    if (added.length > 0 && (!hasDefaults || form[prefixIndex]?.[0] === PREFIX_BASE + format))
      form = [...form.toSpliced(prefixIndex, 0, Buffer.of(PREFIX_BASE + format)), ...added];
  }
  return form;
}

export function encodeValue(type: string, value: unknown): Buffer[] {
  if (type.endsWith("?")) {
    if (value === undefined) return [Buffer.of(0)];
    return [Buffer.of(1), ...encodeValue(type.slice(0, -1), value)];
  }
  if (type.endsWith("[]")) {
    const items = value as unknown[];
    return [
      encodeInt(items.length),
      ...items.flatMap((item) => encodeValue(type.slice(0, -2), item)),
    ];
  }
  const primitive = encodePrimitive(type, value);
  if (primitive) return primitive;
  const { form, rows } = requireValue(DEFINITIONS.get(type), `type ${type} in schema.md`);
  const fields = (type === "Address" ? parseAddress(value as string) : value) as Record<
    string,
    unknown
  >;
  if (form === "field") return encodeFields(rows, fields);
  const name = form === "tag" ? fields.kind : value;
  const [tag, , variant] = requireValue(
    rows.find((row) => row[1] === name),
    `${type} variant ${name}`,
  );
  return [Buffer.of(Number(tag)), ...(variant ? encodeValue(variant, value) : [])];
}

function hashParts(firstByte: number, parts: Buffer[]): string {
  return createHash("sha256")
    .update(Buffer.concat([Buffer.of(firstByte), ...parts]))
    .digest("hex");
}

/** Hashes a record. For a union `type`, hashes the variant that `value.kind` names. */
export function hashRecord(type: string, value: object): string {
  const { form, domain, rows } = requireValue(DEFINITIONS.get(type), `type ${type} in schema.md`);
  if (form === "tag") {
    const { kind } = value as { kind: string };
    return hashRecord(
      requireValue(rows.find((row) => row[1] === kind)?.[2], `${type} variant ${kind}`),
      value,
    );
  }
  return hashParts(requireValue(domain, `domain of ${type}`), encodeValue(type, value));
}

/** Returns the link hash, which chains a history. */
export function hashEntry(entry: WalletEntry): string {
  return hashRecord("Result.WalletEntry", entry);
}

/** Returns the Merkle leaf of an entry, which equals the hash of its redacted form. */
export function hashEntryLeaf(entry: WalletEntry): string {
  if (entry.salt === undefined) return hashEntry(entry);
  const commitment = hashRecord("EntryCommitment", { link_hash: hashEntry(entry) });
  return hashRecord("Result.RedactedEntry", { ...entry, commitment });
}

export function hashLeaf(result: Result): string {
  return result.kind === "wallet_entry" ? hashEntryLeaf(result) : hashRecord("Result", result);
}

/** Returns a feed's head after `item`. */
export function extendFeedHead(previous: string, item: FeedItem): string {
  const link = item.entry ? { ...item.entry, entry_hash: hashEntryLeaf(item.entry) } : item;
  return hashRecord("FeedLink", { ...link, previous });
}

function formatUuid(bytes: Buffer, version: number): string {
  bytes.writeUInt8((version << 4) | (bytes.readUInt8(6) & 0x0f), 6);
  bytes.writeUInt8(0x80 | (bytes.readUInt8(8) & 0x3f), 8);
  return bytes.toString("hex", 0, 16).replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

/** Returns the id of the payment request that `transfer` pays. Version 15 gives its lookup id. */
export function computeRequestId(transfer: Transfer, version: 8 | 15 = 8): string {
  const input = { ...transfer, reference: transfer.memo };
  const bytes = Buffer.from(hashRecord("RequestTerms.IdInput", input), "hex");
  return formatUuid(bytes.fill(0, 14), version);
}

/** Returns the first 19 characters of each id in a grant's scope. */
export function computeScopePrefix(wallet: string, key: string, grant_id: string): string {
  const bytes = Buffer.from(hashRecord("GrantIds.ScopeInput", { wallet, key, grant_id }), "hex");
  bytes.writeUInt8(bytes.readUInt8(0) & 0x7f, 0);
  return formatUuid(bytes, 13).slice(0, 19);
}

/** `deriveId` of docs/client-formats.md. */
export function deriveId(parent: string, label: string): string {
  const parentBytes = Buffer.from(parent.replaceAll("-", ""), "hex");
  const bytes = createHash("sha256").update(parentBytes).update(label).digest();
  parentBytes.copy(bytes, 0, 0, 6);
  return formatUuid(bytes, parent[14] === "7" ? 7 : 8);
}

export function combineHashes(left: string, right: string): string {
  return hashParts(0, [Buffer.from(left + right, "hex")]);
}
