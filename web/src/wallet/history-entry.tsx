import {
  type EntryOrigin,
  type EntryType,
  getBalanceChange,
  mayBeInScope,
  type WalletEntry,
} from "@tarnwell/sdk";
import { useEffect, useState } from "preact/hooks";
import { ActionButton } from "../action-button.js";
import { DefinitionList } from "../definition-list.js";
import { abbreviateAddress, formatDate, formatExact } from "../formatting.js";
import { formatCounterparty } from "./counterparty.js";
import { readEntryOrigins } from "./entry-origins.js";
import { RefundOrigins } from "./refund-origins.js";
import {
  canRefund,
  describeRefunds,
  type RefundContext,
  RefundForm,
  useRefunds,
} from "./refunds.js";
import { downloadResultReceipt, RECEIPT_TIMEOUT_MS } from "./results.js";

const TYPE_LABELS: Record<EntryType, string> = {
  open: "Wallet opened",
  debit: "Sent to",
  credit: "Received from",
  refund: "Came back from",
  deposit: "Deposit",
  withdrawal: "Withdrawal",
  fee: "Fees earned",
  liquidity_release: "Liquidity released",
  signing_key_set: "Wallet key replaced",
  recovery_key_set: "Recovery key set",
  view_key_added: "View key added",
  view_key_removed: "View key revoked",
};

export function HistoryEntry({ entry, ...context }: RefundContext & { entry: WalletEntry }) {
  const { wallet, signal } = context.session;
  const { id, type, counterparty = "", memo, amount } = entry;
  const refundList = useRefunds(context, type === "credit" ? entry : undefined);
  const refundText = describeRefunds(entry, refundList);
  /** While the refund form is open, the refunded amount when it opened. */
  const [refundBase, setRefundBase] = useState<bigint>();
  /** If this entry is a refund, the memo of its payment. */
  const [paymentMemo, setPaymentMemo] = useState<string>();
  useEffect(() => {
    new RefundOrigins(wallet, signal).findPaymentMemo(entry).then(setPaymentMemo);
  }, [entry.sequence]);
  /** Both are read when the entry is expanded. */
  const [origin, setOrigin] = useState<EntryOrigin>();
  const [slotFee, setSlotFee] = useState<bigint>();
  const shownMemo = paymentMemo === undefined ? memo : `Refund of ${paymentMemo || "a payment"}`;
  const change = getBalanceChange(entry);
  const isPayment = type === "debit" || type === "credit";
  // A withdrawal with a memo belongs to a repair, and pays nothing out.
  const isPayout = type === "withdrawal" && memo === "";
  const hasOtherWallet = isPayment || type === "refund";

  async function fetchReceipt() {
    const options = { signal, timeoutMs: RECEIPT_TIMEOUT_MS };
    downloadResultReceipt(await wallet.getPaymentResult(entry, options));
  }

  async function loadDetails() {
    if (hasOtherWallet && !origin) setOrigin((await readEntryOrigins(wallet, [entry], signal))[0]);
    if (isPayout && slotFee === undefined) {
      const result = await wallet.getStatus(id, { signal, timeoutMs: Number.POSITIVE_INFINITY });
      if (result.status === "completed") setSlotFee(result.slotFee ?? 0n);
    }
  }

  const rows = {
    ...(hasOtherWallet && { [type === "debit" ? "To" : "From"]: <code>{counterparty}</code> }),
    ...(!hasOtherWallet &&
      counterparty && {
        [type.includes("key") ? "Key" : "Account"]: <code>{formatCounterparty(entry)}</code>,
      }),
    ...(paymentMemo !== undefined && { Memo: <bdi>{memo}</bdi> }),
    Amount: formatExact(amount),
    Fee: formatExact(entry.fee),
    ...(isPayout && {
      "Received by the account":
        slotFee === undefined
          ? "not confirmed yet"
          : `${formatExact(amount - slotFee)}${slotFee > 0n ? `, after the chain's slot fee of ${formatExact(slotFee)}` : ""}`,
    }),
    Id: <code>{id}</code>,
    ...(origin?.request && { Request: <code>{origin.request}</code> }),
    ...(origin?.batch && { Batch: <bdi>{origin.batchName ?? origin.batch}</bdi> }),
    "Entry number": formatExact(entry.sequence),
  };
  return (
    <li>
      <details onToggle={() => loadDetails().catch(() => {})}>
        <summary class="entry">
          <span>
            {type === "debit" && mayBeInScope(id)
              ? "Sent under a grant or hold to"
              : TYPE_LABELS[type]}{" "}
            {hasOtherWallet && <code>{abbreviateAddress(counterparty)}</code>}
            <bdi class="memo">{shownMemo}</bdi>
            <small>{formatDate(entry.timeMillis, "UTC")}</small>
            {refundText && <span class="status idle">{refundText}</span>}
          </span>
          <span class="number">
            <b class={change > 0n ? "gain" : ""}>
              {change !== 0n && `${change > 0n ? "+" : ""}${formatExact(change)}`}
            </b>
            <small>balance {formatExact(entry.balance)}</small>
          </span>
        </summary>
        {refundBase !== undefined ? (
          <RefundForm
            {...context}
            credit={entry}
            refundedAmount={refundBase}
            onClose={() => setRefundBase(undefined)}
          />
        ) : (
          <>
            <DefinitionList rows={rows} />
            <p class="controls">
              {isPayment && <ActionButton onClick={fetchReceipt}>Download receipt</ActionButton>}
              {refundList && canRefund(entry, refundList) && wallet.role === "signing" && (
                <button type="button" onClick={() => setRefundBase(refundList.refundedAmount)}>
                  Refund
                </button>
              )}
            </p>
          </>
        )}
      </details>
    </li>
  );
}
