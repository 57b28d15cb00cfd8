import { sha256 } from "@noble/hashes/sha2.js";
import { hex } from "@scure/base";
import { encodeBinary } from "./binary.js";
import { DEFINITIONS, type HashedName, type MerklePath, type Schema } from "./schema.generated.js";

export const ZERO_HASH = "00".repeat(32);
const MAX_PATH_LENGTH = 31;

export function hashRecord<Name extends HashedName>(name: Name, value: Schema[Name]): string {
  const { domain } = DEFINITIONS[name] as { domain: number };
  return hex.encode(
    sha256.create().update(Uint8Array.of(domain)).update(encodeBinary(name, value)).digest(),
  );
}

/** Hashes a union's value as its variant's record, so without the tag. */
export function hashVariant<Name extends "Result" | "ChainFact">(
  name: Name,
  value: Schema[Name],
): string {
  const { variants } = DEFINITIONS[name] as { variants: [number, string, HashedName][] };
  const [, , type] = variants.find(([, kind]) => kind === value.kind) as (typeof variants)[number];
  return hashRecord(type, value as Schema[HashedName]);
}

export function isValidPath(leaf: string, { index, siblings }: MerklePath, root: string): boolean {
  if (siblings.length > MAX_PATH_LENGTH || index < 0 || index >= 2 ** siblings.length) return false;
  const computedRoot = siblings.reduce((node, sibling, level) => {
    const children = (index >> level) & 1 ? sibling + node : node + sibling;
    return hex.encode(sha256(hex.decode(`00${children}`)));
  }, leaf);
  return computedRoot === root;
}
