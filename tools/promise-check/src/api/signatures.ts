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
    seedHex: string,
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

const publicKeys = new Map<string, KeyObject>();

export function isSignatureValid(
  networkId: string,
  key: string,
  recordHash: string,
  signature: string,
): boolean {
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
