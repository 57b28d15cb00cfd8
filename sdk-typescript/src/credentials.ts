// What authorizes a call's private answer (docs/api.md).
import { formatAddress } from "./address.js";
import { hashRecord } from "./hashing.js";
import type { NetworkClient } from "./network-client.js";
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
    private readonly grantId?: string,
    private readonly replacedKey?: string,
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
      const { grantId, replacedKey } = this;
      credential = {
        kind: "reader",
        key: this.#key,
        node,
        expiry,
        signature,
        ...(grantId && { grantId }),
        ...(replacedKey && { replacedKey }),
      };
      this.#credentialsByNode.set(node, credential);
    }
    return credential;
  }
}

/** Returns a function that gives a key's credential for a node. With grantId, the key is that grant's, or has succeeded its replacedKey. */
export function createCredentialSource(
  client: NetworkClient,
  seed: Uint8Array,
  ledger: number,
  grantId?: string,
  replacedKey?: string,
): (node: number) => Credential {
  const credentials = new ReaderCredentials(
    seed,
    client.network.networkId,
    ledger,
    grantId,
    replacedKey,
  );
  let isRefreshingHeight = false;
  /** A credential from an old height has expired. */
  async function refreshStaleHeight() {
    if (isRefreshingHeight || client.chain.clock.estimateHeight(ledger) !== undefined) return;
    isRefreshingHeight = true;
    // The call that needs the credential retries, and reports its own failure.
    await client
      .refreshHeight(ledger, { timeoutMs: client.network.blockIntervalMs })
      .catch(() => {});
    isRefreshingHeight = false;
  }
  return (node) => {
    refreshStaleHeight();
    return credentials.getCredential(node, client.lagDetector.getCredentialHeight(ledger));
  };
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
