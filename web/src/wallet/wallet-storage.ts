import { InputError } from "../messages.js";

/**
 * payment: a signed request that is not completed. attempt: its time and final status.
 * request: the URI of a payment request that the wallet has issued.
 */
type RecordKind = "payment" | "attempt" | "request";

/** next-key holds the new key file during a rotation, until the ledger has accepted it. */
type KeySlot = "key" | "next-key";

/** One network's encrypted key file and records in localStorage, which all tabs share. */
export class WalletStorage {
  readonly #prefix: string;

  constructor(networkId: string) {
    this.#prefix = `tarnwell/1/${networkId}/`;
  }

  loadKeyFile(slot: KeySlot = "key"): string | undefined {
    return localStorage.getItem(this.#prefix + slot) ?? undefined;
  }

  /** Throws unless the slot holds expectedText, so that no tab overwrites or uses another's key. */
  requireKeyFile(expectedText: string | undefined, slot: KeySlot = "key"): void {
    if (this.loadKeyFile(slot) !== expectedText)
      throw new InputError("The key was changed or removed in another tab.");
  }

  replaceKeyFile(
    expectedText: string | undefined,
    text: string | undefined,
    slot: KeySlot = "key",
  ): void {
    this.requireKeyFile(expectedText, slot);
    if (text === undefined) localStorage.removeItem(this.#prefix + slot);
    else localStorage.setItem(this.#prefix + slot, text);
  }

  /** Returns each record's id and text. */
  listRecords(kind: RecordKind): [id: string, text: string][] {
    const prefix = `${this.#prefix}${kind}/`;
    return Object.entries(localStorage)
      .filter(([item]) => item.startsWith(prefix))
      .map(([item, text]) => [item.slice(prefix.length), text]);
  }

  saveRecord(kind: RecordKind, id: string, text: string): void {
    localStorage.setItem(`${this.#prefix}${kind}/${id}`, text);
  }

  removeRecord(kind: RecordKind, id: string): void {
    localStorage.removeItem(`${this.#prefix}${kind}/${id}`);
  }
}
