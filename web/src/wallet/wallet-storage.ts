import { useEffect, useState } from "preact/hooks";
import { InputError } from "../messages.js";
import { StorageSnapshots } from "./storage-snapshots.js";

/**
 * payment: a signed request. attempt: its time and final status.
 * request: the URI of a payment request that the wallet has issued.
 * batch: the rows of a batch that is being paid.
 * unpaid-batch: a batch that has ended with unpaid rows, until the user dismisses it. It is not continued.
 * unsaved-key: by public key, an encrypted key file of which the user has shown no saved copy.
 * announced-key: the public key of a signing key that every ledger knows as a successor.
 * key-name: by public key, the name of a view key.
 * own-recovery-key: the public key of a recovery key that the user holds.
 */
type RecordKind =
  | "payment"
  | "attempt"
  | "request"
  | "batch"
  | "unpaid-batch"
  | "unsaved-key"
  | "announced-key"
  | "key-name"
  | "own-recovery-key";

/** next-key holds the new key file during a rotation, until the ledger has accepted it. */
type KeySlot = "key" | "next-key";

/** One network's encrypted key file and records in localStorage, which all tabs share. */
export class WalletStorage {
  /** Called after a write by this tab. The storage event reports those of other tabs. */
  readonly listeners = new Set<() => void>();
  readonly #prefix: string;
  readonly #snapshots: StorageSnapshots;

  private constructor(networkId: string) {
    this.#prefix = `tarnwell/1/${networkId}/`;
    this.#snapshots = new StorageSnapshots(this.#prefix);
  }

  /** Without IndexedDB the stored key can still be read and downloaded, and flushWrites fails. */
  static async openStorage(networkId: string): Promise<WalletStorage> {
    const storage = new WalletStorage(networkId);
    await storage.#snapshots.restoration.catch(() => {});
    return storage;
  }

  /** Await it before the ledger learns of a stored key, payment or batch, which a crash must not lose. */
  flushWrites(): Promise<void> {
    return this.#snapshots.saveSnapshot();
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
    this.#writeItem(slot, text);
  }

  /** Returns each record's id and text. */
  listRecords(kind: RecordKind): [id: string, text: string][] {
    const prefix = `${this.#prefix}${kind}/`;
    return Object.entries(localStorage)
      .filter(([item]) => item.startsWith(prefix))
      .map(([item, text]) => [item.slice(prefix.length), text]);
  }

  loadRecord(kind: RecordKind, id: string): string | undefined {
    return localStorage.getItem(`${this.#prefix}${kind}/${id}`) ?? undefined;
  }

  saveRecord(kind: RecordKind, id: string, text: string): void {
    this.#writeItem(`${kind}/${id}`, text);
  }

  removeRecord(kind: RecordKind, id: string): void {
    this.#writeItem(`${kind}/${id}`, undefined);
  }

  #writeItem(name: string, text: string | undefined): void {
    if (text === undefined) localStorage.removeItem(this.#prefix + name);
    else localStorage.setItem(this.#prefix + name, text);
    this.#snapshots.recordChange();
    for (const notify of this.listeners) notify();
  }
}

/** Renders the component, with a higher number, after each write by any tab. */
export function useStorageVersion(storage: WalletStorage): number {
  const [version, setVersion] = useState(0);
  useEffect(() => {
    const handleWrite = () => setVersion((current) => current + 1);
    storage.listeners.add(handleWrite);
    addEventListener("storage", handleWrite);
    // A write may lie between the first render and this effect.
    handleWrite();
    return () => {
      storage.listeners.delete(handleWrite);
      removeEventListener("storage", handleWrite);
    };
  }, [storage]);
  return version;
}
