import { type EntryType, getBalanceChange, type WalletEntry } from "@tarnwell/sdk";
import { useState } from "preact/hooks";
import { ActionButton } from "../action-button.js";
import { DefinitionList } from "../definition-list.js";
import { abbreviateAddress, formatDate, formatExact } from "../formatting.js";
import type { StartAttempt } from "./attempts.js";
import { downloadResultReceipt, RECEIPT_TIMEOUT_MS } from "./results.js";
import { Review } from "./review.js";
import type { Session } from "./session.js";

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

export interface EntryActions {
  session: Session;
  fee: bigint;
  balance?: bigint;
  onRefund: StartAttempt;
}

export function HistoryEntry({
  entry,
  session,
  fee,
  balance,
  onRefund,
}: EntryActions & { entry: WalletEntry }) {
  const { wallet, signal } = session;
  const { id, type, counterparty = "", memo, amount } = entry;
  const [isRefunding, setRefunding] = useState(false);
  const change = getBalanceChange(entry);
  const isPayment = type === "debit" || type === "credit";
  const hasOtherWallet = isPayment || type === "refund";

  async function fetchReceipt() {
    const options = { signal, timeoutMs: RECEIPT_TIMEOUT_MS };
    downloadResultReceipt(await wallet.getPaymentResult(entry, options));
  }

  function confirmRefund() {
    onRefund({ to: counterparty, amount, memo: `refund ${id}` }, (options) =>
      wallet.refundPayment({ payment: entry, maxFee: fee }, options),
    );
    setRefunding(false);
    document.getElementById("attempts")?.focus();
  }

  const rows = {
    ...(hasOtherWallet && { [type === "debit" ? "To" : "From"]: <code>{counterparty}</code> }),
    Amount: formatExact(amount),
    Fee: formatExact(entry.fee),
    Id: <code>{id}</code>,
    "Entry number": formatExact(entry.sequence),
  };
  return (
    <li>
      <details>
        <summary class="entry">
          <span>
            {TYPE_LABELS[type]} {hasOtherWallet && <code>{abbreviateAddress(counterparty)}</code>}
            <bdi class="memo">{memo}</bdi>
            <small>{formatDate(entry.timeMillis, "UTC")}</small>
          </span>
          <span class="number">
            <b class={change > 0n ? "gain" : ""}>
              {change !== 0n && `${change > 0n ? "+" : ""}${formatExact(change)}`}
            </b>
            <small>balance {formatExact(entry.balance)}</small>
          </span>
        </summary>
        {isRefunding ? (
          <Review
            details={{ "Refund to": <code>{counterparty}</code> }}
            amounts={[amount]}
            fee={fee}
            balance={balance}
            onConfirm={confirmRefund}
            onCancel={() => setRefunding(false)}
          />
        ) : (
          <>
            <DefinitionList rows={rows} />
            <p class="controls">
              {isPayment && <ActionButton onClick={fetchReceipt}>Download receipt</ActionButton>}
              {type === "credit" && wallet.role === "signing" && (
                <button type="button" onClick={() => setRefunding(true)}>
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
