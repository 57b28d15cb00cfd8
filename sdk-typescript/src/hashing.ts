import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { encodeBinary } from "./binary.js";
import { BoundedCache } from "./bounded-cache.js";
import {
  DEFINITIONS,
  type HashedName,
  type MerklePath,
  type Result,
  type Schema,
} from "./schema.generated.js";

export const ZERO_HASH = "00".repeat(32);
const MAX_PATH_LENGTH = 31;
/** The paths of one update's results share most of their nodes. */
const parentHashes = new BoundedCache<string>(4096);

export function hashRecord<Name extends HashedName>(name: Name, value: Schema[Name]): string {
  const { domain } = DEFINITIONS[name] as { domain: number };
  return bytesToHex(
    sha256.create().update(Uint8Array.of(domain)).update(encodeBinary(name, value)).digest(),
  );
}

/** Hashes a union's value as its variant's record, so without the tag. */
export function hashVariant<Name extends "Result" | "ChainFact" | "Statement">(
  name: Name,
  value: Schema[Name],
): string {
  const { variants } = DEFINITIONS[name] as { variants: [number, string, HashedName][] };
  const [, , type] = variants.find(([, kind]) => kind === value.kind) as (typeof variants)[number];
  return hashRecord(type, value as Schema[HashedName]);
}

/** Returns the form that shows no balance. An entry of format 1 has none, and is returned as is. */
export function redactResult(result: Result): Result {
  if (result.kind !== "wallet_entry" || result.salt === undefined) return result;
  const {
    sequence: _sequence,
    previous: _previous,
    balance: _balance,
    salt: _salt,
    ...fields
  } = result;
  const linkHash = hashRecord("Result.WalletEntry", result);
  return {
    ...fields,
    kind: "redacted_entry",
    timeMillis: result.timeMillis ?? 0n,
    commitment: hashRecord("EntryCommitment", { linkHash }),
  };
}

/** Returns a result's leaf in its update. A salted entry has the leaf of its redacted form. */
export function hashResult(result: Result): string {
  return hashVariant("Result", redactResult(result));
}

function combineHashes(left: string, right: string): string {
  const children = left + right;
  return parentHashes.getOrCompute(children, () => bytesToHex(sha256(hexToBytes(`00${children}`))));
}

/** Returns undefined for a malformed path. */
export function computeRoot(leaf: string, { index, siblings }: MerklePath): string | undefined {
  if (siblings.length > MAX_PATH_LENGTH || index < 0 || index >= 2 ** siblings.length)
    return undefined;
  return siblings.reduce(
    (node, sibling, level) =>
      (index >> level) & 1 ? combineHashes(sibling, node) : combineHashes(node, sibling),
    leaf,
  );
}

export function isValidPath(leaf: string, path: MerklePath, root: string): boolean {
  return computeRoot(leaf, path) === root;
}

export function buildMerkleTree(leaves: string[]): { root: string; paths: MerklePath[] } {
  const paths = leaves.map((_, index): MerklePath => ({ index, siblings: [] }));
  let nodes = leaves;
  for (let level = 0; nodes.length > 1; level++) {
    const getNode = (index: number) => nodes[index] ?? ZERO_HASH;
    for (const { index, siblings } of paths) siblings.push(getNode((index >> level) ^ 1));
    nodes = Array.from({ length: Math.ceil(nodes.length / 2) }, (_, index) =>
      combineHashes(getNode(2 * index), getNode(2 * index + 1)),
    );
  }
  return { root: nodes[0] ?? ZERO_HASH, paths };
}
