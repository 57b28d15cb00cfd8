// A refund's memo names its payment only by an id, so the history shows that payment's memo.
import type { Posting, WalletEntry, WalletReader } from "@tarnwell/sdk";

const REFUND_MEMO = /^refund ([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})(?: |$)/;

/** The payments that one wallet's entries refund. */
export class RefundOrigins {
  /** By type, counterparty and id */
  readonly #memos = new Map<string, string>();

  constructor(
    private readonly wallet: Pick<WalletReader, "getIncomingStatus" | "getStatus">,
    private readonly signal: AbortSignal,
  ) {}

  /** Saves the lookup of a payment that precedes its refund in one read of the history. */
  addEntry({ type, counterparty, id, memo }: WalletEntry): void {
    this.#memos.set(`${type}/${counterparty}/${id}`, memo);
  }

  /**
   * Returns the memo of the payment that `entry` refunds, or undefined if it is no refund. Anyone can
   * write such a memo, so the payment must be one in the other direction with the same wallet.
   */
  async findPaymentMemo({
    type,
    counterparty = "",
    memo,
  }: WalletEntry): Promise<string | undefined> {
    const id = REFUND_MEMO.exec(memo)?.[1];
    // Under a version 15 id nodes index the payment of a request, so its status would take the whole timeout.
    if (!id || id[14] === "f") return undefined;
    const isIncoming = type !== "credit";
    const knownMemo = this.#memos.get(`${isIncoming ? "credit" : "debit"}/${counterparty}/${id}`);
    if (knownMemo !== undefined) return knownMemo;
    const { wallet, signal } = this;
    const result = await (isIncoming
      ? wallet.getIncomingStatus(id, counterparty, { signal })
      : wallet.getStatus(id, { signal })
    ).catch(() => undefined);
    if (result?.status !== "completed" || (result.isIncoming ?? false) !== isIncoming)
      return undefined;
    const debit = result.receipt?.debit.result as Posting | undefined;
    return isIncoming || debit?.counterparty === counterparty ? debit?.memo : undefined;
  }
}
