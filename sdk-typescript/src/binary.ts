// The binary form of docs/encoding.md. The SDK only hashes it, so there is no decoder.
import { hexToBytes } from "@noble/hashes/utils.js";
import { parseAddress } from "./address.js";
import { getDefaultValue, isDefaultValue } from "./defaults.js";
import { FormatError } from "./errors.js";
import { DEFINITIONS, type Schema } from "./schema.generated.js";

const HEX_BYTE_COUNTS: Record<string, number> = { hash: 32, public_key: 32, signature: 64 };
const PREFIX_BASE = 0x80;
const textEncoder = new TextEncoder();

/** Refuses a value outside its type: truncating it would give two values the same hash. */
class BinaryWriter {
  #bytes = new Uint8Array(512);
  #view = new DataView(this.#bytes.buffer);
  #length = 0;

  /** The result is valid until the next call. */
  encodeValue(type: string, value: unknown): Uint8Array {
    this.#length = 0;
    this.writeValue(type, value);
    return this.#bytes.subarray(0, this.#length);
  }

  writeValue(type: string, value: unknown): void {
    if (type.endsWith("?")) {
      this.#writeByte(value === undefined ? 0 : 1);
      if (value !== undefined) this.writeValue(type.slice(0, -1), value);
    } else if (type.endsWith("[]")) {
      requireType(Array.isArray(value), type);
      this.writeValue("int", value.length);
      for (const item of value) this.writeValue(type.slice(0, -2), item);
    } else if (type === "boolean") {
      requireType(typeof value === "boolean", type);
      this.#writeByte(Number(value));
    } else if (type === "int") {
      requireType(typeof value === "number" && value === (value | 0), type);
      const offset = this.#reserveBytes(4);
      this.#view.setInt32(offset, value);
    } else if (type === "long") {
      requireType(typeof value === "bigint" && value === BigInt.asIntN(64, value), type);
      const offset = this.#reserveBytes(8);
      this.#view.setBigInt64(offset, value);
    } else if (typeof value === "string") {
      this.#writeText(type, value);
    } else {
      requireType(typeof value === "object" && value !== null, type);
      this.#writeRecord(type, value as Record<string, unknown>);
    }
  }

  #writeText(type: string, text: string): void {
    if (type === "Address") {
      const { ledger, key } = parseAddress(text);
      this.writeValue("int", ledger);
      this.#writeText("public_key", key);
    } else if (type === "string" || type === "bytes") {
      requireType(text.isWellFormed(), type);
      const bytes = type === "string" ? textEncoder.encode(text) : hexToBytes(text);
      this.writeValue("int", bytes.length);
      this.#writeBytes(bytes);
    } else if (type === "uuid" || type in HEX_BYTE_COUNTS) {
      const bytes = hexToBytes(type === "uuid" ? text.replaceAll("-", "") : text);
      requireType(bytes.length === (HEX_BYTE_COUNTS[type] ?? 16), type);
      this.#writeBytes(bytes);
    } else {
      const definition = DEFINITIONS[type as keyof Schema];
      requireType("constants" in definition && definition.constants.includes(text), type);
      this.#writeByte(definition.constants.indexOf(text));
    }
  }

  #writeRecord(type: string, record: Record<string, unknown>): void {
    const definition = DEFINITIONS[type as keyof Schema];
    requireType(definition && !("constants" in definition), type);
    if ("variants" in definition) {
      const variant = definition.variants.find(([, kind]) => kind === record.kind);
      requireType(variant !== undefined, type);
      this.#writeByte(variant[0]);
      this.#writeRecord(variant[2], record);
      return;
    }
    const { fields, formats, plainFieldCount = fields.length } = definition;
    const writeFields = (startIndex: number, endIndex: number) => {
      for (let index = startIndex; index < endIndex; index++) {
        const [property, , fieldType] = fields[index] as (typeof fields)[number];
        const isDefault = index >= plainFieldCount && record[property] === undefined;
        this.writeValue(fieldType, isDefault ? getDefaultValue(fieldType) : record[property]);
      }
    };
    if (!formats) {
      writeFields(0, fields.length);
      return;
    }
    // The prefix follows the leading fields whose first byte is arbitrary.
    const prefixIndex = fields.findIndex(
      ([, , fieldType]) => fieldType !== "uuid" && !(fieldType in HEX_BYTE_COUNTS),
    );
    writeFields(0, prefixIndex);
    const writeForm = (endIndex: number) => {
      const format = formats[endIndex - 1] as number;
      if (format === 1) return writeFields(prefixIndex, endIndex);
      const startIndex = formats.indexOf(format);
      const offset = this.#length;
      const hasEarlierForm = fields
        .slice(startIndex, endIndex)
        .every(([property, , fieldType]) => isDefaultValue(fieldType, record[property]));
      if (hasEarlierForm) {
        writeForm(startIndex);
        if (this.#bytes[offset] !== PREFIX_BASE + format) return;
        this.#length = offset;
      }
      this.#writeByte(PREFIX_BASE + format);
      writeForm(startIndex);
      writeFields(startIndex, endIndex);
    };
    writeForm(fields.length);
  }

  #writeByte(value: number): void {
    const offset = this.#reserveBytes(1);
    this.#bytes[offset] = value;
  }

  #writeBytes(bytes: Uint8Array): void {
    const offset = this.#reserveBytes(bytes.length);
    this.#bytes.set(bytes, offset);
  }

  /** Returns the offset of the reserved bytes. It may replace #bytes and #view. */
  #reserveBytes(byteCount: number): number {
    const offset = this.#length;
    this.#length += byteCount;
    if (this.#length > this.#bytes.length) {
      const grownBytes = new Uint8Array(this.#length * 2);
      grownBytes.set(this.#bytes);
      this.#bytes = grownBytes;
      this.#view = new DataView(grownBytes.buffer);
    }
    return offset;
  }
}

function requireType(condition: boolean, type: string): asserts condition {
  if (!condition) throw new FormatError(`value is outside the range of type=${type}`);
}

/** Allocating a buffer costs more than encoding a record. */
const sharedWriter = new BinaryWriter();

/** The result is valid until the next call. */
export function encodeBinary<Name extends keyof Schema>(
  name: Name,
  value: Schema[Name],
): Uint8Array {
  return sharedWriter.encodeValue(name, value);
}
