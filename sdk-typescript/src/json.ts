// The JSON form of docs/encoding.md. Decoded values are canonical (lowercase hex, UUIDs and
// addresses), so === compares them.
import { parseAddress } from "./address.js";
import { isDefaultValue } from "./defaults.js";
import { escapeText, FormatError } from "./errors.js";
import { parseJsonText } from "./json-text.js";
import { DEFINITIONS, type Definition, type Schema } from "./schema.generated.js";

type JsonObject = Record<string, unknown>;

const TEXT_PATTERNS: Record<string, RegExp> = {
  uuid: /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i,
  bytes: /^([0-9a-f]{2})*$/i,
  hash: /^[0-9a-f]{64}$/i,
  public_key: /^[0-9a-f]{64}$/i,
  signature: /^[0-9a-f]{128}$/i,
};

type Decoder = (json: unknown) => unknown;

/** Collects its JSON pointer while it propagates, so that valid input builds none. */
class InvalidValue {
  pointer = "";

  constructor(readonly expected: string) {}
}

function refuseValue(expected: string): never {
  throw new InvalidValue(expected);
}

function decodeChild(decode: Decoder, json: unknown, name: string | number): unknown {
  try {
    return decode(json);
  } catch (error) {
    if (error instanceof InvalidValue) error.pointer = `/${escapeText(`${name}`)}${error.pointer}`;
    throw error;
  }
}

function requireObject(json: unknown): JsonObject {
  return typeof json === "object" && json !== null && !Array.isArray(json)
    ? (json as JsonObject)
    : refuseValue("an object");
}

const SCALAR_DECODERS: Record<string, Decoder> = {
  boolean: (json) => (typeof json === "boolean" ? json : refuseValue("a boolean")),
  int: (json) =>
    typeof json === "number" && json === (json | 0) ? json : refuseValue("a 32-bit integer"),
  long(json) {
    // JSON.parse has already rounded a number above 2^53, so only safe integers are exact.
    const text = Number.isSafeInteger(json) ? String(json) : json;
    const value = typeof text === "string" && /^(0|-?[1-9]\d{0,18})$/.test(text) && BigInt(text);
    return value !== false && value === BigInt.asIntN(64, value)
      ? value
      : refuseValue("a 64-bit decimal integer");
  },
  string: (json) =>
    typeof json === "string" && json.isWellFormed()
      ? json
      : refuseValue("a string without unpaired surrogates"),
  Address(json) {
    if (typeof json !== "string") refuseValue("an address");
    parseAddress(json);
    return json.toLowerCase();
  },
};

/** With `kind`, decodes the record as that variant of a union. */
function createRecordDecoder(type: string, kind?: string): Decoder {
  const { fields, plainFieldCount = fields.length } = DEFINITIONS[type as keyof Schema] as Extract<
    Definition,
    { fields: unknown }
  >;
  const jsonProperties = new Set(fields.map(([, jsonProperty]) => jsonProperty));
  if (kind !== undefined) jsonProperties.add("kind");
  return (json) => {
    const object = requireObject(json);
    for (const name in object)
      if (!jsonProperties.has(name))
        decodeChild(() => refuseValue(`a property of ${type}`), json, name);
    const record: JsonObject = kind === undefined ? {} : { kind };
    fields.forEach(([property, jsonProperty, fieldType], index) => {
      const hasDefault = index >= plainFieldCount;
      if (hasDefault && object[jsonProperty] == null) return;
      const value = decodeChild(getDecoder(fieldType), object[jsonProperty], jsonProperty);
      if (hasDefault ? !isDefaultValue(fieldType, value) : value !== undefined)
        record[property] = value;
    });
    return record;
  };
}

function createDecoder(type: string): Decoder {
  if (type.endsWith("?")) {
    const decodePresent = getDecoder(type.slice(0, -1));
    return (json) => (json == null ? undefined : decodePresent(json));
  }
  if (type.endsWith("[]")) {
    const decodeItem = getDecoder(type.slice(0, -2));
    return (json) =>
      Array.isArray(json)
        ? json.map((item, index) => decodeChild(decodeItem, item, index))
        : refuseValue("an array");
  }
  const pattern = TEXT_PATTERNS[type];
  if (pattern)
    return (json) =>
      typeof json === "string" && pattern.test(json)
        ? json.toLowerCase()
        : refuseValue(`a ${type}`);
  const definition = DEFINITIONS[type as keyof Schema];
  if ("fields" in definition) return createRecordDecoder(type);
  if ("constants" in definition)
    return (json) =>
      definition.constants.includes(json as string) ? json : refuseValue(`a ${type}`);
  const decodersByKind = new Map<unknown, Decoder>(
    definition.variants.map(([, kind, recordType]) => [
      kind,
      createRecordDecoder(recordType, kind),
    ]),
  );
  const refuseKind = (json: unknown) =>
    decodeChild(() => refuseValue(`a kind of ${type}`), json, "kind");
  return (json) => (decodersByKind.get(requireObject(json).kind) ?? refuseKind)(json);
}

const decodersByType = new Map(Object.entries(SCALAR_DECODERS));

function getDecoder(type: string): Decoder {
  let decoder = decodersByType.get(type);
  if (!decoder) {
    decoder = createDecoder(type);
    decodersByType.set(type, decoder);
  }
  return decoder;
}

function decodeValue(type: string, json: unknown): unknown {
  try {
    return getDecoder(type)(json);
  } catch (error) {
    if (!(error instanceof InvalidValue)) throw error;
    throw new FormatError(`invalid JSON at ${error.pointer || "/"}: expected ${error.expected}`);
  }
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
    const json: JsonObject = {};
    for (const [property, jsonProperty, fieldType] of definition.fields)
      json[jsonProperty] = encodeValue(fieldType, record[property]);
    return json;
  }
  const variant =
    "variants" in definition && definition.variants.find(([, kind]) => kind === record.kind);
  if (!variant) throw new FormatError(`kind=${record.kind} is not a variant of ${type}`);
  return { kind: record.kind, ...(encodeValue(variant[2], record) as object) };
}

/** Validates a value that JSON.parse returned, and converts it to the named record. */
export function decodeJson<Name extends keyof Schema>(name: Name, json: unknown): Schema[Name] {
  return decodeValue(name, json) as Schema[Name];
}

export function decodeScalar(type: "int", json: unknown): number;
export function decodeScalar(type: "long", json: unknown): bigint;
export function decodeScalar(type: string, json: unknown): unknown {
  return decodeValue(type, json);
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
