// Verified, linearizable reads of one wallet's grants and holds (docs/grants.md, "HTTP API").
import { parseAddress } from "./address.js";
import { hasProblemCode, requireProof } from "./errors.js";
import { evaluateGrant, type OpenGrant } from "./grants.js";
import { buildMerkleTree, computeRoot, hashRecord, isValidPath } from "./hashing.js";
import { createReadNonce } from "./ids.js";
import type { NetworkClient } from "./network-client.js";
import type { Credential } from "./schema.generated.js";
import { checkNonce, getProvenHeader, NEWEST_ENTRIES } from "./verification.js";

const GRANTS_PATH_LENGTH = 30;
const FIRST_GRANTS_INDEX = 5 * 2 ** 27;

export interface WalletGrants {
  /** Includes what the holds reserve. */
  balance: bigint;
  /** What the wallet can spend. */
  available: bigint;
  /** The open grants and holds, in order of creation. */
  grants: OpenGrant[];
}

export interface WalletFunds extends WalletGrants {
  /** The sequence of the newest history entry that the balance includes. */
  sequence: bigint;
}

export class GrantReader {
  readonly #ledger: number;
  readonly #wallet: string;

  constructor(
    private readonly client: NetworkClient,
    address: string,
    private readonly getCredential: (node: number) => Credential,
  ) {
    ({ ledger: this.#ledger, key: this.#wallet } = parseAddress(address));
  }

  async readGrants(signal: AbortSignal): Promise<WalletFunds> {
    const { dispatcher, verifier, chain } = this.client;
    const ledger = this.#ledger;
    const read = {
      wallet: this.#wallet,
      nonce: createReadNonce(),
      after: NEWEST_ENTRIES,
      limit: 0,
    };
    const answer = await dispatcher.sendUntilVerified(
      {
        ledger,
        call: { kind: "read", ...read, withGrants: true },
        answerKind: "grants_page",
        getCredential: this.getCredential,
        finalCodes: ["not_found", "unauthorized"],
        async verifyAnswer({ page, grants, grantsPath }) {
          await verifier.verifyPage(ledger, read, page);
          const { root } = buildMerkleTree(grants.map((grant) => hashRecord("Grant", grant)));
          // An empty list names no wallet, so only the position shows that it is this wallet's.
          requireProof(
            grantsPath.siblings.length === GRANTS_PATH_LENGTH &&
              grantsPath.index === FIRST_GRANTS_INDEX + 2 * page.statePath.index &&
              isValidPath(root, grantsPath, getProvenHeader(page.header).stateRoot),
            `grants of wallet=${read.wallet} are not proven`,
          );
        },
      },
      signal,
    );
    const header = getProvenHeader(answer.page.header);
    chain.recordHeader(header);
    const grants = answer.grants.flatMap(
      (grant) => evaluateGrant(grant, header.timeMillis ?? 0n) ?? [],
    );
    const { balance, sequence } = answer.page.state;
    const heldAmount = grants.reduce((sum, grant) => sum + grant.heldAmount, 0n);
    return {
      balance,
      available: balance > heldAmount ? balance - heldAmount : 0n,
      grants,
      sequence,
    };
  }

  /** Returns undefined if the grant has ended, which a majority of the members confirms. */
  async readGrant(
    grantId: string,
    key: string,
    signal: AbortSignal,
  ): Promise<OpenGrant | undefined> {
    const { dispatcher, verifier, chain } = this.client;
    const [ledger, wallet, nonce] = [this.#ledger, this.#wallet, createReadNonce()];
    try {
      const answer = await dispatcher.sendUntilVerified(
        {
          ledger,
          call: { kind: "get_grant", wallet, grantId, nonce },
          answerKind: "proven_grant",
          getCredential: this.getCredential,
          finalCodes: ["not_found", "unauthorized"],
          async verifyAnswer({ grant, grantPath, grantsPath, header: proof, noncePath }) {
            const header = await verifier.verifyHeader(ledger, proof);
            const root = computeRoot(hashRecord("Grant", grant), grantPath);
            requireProof(
              grant.wallet === wallet &&
                grant.id === grantId &&
                grant.terms.key === key &&
                root !== undefined &&
                isValidPath(root, grantsPath, header.stateRoot),
              `grant id=${grantId} is not proven for key=${key} at height=${header.height}`,
            );
            checkNonce(nonce, noncePath, header);
          },
        },
        signal,
      );
      const header = getProvenHeader(answer.header);
      chain.recordHeader(header);
      return evaluateGrant(answer.grant, header.timeMillis ?? 0n);
    } catch (error) {
      if (hasProblemCode(error, "not_found")) return undefined;
      throw error;
    }
  }
}
