// The rules of docs/encoding.md, "JSON input", that JSON.parse does not enforce.
import { FormatError } from "./errors.js";

const MAX_DEPTH = 64;

function countProperties(json: unknown, depth: number): number {
  if (typeof json !== "object" || json === null) return 0;
  if (depth > MAX_DEPTH) throw new FormatError(`JSON is nested deeper than ${MAX_DEPTH} levels`);
  const values = Object.values(json);
  let propertyCount = Array.isArray(json) ? 0 : values.length;
  for (const value of values) propertyCount += countProperties(value, depth + 1);
  return propertyCount;
}

/** Returns the index of the quote that ends the string literal at startIndex of valid JSON. */
function findClosingQuote(text: string, startIndex: number): number {
  for (let index = text.indexOf('"', startIndex + 1); ; index = text.indexOf('"', index + 1)) {
    let backslashCount = 0;
    while (text[index - 1 - backslashCount] === "\\") backslashCount++;
    if (backslashCount % 2 === 0) return index;
  }
}

/** Counts the properties in valid JSON, duplicates included, and refuses a non-integer number. */
function countWrittenProperties(text: string): number {
  let colonCount = 0;
  for (let index = 0; index < text.length; index++) {
    const character = text[index];
    if (character === '"') index = findClosingQuote(text, index);
    else if (character === ":") colonCount++;
    else if (
      (character === "." || character === "e" || character === "E") &&
      /\d/.test(text[index - 1] ?? "")
    )
      throw new FormatError(
        "JSON has a number with a fraction or an exponent, expected an integer",
      );
  }
  return colonCount;
}

export function parseJsonText(text: string): unknown {
  let json: unknown;
  try {
    json = JSON.parse(text);
  } catch {
    // The parser's message quotes its input, which may be a private key.
    throw new FormatError("text is not valid JSON");
  }
  // JSON.parse keeps only the last of duplicate properties.
  if (countWrittenProperties(text) !== countProperties(json, 1))
    throw new FormatError("JSON has a duplicate property");
  return json;
}
