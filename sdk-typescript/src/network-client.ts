import { CallDispatcher } from "./call-dispatcher.js";
import { ChainClient } from "./chain-client.js";
import { FormatError } from "./errors.js";
import { HttpTransport } from "./http.js";
import { normalizeRecord, parseJson } from "./json.js";
import type { Header, NetworkDescriptor, Receipt } from "./schema.generated.js";
import { runWithTimeout } from "./timeouts.js";
import { getProvenHeader, ProofVerifier, type VerifiedPayment } from "./verification.js";

const DESCRIPTOR_VERSION = 1;
const DEFAULT_TIMEOUT_MS = 60_000;

export interface ClientOptions {
  /** Replaces the global fetch, for example to use a proxy. */
  fetch?: typeof fetch;
}

export interface CallOptions {
  /** Defaults to 60,000. */
  timeoutMs?: number;
  signal?: AbortSignal;
}

export function runWithOptions<T>(
  options: CallOptions,
  operation: (signal: AbortSignal) => Promise<T>,
): Promise<T> {
  return runWithTimeout(options.timeoutMs ?? DEFAULT_TIMEOUT_MS, options.signal, operation);
}

/** The caches of one network, shared by any number of wallets. It needs no closing. */
export class NetworkClient {
  readonly chain: ChainClient;
  readonly verifier: ProofVerifier;
  readonly dispatcher: CallDispatcher;

  constructor(
    readonly network: NetworkDescriptor,
    options: ClientOptions = {},
  ) {
    const { version, blockIntervalMs, networkId } = network;
    if (version !== DESCRIPTOR_VERSION || blockIntervalMs <= 0) {
      throw new FormatError(
        `network file has unsupported version=${version} or block_interval_ms=${blockIntervalMs}`,
      );
    }
    const fetchFunction = (options.fetch ?? fetch).bind(globalThis);
    const transport = new HttpTransport(fetchFunction, Math.max(3000, blockIntervalMs * 1.5));
    this.chain = new ChainClient(network, transport);
    this.verifier = new ProofVerifier(networkId, (ledger, epoch) =>
      this.chain.findEpoch(ledger, epoch),
    );
    this.dispatcher = new CallDispatcher(this.chain, transport, network);
  }

  /** `text` is the content of network.json. */
  static parseNetworkFile(text: string, options?: ClientOptions): NetworkClient {
    return new NetworkClient(parseJson("NetworkDescriptor", text), options);
  }

  /** Verifies a receipt from someone else. Throws VerificationError unless it proves debit and credit. */
  async verifyReceipt(untrustedReceipt: Receipt): Promise<VerifiedPayment> {
    // The copy is canonical, and the caller cannot change it between the checks.
    const receipt = normalizeRecord("Receipt", untrustedReceipt);
    // A cached epoch may have ended since, which voids certificates past its end.
    await Promise.all(
      [receipt.debit, receipt.credit].map(({ header }) =>
        this.chain.fetchRoute(getProvenHeader(header).ledger),
      ),
    );
    return this.verifier.verifyReceipt(receipt);
  }

  /** Returns a certified header of the ledger. Nothing proves that it is the newest. */
  async getHead(ledger: number, options: CallOptions = {}): Promise<Header> {
    const { certificate } = await runWithOptions(options, (signal) =>
      this.dispatcher.sendUntilVerified(
        {
          ledger,
          call: { kind: "get_head" },
          answerKind: "head",
          verifyAnswer: (head) => this.verifier.verifyCertificate(ledger, head.certificate),
        },
        signal,
      ),
    );
    this.chain.recordHeight(certificate.header.chainHeight);
    return certificate.header;
  }
}
