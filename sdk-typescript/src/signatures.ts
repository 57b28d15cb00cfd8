import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, concatBytes, equalBytes } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { hex, utf8 } from "@scure/base";

const { Point } = ed25519;
const SIGNATURE_CONTEXT = utf8.decode("tarnwell/1");

/** Returns undefined unless `key` is the canonical encoding of a point of large order. */
export function findKeyPoint(key: Uint8Array): InstanceType<typeof Point> | undefined {
  try {
    const point = Point.fromBytes(key, false);
    return point.isSmallOrder() ? undefined : point;
  } catch {
    return undefined;
  }
}

/**
 * The validity rule of docs/encoding.md. ed25519.verify uses the cofactored equation, so it accepts
 * crafted signatures that replicas refuse; this evaluates the cofactorless one on noble's points.
 */
export function isValidEd25519(
  key: Uint8Array,
  message: Uint8Array,
  signature: Uint8Array,
): boolean {
  const keyPoint = findKeyPoint(key);
  if (!keyPoint || signature.length !== 64) return false;
  const commitment = signature.subarray(0, 32);
  const scalar = bytesToNumberLE(signature.subarray(32));
  if (scalar >= Point.Fn.ORDER) return false;
  const challenge = Point.Fn.create(bytesToNumberLE(sha512(concatBytes(commitment, key, message))));
  const expected = Point.BASE.multiplyUnsafe(scalar).subtract(keyPoint.multiplyUnsafe(challenge));
  return equalBytes(expected.toBytes(), commitment);
}

function createMessage(networkId: string, recordHash: string): Uint8Array {
  return concatBytes(SIGNATURE_CONTEXT, hex.decode(networkId + recordHash));
}

export function derivePublicKey(seed: Uint8Array): string {
  return hex.encode(ed25519.getPublicKey(seed));
}

export function signHash(seed: Uint8Array, networkId: string, recordHash: string): string {
  return hex.encode(ed25519.sign(createMessage(networkId, recordHash), seed));
}

export function isValidSignature(
  key: string,
  networkId: string,
  recordHash: string,
  signature: string,
): boolean {
  return isValidEd25519(
    hex.decode(key),
    createMessage(networkId, recordHash),
    hex.decode(signature),
  );
}
