// The rules of docs/encoding.md, "JSON input", that JSON.parse does not enforce.
import { FormatError } from "./errors.js";

const MAX_DEPTH = 64;
const STRING_LITERAL = /"[^"\\]*(?:\\.[^"\\]*)*"/g;

function countProperties(json: unknown, depth: number): number {
  if (typeof json !== "object" || json === null) return 0;
  if (depth > MAX_DEPTH) throw new FormatError(`JSON is nested deeper than ${MAX_DEPTH} levels`);
  const values = Object.values(json);
  let propertyCount = Array.isArray(json) ? 0 : values.length;
  for (const value of values) propertyCount += countProperties(value, depth + 1);
  return propertyCount;
}

export function parseJsonText(text: string): unknown {
  let json: unknown;
  let structure: string;
  try {
    json = JSON.parse(text);
    structure = text.replace(STRING_LITERAL, "");
  } catch {
    // The parser's message quotes its input, which may be a private key.
    throw new FormatError("text is not valid JSON");
  }
  // Outside string literals, each colon belongs to one property. JSON.parse keeps only the last duplicate.
  if (structure.split(":").length - 1 !== countProperties(json, 1))
    throw new FormatError("JSON has a duplicate property");
  if (/\d[.eE]/.test(structure))
    throw new FormatError("JSON has a number with a fraction or an exponent, expected an integer");
  return json;
}
