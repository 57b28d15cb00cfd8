// The binary form of docs/encoding.md. The SDK only hashes it, so there is no decoder.
import { hex, utf8 } from "@scure/base";
import { parseAddress } from "./address.js";
import { FormatError } from "./errors.js";
import { DEFINITIONS, type Schema } from "./schema.generated.js";

function formatInteger(value: number | bigint, byteCount: number): string {
  return BigInt.asUintN(byteCount * 8, BigInt(value))
    .toString(16)
    .padStart(byteCount * 2, "0");
}

function encodeToHex(type: string, value: unknown): string {
  if (type.endsWith("?")) {
    return value === undefined ? "00" : `01${encodeToHex(type.slice(0, -1), value)}`;
  }
  if (type.endsWith("[]")) {
    const items = (value as unknown[]).map((item) => encodeToHex(type.slice(0, -2), item));
    return formatInteger(items.length, 4) + items.join("");
  }
  const text = value as string;
  switch (type) {
    case "boolean":
      return value ? "01" : "00";
    case "int":
      return formatInteger(value as number, 4);
    case "long":
      return formatInteger(value as bigint, 8);
    case "uuid":
      return text.replaceAll("-", "");
    case "string":
      return encodeToHex("bytes", hex.encode(utf8.decode(text)));
    case "bytes":
      return formatInteger(text.length / 2, 4) + text;
    case "hash":
    case "public_key":
    case "signature":
      return text;
    case "Address": {
      const { ledger, key } = parseAddress(text);
      return formatInteger(ledger, 4) + key;
    }
  }
  const definition = DEFINITIONS[type as keyof Schema];
  if ("constants" in definition) return formatInteger(definition.constants.indexOf(text), 1);
  const record = value as Record<string, unknown>;
  if ("fields" in definition) {
    return definition.fields
      .map(([property, , fieldType]) => encodeToHex(fieldType, record[property]))
      .join("");
  }
  const variant = definition.variants.find(([, kind]) => kind === record.kind);
  if (!variant) throw new FormatError(`kind=${record.kind} is not a variant of ${type}`);
  return formatInteger(variant[0], 1) + encodeToHex(variant[2], record);
}

/** `value` must be canonical: a result of parseJson, decodeJson or normalizeRecord. */
export function encodeBinary<Name extends keyof Schema>(
  name: Name,
  value: Schema[Name],
): Uint8Array {
  return hex.decode(encodeToHex(name, value));
}
