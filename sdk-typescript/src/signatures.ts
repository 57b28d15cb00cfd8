import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, concatBytes, equalBytes } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { hex, utf8 } from "@scure/base";
import { BoundedCache } from "./bounded-cache.js";

const { Point } = ed25519;
const SIGNATURE_CONTEXT = utf8.decode("tarnwell/1");
/** The DER header of RFC 8410, which WebCrypto requires in front of a seed. */
const PKCS8_HEADER = hex.decode("302e020100300506032b657004220420");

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

/** Absent for an invalid key, on a page served over HTTP, and in a browser without Ed25519. */
const nativeKeys = new BoundedCache<Promise<CryptoKey | undefined>>(4096);

/**
 * Like isValidEd25519. WebCrypto is over 10 times faster, runs on another thread, and uses the same
 * equation. It may refuse a valid crafted signature, so only its acceptance is final.
 */
export async function isValidEd25519Async(
  key: Uint8Array,
  message: Uint8Array,
  signature: Uint8Array,
): Promise<boolean> {
  const { subtle } = globalThis.crypto;
  const nativeKey = await nativeKeys.getOrCompute(
    hex.encode(key),
    async () =>
      findKeyPoint(key) &&
      subtle
        ?.importKey("raw", Uint8Array.from(key), "Ed25519", false, ["verify"])
        .catch(() => undefined),
  );
  const isAccepted =
    nativeKey &&
    (await subtle.verify(
      "Ed25519",
      nativeKey,
      Uint8Array.from(signature),
      Uint8Array.from(message),
    ));
  return isAccepted || isValidEd25519(key, message, signature);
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

/**
 * Returns a function like signHash. WebCrypto is over 10 times faster and runs on another thread, but
 * is absent on a page served over HTTP, and in a browser without Ed25519.
 */
export function createHashSigner(
  seed: Uint8Array,
  networkId: string,
): (recordHash: string) => Promise<string> {
  let nativeKey: Promise<CryptoKey | undefined> | undefined;
  return async (recordHash) => {
    const { subtle } = globalThis.crypto;
    nativeKey ??= subtle
      ?.importKey("pkcs8", Uint8Array.of(...PKCS8_HEADER, ...seed), "Ed25519", false, ["sign"])
      .catch(() => undefined);
    const key = await nativeKey;
    if (!key) return signHash(seed, networkId, recordHash);
    const message = Uint8Array.from(createMessage(networkId, recordHash));
    return hex.encode(new Uint8Array(await subtle.sign("Ed25519", key, message)));
  };
}

/** Many answers carry the same certificate, and many requests the same batch signature. */
const signatureChecks = new BoundedCache<Promise<boolean>>(8192);

export function isValidSignature(
  key: string,
  networkId: string,
  recordHash: string,
  signature: string,
): Promise<boolean> {
  return signatureChecks.getOrCompute(`${key}/${networkId}/${recordHash}/${signature}`, () =>
    isValidEd25519Async(
      hex.decode(key),
      createMessage(networkId, recordHash),
      hex.decode(signature),
    ),
  );
}
