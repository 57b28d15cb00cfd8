// The JSON form of docs/encoding.md. Decoded values are canonical (lowercase hex, UUIDs and
// addresses), so === compares them.
import { decodeAddress } from "./address.js";
import { isDefaultValue } from "./defaults.js";
import { escapeText, FormatError } from "./errors.js";
import { parseJsonText } from "./json-text.js";
import { DEFINITIONS, type Schema } from "./schema.generated.js";

type JsonObject = Record<string, unknown>;

const TEXT_PATTERNS: Record<string, RegExp> = {
  uuid: /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i,
  bytes: /^([0-9a-f]{2})*$/i,
  hash: /^[0-9a-f]{64}$/i,
  public_key: /^[0-9a-f]{64}$/i,
  signature: /^[0-9a-f]{128}$/i,
};

function refuseValue(pointer: string, expected: string): never {
  throw new FormatError(`invalid JSON at ${pointer || "/"}: expected ${expected}`);
}

function decodeValue(type: string, json: unknown, pointer: string): unknown {
  if (type.endsWith("?")) {
    return json == null ? undefined : decodeValue(type.slice(0, -1), json, pointer);
  }
  if (type.endsWith("[]")) {
    if (!Array.isArray(json)) refuseValue(pointer, "an array");
    const itemType = type.slice(0, -2);
    return json.map((item, index) => decodeValue(itemType, item, `${pointer}/${index}`));
  }
  const pattern = TEXT_PATTERNS[type];
  if (pattern) {
    if (typeof json !== "string" || !pattern.test(json)) refuseValue(pointer, `a ${type}`);
    return json.toLowerCase();
  }
  switch (type) {
    case "boolean":
      return typeof json === "boolean" ? json : refuseValue(pointer, "a boolean");
    case "int":
      return typeof json === "number" && json === (json | 0)
        ? json
        : refuseValue(pointer, "a 32-bit integer");
    case "long": {
      // JSON.parse has already rounded a number above 2^53, so only safe integers are exact.
      const text = Number.isSafeInteger(json) ? String(json) : json;
      const value = typeof text === "string" && /^(0|-?[1-9]\d{0,18})$/.test(text) && BigInt(text);
      return value !== false && value === BigInt.asIntN(64, value)
        ? value
        : refuseValue(pointer, "a 64-bit decimal integer");
    }
    case "string":
      return typeof json === "string" && json.isWellFormed()
        ? json
        : refuseValue(pointer, "a string without unpaired surrogates");
    case "Address":
      if (typeof json !== "string") refuseValue(pointer, "an address");
      decodeAddress(json);
      return json.toLowerCase();
  }
  const definition = DEFINITIONS[type as keyof Schema];
  if ("constants" in definition) {
    return definition.constants.includes(json as string) ? json : refuseValue(pointer, `a ${type}`);
  }
  if (typeof json !== "object" || json === null || Array.isArray(json)) {
    refuseValue(pointer, "an object");
  }
  if ("variants" in definition) {
    const { kind, ...record } = json as JsonObject;
    const variant = definition.variants.find((candidate) => candidate[1] === kind);
    if (!variant) refuseValue(`${pointer}/kind`, `a kind of ${type}`);
    return { kind, ...(decodeValue(variant[2], record, pointer) as object) };
  }
  for (const property of Object.keys(json)) {
    if (!definition.fields.some((field) => field[1] === property)) {
      refuseValue(`${pointer}/${escapeText(property)}`, `a property of ${type}`);
    }
  }
  const record: JsonObject = {};
  const { fields, plainFieldCount = fields.length } = definition;
  fields.forEach(([property, jsonProperty, fieldType], index) => {
    const fieldJson = (json as JsonObject)[jsonProperty];
    const hasDefault = index >= plainFieldCount;
    if (hasDefault && fieldJson == null) return;
    const value = decodeValue(fieldType, fieldJson, `${pointer}/${jsonProperty}`);
    if (hasDefault ? !isDefaultValue(fieldType, value) : value !== undefined)
      record[property] = value;
  });
  return record;
}

function encodeValue(type: string, value: unknown): unknown {
  if (value === undefined) return undefined;
  if (type.endsWith("?")) return encodeValue(type.slice(0, -1), value);
  if (type.endsWith("[]") && Array.isArray(value)) {
    return value.map((item) => encodeValue(type.slice(0, -2), item));
  }
  if (typeof value === "bigint") return value.toString();
  const definition = DEFINITIONS[type as keyof Schema];
  // decodeValue refuses a value of the wrong type, and names its position.
  if (typeof value !== "object" || value === null || !definition) return value;
  const record = value as JsonObject;
  if ("fields" in definition) {
    return Object.fromEntries(
      definition.fields.map(([property, jsonProperty, fieldType]) => [
        jsonProperty,
        encodeValue(fieldType, record[property]),
      ]),
    );
  }
  const variant =
    "variants" in definition && definition.variants.find(([, kind]) => kind === record.kind);
  if (!variant) throw new FormatError(`kind=${record.kind} is not a variant of ${type}`);
  return { kind: record.kind, ...(encodeValue(variant[2], record) as object) };
}

/** Validates a value that JSON.parse returned, and converts it to the named record. */
export function decodeJson<Name extends keyof Schema>(name: Name, json: unknown): Schema[Name] {
  return decodeValue(name, json, "") as Schema[Name];
}

export function decodeScalar(type: "int", json: unknown): number;
export function decodeScalar(type: "long", json: unknown): bigint;
export function decodeScalar(type: string, json: unknown): unknown {
  return decodeValue(type, json, "");
}

export function parseJson<Name extends keyof Schema>(name: Name, text: string): Schema[Name] {
  return decodeJson(name, parseJsonText(text));
}

export function formatJson<Name extends keyof Schema>(name: Name, value: Schema[Name]): string {
  return JSON.stringify(encodeValue(name, value));
}

/** Validates a record that the caller built, and returns its canonical form. */
export function normalizeRecord<Name extends keyof Schema>(
  name: Name,
  value: Schema[Name],
): Schema[Name] {
  return decodeJson(name, encodeValue(name, value));
}
