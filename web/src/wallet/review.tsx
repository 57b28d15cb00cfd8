import { isUnusualFee } from "@tarnwell/sdk";
import type { ComponentChildren } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { DefinitionList } from "../definition-list.js";
import { formatExact } from "../formatting.js";

interface Props {
  details: Record<string, ComponentChildren>;
  /** One per payment */
  amounts: bigint[];
  fee: bigint;
  /** Absent until the ledger has answered. */
  balance?: bigint;
  warnings?: (string | false | undefined)[];
  /** A statement that the user must tick. */
  acceptance?: string | false;
  onConfirm(): void;
  onCancel(): void;
}

/** Shows exactly what will be paid. An unusual fee must be accepted separately. */
export function Review({
  details,
  amounts,
  fee,
  balance,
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
  const balanceWarning =
    balance !== undefined &&
    amount + fees > balance &&
    `This is ${formatExact(amount + fees - balance)} more than your available balance of ${formatExact(balance)}, so it cannot be paid.`;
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
