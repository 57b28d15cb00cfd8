// What authorizes a call's private answer (docs/api.md).
import { formatAddress } from "./address.js";
import { hashRecord } from "./hashing.js";
import type { Credential } from "./schema.generated.js";
import { derivePublicKey, signHash } from "./signatures.js";
import type { Posting } from "./verification.js";

const PERIOD_BLOCKS = 180n;

/** Signs one grant per node and period, so that neither side pays for a signature on each read. */
export class ReaderCredentials {
  readonly #seed: Uint8Array;
  readonly #key: string;
  readonly #credentialsByNode = new Map<number, Credential & { expiry: bigint }>();

  constructor(
    seed: Uint8Array,
    private readonly networkId: string,
    private readonly ledger: number,
  ) {
    this.#seed = Uint8Array.from(seed);
    this.#key = derivePublicKey(seed);
  }

  getCredential(node: number, chainHeight: bigint): Credential {
    const expiry = (chainHeight / PERIOD_BLOCKS + 2n) * PERIOD_BLOCKS;
    let credential = this.#credentialsByNode.get(node);
    if (credential?.expiry !== expiry) {
      const grantHash = hashRecord("ReadGrant", { ledger: this.ledger, node, expiry });
      const signature = signHash(this.#seed, this.networkId, grantHash);
      credential = { kind: "reader", key: this.#key, node, expiry, signature };
      this.#credentialsByNode.set(node, credential);
    }
    return credential;
  }
}

/** Authorizes the other half of a debit or credit that is saved on `ledger`. */
export function createPaymentCredential(ledger: number, entry: Posting): Credential {
  const { wallet, type, id, amount, memo, counterparty = "" } = entry;
  const address = formatAddress({ ledger, key: wallet });
  const [sender, recipient] = type === "debit" ? [address, counterparty] : [counterparty, address];
  return {
    kind: "payment",
    token: hashRecord("PaymentToken", { id, sender, recipient, amount, memo }),
  };
}
