import { createPrivateKey, createPublicKey, type KeyObject, sign, verify } from "node:crypto";

// DER prefixes of raw Ed25519 keys (RFC 8410).
const PRIVATE_KEY_PREFIX = "302e020100300506032b657004220420";
const PUBLIC_KEY_PREFIX = "302a300506032b6570032100";

function createMessage(networkId: string, recordHash: string): Buffer {
  return Buffer.concat([Buffer.from("tarnwell/1"), Buffer.from(networkId + recordHash, "hex")]);
}

export class Signer {
  readonly key: string;
  private readonly privateKey: KeyObject;

  constructor(
    private readonly networkId: string,
    readonly seedHex: string,
  ) {
    const der = Buffer.from(PRIVATE_KEY_PREFIX + seedHex, "hex");
    this.privateKey = createPrivateKey({ key: der, format: "der", type: "pkcs8" });
    this.key = createPublicKey(this.privateKey)
      .export({ format: "der", type: "spki" })
      .toString("hex", PUBLIC_KEY_PREFIX.length / 2);
  }

  signHash(recordHash: string): string {
    return sign(null, createMessage(this.networkId, recordHash), this.privateKey).toString("hex");
  }
}

const FIELD_PRIME = 2n ** 255n - 19n;
const ORDER_8_Y = 0x05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826n;
const SMALL_ORDER_YS = [0n, 1n, FIELD_PRIME - 1n, ORDER_8_Y, FIELD_PRIME - ORDER_8_Y];

/** Anyone can sign for a key of small order, and a non-canonical key is an alias of another. */
function isForbiddenKey(key: string): boolean {
  const y = BigInt(`0x${Buffer.from(key, "hex").reverse().toString("hex")}`) % 2n ** 255n;
  return y >= FIELD_PRIME || SMALL_ORDER_YS.includes(y);
}

const publicKeys = new Map<string, KeyObject>();

export function isSignatureValid(
  networkId: string,
  key: string,
  recordHash: string,
  signature: string,
): boolean {
  if (isForbiddenKey(key)) return false;
  const publicKey =
    publicKeys.get(key) ??
    createPublicKey({
      key: Buffer.from(PUBLIC_KEY_PREFIX + key, "hex"),
      format: "der",
      type: "spki",
    });
  publicKeys.set(key, publicKey);
  return verify(
    null,
    createMessage(networkId, recordHash),
    publicKey,
    Buffer.from(signature, "hex"),
  );
}
