import { formatAccountAddress, parseAddress, type WalletEntry } from "@tarnwell/sdk";

/** The ledger records a chain account or a changed key in the form of a wallet's address. */
export function formatCounterparty({ type, counterparty }: WalletEntry): string {
  if (counterparty === undefined) return "";
  if (type === "deposit" || type === "withdrawal")
    return formatAccountAddress(parseAddress(counterparty).key);
  return type.includes("key") ? parseAddress(counterparty).key : counterparty;
}
