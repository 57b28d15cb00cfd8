import { isUnusualFee, type WalletGrants } from "@tarnwell/sdk";
import type { ComponentChildren } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { DefinitionList } from "../definition-list.js";
import { formatExact } from "../formatting.js";
import { useCurrentFunds } from "./funds.js";

interface Props {
  details: Record<string, ComponentChildren>;
  /** One per payment */
  amounts: bigint[];
  fee: bigint;
  /** Whether some amounts may have left the wallet already, so that the total needs no funds. */
  mayBeDebited?: boolean;
  warnings?: (string | false | undefined)[];
  /** A statement that the user must tick. */
  acceptance?: string | false;
  onConfirm(): void;
  onCancel(): void;
}

function describeShortfall(total: bigint, { balance, available }: WalletGrants) {
  if (total <= available) return undefined;
  const holds =
    balance > available
      ? ` Holds reserve ${formatExact(balance - available)} of your balance of ${formatExact(balance)}.`
      : "";
  return `This is ${formatExact(total - available)} more than your available balance of ${formatExact(available)}.${holds} It is paid only if enough is available when you pay.`;
}

/** Shows exactly what will be paid. An unusual fee must be accepted separately. */
export function Review({
  details,
  amounts,
  fee,
  mayBeDebited,
  warnings = [],
  acceptance,
  onConfirm,
  onCancel,
}: Props) {
  const [accepted, setAccepted] = useState<Record<string, boolean>>({});
  const container = useRef<HTMLDivElement>(null);
  const isConfirmed = useRef(false);
  useEffect(() => container.current?.focus(), []);
  const amount = amounts.reduce((sum, value) => sum + value, 0n);
  const fees = fee * BigInt(amounts.length);
  const statements = [
    amounts.some((value) => isUnusualFee(value, fee)) &&
      "The fee is unusually high for this amount. I accept it.",
    acceptance,
  ].filter((statement) => typeof statement === "string");
  const funds = useCurrentFunds();
  const balanceWarning = funds && !mayBeDebited && describeShortfall(amount + fees, funds);
  const rows = {
    ...details,
    Amount: formatExact(amount),
    Fee: formatExact(fees),
    Total: <b>{formatExact(amount + fees)}</b>,
  };
  return (
    <div class="review" ref={container} tabIndex={-1}>
      <DefinitionList rows={rows} />
      {[balanceWarning, ...warnings].filter(Boolean).map((warning) => (
        <p key={warning} class="notice">
          {warning}
        </p>
      ))}
      {statements.map((statement) => (
        <label key={statement} class="notice">
          <input
            type="checkbox"
            onChange={({ currentTarget: { checked } }) =>
              setAccepted((current) => ({ ...current, [statement]: checked }))
            }
          />{" "}
          {statement}
        </label>
      ))}
      <p class="controls">
        <button
          key={`${amount + fees}`}
          type="button"
          class="primary"
          disabled={statements.some((statement) => !accepted[statement])}
          onClick={() => {
            // A double click can arrive before the next render removes the button.
            if (!isConfirmed.current) onConfirm();
            isConfirmed.current = true;
          }}
        >
          Pay {formatExact(amount + fees)}
        </button>
        <button type="button" onClick={onCancel}>
          Back
        </button>
      </p>
    </div>
  );
}
