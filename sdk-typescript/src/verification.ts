// The rules of docs/client-verification.md. Each check throws VerificationError.
import { formatAddress, parseAddress } from "./address.js";
import { ConflictError, requireProof } from "./errors.js";
import { hashRecord, hashResult, isValidPath, ZERO_HASH } from "./hashing.js";
import type {
  Answer_Outcome,
  Answer_WalletPage,
  Call_Read,
  EntryType,
  EpochRecord,
  Header,
  HeaderProof,
  MerklePath,
  QuorumProof_Certificate,
  Receipt,
  Request,
  Result,
  Result_RedactedEntry,
  Result_WalletEntry,
  ResultProof,
  UpdateId,
} from "./schema.generated.js";
import { isValidSignature } from "./signatures.js";

export type WalletEntry = Result_WalletEntry;
/** An entry with or without the balance and position that only its wallet may see. */
export type Posting = Result_WalletEntry | Result_RedactedEntry;

/** What verification needs to know from the chain and from a ledger's current members. */
export interface VerificationContext {
  findEpoch(ledger: number, epoch: number): Promise<EpochRecord | undefined>;
  /** Rejects unless a majority of the current members has committed the update. */
  confirmCommit(update: UpdateId): Promise<void>;
  onCertificate?(certificate: QuorumProof_Certificate): void;
}

/** What a valid receipt proves. */
export interface VerifiedPayment {
  /** With sender, identifies the payment: a receipt can be presented twice. */
  id: string;
  sender: string;
  recipient: string;
  amount: bigint;
  fee: bigint;
  memo: string;
  /** Of the debit. Absent for a payment of format 1. */
  time?: Date;
}

export const RECEIPT_VERSION = 1;
/** As `after` of a read, selects the newest entries. */
export const NEWEST_ENTRIES = -1n;
const KEY_ENTRY_TYPES = {
  set_signing_key: "signing_key_set",
  set_recovery_key: "recovery_key_set",
  add_view_key: "view_key_added",
  add_ledger_view_key: "view_key_added",
  remove_view_key: "view_key_removed",
} as const;
const LEDGER_VIEW_KEY_MEMO = "Reads all wallets";
/** A credit carries an id that its sender chose, so it is never the outcome of a request. */
export const OUTCOME_TYPES: EntryType[] = [
  "open",
  "debit",
  "withdrawal",
  "liquidity_release",
  ...Object.values(KEY_ENTRY_TYPES),
];

export function isPosting(result: Result): result is Extract<Result, Posting> {
  return result.kind === "wallet_entry" || result.kind === "redacted_entry";
}

export function getBalanceChange({ type, amount, fee }: WalletEntry): bigint {
  return type === "debit" || type === "withdrawal" ? -(amount + fee) : amount + fee;
}

export function getProvenHeader(proof: HeaderProof): Header {
  return proof.ancestors[0] ?? proof.certificate.header;
}

/** Requires that the header is newer than the call that chose `nonce`. */
export function checkNonce(nonce: string, path: MerklePath | undefined, header: Header): void {
  requireProof(
    path && isValidPath(hashRecord("ReadNonce", { value: nonce }), path, header.readsRoot),
    `header at height=${header.height} does not commit to nonce=${nonce}`,
  );
}

export function checkEntryLink(previous: WalletEntry, entry: WalletEntry): void {
  requireProof(
    entry.previous === hashRecord("Result.WalletEntry", previous) &&
      entry.balance === previous.balance + getBalanceChange(entry),
    `entry sequence=${entry.sequence} does not follow from sequence=${previous.sequence}`,
  );
}

/** Records differ in the order of their properties. */
function formatContent(value: unknown): string {
  if (typeof value !== "object" || value === null) return JSON.stringify(`${value}`);
  const fields = Object.entries(value)
    .filter(([field, content]) => field !== "maxFee" && content !== undefined)
    .map(([field, content]) => `${field}:${formatContent(content)}`);
  return `{${fields.sort()}}`;
}

type RequestContent = Omit<Request, "expiry">;

function isEntryOfRequest(entry: Posting, { wallet, action }: RequestContent): boolean {
  const counterpartyKey = entry.counterparty && parseAddress(entry.counterparty).key;
  if (action.kind === "open") return entry.type === "open";
  if (action.kind === "cancel" || action.kind === "multi_transfer") return false;
  if (action.kind === "create_grant" || action.kind === "end_grant") return false;
  if (action.kind === "announce_key") return false;
  if ("key" in action)
    return (
      entry.type === KEY_ENTRY_TYPES[action.kind] &&
      counterpartyKey === action.key &&
      entry.memo === (action.kind === "add_ledger_view_key" ? LEDGER_VIEW_KEY_MEMO : "")
    );
  if (entry.amount !== action.amount) return false;
  switch (action.kind) {
    case "transfer":
      return (
        entry.type === "debit" &&
        entry.counterparty === action.recipient &&
        entry.memo === action.memo
      );
    case "enroll": {
      const customer = formatAddress({
        ledger: parseAddress(wallet).ledger,
        key: action.customer,
      });
      return entry.type === "debit" && entry.counterparty === customer && entry.memo === "";
    }
    case "withdraw":
      return entry.type === "withdrawal" && counterpartyKey === action.account;
    case "release_liquidity":
      return entry.type === "liquidity_release";
  }
}

