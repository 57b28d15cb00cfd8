import { parseAddress } from "./address.js";
import { buildMerkleTree, computeRoot, hashRecord } from "./hashing.js";
import type { Delegation, Request, SignedRequest } from "./schema.generated.js";
import { createHashSigner, derivePublicKey, isValidSignature } from "./signatures.js";

/** Each doubling adds 32 bytes to every request of the batch. */
const MAX_SIGNED_BATCH = 256;

interface QueuedRequest {
  request: Request;
  resolve(signed: Promise<SignedRequest>): void;
}

/** Whether the signature is by the key that the request names. The ledger checks that key's rights. */
export async function isSigned(signed: SignedRequest, networkId: string): Promise<boolean> {
  const { request, signature, signer = parseAddress(request.wallet).key, batchPath } = signed;
  const { delegation } = signed;
  if (delegation && !(batchPath && (await isDelegated(request, signer, delegation, networkId)))) {
    return false;
  }
  const leaf = delegation
    ? hashRecord("Delegation.Leaf", { signer, request })
    : hashRecord("Request", request);
  const root = batchPath && computeRoot(leaf, batchPath);
  if (batchPath && !root) return false;
  const signedHash = root ? hashRecord("RequestBatch", { root }) : leaf;
  return isValidSignature(delegation?.sessionKey ?? signer, networkId, signedHash, signature);
}

async function isDelegated(
  request: Request,
  signer: string,
  { sessionKey, expiry, signature }: Delegation,
  networkId: string,
): Promise<boolean> {
  const termsHash = hashRecord("Delegation.Terms", { wallet: request.wallet, sessionKey, expiry });
  return (
    request.action.kind === "transfer" &&
    request.expiry <= expiry &&
    isValidSignature(signer, networkId, termsHash, signature)
  );
}

/** Signs concurrent requests with one signature over their Merkle root. */
export class RequestSigner {
  readonly #signHash: (recordHash: string) => Promise<string>;
  readonly #publicKey: string;
  readonly #queue: QueuedRequest[] = [];

  constructor(seed: Uint8Array, networkId: string) {
    this.#signHash = createHashSigner(Uint8Array.from(seed), networkId);
    this.#publicKey = derivePublicKey(seed);
  }

  /** `request` must be canonical, and must be sent. */
  signRequest(request: Request): Promise<SignedRequest> {
    if (this.#queue.length === 0) {
      queueMicrotask(() => {
        while (this.#queue.length > 0) this.#signBatch(this.#queue.splice(0, MAX_SIGNED_BATCH));
      });
    }
    return new Promise((resolve) => this.#queue.push({ request, resolve }));
  }

  /**
   * For a request that may stay unsent. A shared signature would disclose it: the path of another
   * request has its hash, from which a leader who knows its content could rebuild it.
   */
  signAlone(request: Request): Promise<SignedRequest> {
    return new Promise((resolve) => this.#signBatch([{ request, resolve }]));
  }

  #signBatch(batch: QueuedRequest[]): void {
    const { root, paths } = buildMerkleTree(
      batch.map(({ request }) => hashRecord("Request", request)),
    );
    const isSingle = batch.length === 1;
    const signedHash = isSingle ? root : hashRecord("RequestBatch", { root });
    const signing = this.#signHash(signedHash);
    batch.forEach(({ request, resolve }, index) => {
      resolve(
        signing.then((signature) => ({
          request,
          signature,
          ...(parseAddress(request.wallet).key !== this.#publicKey && { signer: this.#publicKey }),
          ...(!isSingle && { batchPath: paths[index] }),
        })),
      );
    });
  }
}
