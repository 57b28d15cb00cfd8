import {
  FormatError,
  type NetworkClient,
  parseJson,
  TimeoutError,
  VerificationError,
  type VerifiedPayment,
} from "@tarnwell/sdk";
import { useState } from "preact/hooks";
import { DefinitionList } from "../definition-list.js";
import { Form, readTextFile } from "../form.js";
import { formatDate, formatExact } from "../formatting.js";
import { InputError, isNotFound } from "../messages.js";
import { parseRecipient } from "../wallet/inputs.js";

const RECEIPT_TIMEOUT_MS = 15_000;

interface Props {
  client: NetworkClient;
  ledgerCount: number;
  onSelect(ledger: number): void;
}

/** Whether the text is whole, so that a malformed value in it, such as an address, was changed. */
function hasBothProofs(text: string): boolean {
  try {
    const { debit, credit } = JSON.parse(text);
    return Boolean(debit && credit);
  } catch {
    return false;
  }
}

async function verifyReceiptText(
  client: NetworkClient,
  text: string,
  isFile: boolean,
): Promise<VerifiedPayment> {
  try {
    return await client.verifyReceipt(parseJson("Receipt", text), {
      timeoutMs: RECEIPT_TIMEOUT_MS,
    });
  } catch (error) {
    if (error instanceof FormatError && !hasBothProofs(text))
      throw new InputError(`This ${isFile ? "file " : ""}is not a complete receipt.`);
    if (error instanceof FormatError || error instanceof VerificationError || isNotFound(error)) {
      throw new InputError("This receipt is not valid. It proves no payment on this network.");
    }
    if (error instanceof TimeoutError) {
      throw new InputError(
        "The chain does not answer, so this receipt cannot be checked now. It may still be valid.",
      );
    }
    throw error;
  }
}

/** Empties the input, so that the file does not take the place of later lookups. */
async function takeReceiptFile(text: string, input: HTMLInputElement) {
  try {
    return await readTextFile(text, input);
  } finally {
    input.value = "";
  }
}

export function Lookup({ client, ledgerCount, onSelect }: Props) {
  const [payment, setPayment] = useState<VerifiedPayment>();
  async function lookUpText(text: string, isFile: boolean) {
    setPayment(undefined);
    if (isFile || text.startsWith("{"))
      return setPayment(await verifyReceiptText(client, text, isFile));
    if (/^tarnwell:/i.test(text))
      return location.assign(`#wallet?${new URLSearchParams({ pay: text })}`);
    const ledger = /^tw/i.test(text)
      ? parseRecipient(text, ledgerCount).ledger
      : Number(/^(?:ledger\s*)?(\d+)$/i.exec(text)?.[1]);
    if (Number.isNaN(ledger)) {
      throw new InputError(
        "Enter a ledger number, an address or a receipt. Payments are private, so an id finds one only in the sender's or recipient's wallet.",
      );
    }
    if (ledger >= ledgerCount) throw new InputError(`This network has no ledger ${ledger}.`);
    onSelect(ledger);
  }
  return (
    <section id="lookup" class="wide">
      <Form
        isInline
        fields={{
          query: {
            label: "Ledger number, address or pasted receipt",
            parse: (text) => text.trim(),
          },
          receipt: { label: "Or a receipt file", type: "file", parse: takeReceiptFile },
        }}
        submitLabel="Look up"
        onEdit={() => setPayment(undefined)}
        onSubmit={({ query, receipt }) => lookUpText(receipt ?? query, receipt !== undefined)}
      />
      <div role="status">
        {payment && (
          <>
            <h3 class="status serving">This receipt is valid: the payment left and arrived.</h3>
            <DefinitionList
              rows={{
                Amount: formatExact(payment.amount),
                From: <code>{payment.sender}</code>,
                To: <code>{payment.recipient}</code>,
                Memo: <bdi>{payment.memo}</bdi>,
                Date: formatDate(payment.time?.getTime()),
                Id: <code>{payment.id}</code>,
              }}
            />
          </>
        )}
      </div>
    </section>
  );
}