/** Throws ConflictError unless a verified outcome has the content of `request`. */
export function checkContent(request: RequestContent, { proof: { result } }: Answer_Outcome): void {
  const isSame =
    "request" in result
      ? // Before a grant exists, its payer can save a rejection under an id of its scope.
        !result.request.grant === !request.grant &&
        (result.request.action.kind === "cancel" ||
          formatContent(result.request.action) === formatContent(request.action))
      : isPosting(result) && isEntryOfRequest(result, request);
  if (!isSame)
    throw new ConflictError(
      `id=${request.id} was already used with other content, and may have paid: check it with getStatus`,
    );
}

/** Whether the request with this nonce has made the verified outcome (docs/ledger.md, "Nonces"). */
export function hasRequestNonce({ path }: ResultProof, nonce: string): boolean {
  return path.siblings[0] === hashRecord("Result.RequestNonce", { nonce });
}

export function getDebit({ result }: ResultProof): Posting & { counterparty: string } {
  requireProof(
    isPosting(result) && result.type === "debit" && result.counterparty !== undefined,
    "result is not a debit",
  );
  return { ...result, counterparty: result.counterparty };
}

export class ProofVerifier {
  constructor(
    private readonly networkId: string,
    private readonly context: VerificationContext,
  ) {}

  async #verifyCertificate(
    ledger: number,
    { header, signatures }: QuorumProof_Certificate,
  ): Promise<EpochRecord> {
    const { epoch, height } = header;
    const position = `ledger=${header.ledger} epoch=${epoch} height=${height}`;
    requireProof(header.ledger === ledger, `certificate at ${position} is not on ledger=${ledger}`);
    const record = await this.context.findEpoch(ledger, epoch);
    requireProof(
      record && record.state !== "forming" && record.state !== "cancelled",
      `certificate at ${position} has epoch state=${record?.state ?? "unknown"}`,
    );
    requireProof(
      !record.end || height <= record.end.height,
      `certificate at ${position} is past the epoch's end height=${record.end?.height}`,
    );
    const majority = Math.floor(record.members.length / 2) + 1;
    const isUnanimous = signatures.length === record.members.length;
    requireProof(
      isUnanimous || signatures.length === majority,
      `certificate at ${position} has ${signatures.length} signatures, expected ${majority} or ${record.members.length}`,
    );
    const attestationHash = hashRecord("Attestation", {
      kind: isUnanimous ? "prevote" : "cosign",
      update: { ledger, epoch, height, hash: hashRecord("Header", header) },
    });
    const verdicts = await Promise.all(
      signatures.map(({ signer, signature }, index) => {
        const seat = record.members.find((member) => member.operator === signer);
        const isAscending = signer > (signatures[index - 1]?.signer ?? -1);
        return (
          seat &&
          isAscending &&
          isValidSignature(seat.key, this.networkId, attestationHash, signature)
        );
      }),
    );
    requireProof(
      verdicts.every(Boolean),
      `certificate at ${position} has an invalid co-signature at index=${verdicts.findIndex((isValid) => !isValid)}`,
    );
    return record;
  }

  /** Returns the proven header. */
  async verifyHeader(ledger: number, proof: HeaderProof): Promise<Header> {
    proof.ancestors.forEach((ancestor, index) => {
      const child = proof.ancestors[index + 1] ?? proof.certificate.header;
      requireProof(
        ancestor.ledger === ledger && child.parent === hashRecord("Header", ancestor),
        `ancestor height=${ancestor.height} is not the parent of height=${child.height}`,
      );
    });
    const { context } = this;
    const { state, end } = await this.#verifyCertificate(ledger, proof.certificate);
    const header = getProvenHeader(proof);
    if (state === "ended" && hashRecord("Header", proof.certificate.header) !== end?.hash) {
      const { epoch, height } = header;
      await context.confirmCommit({ ledger, epoch, height, hash: hashRecord("Header", header) });
    }
    context.onCertificate?.(proof.certificate);
    return header;
  }

  async verifyResult(ledger: number, { result, path, header }: ResultProof): Promise<void> {
    const { resultsRoot, height } = await this.verifyHeader(ledger, header);
    requireProof(
      isValidPath(hashResult(result), path, resultsRoot),
      `result is not in the update at ledger=${ledger} height=${height}`,
    );
  }

  async verifyOutcome(
    wallet: string,
    id: string,
    { proof, credit }: Answer_Outcome,
  ): Promise<void> {
    const { ledger, key } = parseAddress(wallet);
    const { result } = proof;
    requireProof(
      "request" in result
        ? result.request.wallet === wallet && result.request.id === id
        : isPosting(result) &&
            OUTCOME_TYPES.includes(result.type) &&
            result.wallet === key &&
            result.id === id,
      `result is not the outcome of id=${id}`,
    );
    await this.verifyResult(ledger, proof);
    const isLocalDebit =
      isPosting(result) &&
      result.type === "debit" &&
      parseAddress(getDebit(proof).counterparty).ledger === ledger;
    requireProof(
      isLocalDebit === (credit !== undefined),
      `outcome of id=${id} must have a credit exactly if it is a local debit`,
    );
    if (credit) await this.verifyCredit(proof, credit);
  }

  /** `debitProof` must already be verified. */
  async verifyCredit(debitProof: ResultProof, creditProof: ResultProof): Promise<void> {
    const debit = getDebit(debitProof);
    const debitHeader = getProvenHeader(debitProof.header);
    const recipient = parseAddress(debit.counterparty);
    const credit = creditProof.result;
    requireProof(
      isPosting(credit) &&
        credit.type === "credit" &&
        credit.wallet === recipient.key &&
        credit.counterparty === formatAddress({ ledger: debitHeader.ledger, key: debit.wallet }) &&
        credit.id === debit.id &&
        credit.amount === debit.amount &&
        credit.memo === debit.memo &&
        credit.channelSequence === debit.channelSequence,
      `result is not the credit of debit id=${debit.id}`,
    );
    requireProof(
      recipient.ledger !== debitHeader.ledger ||
        hashRecord("Header", debitHeader) ===
          hashRecord("Header", getProvenHeader(creditProof.header)),
      `local credit of id=${debit.id} is not in the debit's update`,
    );
    await this.verifyResult(recipient.ledger, creditProof);
  }

  /** `debitProof` must already be verified. */
  async verifyRefusal(debitProof: ResultProof, refusalProof: ResultProof): Promise<void> {
    const debit = getDebit(debitProof);
    const refusal = refusalProof.result;
    requireProof(
      refusal.kind === "refusal" &&
        refusal.source === getProvenHeader(debitProof.header).ledger &&
        refusal.channelSequence === debit.channelSequence,
      `result is not the refusal of debit id=${debit.id}`,
    );
    await this.verifyResult(parseAddress(debit.counterparty).ledger, refusalProof);
  }

  async verifyReceipt(receipt: Receipt): Promise<VerifiedPayment> {
    requireProof(
      receipt.version === RECEIPT_VERSION,
      `receipt version=${receipt.version} is not ${RECEIPT_VERSION}`,
    );
    const { id, wallet, counterparty, amount, fee, memo, timeMillis } = getDebit(receipt.debit);
    const { ledger } = getProvenHeader(receipt.debit.header);
    await this.verifyResult(ledger, receipt.debit);
    await this.verifyCredit(receipt.debit, receipt.credit);
    const sender = formatAddress({ ledger, key: wallet });
    const payment = { id, sender, recipient: counterparty, amount, fee, memo };
    return timeMillis ? { ...payment, time: new Date(Number(timeMillis)) } : payment;
  }

  /** A `read` without a limit is a Watch, whose page has at least one entry. */
  async verifyPage(
    ledger: number,
    read: Omit<Call_Read, "limit"> & { limit?: number },
    page: Answer_WalletPage,
  ): Promise<void> {
    const { state, entries } = page;
    const header = await this.verifyHeader(ledger, page.header);
    requireProof(
      state.key === read.wallet &&
        isValidPath(hashRecord("WalletState", state), page.statePath, header.stateRoot),
      `state of wallet=${read.wallet} is not proven at height=${header.height}`,
    );
    if (read.nonce !== undefined) checkNonce(read.nonce, page.noncePath, header);
    const limit = BigInt(read.limit ?? Math.max(1, entries.length));
    const after =
      read.after !== NEWEST_ENTRIES
        ? read.after
        : state.sequence > limit
          ? state.sequence - limit
          : 0n;
    const remainingCount = state.sequence > after ? state.sequence - after : 0n;
    const expectedCount = remainingCount < limit ? remainingCount : limit;
    requireProof(
      BigInt(entries.length) === expectedCount && (read.limit !== undefined || entries.length > 0),
      `page has ${entries.length} entries after=${after} with limit=${limit} and sequence=${state.sequence}`,
    );
    entries.forEach((entry, index) => {
      const sequence = after + BigInt(index + 1);
      requireProof(
        entry.wallet === state.key &&
          entry.sequence === sequence &&
          (sequence > 1n || entry.previous === ZERO_HASH),
        `entry at index=${index} is not the wallet's sequence=${sequence}`,
      );
      const previous = entries[index - 1];
      if (previous) checkEntryLink(previous, entry);
    });
    const last = entries.at(-1);
    if (!last) return;
    const lastHash = hashRecord("Result.WalletEntry", last);
    if (last.sequence === state.sequence) {
      requireProof(
        lastHash === state.head && last.balance === state.balance,
        `entry sequence=${last.sequence} is not the wallet's head`,
      );
    } else {
      requireProof(
        page.anchor &&
          hashResult(page.anchor.result) === hashResult({ kind: "wallet_entry", ...last }),
        `page has no anchor for sequence=${last.sequence}`,
      );
      await this.verifyResult(ledger, page.anchor);
    }
  }
}
