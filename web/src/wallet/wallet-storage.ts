import {
  formatJson,
  formatKeyFile,
  parseJson,
  parseKeyFile,
  type SignedRequest,
  type WalletKey,
} from "@tarnwell/sdk";

/** One network's key and unresolved payments in localStorage, which all tabs share. */
export class WalletStorage {
  readonly #keyItem: string;
  readonly #paymentPrefix: string;

  constructor(networkId: string) {
    this.#keyItem = `tarnwell/1/${networkId}/key`;
    this.#paymentPrefix = `tarnwell/1/${networkId}/payment/`;
  }

  loadKey(): WalletKey | undefined {
    const text = localStorage.getItem(this.#keyItem);
    return text === null ? undefined : parseKeyFile(text);
  }

  saveKey(key: WalletKey): void {
    if (localStorage.getItem(this.#keyItem) !== null) {
      throw new Error("Another tab has stored a key. Reload this page to use it.");
    }
    localStorage.setItem(this.#keyItem, formatKeyFile(key));
  }

  /** Leaves a different key, which another tab stored, in place. */
  removeKey(key: WalletKey): void {
    if (localStorage.getItem(this.#keyItem) === formatKeyFile(key))
      localStorage.removeItem(this.#keyItem);
  }

  listPayments(address: string): SignedRequest[] {
    return Object.entries(localStorage)
      .filter(([item]) => item.startsWith(this.#paymentPrefix))
      .map(([, text]) => parseJson("SignedRequest", text))
      .filter(({ request }) => request.wallet === address);
  }

  savePayment(signed: SignedRequest): void {
    localStorage.setItem(
      this.#paymentPrefix + signed.request.id,
      formatJson("SignedRequest", signed),
    );
  }

  removePayment(id: string): void {
    localStorage.removeItem(this.#paymentPrefix + id);
  }
}
